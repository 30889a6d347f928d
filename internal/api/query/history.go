package query

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// GetHistory returns the related entries and the progress of each request.
func (s *Service) GetHistory(ctx context.Context, message *bulwarkv1.GetHistoryRequest) (*bulwarkv1.GetHistoryResponse, error) {
	caller, err := s.startSettledRead(ctx, s.CheckVoting)
	if err != nil {
		return nil, err
	}
	if count := len(message.GetIndexes()); count > maxPageLength {
		return nil, s.Refusef(bulwarkv1.Reason_REASON_MALFORMED, "the call has %d indexes, the limit is %d", count, maxPageLength)
	}
	response := &bulwarkv1.GetHistoryResponse{}
	var related []uint64
	searchDeadline := time.Now().Add(endSearchTimeout)
	for _, index := range message.GetIndexes() {
		indexes, progress, err := s.readHistory(ctx, caller, index, message, searchDeadline)
		if err != nil {
			return nil, err
		}
		response.Progress = append(response.Progress, progress)
		related = append(related, slices.DeleteFunc(indexes, func(other uint64) bool { return other == index || other < message.GetStartIndex() })...)
	}
	slices.Sort(related)
	response.CertifiedHeader = s.EncodeRecentHeader()
	response.Certificates, response.NextIndex, err = s.provePage(ctx, slices.Compact(related))
	return response, err
}

// readHistory returns the indexes of the entries of the request at index and of its citations.
func (s *Service) readHistory(ctx context.Context, caller reader, index uint64, message *bulwarkv1.GetHistoryRequest, searchDeadline time.Time) ([]uint64, *bulwarkv1.Progress, error) {
	// These come first, because the member may catch up during the search.
	notCurrent, tip := s.CheckCurrent(), s.Store.Tip().Header
	fleetEndIndex := message.GetFleetEndIndex()
	if logSize := max(index+1, fleetEndIndex); index >= tip.LogSize || logSize > tip.LogSize {
		return nil, nil, s.Refusef(bulwarkv1.Reason_REASON_NOT_READY, "member %d has no entry %d yet; try another member", s.Self, logSize-1)
	}
	proved, err := s.proveOld(ctx, index)
	if err != nil {
		return nil, nil, err
	}
	entry, err := s.parseProved(proved)
	if err != nil || entry.Request == nil {
		return nil, &bulwarkv1.Progress{}, err
	}
	if isAllowed, err := s.mayAccess(ctx, caller, entry); !isAllowed {
		return nil, &bulwarkv1.Progress{}, err
	}
	indexes, latest, err := s.findOwnEntries(ctx, index, entry)
	if err != nil {
		return nil, nil, err
	}
	if latest.Kind != entry.Kind { // the right to read a pending entry may end with its decision
		if isAllowed, err := s.mayAccess(ctx, caller, latest); !isAllowed {
			return nil, &bulwarkv1.Progress{}, err
		}
	}
	if latest.IsApproval() && notCurrent == nil && s.isExpiryUndecided(latest, tip.Time) {
		if caller, err = s.waitForExpiry(ctx, latest); err != nil {
			return nil, nil, err
		}
		return s.readHistory(ctx, caller, index, message, searchDeadline)
	}
	progress := &bulwarkv1.Progress{IsReadable: true, IsExpired: latest.IsApproval() && tip.Time >= latest.ExpiresAt()}
	// No citation follows isFinal, so even the member of a halted council knows the whole history.
	isFinal := func(end segment.Position) bool { return end.LogSize > slices.Max(indexes) }
	switch {
	case latest.IsApproval():
		isFinal = func(end segment.Position) bool { return end.Time >= latest.ExpiresAt() }
	case latest.Decision.Outcome == certificate.OutcomePending:
		isFinal = func(segment.Position) bool { return false }
		if err := s.describePending(ctx, caller, latest.Request, progress); err != nil {
			return nil, nil, err
		}
	default:
		progress.Cause, err = s.explainDenial(ctx, caller, latest, slices.Max(indexes))
		if err != nil || len(indexes) == 1 && latest.Kind != certificate.EntryDecision {
			return indexes, progress, err
		}
	}
	if notCurrent != nil && !isFinal(segment.PositionAfter(&tip)) {
		return nil, nil, s.ReportRefusal(notCurrent)
	}
	citations, err := s.findCitations(ctx, latest.Request.Key(), s.findCitationStart(latest, indexes[0]), isFinal)
	if latest.Decision.Outcome == certificate.OutcomePending { // a later citation may be a redemption, which holds the approval
		citations = slices.DeleteFunc(citations, func(citation uint64) bool { return citation >= tip.LogSize })
	}
	if err != nil || !latest.IsApproval() {
		return append(indexes, citations...), progress, err
	}
	if latest.Request.IsFleet() && fleetEndIndex != 0 && !progress.GetIsExpired() {
		count, _ := slices.BinarySearch(citations, max(fleetEndIndex, slices.Max(indexes)))
		citations = citations[:count]
	}
	history, err := s.readApprovalHistory(ctx, caller, latest, slices.Max(indexes), citations, getResultEndIndex(message, latest), tip.Time)
	if err != nil {
		return nil, nil, err
	}
	status := history.status
	if message.GetIncludesRules5Requests() {
		if notCurrent != nil && (status.AwaitsResult() || history.awaitsAcknowledgment) {
			return nil, nil, s.ReportRefusal(notCurrent)
		}
		describeResults(history, progress)
	}
	if latest.Request.IsFleet() {
		progress.ResourceStates, progress.UsedResourceCount = status.EncodeStates(), uint32(status.CountSingleUses())
	}
	if !status.IsExpired {
		progress.ActiveResourceCount = s.countActiveResources(ctx, caller, latest, slices.Max(indexes), searchDeadline)
	}
	describeApproval(caller, latest, slices.Max(indexes), status, progress)
	return append(indexes, history.indexes...), progress, nil
}

// isExpiryUndecided reports whether approval has expired by the member's clock, but not by tipTime.
// A redemption is decided at the time of its block, so the next block may still hold one.
func (s *Service) isExpiryUndecided(approval *certificate.Entry, tipTime certificate.Timestamp) bool {
	return tipTime < approval.ExpiresAt() && approval.ExpiresAt() <= s.Replica.GetTimes().Council
}

// waitForExpiry returns the reader once a block has reached the expiry of approval. It refuses as soon as the member is not current.
func (s *Service) waitForExpiry(ctx context.Context, approval *certificate.Entry) (reader, error) {
	for tip := s.Store.Tip().Header; s.isExpiryUndecided(approval, tip.Time); tip = s.Store.Tip().Header {
		if refusal := s.WaitForHeight(ctx, tip.Height+1); refusal != nil {
			return reader{}, s.ReportRefusal(refusal)
		}
	}
	return s.reloadReader(ctx)
}

// readEntry holds a read slot, because the entry at index is probably on disk.
func (s *Service) readEntry(ctx context.Context, index uint64) (*certificate.Entry, error) {
	ctx, release, hasSlot := s.ReadSlots.Acquire(ctx)
	if !hasSlot {
		return nil, s.ReportRefusal(prover.OverloadedRefusal)
	}
	defer release()
	entries, err := s.GetStore(ctx).ReadEntries(index, index+1)
	if err != nil {
		return nil, s.ReportRefusal(s.ConvertStoreError(err))
	}
	return s.parseProved(&certificate.Certificate{Entry: entries[0]})
}

// findOwnEntries returns the indexes of the one or two entries that hold the
// request of entry, which is at index, and the later of them.
func (s *Service) findOwnEntries(ctx context.Context, index uint64, entry *certificate.Entry) (indexes []uint64, latest *certificate.Entry, err error) {
	switch {
	case entry.Kind == certificate.EntryDecision && entry.Decision.RelatedIndex < min(index, s.Store.GetStart().LogSize): // the pending entry is deleted
		return []uint64{index}, entry, nil
	case entry.Kind == certificate.EntryDecision:
		return []uint64{entry.Decision.RelatedIndex, index}, entry, nil
	case entry.Decision.Outcome != certificate.OutcomePending:
		return []uint64{index}, entry, nil
	}
	proved, refusal := s.ProveLatest(ctx, entry.Request.Key(), entry.Request.ID.Time())
	if refusal != nil {
		return nil, nil, s.ReportRefusal(refusal)
	}
	latest, err = s.parseProved(proved)
	return slices.Compact([]uint64{index, proved.Index}), latest, err
}

// findCitationStart returns the first index at which a retained entry can cite the request of latest, whose first retained entry is at firstIndex.
func (s *Service) findCitationStart(latest *certificate.Entry, firstIndex uint64) uint64 {
	if latest.Kind == certificate.EntryDecision {
		return min(firstIndex, max(latest.Decision.RelatedIndex, s.Store.GetStart().LogSize))
	}
	return firstIndex
}

// describePending holds a read slot, because it may evaluate the policy or parse a change set.
func (s *Service) describePending(ctx context.Context, caller reader, request *certificate.Request, progress *bulwarkv1.Progress) error {
	pending, found := caller.directory.FindPending(request.Principal, request.ID)
	if !found {
		return nil
	}
	_, release, hasSlot := s.ReadSlots.Acquire(ctx)
	if !hasSlot {
		return s.ReportRefusal(prover.OverloadedRefusal)
	}
	defer release()
	current := caller.directory.GetProgress(pending)
	progress.BlockingReason, progress.UncountedReviewers = uint32(current.BlockingReason), current.UncountedReviewers
	progress.Cause = encodeCause(current.Cause)
	for _, cause := range current.UncountedReviewCauses {
		progress.UncountedReviewCauses = append(progress.UncountedReviewCauses, encodeCause(cause))
	}
	progress.AwaitsReader = caller.directory.AwaitsReview(caller.Principal, pending)
	for _, requirement := range current.Remaining {
		progress.Remaining = append(progress.Remaining, &bulwarkv1.Requirement{Role: requirement.Role, Count: uint32(requirement.Count)})
	}
	return nil
}

// findCitations searches from startIndex until isFinal or the end of the log.
// It holds a read slot for one step at a time, so a long search delays no other read.
func (s *Service) findCitations(ctx context.Context, key certificate.RequestKey, startIndex uint64, isFinal func(segment.Position) bool) (citations []uint64, _ error) {
	for {
		ctx, release, hasSlot := s.ReadSlots.Acquire(ctx)
		if !hasSlot {
			return nil, s.ReportRefusal(prover.OverloadedRefusal)
		}
		indexes, end, err := s.GetStore(ctx).FindCitations(key, startIndex)
		release()
		if errors.Is(err, logstore.ErrOutOfRange) {
			return citations, nil
		} else if err != nil {
			return nil, s.ReportRefusal(s.ConvertStoreError(err))
		}
		if citations, startIndex = append(citations, indexes...), end.LogSize; isFinal(end) {
			return citations, nil
		}
	}
}

package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func (s service) GetHistory(ctx context.Context, message *bulwarkv1.GetHistoryRequest) (*bulwarkv1.GetHistoryResponse, error) {
	caller, err := s.startRead(ctx, s.checkVoting)
	if err != nil {
		return nil, err
	}
	if count := len(message.GetIndexes()); count > maxPageLength {
		return nil, s.refuse(bulwarkv1.Reason_REASON_MALFORMED, "the call has %d indexes, the limit is %d", count, maxPageLength)
	}
	response := &bulwarkv1.GetHistoryResponse{}
	var related []uint64
	for _, index := range message.GetIndexes() {
		indexes, progress, err := s.readHistory(ctx, caller, index)
		if err != nil {
			return nil, err
		}
		response.Progress = append(response.Progress, progress)
		related = append(related, slices.DeleteFunc(indexes, func(other uint64) bool { return other == index || other < message.GetStartIndex() })...)
	}
	slices.Sort(related)
	response.Certificates, response.NextIndex, err = s.provePage(ctx, slices.Compact(related))
	return response, err
}

// readHistory returns the indexes of the entries of the request at index and of its citations.
func (s *Server) readHistory(ctx context.Context, caller reader, index uint64) ([]uint64, *bulwarkv1.Progress, error) {
	// These come first, because the member may catch up during the search.
	notCurrent, tip := s.checkCurrent(), s.config.Store.Tip().Header
	now := max(tip.Time, certificate.TimestampOf(time.Now()))
	if index >= tip.LogSize {
		return nil, nil, s.refuse(bulwarkv1.Reason_REASON_NOT_READY, "member %d has no entry %d yet; try another member", s.config.Self, index)
	}
	proved, err := s.proveOld(ctx, index)
	if err != nil {
		return nil, nil, err
	}
	entry, err := s.parseProved(proved)
	if err != nil || entry.Request == nil {
		return nil, &bulwarkv1.Progress{}, err
	}
	if isAllowed, err := s.mayAccess(ctx, caller, proved, entry); !isAllowed {
		return nil, &bulwarkv1.Progress{}, err
	}
	indexes, latest, err := s.findOwnEntries(ctx, index, entry)
	if err != nil {
		return nil, nil, err
	}
	progress := &bulwarkv1.Progress{IsReadable: true, IsExpired: latest.IsApproval() && now >= latest.ExpiresAt()}
	// No citation follows isFinal, so even the member of a halted council knows the whole history.
	isFinal := func(end logstore.Position) bool { return end.LogSize > slices.Max(indexes) }
	switch {
	case latest.IsApproval():
		isFinal = func(end logstore.Position) bool { return end.Time >= latest.ExpiresAt() }
	case latest.Decision.Outcome == certificate.OutcomePending:
		isFinal = func(logstore.Position) bool { return false }
		describePending(caller, latest.Request, progress)
	case len(indexes) == 1:
		return indexes, progress, nil
	}
	if notCurrent != nil && !isFinal(logstore.PositionAfter(&tip)) {
		return nil, nil, s.reportRefusal(notCurrent)
	}
	citations, err := s.findCitations(ctx, latest.Request.Key(), indexes[0], isFinal)
	if err == nil && latest.IsApproval() && latest.Request.IsFleet() {
		citations, err = s.omitResourceUses(ctx, citations, slices.Max(indexes), progress)
	}
	return append(indexes, citations...), progress, err
}

// omitResourceUses replaces a fleet's uses for single resources by their number,
// because 2,000 certificates are 5 MB. Those are all the citations after the
// approval, but for a revocation of the whole, which can only be the last.
func (s *Server) omitResourceUses(ctx context.Context, citations []uint64, approvalIndex uint64, progress *bulwarkv1.Progress) ([]uint64, error) {
	reviewCount, _ := slices.BinarySearch(citations, approvalIndex)
	if reviewCount == len(citations) {
		return citations, nil
	}
	proved, err := s.proveOld(ctx, citations[len(citations)-1])
	if err != nil {
		return nil, err
	}
	last, err := s.parseProved(proved)
	if err != nil {
		return nil, err
	}
	kept := citations[:reviewCount]
	if last.Request.Resource == "" {
		kept = append(kept, proved.Index)
	}
	progress.UsedResourceCount = uint32(len(citations) - len(kept))
	return kept, nil
}

// findOwnEntries returns the indexes of the one or two entries that hold the
// request of entry, which is at index, and the later of them.
func (s *Server) findOwnEntries(ctx context.Context, index uint64, entry *certificate.Entry) (indexes []uint64, latest *certificate.Entry, err error) {
	switch {
	case entry.Kind == certificate.EntryDecision:
		return []uint64{entry.Decision.RelatedIndex, index}, entry, nil
	case entry.Decision.Outcome != certificate.OutcomePending:
		return []uint64{index}, entry, nil
	}
	proved, refusal := s.proveLatest(ctx, entry.Request.Key(), entry.Request.ID.Time())
	if refusal != nil {
		return nil, nil, s.reportRefusal(refusal)
	}
	latest, err = s.parseProved(proved)
	return slices.Compact([]uint64{index, proved.Index}), latest, err
}

func describePending(caller reader, request *certificate.Request, progress *bulwarkv1.Progress) {
	pending, found := caller.directory.FindPending(request.Principal, request.ID)
	if !found {
		return
	}
	progress.AwaitsReader = caller.directory.AwaitsReview(caller.Principal, pending)
	for _, requirement := range caller.directory.ListRemainingRequirements(pending) {
		progress.Remaining = append(progress.Remaining, &bulwarkv1.Requirement{Role: requirement.Role, Count: uint32(requirement.Count)})
	}
}

// findCitations searches from startIndex until isFinal or the end of the log.
// It holds a read slot for one step at a time, so a long search delays no other read.
func (s *Server) findCitations(ctx context.Context, key certificate.RequestKey, startIndex uint64, isFinal func(logstore.Position) bool) (citations []uint64, _ error) {
	for {
		release, hasSlot := s.readSlots.acquire(ctx)
		if !hasSlot {
			return nil, s.reportRefusal(overloadedRefusal)
		}
		indexes, end, err := s.config.Store.FindCitations(ctx, key, startIndex)
		release()
		if errors.Is(err, logstore.ErrOutOfRange) {
			return citations, nil
		} else if err != nil {
			return nil, s.reportRefusal(s.convertStoreError(err))
		}
		if citations, startIndex = append(citations, indexes...), end.LogSize; isFinal(end) {
			return citations, nil
		}
	}
}

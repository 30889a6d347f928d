package query

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// A search reads scanStep entries at a time, and ends after maxScanLength or maxScanDuration.
	scanStep        = 1024
	maxScanLength   = 16 * scanStep
	maxScanDuration = 250 * time.Millisecond
)

// Search returns a page of the matching entries that the caller may read, newest first.
func (s *Service) Search(ctx context.Context, message *bulwarkv1.SearchRequest) (*bulwarkv1.SearchResponse, error) {
	caller, err := s.startCurrentRead(ctx)
	if err != nil {
		return nil, err
	}
	if count := len(message.GetTerms()); count > describe.MaxTermCount {
		return nil, s.Refusef(bulwarkv1.Reason_REASON_MALFORMED, "search has %d terms, the limit is %d", count, describe.MaxTermCount)
	}
	if logSize := message.GetMinLogSize(); logSize > s.Store.Tip().Header.LogSize {
		return nil, s.Refusef(bulwarkv1.Reason_REASON_NOT_READY, "member %d has no entry %d yet; try another member", s.Self, logSize-1)
	}
	caller, err = s.reloadReader(ctx) // with the roles at that log size
	if err != nil {
		return nil, err
	}
	terms := describe.FoldTerms(message.GetTerms())
	start := s.Store.GetStart()
	indexes, nextIndex, refusal := s.scanLog(ctx, message, start, func(ctx context.Context, index uint64, entry *certificate.Entry) (bool, *bulwarkv1.Refusal) {
		if entry.Request == nil || (entry.Request.IsFleet() || entry.Request.IsFleetUse()) && !message.GetIncludesFleets() ||
			entry.Request.NeedsRules5() && !message.GetIncludesRules5Requests() {
			return false, nil
		}
		isAllowed, refusal := s.mayAccessInSlot(ctx, caller, entry)
		return isAllowed && s.matchesSearch(ctx, caller, index, entry, terms, message.GetIncludesCandidates()), refusal
	})
	if refusal != nil {
		return nil, s.ReportRefusal(refusal)
	}
	certificates, _, err := s.provePage(ctx, indexes)
	response := &bulwarkv1.SearchResponse{Certificates: certificates, NextIndex: nextIndex}
	if nextIndex == 0 && segment.NewTimeTarget(certificate.Timestamp(message.GetStartTimeUs())).IsBefore(start) {
		response.RetainedFromIndex = start.LogSize
	}
	return response, err
}

func (s *Service) matchesSearch(ctx context.Context, caller reader, index uint64, entry *certificate.Entry, terms []string, includesCandidates bool) bool {
	if kind := entry.Request.Kind; len(terms) == 0 || includesCandidates && (kind == certificate.RequestGovernance || kind == certificate.RequestEvidence) {
		return true
	}
	cited, err := s.findCitedRequest(ctx, caller, entry.Request)
	if includesCandidates && (err != nil || cited != nil && cited.Kind == certificate.RequestGovernance) {
		return true
	}
	text := describe.NewText(index, entry, cited)
	text.LimitOperation(entry, terms, func() describe.OperationPolicy { return caller.directory.Policy() })
	switch {
	case !includesCandidates:
	case entry.Decision.Outcome == certificate.OutcomePending, entry.IsApproval() && entry.Request.IsFleet(), describe.NewOperation(entry) != nil,
		entry.Decision.Acknowledgment != nil:
		// These are few enough to be candidates for any later status.
		return text.MatchesAnyStatus(entry, terms)
	case entry.IsApproval():
		// Most entries are approvals, so as mere candidates they would fill every page.
		return text.MatchesAnyStatus(entry, terms) && (text.MatchesAll(terms, "") || text.MatchesAll(terms, s.findUse(ctx, caller, index, entry)))
	}
	return text.MatchesAll(terms, "")
}

// findCitedRequest returns the request that citation cites, if that needs a lookup
// and the caller may read it. A match would otherwise reveal its resource.
func (s *Service) findCitedRequest(ctx context.Context, caller reader, citation *certificate.Request) (*certificate.Request, error) {
	if !describe.NeedsLookup(citation) {
		return nil, nil
	}
	indexes, err := s.GetStore(ctx).Lookup(citation.Target.Key(), citation.Target.ID.Time())
	if err != nil || len(indexes) == 0 {
		return nil, err
	}
	entries, err := s.GetStore(ctx).ReadEntries(slices.Max(indexes), slices.Max(indexes)+1)
	if err != nil {
		return nil, err
	}
	cited, err := certificate.ParseEntry(entries[0])
	if err != nil {
		return nil, err
	}
	if isAllowed, refusal := s.mayAccessInSlot(ctx, caller, cited); refusal != nil {
		return nil, refusal.AsError()
	} else if !isAllowed {
		return nil, nil
	}
	return cited.Request, nil
}

// findUse returns the words of describe.LaterUses for the approval at index, or all of them if its use is unknown.
func (s *Service) findUse(ctx context.Context, caller reader, index uint64, approval *certificate.Entry) string {
	tipTime := s.Store.Tip().Header.Time
	if s.isExpiryUndecided(approval, tipTime) {
		return describe.LaterUses
	}
	citations, err := s.findCitations(ctx, approval.Request.Key(), index, func(end segment.Position) bool { return end.Time >= approval.ExpiresAt() })
	if err != nil {
		return describe.LaterUses
	}
	history, err := s.readApprovalHistory(ctx, caller, approval, index, citations, math.MaxUint64, tipTime)
	if err != nil {
		return describe.LaterUses
	}
	status, progress := history.status, new(bulwarkv1.Progress)
	describeApproval(caller, approval, index, status, progress)
	words := string(status.GetUse())
	if result := status.GetResult(); result != nil {
		words += " " + string(result.Result)
	}
	if progress.GetBlockingReason() != 0 {
		words += " " + describe.StatusBlocked
	}
	return words
}

// findScanRange returns the entries [first, end) from logStart on that message selects.
func (s *Service) findScanRange(ctx context.Context, message *bulwarkv1.SearchRequest, logStart segment.Position) (first, end uint64, _ error) {
	findIndex := func(microseconds int64) (uint64, error) {
		if microseconds <= 0 || segment.NewTimeTarget(certificate.Timestamp(microseconds)).IsBefore(logStart) {
			return logStart.LogSize, nil
		}
		position, err := s.GetStore(ctx).FindPosition(certificate.Timestamp(microseconds))
		return position.LogSize, err
	}
	end = s.Store.Tip().Header.LogSize
	if message.GetEndIndex() != 0 {
		end = min(end, message.GetEndIndex())
	}
	if endTime := message.GetEndTimeUs(); endTime > 0 {
		index, err := findIndex(endTime)
		if err != nil {
			return 0, 0, err
		}
		end = min(end, index)
	}
	first, err := findIndex(message.GetStartTimeUs())
	return min(first, end), end, err
}

// scanLog returns the indexes of matching entries in descending order, and the
// end index that continues the scan, or 0.
func (s *Service) scanLog(ctx context.Context, message *bulwarkv1.SearchRequest, logStart segment.Position, isMatch func(context.Context, uint64, *certificate.Entry) (bool, *bulwarkv1.Refusal)) (indexes []uint64, nextIndex uint64, _ *bulwarkv1.Refusal) {
	ctx, release, hasSlot := s.scanSlots.Acquire(ctx)
	if !hasSlot {
		return nil, 0, prover.OverloadedRefusal
	}
	defer release()
	first, end, err := s.findScanRange(ctx, message, logStart)
	if err != nil {
		return nil, 0, s.ConvertStoreError(err)
	}
	startedAt, isDone := time.Now(), false
	for limit := end - min(end-first, maxScanLength); end > limit && !isDone; {
		start := max(limit, (end-1)/scanStep*scanStep)
		entries, err := s.GetStore(ctx).ReadEntries(start, end)
		if err != nil {
			return nil, 0, s.ConvertStoreError(err)
		}
		for _, encoded := range slices.Backward(entries) {
			end--
			if entry, err := certificate.ParseEntry(encoded); err == nil {
				if isFound, refusal := isMatch(ctx, end, entry); refusal != nil {
					return nil, 0, refusal
				} else if isFound {
					indexes = append(indexes, end)
				}
			}
			if isDone = len(indexes) == maxPageLength || time.Since(startedAt) > maxScanDuration; isDone {
				break
			}
		}
	}
	if end == first {
		return indexes, 0, nil
	}
	return indexes, end, nil
}

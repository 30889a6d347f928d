package api

import (
	"context"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// A search reads scanStep entries at a time, and at most maxScanLength.
	scanStep      = 1024
	maxScanLength = 16 * scanStep
	// MaxTermCount bounds the terms of one search.
	MaxTermCount = 8

	// These are the words for what may become of an approval and of a pending request.
	laterUses     = "unused redeemed revoked expired"
	laterOutcomes = "approved accepted denied " + laterUses
)

func (s service) Search(ctx context.Context, message *bulwarkv1.SearchRequest) (*bulwarkv1.SearchResponse, error) {
	caller, err := s.startRead(ctx, s.checkCurrent)
	if err != nil {
		return nil, err
	}
	if count := len(message.GetTerms()); count > MaxTermCount {
		return nil, s.refuse(bulwarkv1.Reason_REASON_MALFORMED, "search has %d terms, the limit is %d", count, MaxTermCount)
	}
	terms := FoldTerms(message.GetTerms())
	indexes, nextIndex, refusal := s.scanLog(ctx, message, func(index uint64, entry *certificate.Entry) bool {
		return entry.Request != nil && caller.mayRead(entry) && matchesSearch(index, entry, terms, message.GetIncludesCandidates())
	})
	if refusal != nil {
		return nil, s.reportRefusal(refusal)
	}
	certificates, _, err := s.provePage(ctx, indexes)
	return &bulwarkv1.SearchResponse{Certificates: certificates, NextIndex: nextIndex}, err
}

func matchesSearch(index uint64, entry *certificate.Entry, terms []string, includesCandidates bool) bool {
	laterText := ""
	switch {
	case len(terms) == 0, includesCandidates && (entry.Request.Kind == certificate.RequestGovernance || entry.Request.Kind == certificate.RequestEvidence):
		return true
	case includesCandidates && entry.IsApproval():
		laterText = laterUses
	case includesCandidates && entry.Decision.Outcome == certificate.OutcomePending:
		laterText = laterOutcomes
	}
	text := DescribeEntry(index, entry)
	return text.MatchesAll(terms, laterText)
}

// findScanRange returns the entries [first, end) that message selects.
func (s *Server) findScanRange(message *bulwarkv1.SearchRequest) (first, end uint64, _ error) {
	end = s.config.Store.Tip().Header.LogSize
	if message.GetEndIndex() != 0 {
		end = min(end, message.GetEndIndex())
	}
	if endTime := message.GetEndTimeUs(); endTime > 0 {
		position, err := s.config.Store.FindPosition(certificate.Timestamp(endTime))
		if err != nil {
			return 0, 0, err
		}
		end = min(end, position.LogSize)
	}
	if startTime := message.GetStartTimeUs(); startTime > 0 {
		position, err := s.config.Store.FindPosition(certificate.Timestamp(startTime))
		return min(position.LogSize, end), end, err
	}
	return 0, end, nil
}

// scanLog returns the indexes of matching entries in descending order, and the
// end index that continues the scan, or 0.
func (s *Server) scanLog(ctx context.Context, message *bulwarkv1.SearchRequest, isMatch func(uint64, *certificate.Entry) bool) (indexes []uint64, nextIndex uint64, _ *bulwarkv1.Refusal) {
	release, hasSlot := s.scanSlots.acquire(ctx)
	if !hasSlot {
		return nil, 0, overloadedRefusal
	}
	defer release()
	first, end, err := s.findScanRange(message)
	if err != nil {
		return nil, 0, s.convertStoreError(err)
	}
	for limit := end - min(end-first, maxScanLength); end > limit && len(indexes) < maxPageLength; {
		start := max(limit, (end-1)/scanStep*scanStep)
		entries, err := s.config.Store.ReadEntries(start, end)
		if err != nil {
			return nil, 0, s.convertStoreError(err)
		}
		for _, encoded := range slices.Backward(entries) {
			end--
			if entry, err := certificate.ParseEntry(encoded); err == nil && isMatch(end, entry) {
				if indexes = append(indexes, end); len(indexes) == maxPageLength {
					break
				}
			}
		}
	}
	if end == first {
		return indexes, 0, nil
	}
	return indexes, end, nil
}

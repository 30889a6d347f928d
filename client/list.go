package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// scanHedgeDelay allows for reads that take a member several pages or a long scan.
const scanHedgeDelay = 500 * time.Millisecond

// maxListLag exceeds the 3 s by which an honest member's list may be out of date, plus the error of the leader's clock.
const maxListLag = 10 * time.Second

type pageFetcher func(ctx context.Context, e *endpoint, start uint64) (page, error)

type page interface {
	GetCertificates() [][]byte
	GetNextIndex() uint64
}

// ListPending returns, in log order, the pending requests that the signer made
// or can review; for an auditor, all of them. No member can hide one.
func (c *Client) ListPending(ctx context.Context, signer Signer) ([]*Result, error) {
	return c.listPending(ctx, signer, func(ctx context.Context, e *endpoint, start uint64) (page, error) {
		return e.getService().ListPending(ctx, &bulwarkv1.ListPendingRequest{StartIndex: start, IncludesFleets: true, IncludesRules5Requests: true})
	})
}

func (c *Client) listPending(ctx context.Context, signer Signer, fetchPage pageFetcher) ([]*Result, error) {
	return c.listOpenRequests(ctx, signer, (*Result).IsPending, func(history *History) bool { return history.Current.IsPending() }, fetchPage)
}

// listOpenRequests returns the entries that are in the lists of a whole quorum, and those
// that are in some of them and whose history satisfies isOpen.
func (c *Client) listOpenRequests(ctx context.Context, signer Signer, isExpected func(*Result) bool, isOpen func(*History) bool, fetchPage pageFetcher) ([]*Result, error) {
	startedAt := time.Now()
	lists, err := c.fetchLists(ctx, signer, isExpected, fetchPage)
	if err != nil {
		return nil, err
	}
	union, listCounts := mergeResults(lists)
	var newestTime certificate.Timestamp
	for _, result := range union {
		newestTime = max(newestTime, result.Certificate.Header.Time)
	}
	// A Byzantine member can list any number of decided requests. No check is needed for one that
	// an honest member omits, unless that member may lack its entry.
	faultLimit, oldTime := c.Council().Membership().FaultLimit(), newestTime.Add(-maxListLag-time.Since(startedAt))
	union = slices.DeleteFunc(union, func(result *Result) bool {
		return result.Entry.Time < oldTime && len(lists)-listCounts[result.Certificate.Index] > faultLimit
	})
	disputed := slices.DeleteFunc(slices.Clone(union), func(result *Result) bool { return listCounts[result.Certificate.Index] == len(lists) })
	histories, err := c.GetHistories(ctx, signer, disputed)
	if err != nil {
		return nil, err
	}
	isExcluded := map[*Result]bool{}
	for i, history := range histories {
		isExcluded[disputed[i]] = history == nil || !isOpen(history)
	}
	return slices.DeleteFunc(union, func(result *Result) bool { return isExcluded[result] }), nil
}

// ListEvidence returns, in log order, the entries that convict member keys. ListStatedEvidence also has those that a retention has deleted.
func (c *Client) ListEvidence(ctx context.Context, signer Signer) ([]*Result, error) {
	hasEvidence := func(result *Result) bool { return result.Evidence() != nil }
	lists, err := c.fetchLists(ctx, signer, hasEvidence, func(ctx context.Context, e *endpoint, start uint64) (page, error) {
		return e.getService().ListEvidence(ctx, &bulwarkv1.ListEvidenceRequest{StartIndex: start})
	})
	results, _ := mergeResults(lists)
	return results, err
}

// Evidence returns the evidence that the entry records, whether a member found
// it or a principal submitted it, or nil.
func (r *Result) Evidence() *certificate.Evidence {
	request := r.Entry.Request
	if request == nil || request.Kind != certificate.RequestEvidence || r.Entry.Decision.Outcome != certificate.OutcomeAccepted {
		return r.Entry.Evidence
	}
	evidence, _ := certificate.ParseEvidence(request.Payload) // the council has accepted it
	return evidence
}

// fetchLists returns the lists of a quorum, since each claims that the log has no further entry for it.
func (c *Client) fetchLists(ctx context.Context, signer Signer, isExpected func(*Result) bool, fetchPage pageFetcher) ([][]*Result, error) {
	plan := queryPlan{needsAgreement: true, expectsAbsence: true, hedgeDelay: scanHedgeDelay}
	return runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (list []*Result, _ claim, _ error) {
		// The list ends at the log size of its first page, since principals can add entries faster than a client reads.
		var start, logSize uint64
		for pageCtx, pageCount := ctx, 1; ; pageCount++ {
			response, err := fetchPage(pageCtx, e, start)
			if err != nil {
				return nil, claimNothing, err
			}
			for _, encoded := range response.GetCertificates() {
				result, err := c.verifyEncoded(ctx, e, encoded)
				if err != nil {
					return nil, claimNothing, err
				}
				if result.Certificate.Index < start || !isExpected(result) {
					return nil, claimNothing, fmt.Errorf("entry %d is out of order or does not belong in the list", result.Certificate.Index)
				}
				list, start = append(list, result), result.Certificate.Index+1
				if pageCount == 1 {
					logSize = max(logSize, result.Certificate.Header.LogSize)
				}
			}
			if next := response.GetNextIndex(); next == 0 || next >= logSize || len(response.GetCertificates()) == 0 {
				return list, claimAbsence, nil
			}
			if pageCtx, err = c.startNextPage(ctx, signer, e, pageCount); err != nil {
				return nil, claimNothing, err
			}
		}
	})
}

// mergeResults returns the union of lists in log order, and for each index the number of lists that have it.
func mergeResults(lists [][]*Result) (union []*Result, listCounts map[uint64]int) {
	byIndex, counts := map[uint64]*Result{}, map[uint64]int{}
	for _, result := range slices.Concat(lists...) {
		index := result.Certificate.Index
		byIndex[index] = result
		counts[index]++
	}
	return slices.SortedFunc(maps.Values(byIndex), func(a, b *Result) int { return cmp.Compare(a.Certificate.Index, b.Certificate.Index) }), counts
}

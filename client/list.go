package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// scanHedgeDelay allows for reads that take a member several pages or a long scan.
const scanHedgeDelay = 500 * time.Millisecond

type page interface {
	GetCertificates() [][]byte
	GetNextIndex() uint64
}

// ListPending returns, in log order, the pending requests that the signer made
// or can review; for an auditor, all of them. No member can hide one.
func (c *Client) ListPending(ctx context.Context, signer Signer) ([]*Result, error) {
	lists, err := c.fetchPendingLists(ctx, signer, 0)
	if err != nil {
		return nil, err
	}
	wait.ReportProgress(ctx)
	// A faulty member can dispute any number of entries. If their checks are slow,
	// the lists of 2f + 1 members settle all at once, unless fewer can be reached.
	checkCtx, cancel := context.WithCancel(ctx)
	var majority []*Result
	var hasMajority bool
	var group sync.WaitGroup
	group.Go(func() {
		if wait.Sleep(checkCtx, scanHedgeDelay) != nil {
			return
		}
		if majority, hasMajority = c.listPendingByMajority(checkCtx, signer); hasMajority {
			cancel()
		}
	})
	pending, err := c.checkPendingLists(checkCtx, signer, lists)
	cancel()
	if group.Wait(); hasMajority {
		return majority, nil
	}
	return pending, err
}

func (c *Client) fetchPendingLists(ctx context.Context, signer Signer, extraCount int) ([][]*Result, error) {
	return c.fetchLists(ctx, signer, extraCount, (*Result).IsPending, func(ctx context.Context, e *endpoint, start uint64) (page, error) {
		return e.getService().ListPending(ctx, &bulwarkv1.ListPendingRequest{StartIndex: start, IncludesFleets: true})
	})
}

// listPendingByMajority returns the entries that f + 1 of 2f + 1 members list. An honest
// member lists each of those, and an honest member omits each of the others.
func (c *Client) listPendingByMajority(ctx context.Context, signer Signer) (pending []*Result, ok bool) {
	faultLimit := c.Council().Membership().FaultLimit()
	if count := len(c.options.Members); count > 0 && count <= 2*faultLimit {
		return nil, false
	}
	lists, err := c.fetchPendingLists(ctx, signer, faultLimit)
	if err != nil || faultLimit != c.Council().Membership().FaultLimit() {
		return nil, false
	}
	union, listCounts := mergeResults(lists)
	return slices.DeleteFunc(union, func(result *Result) bool { return listCounts[result.Certificate.Index] <= faultLimit }), true
}

// checkPendingLists returns the entries of f + 1 lists that are in all of them, or that Get shows to be pending.
func (c *Client) checkPendingLists(ctx context.Context, signer Signer, lists [][]*Result) (pending []*Result, err error) {
	union, listCounts := mergeResults(lists)
	for _, result := range union {
		// A lagging or Byzantine member may list a request that has been decided.
		if listCounts[result.Certificate.Index] < len(lists) {
			result, err = c.Get(ctx, signer, result.Entry.Request.Principal, result.ID)
			if errors.Is(err, ErrRefused) {
				continue
			}
			if err != nil {
				return nil, err
			}
		}
		if result.IsPending() {
			pending = append(pending, result)
		}
	}
	return pending, nil
}

// ListEvidence returns, in log order, the entries that convict member keys.
func (c *Client) ListEvidence(ctx context.Context, signer Signer) ([]*Result, error) {
	hasEvidence := func(result *Result) bool { return result.Evidence() != nil }
	lists, err := c.fetchLists(ctx, signer, 0, hasEvidence, func(ctx context.Context, e *endpoint, start uint64) (page, error) {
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

// fetchLists returns the lists of f + 1 + extraCount members.
func (c *Client) fetchLists(ctx context.Context, signer Signer, extraCount int, isExpected func(*Result) bool,
	fetchPage func(ctx context.Context, e *endpoint, start uint64) (page, error),
) ([][]*Result, error) {
	plan := queryPlan{needsAgreement: true, extraAnswerCount: extraCount, hedgeDelay: scanHedgeDelay}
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
				return list, claimAnswered, nil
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

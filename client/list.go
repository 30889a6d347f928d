package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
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
	results, listedByAll, err := c.mergeLists(ctx, signer, (*Result).IsPending, func(ctx context.Context, e *endpoint, start uint64) (page, error) {
		return e.getService().ListPending(ctx, &bulwarkv1.ListPendingRequest{StartIndex: start, IncludesFleets: true})
	})
	if err != nil {
		return nil, err
	}
	var pending []*Result
	for _, result := range results {
		// A lagging or Byzantine member may list a request that has been decided.
		if !listedByAll[result.Certificate.Index] {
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
	results, _, err := c.mergeLists(ctx, signer, hasEvidence, func(ctx context.Context, e *endpoint, start uint64) (page, error) {
		return e.getService().ListEvidence(ctx, &bulwarkv1.ListEvidenceRequest{StartIndex: start})
	})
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

// mergeLists returns the union of the lists of f + 1 members, and the indexes
// that are in all of them.
func (c *Client) mergeLists(ctx context.Context, signer Signer, isExpected func(*Result) bool,
	fetchPage func(ctx context.Context, e *endpoint, start uint64) (page, error),
) (union []*Result, listedByAll map[uint64]bool, err error) {
	plan := queryPlan{needsAgreement: true, hedgeDelay: scanHedgeDelay}
	lists, err := runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (list []*Result, _ claim, _ error) {
		for start := uint64(0); ; {
			response, err := fetchPage(ctx, e, start)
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
			}
			if response.GetNextIndex() == 0 || len(response.GetCertificates()) == 0 {
				return list, claimAnswered, nil
			}
		}
	})
	union, listedByAll = mergeResults(lists)
	return union, listedByAll, err
}

// mergeResults returns the union of lists in log order, and the indexes that are in all of them.
func mergeResults(lists [][]*Result) (union []*Result, listedByAll map[uint64]bool) {
	byIndex, counts := map[uint64]*Result{}, map[uint64]int{}
	listedByAll = map[uint64]bool{}
	for _, result := range slices.Concat(lists...) {
		index := result.Certificate.Index
		byIndex[index] = result
		counts[index]++
		listedByAll[index] = counts[index] == len(lists)
	}
	return slices.SortedFunc(maps.Values(byIndex), func(a, b *Result) int { return cmp.Compare(a.Certificate.Index, b.Certificate.Index) }), listedByAll
}

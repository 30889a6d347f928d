package client

import (
	"context"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// ListEvents returns, in log order, the entries in [startIndex, endIndex) that
// are a certificate.Event and that the signer may read. It takes the union of
// f + 1 scans of the whole range, so no member can hide one. endIndex must not
// exceed the log size of a verified header.
func (c *Client) ListEvents(ctx context.Context, signer Signer, startIndex, endIndex uint64) ([]*Result, error) {
	return c.ListEventsWithRoles(ctx, signer, startIndex, endIndex)
}

// ListEventsWithRoles is ListEvents, but members refuse if the signer lacks one of
// requiredRoles, so that the loss of a role hides no event.
func (c *Client) ListEventsWithRoles(ctx context.Context, signer Signer, startIndex, endIndex uint64, requiredRoles ...string) ([]*Result, error) {
	plan := queryPlan{needsAgreement: true, hedgeDelay: scanHedgeDelay}
	lists, err := runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (list []*Result, _ claim, _ error) {
		for start := startIndex; start < endIndex; {
			response, err := e.getService().ListEvents(ctx, &bulwarkv1.ListEventsRequest{
				StartIndex: start, EndIndex: endIndex, IncludesSuspensions: true, IncludesRules5Requests: true, RequiredRoles: requiredRoles,
			})
			if err != nil {
				return nil, claimNothing, err
			}
			next := response.GetNextIndex()
			if next <= start || next > endIndex {
				return nil, claimNothing, fmt.Errorf("the next index is %d, expected %d to %d", next, start+1, endIndex)
			}
			for _, encoded := range response.GetCertificates() {
				result, err := c.verifyEncoded(ctx, e, encoded)
				if err != nil {
					return nil, claimNothing, err
				}
				index := result.Certificate.Index
				if index < start || index >= next || certificate.FindEvent(result.Certificate.Entry) == "" {
					return nil, claimNothing, fmt.Errorf("entry %d is out of order or is not an event", index)
				}
				list, start = append(list, result), index+1
			}
			start = next
		}
		return list, claimAnswered, nil
	})
	union, _ := mergeResults(lists)
	return union, err
}

// FindOldestPending returns the first result of ListPending, or nil. It reads one page from each member.
func (c *Client) FindOldestPending(ctx context.Context, signer Signer) (*Result, error) {
	pending, err := c.listPending(ctx, signer, func(ctx context.Context, e *endpoint, _ uint64) (page, error) {
		response, err := e.getService().ListPending(ctx, &bulwarkv1.ListPendingRequest{IncludesFleets: true, IncludesRules5Requests: true})
		return &bulwarkv1.ListPendingResponse{Certificates: response.GetCertificates()}, err
	})
	if len(pending) == 0 {
		return nil, err
	}
	return pending[0], err
}

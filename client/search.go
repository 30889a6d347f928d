package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// SearchPage is a part of the results of Search.
type SearchPage struct {
	// Results are in descending log order.
	Results []*Result
	// NextIndex continues the search as endIndex. It is 0 at the start of the log or of the time range.
	NextIndex uint64
}

// Search has one member scan a bounded part of the log below endIndex, or below
// its end if endIndex is 0, for requests that match all terms and that the signer
// may read. The results are verified, but the member can leave some out: only a
// replay of the log is complete.
func (c *Client) Search(ctx context.Context, signer Signer, terms []string, endIndex uint64) (*SearchPage, error) {
	return c.SearchWithFilter(ctx, signer, SearchFilter{Terms: terms}, endIndex)
}

// SearchFilter selects entries. Its zero value selects all.
type SearchFilter struct {
	// Terms must all occur, in any case, in the request, its decision, or the action and resources of a request that it cites.
	Terms []string
	// Since and Until bound the entry's time, unless they are zero. Until is exclusive.
	Since, Until time.Time
	// IncludesCandidates adds every proposal, its reviews and submitted evidence, and the requests that would match
	// with a later outcome or with their Use.
	IncludesCandidates bool
}

func (f *SearchFilter) includesTime(entryTime time.Time) bool {
	return !entryTime.Before(f.Since) && (f.Until.IsZero() || entryTime.Before(f.Until))
}

// encodeTimeLimit keeps a limit at or before the Unix epoch from meaning none.
func encodeTimeLimit(limit time.Time) int64 {
	if limit.IsZero() {
		return 0
	}
	return max(limit.UnixMicro(), 1)
}

// SearchWithFilter is Search with a time range.
func (c *Client) SearchWithFilter(ctx context.Context, signer Signer, filter SearchFilter, endIndex uint64) (*SearchPage, error) {
	filter.Since, filter.Until = filter.Since.Truncate(time.Microsecond), filter.Until.Truncate(time.Microsecond)
	request := &bulwarkv1.SearchRequest{
		EndIndex: endIndex, Terms: filter.Terms, IncludesCandidates: filter.IncludesCandidates, IncludesFleets: true,
		StartTimeUs: encodeTimeLimit(filter.Since), EndTimeUs: encodeTimeLimit(filter.Until),
	}
	return takeFirst(runRead(ctx, c, signer, queryPlan{hedgeDelay: scanHedgeDelay}, func(ctx context.Context, e *endpoint) (*SearchPage, claim, error) {
		response, err := e.getService().Search(ctx, request)
		if err != nil {
			return nil, claimNothing, err
		}
		page := &SearchPage{NextIndex: response.GetNextIndex()}
		limit := cmp.Or(endIndex, math.MaxUint64)
		for _, encoded := range response.GetCertificates() {
			result, err := c.verifyEncoded(ctx, e, encoded)
			if err != nil {
				return nil, claimNothing, err
			}
			if result.Certificate.Index >= limit || result.Entry.Request == nil || !filter.includesTime(result.Entry.Time.Time()) {
				return nil, claimNothing, fmt.Errorf("entry %d is out of order, is outside the time range or holds no request", result.Certificate.Index)
			}
			page.Results, limit = append(page.Results, result), result.Certificate.Index
		}
		if page.NextIndex > limit || page.NextIndex == endIndex && endIndex != 0 {
			return nil, claimNothing, fmt.Errorf("search does not advance: the next index is %d", page.NextIndex)
		}
		return page, claimNothing, nil
	}))
}

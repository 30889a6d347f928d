package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// SearchPage is a part of the results of Search.
type SearchPage struct {
	// Results are in descending log order.
	Results []*Result
	// NextIndex continues the search as endIndex. It is 0 at the start of the retained log or of the time range.
	NextIndex uint64
	// RetainedFromIndex is set on the last page if a member says that it has deleted the entries of the range before that index.
	RetainedFromIndex uint64
}

// Search scans a bounded part of the log below endIndex, or below its end if endIndex
// is 0, for requests that match all terms and that the signer may read. The results are
// verified, and are the union of f + 1 scans of that part, so no member can hide one.
// The log's end includes every entry that was certified before the call. A Byzantine member can add entries that do not match.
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
	logSize, err := c.fetchCertifiedLogSize(ctx, signer)
	if err != nil {
		return nil, err
	}
	// Every scan must start at the same entry: one from a shorter log would leave a gap below a full page.
	if logSize != 0 && (endIndex == 0 || endIndex > logSize) {
		endIndex = logSize
	}
	request := &bulwarkv1.SearchRequest{
		EndIndex: endIndex, MinLogSize: logSize, Terms: filter.Terms, IncludesCandidates: filter.IncludesCandidates, IncludesFleets: true, IncludesRules5Requests: true,
		StartTimeUs: encodeTimeLimit(filter.Since), EndTimeUs: encodeTimeLimit(filter.Until),
	}
	fetchPage := func(ctx context.Context, e *endpoint) (*SearchPage, error) {
		response, err := e.getService().Search(ctx, request)
		if err != nil {
			return nil, err
		}
		page := &SearchPage{NextIndex: response.GetNextIndex(), RetainedFromIndex: response.GetRetainedFromIndex()}
		limit := cmp.Or(endIndex, math.MaxUint64)
		for _, encoded := range response.GetCertificates() {
			result, err := c.verifyEncoded(ctx, e, encoded)
			if err != nil {
				return nil, err
			}
			if result.Certificate.Index >= limit || result.Entry.Request == nil || !filter.includesTime(result.Entry.Time.Time()) {
				return nil, fmt.Errorf("entry %d is out of order, is outside the time range or holds no request", result.Certificate.Index)
			}
			page.Results, limit = append(page.Results, result), result.Certificate.Index
		}
		if page.NextIndex > limit || page.NextIndex == endIndex && endIndex != 0 {
			return nil, fmt.Errorf("search does not advance: the next index is %d", page.NextIndex)
		}
		return page, nil
	}
	fetchPages := func(pageClaim claim) ([]*SearchPage, error) {
		plan := queryPlan{needsAgreement: true, expectsAbsence: pageClaim.NeedsQuorum(), hedgeDelay: scanHedgeDelay}
		return runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (*SearchPage, claim, error) {
			page, err := fetchPage(ctx, e)
			return page, pageClaim, err
		})
	}
	pages, err := fetchPages(claimAnswered)
	if err == nil && hasShortScan(pages, endIndex) {
		pages, err = fetchPages(claimAbsence)
	}
	if err != nil {
		return nil, err
	}
	return mergeSearchPages(pages, c.Council().Membership().FaultLimit()+1), nil
}

// searchScanLength is the number of entries that a member scans in one call of Search.
const searchScanLength = 16384

func compareNextIndexes(a, b *SearchPage) int { return cmp.Compare(a.NextIndex, b.NextIndex) }

// hasShortScan reports whether one scan covers less than half of another. The merged page ends where the shortest
// scan does, so a Byzantine member could stall a search. The f + 1 longest scans of a quorum reach as far as an honest one.
func hasShortScan(pages []*SearchPage, endIndex uint64) bool {
	lowest, highest := slices.MinFunc(pages, compareNextIndexes).NextIndex, slices.MaxFunc(pages, compareNextIndexes).NextIndex
	return highest-lowest > min(cmp.Or(endIndex, math.MaxUint64)-highest, searchScanLength)
}

// mergeSearchPages returns the results in the range that scanCount of pages cover.
func mergeSearchPages(pages []*SearchPage, scanCount int) *SearchPage {
	slices.SortFunc(pages, compareNextIndexes)
	nextIndex := pages[min(scanCount, len(pages))-1].NextIndex
	merged := &SearchPage{NextIndex: nextIndex}
	var lists [][]*Result
	for _, page := range pages {
		lists = append(lists, page.Results)
		if nextIndex == 0 {
			merged.RetainedFromIndex = max(merged.RetainedFromIndex, page.RetainedFromIndex)
		}
	}
	union, _ := mergeResults(lists)
	slices.Reverse(union)
	merged.Results = slices.DeleteFunc(union, func(result *Result) bool { return result.Certificate.Index < nextIndex })
	return merged
}

package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/describe"
)

const (
	// One search ends with a page of results, after maxScanCount scans, or after scanDuration.
	pageLength   = 25
	maxScanCount = 8
	scanDuration = readTimeout / 4
	// maxLookupCount bounds the concurrent lookups of cited requests.
	maxLookupCount = 8
)

type searchView struct {
	Entries []entryView `json:"entries"`
	// NextIndex continues the search, and is 0 at its end.
	NextIndex uint64 `json:"next_index"`
	// Warning says what Entries may lack.
	Warning string `json:"warning"`
}

func (v *searchView) addWarning(sentence string) {
	if !strings.Contains(v.Warning, sentence) {
		v.Warning = strings.TrimSpace(v.Warning + " " + sentence)
	}
}

// searchEntries takes the parameters of the page's URL: query, since, until and before.
func (c *Console) searchEntries(request *http.Request) (any, error) {
	ctx, terms := request.Context(), strings.Fields(request.FormValue("query"))
	if result, err := c.lookUpRequest(ctx, terms); err == nil && result != nil {
		return searchView{Entries: c.describeResults(ctx, []*client.Result{result})}, nil
	} else if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	filter, err := parseTimeRange(request.FormValue("since"), request.FormValue("until"))
	if err != nil {
		return nil, err
	}
	endIndex, err := parseIndex(cmp.Or(request.FormValue("before"), "0"))
	if err != nil {
		return nil, err
	}
	indexed, err := c.lookUpIndex(ctx, terms)
	if err != nil {
		return nil, err
	}
	// A member takes only some terms, and the longest match the fewest entries.
	slices.SortStableFunc(terms, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	filter.Terms, filter.IncludesCandidates = terms[:min(len(terms), describe.MaxTermCount)], true
	if indexed == nil {
		return c.scanEntries(ctx, filter, describe.FoldTerms(terms), endIndex)
	}
	return c.scanBesideEntry(ctx, indexed, filter, endIndex)
}

// scanBesideEntry lists indexed at the top of the first page, and then the other entries that have its number as text, as
// that of a ticket. A halted council still proves an entry, so a scan that fails leaves it listed, with a warning.
func (c *Console) scanBesideEntry(ctx context.Context, indexed *client.Result, filter client.SearchFilter, endIndex uint64) (*searchView, error) {
	var top []entryView
	var lookup sync.WaitGroup
	lookup.Go(func() { top = c.describeResults(ctx, []*client.Result{indexed}) })
	scanCtx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	found, err := c.scanEntries(scanCtx, filter, describe.FoldTerms(filter.Terms), endIndex)
	lookup.Wait()
	if err != nil && endIndex != 0 {
		return nil, err
	} else if err != nil {
		found = &searchView{Warning: "The entries with this text are unknown. " + explainError(err)}
	}
	found.Entries = slices.DeleteFunc(found.Entries, func(view entryView) bool { return view.Index == top[0].Index })
	if endIndex == 0 {
		found.Entries = append(top, found.Entries...)
	}
	return found, nil
}

// lookUpIndex finds an entry of any age by "#INDEX". It returns nil for other terms, and unless the reader may read such an entry.
func (c *Console) lookUpIndex(ctx context.Context, terms []string) (*client.Result, error) {
	if len(terms) != 1 || !strings.HasPrefix(terms[0], "#") {
		return nil, nil
	}
	index, parseErr := parseIndex(terms[0][1:])
	if parseErr != nil {
		return nil, nil //nolint:nilerr // the term is only text
	}
	result, err := c.client.Prove(ctx, c.signer, index)
	if errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrNotFound) { // the scan reports a refusal of the key
		return nil, nil
	}
	return result, err
}

// lookUpRequest finds a request of any age by "PRINCIPAL ID". It returns nil for other terms.
func (c *Console) lookUpRequest(ctx context.Context, terms []string) (*client.Result, error) {
	if len(terms) == 2 && certificate.ValidateName("principal", terms[0]) == nil {
		if id, err := certificate.ParseRequestID(strings.ToLower(terms[1])); err == nil {
			return c.client.Get(ctx, c.signer, terms[0], id)
		}
	}
	return nil, nil
}

// parseTimeRange parses the values of two datetime-local inputs as UTC. The
// range includes the whole second of until, as the page shows times in seconds.
func parseTimeRange(since, until string) (filter client.SearchFilter, err error) {
	parseTime := func(name, text string) (time.Time, error) {
		for _, layout := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04"} {
			if parsed, err := time.Parse(layout, text); err == nil || text == "" {
				return parsed, nil
			}
		}
		return time.Time{}, fmt.Errorf("%s %.40q is not a time such as 2027-01-31T14:00:00", name, text)
	}
	filter.Since, err = parseTime("the start", since)
	if err != nil {
		return filter, err
	}
	filter.Until, err = parseTime("the end", until)
	if err != nil || until == "" {
		return filter, err
	}
	if filter.Until.Before(filter.Since) {
		return filter, errors.New("the time range ends before it starts")
	}
	filter.Until = filter.Until.Add(time.Second)
	return filter, nil
}

func (c *Console) scanEntries(ctx context.Context, filter client.SearchFilter, foldedTerms []string, endIndex uint64) (*searchView, error) {
	found, isDecisionListed := &searchView{Entries: []entryView{}}, map[certificate.RequestKey]bool{}
	pageEndIndex, operations := endIndex, c.newOperationFilter(ctx, foldedTerms)
	isOnNewerPage := func(view entryView) bool {
		decision := view.decision
		if decision == nil || pageEndIndex == 0 || decision.Certificate.Index < pageEndIndex {
			return false
		}
		text := describe.NewText(decision.Certificate.Index, decision.Entry, nil)
		view.Index, view.Time = text.Index, text.Time
		return (filter.Until.IsZero() || decision.Entry.Time.Time().Before(filter.Until)) && c.matchesTerms(ctx, decision, view, foldedTerms)
	}
	for scanCount, startedAt := 0, time.Now(); scanCount < maxScanCount && time.Since(startedAt) < scanDuration; scanCount++ {
		page, err := c.client.SearchWithFilter(ctx, c.signer, filter, endIndex)
		if err != nil {
			return nil, err
		}
		for batch := range slices.Chunk(page.Results, pageLength) {
			for i, view := range c.describeResults(ctx, batch) {
				isCertain := operations.limitView(&view, batch[i].Entry)
				// A decision's row stands for its pending entry too.
				if key := batch[i].Entry.Request.Key(); !isDecisionListed[key] && !isOnNewerPage(view) && c.matchesTerms(ctx, batch[i], view, foldedTerms) {
					isDecisionListed[key], found.Entries = true, append(found.Entries, view)
					if !isCertain {
						found.addWarning(describeUncertainOperation(&view))
					}
				}
				if len(found.Entries) == pageLength {
					found.NextIndex = batch[i].Certificate.Index
					return found, nil
				}
			}
		}
		endIndex, found.NextIndex = page.NextIndex, page.NextIndex
		if page.RetainedFromIndex > 0 {
			found.addWarning(fmt.Sprintf("The entries before index %d have been deleted after the council's retention, and are not searched. A mirror may have them.", page.RetainedFromIndex))
		}
		if endIndex == 0 {
			break
		}
	}
	return found, nil
}

// matchesTerms decides on a member's candidate by the text that the page shows for it.
// It keeps an entry whose subject, status or changes it cannot fetch, because they may match.
func (c *Console) matchesTerms(ctx context.Context, result *client.Result, view entryView, foldedTerms []string) bool {
	if view.citedErr != nil || view.MatchesAll(foldedTerms, view.formatStatusWords()) ||
		view.IsHistoryUnknown && view.MatchesAnyStatus(result.Entry, foldedTerms) {
		return true
	}
	isOpen := view.Outcome == certificate.OutcomePending.String()
	if view.cited != nil {
		result, isOpen = view.cited, view.cited.IsPending()
	}
	if result.Entry.Request.Kind != certificate.RequestGovernance {
		return false
	}
	diff, err := c.fetchDiff(ctx, result, isOpen)
	return err != nil || view.MatchesAll(foldedTerms, diff+"\n"+view.Status)
}

// describeResults returns a view of each result with its request's current state.
func (c *Console) describeResults(ctx context.Context, results []*client.Result) []entryView {
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	views := make([]entryView, len(results))
	var lookups errgroup.Group
	lookups.SetLimit(maxLookupCount)
	for i, result := range results {
		lookups.Go(func() error { views[i] = c.newLinkedView(ctx, result); return nil })
	}
	_ = lookups.Wait() // a view holds its own error
	var open []*client.Result
	for i, result := range results {
		if view, isCached := c.finalViews.Get(result.Certificate.Index); isCached {
			views[i] = view
		} else if hasHistory(result.Entry) {
			open = append(open, result)
		}
	}
	histories, _ := c.client.GetHistories(ctx, c.signer, open) // a view without its history says so
	for i, history := range histories {
		view := c.newCurrentView(open[i], history)
		views[slices.Index(results, open[i])] = view
		if history != nil && history.IsFinal() {
			c.finalViews.Add(open[i].Certificate.Index, view)
		}
	}
	return views
}

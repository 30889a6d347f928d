package audit

import (
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/state"
)

// A principal's rows also depend on the entries of others: the requests that the principal reviewed with their uses, and
// the ends of leases and freezes. Each of those is about the resource of its row, so a first pass collects those resources.

const (
	// maxRowLifetime exceeds the time from the first entry of a row to its last.
	maxRowLifetime = state.MinRetentionDays * 24 * time.Hour
	// maxReportQueryLength buckets touch most frames of a segment, so a scan is as fast as a longer query.
	maxReportQueryLength = 16
	// indexCostDivisor is how many times less than a scan both passes cost for an indexed segment.
	indexCostDivisor = 8
)

func newResourceQuery(filter logrecord.Filter) searchindex.Query {
	return newIndexQuery(&logrecord.Filter{Resource: filter.Resource})
}

// ReportAll is Report for a caller that takes every row. With Filter.Principal it uses the
// search index where that is faster, and then yields the first row only after a first pass.
func (r *Reader) ReportAll(ctx context.Context, filter logrecord.Filter, yield func(*ReportRow) bool) (Coverage, error) {
	tip, err := r.fetchReportTip(ctx, filter.Range)
	if err != nil {
		return Coverage{}, err
	}
	query := newResourceQuery(filter)
	if query == nil && filter.Principal != "" {
		query, _ = r.findPrincipalQuery(ctx, tip, filter) // the scan needs fewer blocks, and reports its own failure
	}
	return r.reportWithQuery(ctx, tip, filter, query, yield)
}

// findPrincipalQuery returns the query for the rows of filter.Principal, or nil if a scan is faster.
func (r *Reader) findPrincipalQuery(ctx context.Context, tip *certificate.Header, filter logrecord.Filter) (searchindex.Query, error) {
	start, end, err := r.findBounds(ctx, tip, filter.Range)
	if err != nil || end.LogSize < start.LogSize+minIndexedSegmentCount<<r.layout.SegmentBits {
		return nil, err
	}
	wideStart, wideEnd, err := r.widenByRowLifetime(ctx, tip, start, end)
	if err != nil {
		return nil, err
	}
	segments, err := r.listIndexedSegments(ctx, tip, wideStart, wideEnd)
	var savedCount, indexedCount uint64
	for _, segment := range segments {
		indexedCount += segment.entryCount
		if start.Height <= segment.startHeight && segment.startHeight < end.Height {
			savedCount += segment.entryCount
		}
	}
	if err != nil || savedCount <= wideEnd.LogSize-wideStart.LogSize-indexedCount+indexedCount/indexCostDivisor {
		return nil, err
	}
	return r.collectRowResources(ctx, tip, wideStart, wideEnd, filter.Principal)
}

// widenByRowLifetime returns the bounds of every row that has an entry between start and end.
func (r *Reader) widenByRowLifetime(ctx context.Context, tip *certificate.Header, start, end position) (wideStart, wideEnd position, err error) {
	readTime := func(index uint64) (time.Time, error) {
		entry, err := r.readEntry(ctx, tip, index)
		if err != nil {
			return time.Time{}, err
		}
		summary, err := certificate.PeekEntry(entry)
		return summary.Time.Time(), err
	}
	firstTime, firstErr := readTime(start.LogSize)
	lastTime, lastErr := readTime(end.LogSize - 1)
	if err := errors.Join(firstErr, lastErr); err != nil {
		return start, end, err
	}
	retained, err := r.findStart(ctx, tip)
	if err != nil {
		return start, end, err
	}
	wide := logrecord.Range{Since: firstTime.Add(-maxRowLifetime), Until: lastTime.Add(maxRowLifetime)}
	if retained.firstTime.Time().Before(wide.Since) {
		return r.findBounds(ctx, tip, wide)
	}
	wideEnd, err = r.findEnd(ctx, tip, retained.Height, wide)
	return retained.position, wideEnd, err
}

// collectRowResources returns the query of principal with the resources of its accepted reviews and acknowledgments, its leases and its freezes, or nil if they are too many.
func (r *Reader) collectRowResources(ctx context.Context, tip *certificate.Header, start, end position, principal string) (searchindex.Query, error) {
	filter := &logrecord.Filter{Principal: principal}
	query := newIndexQuery(filter)
	addResource := func(resource string) {
		if resource != "" && len(query) <= maxReportQueryLength {
			query = query.WithResource(resource)
		}
	}
	err := r.newLinker(filter).scanRecords(ctx, tip, start, end, newReadMode(filter), func(records []logrecord.Record, _ *chunk) func() error {
		return func() error {
			for i := range records {
				if subject := findDependentSubject(&records[i], principal); subject != nil {
					addResource(subject.Resource)
					for resource := range subject.Resources.All() {
						addResource(resource)
					}
				}
			}
			if len(query) > maxReportQueryLength {
				return errScanStopped
			}
			return nil
		}
	})
	if errors.Is(err, errScanStopped) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return query, nil
}

// findDependentSubject returns the request of a row of principal that depends on the entries of others, or nil.
func findDependentSubject(record *logrecord.Record, principal string) *describe.Subject {
	switch request := record.Request; {
	case request == nil || request.Principal != principal:
	case (request.Kind == certificate.RequestReview || request.Kind == certificate.RequestAcknowledge) && record.Decision.Outcome == certificate.OutcomeAccepted:
		return record.Subject
	case describe.NewOperation(record.Entry).IsLasting():
		return describe.NewSubject(request, nil)
	}
	return nil
}

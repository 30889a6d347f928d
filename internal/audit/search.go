package audit

import (
	"context"
	"errors"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
)

// Council returns the trust root with every membership change that the reader knows.
func (r *Reader) Council() *certificate.Council { return r.config.Council() }

var errScanStopped = errors.New("scan stopped")

// Search calls yield for each matching entry in log order, until it returns
// false. It verifies every block in the filter's range, or the certified search
// index of its segment, so no source can leave a match out.
func (r *Reader) Search(ctx context.Context, filter logrecord.Filter, yield func(logrecord.Record) bool) (Coverage, error) {
	tip, err := r.fetchTipForRange(ctx, filter.Range)
	if err != nil {
		return Coverage{}, err
	}
	runs, err := r.listHeldRuns(ctx, tip, filter.Range)
	if err != nil {
		return Coverage{}, err
	}
	coverage := r.checkCoverage(ctx, tip, filter.Range)
	r.warnOfDeletedRanges(runs)
	for _, run := range runs {
		if err == nil {
			err = r.searchUpTo(ctx, run.tip, &filter, yield)
		}
	}
	if err == nil {
		err = r.searchUpTo(ctx, tip, &filter, yield)
	}
	if errors.Is(err, errScanStopped) {
		err = nil
	}
	return coverage, err
}

// searchUpTo searches the log that ends at tip. It returns errScanStopped once yield returns false.
func (r *Reader) searchUpTo(ctx context.Context, tip *certificate.Header, filter *logrecord.Filter, yield func(logrecord.Record) bool) error {
	start, end, err := r.findBounds(ctx, tip, filter.Range)
	if err != nil {
		return err
	}
	return r.newLinker(filter).scanRecords(ctx, tip, start, end, newReadMode(filter), func(records []logrecord.Record, _ *chunk) func() error {
		records = filter.SelectRecords(records)
		return func() error {
			for _, record := range records {
				if !yield(record.Expand()) {
					return errScanStopped
				}
			}
			return nil
		}
	})
}

package archive

import (
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

const reachabilityTimeout = 30 * time.Second

// CheckReachability reads one byte of the oldest evicted segment's object, and tells the
// store whether its evicted entries count as available. It is safe for concurrent use.
func (a *Archiver) CheckReachability(ctx context.Context) (err error) {
	if segment, found := findOldestEvicted(a.store); found {
		ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
		defer cancel()
		if _, err = a.archive.readIndex(ctx, segment, 0, 1); logstore.IsMissing(err) || errors.Is(err, logstore.ErrOutOfRange) {
			a.store.ReportDamagedCopy(segment, segment.Start.BlockCount, err)
			err = nil // the archive has answered, and the segment is a gap now
		}
	}
	a.store.SetArchiveReachable(err == nil)
	return err
}

func findOldestEvicted(store *logstore.Store) (logstore.SegmentRange, bool) {
	for _, segment := range store.ListSealed() {
		if segment.IsEvicted {
			return segment.SegmentRange, true
		}
	}
	return logstore.SegmentRange{}, false
}

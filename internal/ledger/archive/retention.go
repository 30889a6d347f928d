package archive

import (
	"context"
	"slices"
	"sort"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	// maxExpiredCount expired segments may wait for eviction before a backfill waits for them.
	maxExpiredCount = 2
	// MinFreeBytes is the space that the download of expired segments leaves while they cannot be evicted.
	MinFreeBytes = 8 << 30
)

func (a *Archiver) isExpired(end segment.Position) bool {
	return a.HasRetention() && end.Time < a.store.Tip().Header.Time.Add(-a.config.Retention())
}

// HasRetention reports whether the archiver evicts segments.
func (a *Archiver) HasRetention() bool { return a.config.RetentionDays > 0 }

// listExpired returns the first heights of the local segments that are due for eviction.
func (a *Archiver) listExpired() map[uint64]bool {
	sealed, expired := a.store.ListSealed(), make(map[uint64]bool)
	for _, segment := range sealed[:max(len(sealed)-1, 0)] {
		if !segment.IsEvicted && a.isExpired(segment.End) && a.store.CanEvict(segment.SegmentRange) {
			expired[segment.Start.BlockCount] = true
		}
	}
	return expired
}

// SelectRestorable returns those of gaps whose next segment may be restored now, and may modify gaps. A disk is sized for the retention
// and the assigned segments, so any other segment waits for the eviction of others. If that fails, it waits only while freeBytes
// is low. SelectRestorable is safe for concurrent use.
func (a *Archiver) SelectRestorable(gaps []logstore.Gap, freeBytes uint64) []logstore.Gap {
	if len(gaps) == 0 || len(a.listExpired()) < maxExpiredCount || a.isEvictionBlocked.Load() && freeBytes >= MinFreeBytes {
		return gaps
	}
	sealed := a.store.ListSealed()
	return slices.DeleteFunc(gaps, func(gap logstore.Gap) bool {
		nextIndex := sort.Search(len(sealed), func(i int) bool { return sealed[i].Start.BlockCount > gap.LastHeight })
		if nextIndex == len(sealed) || !a.isExpired(sealed[nextIndex].Start) {
			return false
		}
		return gap.IsMissing() || sealed[nextIndex-1].IsEvicted && !a.store.IsAssigned(sealed[nextIndex-1].SegmentRange)
	})
}

// BackfillEvicted stores only the index of the last segment of a missing gap, if the archive has that segment and it would be evicted at once.
// Otherwise it does nothing. It is safe for concurrent use.
func (a *Archiver) BackfillEvicted(ctx context.Context, gap logstore.Gap, throttle logstore.Throttle) (isRestored bool, err error) {
	if !gap.IsMissing() || !a.HasRetention() {
		return false, nil
	}
	object, err := a.findListedObject(ctx, gap.LastHeight)
	if err != nil || object.Size == 0 || !a.isExpired(object.End) || !a.store.CanEvict(object.SegmentRange) {
		return false, err
	}
	err = a.store.RestoreEvicted(ctx, object.SegmentRange, a.newArchivedCopy(object, throttle))
	if logstore.IsMissing(err) { // its frames may still be usable, and Synchronize replaces a damaged object
		return false, nil
	}
	return err == nil, err
}

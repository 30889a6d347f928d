package archive

import (
	"slices"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

const (
	// maxExpiredCount expired segments may wait for eviction before a backfill waits for them.
	maxExpiredCount = 2
	// minFreeBytes is the space that a backfill of expired segments leaves while they cannot be evicted.
	minFreeBytes = 8 << 30
)

func (a *Archiver) isExpired(end logstore.Position) bool {
	return a.config.RetentionDays > 0 && end.Time < a.store.Tip().Header.Time.Add(-a.config.Retention())
}

// listExpired returns the first heights of the local segments that are due for eviction.
func (a *Archiver) listExpired() map[uint64]bool {
	sealed, expired := a.store.ListSealed(), make(map[uint64]bool)
	for _, segment := range sealed[:max(len(sealed)-1, 0)] {
		if !segment.IsEvicted && a.isExpired(segment.End) {
			expired[segment.Start.BlockCount] = true
		}
	}
	return expired
}

// CanRestore reports whether the next segment of gap may be restored now. A disk is sized for the retention,
// so an expired segment waits for the eviction of others. If that fails, it waits only while freeBytes is
// low. CanRestore is safe for concurrent use.
func (a *Archiver) CanRestore(gap logstore.Gap, freeBytes uint64) bool {
	sealed := a.store.ListSealed()
	index := slices.IndexFunc(sealed, func(segment logstore.SealedSegment) bool { return segment.Start.BlockCount > gap.LastHeight })
	if index < 0 || !a.isExpired(sealed[index].Start) || gap.IsDamaged && index > 0 && !sealed[index-1].IsEvicted {
		return true
	}
	return len(a.listExpired()) < maxExpiredCount || a.isEvictionBlocked.Load() && freeBytes >= minFreeBytes
}

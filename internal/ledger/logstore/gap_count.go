package logstore

import (
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// CountDamagedSegments returns the number of gaps that are damaged segments.
func (s *Store) CountDamagedSegments() (count int) {
	for _, gap := range s.Gaps() {
		if gap.IsDamaged {
			count++
		}
	}
	return count
}

// SetArchiveReachable records whether the archive serves reads. The default is true.
func (s *Store) SetArchiveReachable(isReachable bool) { s.isArchiveUnreachable.Store(!isReachable) }

// CountUnreachableEntries returns the number of evicted entries if the store has no reachable archive, and otherwise 0.
func (s *Store) CountUnreachableEntries() (count uint64) {
	if s.Archive() != nil && !s.isArchiveUnreachable.Load() {
		return 0
	}
	for _, segment := range s.ListSealed() {
		if segment.IsEvicted {
			count += segment.End.LogSize - segment.Start.LogSize
		}
	}
	return count
}

// CountUnavailableEntries returns the number of missing, unreachable and unchecked entries. A whole log has none.
func (s *Store) CountUnavailableEntries() uint64 {
	// An entry can be both unreachable and unchecked.
	return min(s.CountMissingEntries()+s.CountUnreachableEntries()+s.CountUncheckedEntries(), s.Tip().Header.LogSize)
}

// SetCopyFailed records whether the last request for the archive's copy of segment has failed.
func (s *Store) SetCopyFailed(segment segment.SegmentRange, hasFailed bool) {
	if hasFailed {
		s.failedCopies.Store(segment, true)
	} else {
		s.failedCopies.Delete(segment)
	}
}

// ListFailedCopies returns the evicted segments for which SetCopyFailed has recorded a failure.
func (s *Store) ListFailedCopies() (segments []segment.SegmentRange) {
	current := s.view.Load()
	for key := range s.failedCopies.Range {
		segmentRange := key.(segment.SegmentRange)
		if sealed, _ := current.findSealed(segment.NewHeightTarget(segmentRange.Start.BlockCount)); sealed == (SealedSegment{segmentRange, true}) {
			segments = append(segments, segmentRange)
		}
	}
	return segments
}

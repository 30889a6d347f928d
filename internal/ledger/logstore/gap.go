package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// Gap is a run of blocks below the tip that the store cannot serve.
type Gap struct {
	FirstHeight, LastHeight uint64
	// IsDamaged means that the gap is one stored segment that failed
	// verification. Its intact frames are still served.
	IsDamaged bool
	// IsEvicted means that the gap is one segment from ListEvictedAssigned.
	IsEvicted bool
	// IsHeld means that the gap is from ListHeldGaps.
	IsHeld bool
}

// IsMissing reports whether the store has no file for the gap, so that its segments are unknown.
func (g Gap) IsMissing() bool { return !g.IsDamaged && !g.IsEvicted }

// damage is what is known about a damaged segment.
type damage struct {
	// isInArchive means that the segment is evicted, and that the archive cannot serve the frame of height.
	isInArchive bool
	height      uint64
}

// reportDamage marks segment for repair if err is damage, and returns err with context.
func (s *Store) reportDamage(segmentRange segment.SegmentRange, err error) error {
	if !errors.Is(err, segment.ErrDamaged) {
		return err
	}
	s.recordDamage(segmentRange, damage{}, err)
	return fmt.Errorf("segment at height %d: %w", segmentRange.Start.BlockCount, err)
}

// ReportDamagedCopy records that the archive's copy of segment is missing or
// damaged at height. If the segment is evicted, it becomes a damaged Gap, which
// Restore brings back to the local disk.
func (s *Store) ReportDamagedCopy(segmentRange segment.SegmentRange, height uint64, cause error) {
	if sealed, _ := s.view.Load().findSealed(segment.NewHeightTarget(height)); sealed == (SealedSegment{segmentRange, true}) {
		s.recordDamage(segmentRange, damage{isInArchive: true, height: height}, cause)
	}
}

// DamagedCopy is a report that the archive cannot serve an evicted segment.
type DamagedCopy struct {
	Segment segment.SegmentRange
	Cause   error
}

// TakeDamagedCopies returns the reports since its last call. A segment is reported once until it is restored.
func (s *Store) TakeDamagedCopies() (reports []DamagedCopy) {
	s.damageMutex.Lock()
	defer s.damageMutex.Unlock()
	reports, s.damagedCopies = s.damagedCopies, nil
	return reports
}

func (s *Store) recordDamage(segment segment.SegmentRange, found damage, cause error) {
	s.damageMutex.Lock()
	defer s.damageMutex.Unlock()
	known, isKnown := s.damaged[segment.Start.BlockCount]
	if found.isInArchive && !known.isInArchive {
		s.damagedCopies = append(s.damagedCopies, DamagedCopy{segment, cause})
	}
	if !isKnown {
		s.logger.Error("log segment is damaged", "first_height", segment.Start.BlockCount, "first_index", segment.Start.LogSize,
			"is_in_archive", found.isInArchive, "error", cause)
	}
	if !isKnown || found.isInArchive {
		s.damaged[segment.Start.BlockCount] = found
	}
}

func (s *Store) getDamage(firstHeight uint64) damage {
	s.damageMutex.Lock()
	defer s.damageMutex.Unlock()
	return s.damaged[firstHeight]
}

func (s *Store) isDamaged(segment segment.SegmentRange) bool {
	s.damageMutex.Lock()
	defer s.damageMutex.Unlock()
	_, isDamaged := s.damaged[segment.Start.BlockCount]
	return isDamaged
}

func (s *Store) clearDamage(segment segment.SegmentRange) {
	s.damageMutex.Lock()
	defer s.damageMutex.Unlock()
	delete(s.damaged, segment.Start.BlockCount)
}

// Gaps returns the missing and damaged parts of the log, newest first, which
// is the order in which Restore can verify them.
func (s *Store) Gaps() []Gap {
	current := s.view.Load()
	return s.listGaps(current, current.start.isRetained)
}

// listGaps returns the missing and damaged parts of current for whose end isSelected is true, newest first.
func (s *Store) listGaps(current *view, isSelected func(end segment.Position) bool) (gaps []Gap) {
	for _, missing := range current.selectMissing(isSelected) {
		gaps = append(gaps, Gap{FirstHeight: missing.Start.BlockCount, LastHeight: missing.End.BlockCount - 1})
	}
	s.damageMutex.Lock()
	defer s.damageMutex.Unlock()
	for height := range s.damaged {
		if segment, found := current.findWritten(segment.NewHeightTarget(height)); found && isSelected(segment.End) {
			gaps = append(gaps, Gap{FirstHeight: height, LastHeight: segment.End.BlockCount - 1, IsDamaged: true})
		}
	}
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Compare(b.FirstHeight, a.FirstHeight) })
	return gaps
}

// listMissing returns, in order, the ranges that no segment holds, without those that are expired.
func (v *view) listMissing() []segment.SegmentRange { return v.selectMissing(v.start.isRetained) }

func (v *view) selectMissing(isSelected func(end segment.Position) bool) (missing []segment.SegmentRange) {
	var previousEnd segment.Position
	addMissing := func(end segment.Position) {
		if previousEnd.BlockCount < end.BlockCount && isSelected(end) {
			missing = append(missing, segment.SegmentRange{Start: previousEnd, End: end})
		}
	}
	for _, segment := range v.sealed {
		addMissing(segment.Start)
		previousEnd = segment.End
	}
	addMissing(v.getUnsealedStart())
	return missing
}

// CountMissingEntries returns the number of entries, from the minimum index on, in the gaps that are not damaged.
func (s *Store) CountMissingEntries() (count uint64) {
	current := s.view.Load()
	for _, missing := range current.listMissing() {
		count += missing.End.LogSize - max(missing.Start.LogSize, current.start.minIndex)
	}
	return count
}

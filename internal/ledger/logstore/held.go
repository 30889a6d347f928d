package logstore

import (
	"context"
	"path/filepath"
	"slices"
	"sort"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// A legal hold, a notice or a raised retention also covers entries that this store has deleted, and that another one or
// an archive may still have. Such a range is not among Gaps, since it may exist nowhere and must not block a verification.

// ListHeldGaps returns, newest first, the missing and damaged parts before the minimum index that end after deletionLimit.
// Restore and RestoreUpTo accept them.
func (s *Store) ListHeldGaps(deletionLimit certificate.Timestamp) []Gap {
	current := s.view.Load()
	gaps := s.listGaps(current, func(end segment.Position) bool { return current.start.isExpired(end) && end.Time > deletionLimit })
	for i := range gaps {
		gaps[i].IsHeld = true
	}
	return gaps
}

// LowerStart moves the start and the minimum index back over the stored segments that directly precede the start and end
// after deletionLimit. It stops at a segment whose Edge neither this store nor source has. That one stays before the start.
func (s *Store) LowerStart(ctx context.Context, deletionLimit certificate.Timestamp, source EdgeSource) error {
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	for {
		start := s.GetStart()
		if start.BlockCount == 0 || start.Time <= deletionLimit {
			return nil
		}
		previous, found := s.view.Load().findSealed(segment.NewHeightTarget(start.BlockCount - 1))
		// A lower minimum index would turn such a gap into one that the store must repair.
		isInRange := func(gap Gap) bool { return gap.LastHeight >= previous.Start.BlockCount }
		if !found || slices.ContainsFunc(s.ListHeldGaps(0), isInRange) {
			return nil
		}
		edge, err := s.findEdge(ctx, previous.Start, source)
		if err != nil {
			s.logger.Debug("no source has the Merkle nodes before a held segment", "first_index", previous.Start.LogSize, "error", err)
			return nil
		}
		if err := s.storeLogStart(logStart{previous.Start.LogSize, edge}); err != nil {
			return err
		}
	}
}

// findEdge asks source only if the store cannot compute the Edge at start itself.
func (s *Store) findEdge(ctx context.Context, start segment.Position, source EdgeSource) (Edge, error) {
	if start.BlockCount == 0 {
		return Edge{}, nil
	}
	edge, err := s.fetchEdge(ctx, start, s.NewReader(ctx, nil).ReadEdgeHashes)
	if err == nil || source == nil {
		return edge, err
	}
	return s.fetchEdge(ctx, start, source)
}

// ListIntactBefore returns, newest first, those of the last maxCount sealed segments before endHeight that are local and have no known damage.
func (s *Store) ListIntactBefore(endHeight uint64, maxCount int) (intact []segment.SegmentRange) {
	sealed := s.ListSealed()
	count := sort.Search(len(sealed), func(i int) bool { return sealed[i].End.BlockCount > endHeight })
	for _, candidate := range slices.Backward(sealed[max(count-maxCount, 0):count]) {
		if !candidate.IsEvicted && !s.isDamaged(candidate.SegmentRange) {
			intact = append(intact, candidate.SegmentRange)
		}
	}
	return intact
}

// ListHeldRanges returns the runs of segments before startHeight that may not be deleted now, and have no known damage.
func (s *Store) ListHeldRanges(startHeight uint64) []segment.HeightRange {
	return s.listRangesBefore(startHeight, func(sealed SealedSegment) bool {
		return !s.CanDelete(sealed.End.Time) && !s.isDamaged(sealed.SegmentRange)
	})
}

// ListRangesBefore returns the runs of segments before startHeight, without those that the member in directory has found damaged.
func (c *Copy) ListRangesBefore(startHeight uint64, directory string) []segment.HeightRange {
	data, _ := disk.ReadFile(disk.OS{}, filepath.Join(directory, knownDamageName)) // without it, a read finds the damage
	damaged := parseDamage(data)
	return c.store.listRangesBefore(startHeight, func(sealed SealedSegment) bool {
		_, isDamaged := damaged[sealed.Start.BlockCount]
		return !isDamaged
	})
}

func (s *Store) listRangesBefore(endHeight uint64, isSelected func(SealedSegment) bool) (ranges []segment.HeightRange) {
	for _, sealed := range s.ListSealed() {
		switch last := len(ranges) - 1; {
		case sealed.End.BlockCount > endHeight:
			return ranges
		case !isSelected(sealed):
		case last >= 0 && ranges[last].End == sealed.Start.BlockCount:
			ranges[last].End = sealed.End.BlockCount
		default:
			ranges = append(ranges, segment.HeightRange{Start: sealed.Start.BlockCount, End: sealed.End.BlockCount})
		}
	}
	return ranges
}

// FindFirstKeptIndex is GetMinIndex, or the first entry of the held segments that adjoin the start, if the minimum index is in its segment.
func (s *Store) FindFirstKeptIndex() uint64 {
	current := s.view.Load()
	start := current.start.edge.Start
	if first, found := current.findWritten(segment.NewIndexTarget(current.start.minIndex)); !found || first.Start != start {
		return current.start.minIndex
	}
	held := s.ListHeldRanges(start.BlockCount)
	if len(held) == 0 || held[len(held)-1].End != start.BlockCount {
		return current.start.minIndex
	}
	first, found := current.findSealed(segment.NewHeightTarget(held[len(held)-1].Start))
	if !found {
		return current.start.minIndex
	}
	return first.Start.LogSize
}

// ListSealedExceptLost is ListSealed without the lost segments before the start. Those are held gaps, which may exist nowhere.
func (s *Store) ListSealedExceptLost() []SealedSegment {
	sealed, start := s.ListSealed(), s.GetStart()
	if len(sealed) == 0 || sealed[0].End.BlockCount > start.BlockCount {
		return sealed
	}
	return slices.DeleteFunc(slices.Clone(sealed), func(candidate SealedSegment) bool {
		return candidate.End.BlockCount <= start.BlockCount && s.isLost(candidate)
	})
}

// isLost reports an evicted segment whose object is known to be gone or damaged.
func (s *Store) isLost(sealed SealedSegment) bool {
	return sealed.IsEvicted && s.isDamaged(sealed.SegmentRange)
}

package logstore

import (
	"context"
	"slices"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// growthSegmentCount sealed segments, about a day at 300 entries a second,
// enter the estimate of growth.
const growthSegmentCount = 24

// EstimateGrowth returns the bytes a second by which the log has grown over
// its latest segments, measured in block time. It is 0 until two frames after
// genesis are written.
func (s *Store) EstimateGrowth() float64 {
	current := s.view.Load()
	active := &current.active
	byteCount, start, end := active.GetDataSize(), active.Start, active.End
	if active.IsEmpty() {
		start, end = current.getSealedEnd(), current.getSealedEnd()
	} else if start.BlockCount == 0 {
		// Genesis is not growth, and a council may start long after it.
		second := active.Frames[min(1, len(active.Frames)-1)]
		byteCount, start = byteCount-second.EndOffset, second.End
	}
	reader := s.newCursor(context.Background())
	defer reader.close()
	for _, sealedSegment := range slices.Backward(current.sealed[max(0, len(current.sealed)-growthSegmentCount):]) {
		if sealedSegment.End != start || reader.seek(segment.NewHeightTarget(sealedSegment.Start.BlockCount)) != nil {
			break
		}
		last, err := reader.segment.Index.ReadFrameRecord(reader.segment.Index.CountFrames() - 1)
		if err != nil {
			break
		}
		byteCount, start = byteCount+last.EndOffset+reader.segment.GetIndexSize(), sealedSegment.Start
		if start.BlockCount == 0 {
			start.Time = s.genesis.Time
		}
	}
	if end.Time <= start.Time {
		return 0
	}
	return float64(byteCount) / end.Time.Sub(start.Time).Seconds()
}

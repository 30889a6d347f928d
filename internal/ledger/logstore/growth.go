package logstore

import (
	"context"
	"slices"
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
	byteCount, start, end := active.getDataSize(), active.Start, active.End
	if active.isEmpty() {
		start, end = current.getSealedEnd(), current.getSealedEnd()
	} else if start.BlockCount == 0 {
		// Genesis is not growth, and a council may start long after it.
		second := active.frames[min(1, len(active.frames)-1)]
		byteCount, start = byteCount-second.endOffset, second.end
	}
	reader := s.newCursor(context.Background())
	defer reader.close()
	for _, segment := range slices.Backward(current.sealed[max(0, len(current.sealed)-growthSegmentCount):]) {
		if segment.End != start || reader.seek(newHeightTarget(segment.Start.BlockCount)) != nil {
			break
		}
		last, err := reader.segment.index.readFrameRecord(reader.segment.index.countFrames() - 1)
		if err != nil {
			break
		}
		byteCount, start = byteCount+last.endOffset+reader.segment.getIndexSize(), segment.Start
		if start.BlockCount == 0 {
			start.Time = s.genesis.Time
		}
	}
	if end.Time <= start.Time {
		return 0
	}
	return float64(byteCount) / end.Time.Sub(start.Time).Seconds()
}

package logstore

import (
	"context"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// MeasureSealedSize returns the bytes that the blocks after genesis take once
// all their segments are sealed: frames and indexes. It reads the whole log.
func (s *Store) MeasureSealedSize(ctx context.Context) (int64, error) {
	var size int64
	var index segment.MemoryIndex
	for data, err := range s.ScanFrames(ctx, 0, s.Tip().Header.Height) {
		if err != nil {
			return 0, err
		}
		frame, err := s.parseOwnFrame(data)
		if err != nil {
			return 0, err
		}
		if frame.IsGenesis() {
			continue
		}
		// A segment boundary adds a footer and a bucket table, about a kilobyte.
		if len(index.Fingerprints) >= 1<<s.layout.SegmentBits {
			size, index = size+int64(len(index.Encode())), segment.MemoryIndex{}
		}
		index.Add(frame, len(data))
		size += int64(len(data))
	}
	return size + int64(len(index.Encode())), nil
}

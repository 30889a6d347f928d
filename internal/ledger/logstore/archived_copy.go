package logstore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
)

// ArchivedCopy is an untrusted copy of a sealed segment's file, and what its verification needs.
type ArchivedCopy struct {
	Source Source
	// Version changes whenever the copy is replaced. It must be read before the copy's contents.
	Version string
	// ReadIndex returns the bytes of the file from offset on, at most maxSize of them.
	ReadIndex func(ctx context.Context, segment SegmentRange, offset, maxSize int64) ([]byte, error)
	VerifyQC  VerifyQCFunc
	Throttle  Throttle
}

// VerifyCopy downloads the copy of a sealed segment, evicted or not. It checks each frame as
// Restore does and against the local index, and the copy's index against its frames. With an
// error, it returns a height at which the copy is unusable. Otherwise it records archived.Version.
func (s *Store) VerifyCopy(ctx context.Context, segment SegmentRange, archived ArchivedCopy) (height uint64, err error) {
	reader := s.newCursor(ctx)
	defer reader.close()
	var index memoryIndex
	if err := reader.verifyCopiedFrames(segment, archived, &index); err != nil {
		return max(index.End.BlockCount, segment.Start.BlockCount), err
	}
	expected := index.encode()
	actual, err := archived.ReadIndex(ctx, segment, index.getDataSize(), int64(len(expected))+1)
	// An index of the first release has no records of citations.
	if err == nil && !bytes.Equal(actual, expected) && !bytes.Equal(actual, index.encodeWithRecords(nil)) {
		err = fmt.Errorf("%w: the index of the copy does not match its frames", ErrDamaged)
	}
	if err == nil {
		s.storeCopyVersion(segment, archived.Version)
	}
	return segment.Start.BlockCount, err
}

// verifyCopiedFrames adds the valid frames of the copy to index.
func (c *cursor) verifyCopiedFrames(segment SegmentRange, archived ArchivedCopy, index *memoryIndex) error {
	sequence := frameSequence{layout: c.store.layout, nextHeight: segment.Start.BlockCount}
	for data, err := range archived.Source.ReadFrames(c.ctx, sequence.nextHeight, segment.End.BlockCount-1) {
		if err != nil {
			return err
		}
		location, err := c.locateFrame(newHeightTarget(sequence.nextHeight))
		if err != nil {
			return err
		}
		frame, err := parseExpectedFrame(data, location.frameRecord)
		if err != nil {
			return err
		}
		if err := verifyFetchedFrame(frame, archived.VerifyQC); err != nil {
			return err
		}
		if err := sequence.addNext(frame, len(data)); err != nil {
			return err
		}
		if index.add(frame, len(data)); index.End == segment.End {
			return nil
		}
		if err := archived.Throttle(c.ctx, len(data)); err != nil {
			return err
		}
	}
	return cmp.Or(c.ctx.Err(), fmt.Errorf("%w: the copy ends before height %d", ErrDamaged, sequence.nextHeight))
}

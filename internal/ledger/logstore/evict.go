package logstore

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// SetArchive sets the source of evicted frames. The store verifies what it
// returns against the local index.
func (s *Store) SetArchive(archive Source) { s.archive.Store(&archive) }

// Archive returns the source given to SetArchive, or nil.
func (s *Store) Archive() Source {
	if archive := s.archive.Load(); archive != nil {
		return *archive
	}
	return nil
}

// seekSealed opens the sealed segment, which must not be evicted.
func (c *cursor) seekSealed(segment SegmentRange) error {
	first := newHeightTarget(segment.Start.BlockCount)
	if sealed, _ := c.store.view.Load().findSealed(first); sealed != (SealedSegment{SegmentRange: segment}) {
		return fmt.Errorf("segment %s: %w", segment.FileName(), ErrUnavailable)
	}
	return c.seek(first)
}

// ExportSegment calls consume with the file of a sealed segment.
func (s *Store) ExportSegment(segment SegmentRange, consume func(file *io.SectionReader) error) error {
	reader := s.newCursor(context.Background())
	defer reader.close()
	if err := reader.seekSealed(segment); err != nil {
		return err
	}
	size, err := reader.file.Size()
	if err != nil {
		return err
	}
	return consume(io.NewSectionReader(reader.file, 0, size))
}

// Evict reads a sealed segment back from the archive and recomputes its hashes.
// If every frame matches, it replaces the local file with its index. Reads
// then fetch frames from the archive. The last sealed segment is never evicted.
func (s *Store) Evict(ctx context.Context, segment SegmentRange, throttle Throttle) error {
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	archive := s.Archive()
	if archive == nil || segment.End == s.view.Load().getSealedEnd() {
		return fmt.Errorf("evict %s: it must have a sealed successor, and the store an archive", segment.FileName())
	}
	reader := s.newCursor(ctx)
	defer reader.close()
	if err := reader.seekSealed(segment); err != nil {
		return err
	}
	if err := reader.reportDamage(reader.segment.VerifyIndex()); err != nil {
		return err
	}
	if _, err := reader.verifyCopy(archive, throttle); err != nil {
		return fmt.Errorf("verify the archived copy of %s: %w", segment.FileName(), err)
	}
	size, err := reader.file.Size()
	if err != nil {
		return err
	}
	index := make([]byte, reader.segment.getIndexSize())
	if err := readFully(reader.file, index, size-int64(len(index))); err != nil {
		return err
	}
	evicted := SealedSegment{SegmentRange: segment, IsEvicted: true}
	if err := disk.WriteFileAtomically(s.fileSystem, s.getPath(segmentsDirectory, evicted.getLocalName()), index); err != nil {
		return err
	}
	s.renameMutex.Lock()
	s.updateView(func(v *view) { v.putSealed(evicted) })
	s.renameMutex.Unlock()
	s.clearDamage(segment)
	// If a crash undoes the removal, Open prefers the complete file.
	return s.fileSystem.Remove(s.getPath(segmentsDirectory, segment.FileName()))
}

// VerifyCopy downloads a sealed segment from source, evicted or not, and checks
// its hashes against the local index. It returns the first height that is not verified.
func (s *Store) VerifyCopy(ctx context.Context, segment SegmentRange, source Source, throttle Throttle) (height uint64, err error) {
	reader := s.newCursor(ctx)
	defer reader.close()
	if err := reader.seek(newHeightTarget(segment.Start.BlockCount)); err != nil {
		return segment.Start.BlockCount, err
	}
	return reader.verifyCopy(source, throttle)
}

// verifyCopy is VerifyCopy for the open segment.
func (c *cursor) verifyCopy(source Source, throttle Throttle) (height uint64, err error) {
	height, endHeight := c.segment.Start.BlockCount, c.segment.End.BlockCount
	for data, err := range source.ReadFrames(c.ctx, height, endHeight-1) {
		if err != nil {
			return height, err
		}
		location, err := c.locateFrame(newHeightTarget(height))
		if err != nil {
			return height, err
		}
		frame, err := verifyExpectedFrame(data, location.frameRecord)
		if err != nil {
			return height, err
		}
		if frame.FirstHeight() != height {
			return height, fmt.Errorf("%w: frame starts at height %d, expected %d", ErrDamaged, frame.FirstHeight(), height)
		}
		if height = location.end.BlockCount; height == endHeight {
			return height, nil
		}
		if err := throttle(c.ctx, len(data)); err != nil {
			return height, err
		}
	}
	return height, cmp.Or(c.ctx.Err(), fmt.Errorf("%w: the copy ends before height %d", ErrDamaged, height))
}

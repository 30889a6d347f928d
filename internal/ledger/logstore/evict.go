package logstore

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// archiveSource is the source of evicted frames, and the check of their QCs.
type archiveSource struct {
	timeoutSource
	verifyQC VerifyQCFunc
}

// SetArchive sets the source of evicted frames, or none if archive is nil. The store
// verifies what it returns against the local index, and with verifyQC.
func (s *Store) SetArchive(archive Source, verifyQC VerifyQCFunc) {
	s.archive.Store(&archiveSource{timeoutSource{archive}, verifyQC})
}

// Archive returns the source given to SetArchive with a timeout for each frame, or nil.
func (s *Store) Archive() Source {
	if archive := s.archive.Load(); archive != nil && archive.Source != nil {
		return archive
	}
	return nil
}

// FindFirstLocalIndex returns the index of the first entry on the local disk.
func (s *Store) FindFirstLocalIndex() uint64 {
	for _, segment := range s.ListSealed() {
		if !segment.IsEvicted {
			return segment.Start.LogSize
		}
	}
	return s.view.Load().getUnsealedStart().LogSize // no segment is sealed, since the last is never evicted
}

// FindEvictedEndIndex returns the index after the last evicted entry, or 0.
func (s *Store) FindEvictedEndIndex() (index uint64) {
	for _, segment := range s.ListSealed() {
		if segment.IsEvicted {
			index = segment.End.LogSize
		}
	}
	return index
}

func (s *Store) isEvictedAt(height uint64) bool {
	segment, _ := s.view.Load().findSealed(newHeightTarget(height))
	return segment.IsEvicted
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

// Evict replaces the local file of a sealed segment with its index, if VerifyCopy accepts the
// archived copy. Reads then fetch frames from the archive. The last sealed segment is never evicted,
// and one that the Assignment keeps gives ErrAssigned.
func (s *Store) Evict(ctx context.Context, segment SegmentRange, archived ArchivedCopy) error {
	if s.Archive() == nil || segment.End == s.view.Load().getSealedEnd() {
		return fmt.Errorf("evict %s: it must have a sealed successor, and the store an archive", segment.FileName())
	}
	// The download holds no lock, so a slow archive delays no Restore.
	if _, err := s.VerifyCopy(ctx, segment, archived); err != nil {
		return fmt.Errorf("verify the archived copy of %s: %w", segment.FileName(), err)
	}
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	reader := s.newCursor(ctx)
	defer reader.close()
	if err := reader.seekSealed(segment); err != nil {
		return err
	}
	if err := reader.reportDamage(reader.segment.VerifyIndex()); err != nil {
		return err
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
	indexPath := s.getPath(segmentsDirectory, evicted.getLocalName())
	if err := disk.WriteFileAtomically(s.fileSystem, indexPath, index); err != nil {
		return err
	}
	if !s.markEvicted(evicted) {
		return errors.Join(fmt.Errorf("evict %s: %w", segment.FileName(), ErrAssigned), s.fileSystem.Remove(indexPath))
	}
	s.clearDamage(segment)
	// If a crash undoes the removal, Open prefers the complete file.
	return s.fileSystem.Remove(s.getPath(segmentsDirectory, segment.FileName()))
}

// markEvicted consults the assignment at the last moment, since the membership may have changed during the download.
func (s *Store) markEvicted(segment SealedSegment) bool {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	if !s.CanEvict(segment.SegmentRange) {
		return false
	}
	s.updateView(func(v *view) { v.putSealed(segment) })
	return true
}

package logstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// archiveSource is the source of evicted frames, and the check of their QCs.
type archiveSource struct {
	timeoutSource
	verifyQC segment.VerifyQCFunc
}

// SetArchive sets the source of evicted frames, or none if archive is nil. The store
// verifies what it returns against the local index, and with verifyQC.
func (s *Store) SetArchive(archive Source, verifyQC segment.VerifyQCFunc) {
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
	segment, _ := s.view.Load().findSealed(segment.NewHeightTarget(height))
	return segment.IsEvicted
}

// seekSealed opens the sealed segment, which must not be evicted.
func (c *cursor) seekSealed(segmentRange segment.SegmentRange) error {
	first := segment.NewHeightTarget(segmentRange.Start.BlockCount)
	if sealed, _ := c.store.view.Load().findSealed(first); sealed != (SealedSegment{SegmentRange: segmentRange}) {
		return fmt.Errorf("segment %s: %w", segmentRange.FileName(), segment.ErrUnavailable)
	}
	return c.seek(first)
}

// ExportSegment calls consume with the file of a sealed segment.
func (s *Store) ExportSegment(segment segment.SegmentRange, consume func(file *io.SectionReader) error) error {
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
func (s *Store) Evict(ctx context.Context, segment segment.SegmentRange, archived ArchivedCopy) error {
	if s.Archive() == nil || segment.End == s.view.Load().getSealedEnd() {
		return fmt.Errorf("evict %s: it must have a sealed successor, and the store an archive", segment.FileName())
	}
	// The download holds no lock, so a slow archive delays no Restore.
	checked, _, err := s.checkSealedCopy(ctx, segment, archived)
	if err != nil {
		return fmt.Errorf("verify the archived copy of %s: %w", segment.FileName(), err)
	}
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	reader := s.newCursor(ctx)
	defer reader.close()
	if err := reader.seekSealed(segment); err != nil {
		return err
	}
	if err := s.installEvicted(checked); err != nil {
		return err
	}
	// If a crash undoes the removal, Open prefers the complete file.
	return s.fileSystem.Remove(s.getPath(segmentsDirectory, segment.FileName()))
}

// RestoreEvicted is Restore followed by Evict, with one download and without storing a frame. segment must
// be the last of a missing gap, and precede a sealed one. An interrupted download is not resumed.
func (s *Store) RestoreEvicted(ctx context.Context, segmentRange segment.SegmentRange, archived ArchivedCopy) error {
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	current := s.view.Load()
	isLastOfGap := slices.ContainsFunc(current.listMissing(), func(missing segment.SegmentRange) bool {
		return missing.End == segmentRange.End && missing.Start.BlockCount <= segmentRange.Start.BlockCount
	})
	if !isLastOfGap || segmentRange.End.BlockCount >= current.getSealedEnd().BlockCount {
		return fmt.Errorf("%s does not end a gap before a sealed segment: %w", segmentRange.FileName(), segment.ErrUnavailable)
	}
	job := restoration{cursor: s.newCursor(ctx)}
	defer job.close()
	job.NextHeight = segmentRange.End.BlockCount
	checked, err := s.checkCopy(ctx, segmentRange, archived, func(frame *fetchedFrame, _ uint64) error {
		job.Last = &segment.Frame{Last: frame.Last}
		job.collectSeal(&frame.Frame)
		return nil
	})
	if err == nil {
		err = job.authenticateFrames()
	}
	if err == nil {
		err = s.installEvicted(checked)
	}
	if err != nil {
		return fmt.Errorf("restore the index of %s: %w", segmentRange.FileName(), err)
	}
	return s.removePartials(segmentRange)
}

func (s *Store) getIndexPath(segment segment.SegmentRange) string {
	return s.getPath(segmentsDirectory, SealedSegment{segment, true}.getLocalName())
}

// installEvicted stores the index of the copy, so that a read knows the offsets of its frames. It needs restoreMutex.
func (s *Store) installEvicted(checked *checkedCopy) error {
	segmentRange := checked.index.SegmentRange
	s.storeVerifiedCopy(segmentRange, checked.verifiedCopy)
	if err := disk.WriteFileInParts(s.fileSystem, s.getIndexPath(segmentRange), checked.encodedIndex, segment.MaxUnsyncedBytes); err != nil {
		return err
	}
	if !s.markEvicted(SealedSegment{SegmentRange: segmentRange, IsEvicted: true}) {
		return errors.Join(fmt.Errorf("evict %s: %w", segmentRange.FileName(), ErrAssigned), s.fileSystem.Remove(s.getIndexPath(segmentRange)))
	}
	s.clearDamage(segmentRange)
	return nil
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

package logstore

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	// openCheckCount is the number of sealed segments whose files Open checks, about three days at 300 entries a second.
	// Each takes three random reads, so a check of seven years would keep a member from voting for seconds, or far longer on a slow disk.
	openCheckCount = 64
	// fileCheckConcurrency is the number of files that CheckFiles reads at once.
	fileCheckConcurrency = 8
)

// checkNewestFiles is the part of CheckFiles that Open does.
func (s *Store) checkNewestFiles() {
	sealed := s.ListSealed()
	var unchecked []segment.SegmentRange
	for index, segment := range sealed {
		if index < len(sealed)-openCheckCount || s.checkFile(segment.SegmentRange) != nil {
			unchecked = append(unchecked, segment.SegmentRange)
		}
	}
	s.uncheckedSegments.Store(&unchecked)
}

// CheckFiles checks the size and the footer of each sealed segment that Open has not checked, and adds the damaged ones
// to Gaps. Until it has returned nil, those segments count in CountUnavailableEntries. Its reads run on other goroutines.
func (s *Store) CheckFiles(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(fileCheckConcurrency)
	for _, segment := range *s.uncheckedSegments.Load() {
		if ctx.Err() == nil {
			group.Go(func() error { return s.checkFile(segment) })
		}
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	s.uncheckedSegments.Store(new([]segment.SegmentRange))
	return nil
}

// CountUncheckedEntries returns the number of entries in the segments that await CheckFiles.
func (s *Store) CountUncheckedEntries() (count uint64) {
	for _, segment := range *s.uncheckedSegments.Load() {
		count += segment.End.LogSize - segment.Start.LogSize
	}
	return count
}

// checkFile returns nil if the file of segment has passed, its damage is recorded, or it has been deleted.
func (s *Store) checkFile(segmentRange segment.SegmentRange) error {
	reader := s.newCursor(context.Background())
	defer reader.close()
	last, err := reader.locateFrame(segment.NewHeightTarget(segmentRange.End.BlockCount - 1))
	if err == nil {
		err = reader.reportDamage(reader.checkDataSize(last.EndOffset))
	}
	if err != nil && !errors.Is(err, segment.ErrDamaged) && !errors.Is(err, ErrDeleted) {
		return fmt.Errorf("check segment %s: %w", segmentRange.FileName(), err)
	}
	return nil
}

// checkDataSize checks that the index of the open sealed segment starts where its frames end.
func (c *cursor) checkDataSize(expected int64) error {
	if c.isEvicted {
		expected = 0
	}
	if index, isSealed := c.segment.Index.(*segment.SealedIndex); isSealed && index.FileOffset != expected {
		return fmt.Errorf("%w: the file has %d bytes before its index, expected %d", segment.ErrDamaged, index.FileOffset, expected)
	}
	return nil
}

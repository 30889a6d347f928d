package logstore

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// Throttle blocks until byteCount more bytes may be read, or ctx is done.
type Throttle func(ctx context.Context, byteCount int) error

// ListSealed returns the sealed segments in order. The caller must not modify the result.
func (s *Store) ListSealed() []SealedSegment { return s.view.Load().sealed }

// ListSegments returns the sealed segments and the active one, in order.
func (s *Store) ListSegments() []segment.SegmentRange {
	current := s.view.Load()
	segments := make([]segment.SegmentRange, 0, len(current.sealed)+1)
	for _, segment := range current.sealed {
		segments = append(segments, segment.SegmentRange)
	}
	if !current.active.IsEmpty() {
		segments = append(segments, current.active.SegmentRange)
	}
	return segments
}

// Scrub verifies every checksum in the local file of the segment that holds
// height. Damage gives ErrDamaged, and adds the segment to Gaps.
func (s *Store) Scrub(ctx context.Context, height uint64, throttle Throttle) error {
	return s.scrubSegment(ctx, height, throttle, false)
}

func (s *Store) scrubSegment(ctx context.Context, height uint64, throttle Throttle, dropsCache bool) error {
	reader := s.newCursor(ctx)
	defer reader.close()
	if err := reader.seek(segment.NewHeightTarget(height)); err != nil {
		return err
	}
	if dropsCache {
		disk.DropCache(reader.file)
		reader.close() // the footer has been read from the cache
		if err := reader.seek(segment.NewHeightTarget(height)); err != nil {
			return err
		}
	}
	if err := reader.reportDamage(reader.segment.VerifyIndex()); err != nil {
		return err
	}
	if reader.isEvicted {
		return throttle(ctx, int(reader.segment.GetIndexSize()))
	}
	for height := reader.segment.Start.BlockCount; height < reader.segment.End.BlockCount; {
		location, err := reader.locateFrame(segment.NewHeightTarget(height))
		if err != nil {
			return err
		}
		data, err := reader.readEncoded(location)
		if err != nil {
			return err
		}
		if err := throttle(ctx, len(data)); err != nil {
			return err
		}
		height = location.End.BlockCount
	}
	return nil
}

// ScrubSeals verifies every seal file, and rewrites a damaged one from its frame.
func (s *Store) ScrubSeals(ctx context.Context, throttle Throttle) error {
	names, err := s.fileSystem.List(s.getPath(sealsDirectory))
	if err != nil {
		return err
	}
	var failures []error
	for _, name := range names {
		if err := throttle(ctx, segment.PageSize); err != nil {
			return err
		}
		epoch, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			continue // a temporary file
		}
		if _, err := s.readSealFile(epoch); errors.Is(err, segment.ErrDamaged) {
			seal, err := s.findSealInFrames(epoch)
			if err == nil {
				err = s.PutSeal(seal)
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("rewrite the damaged seal of epoch %d: %w", epoch, err))
			}
		}
	}
	return errors.Join(failures...)
}

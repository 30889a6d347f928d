package logstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// maxRangeReadCount consecutive frames, as many as a proof needs, are each fetched by their offsets. A longer run is one stream.
const maxRangeReadCount = 2

// ErrNoArchive accompanies segment.ErrUnavailable for a frame that only the archive has.
var ErrNoArchive = errors.New("evicted and no archive is configured")

// RangeSource is an archive that also serves a part of a segment's file with one request.
type RangeSource interface {
	// ReadRange returns the bytes [offset, EndOffset). IsMissing is true of the error if the file lacks them.
	ReadRange(ctx context.Context, segment segment.SegmentRange, offset, endOffset int64) ([]byte, error)
}

// readEvicted returns the verified frame at a location in the open, evicted segment.
// The holders come first while the archive is known to fail, since it may take archiveTimeout to do so.
func (c *cursor) readEvicted(location segment.FrameLocation) ([]byte, error) {
	prefersHolders := c.relay.isActive() || c.store.isArchiveUnreachable.Load()
	if prefersHolders {
		if data, isRead := c.readFromHolders(location); isRead {
			return data, nil
		}
	}
	data, err := c.readFromArchive(location)
	if errors.Is(err, segment.ErrUnavailable) && !prefersHolders {
		if data, isRead := c.readFromHolders(location); isRead {
			return data, nil
		}
	}
	return data, err
}

func (c *cursor) readFromArchive(location segment.FrameLocation) (data []byte, err error) {
	height := location.FirstHeight
	if c.store.Archive() == nil {
		return nil, fmt.Errorf("height %d is %w: %w", height, ErrNoArchive, segment.ErrUnavailable)
	}
	if height != c.evicted.nextHeight {
		c.runLength = 0
	}
	c.runLength++
	archive := c.store.archive.Load()
	// fetchVerified returns only the error of the gate.
	fetchVerified := func(fetch func()) error {
		if c.gate == nil {
			fetch()
		} else if gateErr := c.gate(fetch); gateErr != nil {
			return gateErr
		}
		if err == nil {
			err = verifyExpectedFrame(data, location.FrameRecord, archive.verifyQC)
		}
		return nil
	}
	var gateErr error
	ranges, readsRange := archive.Source.(RangeSource)
	readsRange = readsRange && c.runLength <= maxRangeReadCount
	if readsRange {
		c.evicted.close()
		gateErr = fetchVerified(func() { data, err = c.readRange(ranges, location) })
	}
	// The object may be another member's, with other offsets. Its own index then finds the frame.
	if gateErr == nil && (!readsRange || IsMissing(err)) {
		gateErr = fetchVerified(func() { data, err = c.evicted.readFrame(c.ctx, archive, height, c.segment.End.BlockCount-1) })
	}
	if gateErr != nil {
		return nil, gateErr
	}
	if err != nil {
		return nil, c.reportArchiveFailure(height, err)
	}
	c.evicted.nextHeight = location.End.BlockCount
	return data, nil
}

func (c *cursor) readRange(source RangeSource, location segment.FrameLocation) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(c.ctx, archiveTimeout, errArchiveTimeout)
	defer cancel()
	data, err := source.ReadRange(ctx, c.segment.SegmentRange, location.Offset, location.EndOffset)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return data, err
}

// reportArchiveFailure records that the archive has not served the frame at height, and returns cause with context.
func (c *cursor) reportArchiveFailure(height uint64, cause error) error {
	sentinel := ErrArchiveFailed
	if IsMissing(cause) {
		sentinel = segment.ErrUnavailable
		c.store.ReportDamagedCopy(c.segment.SegmentRange, height, cause)
	} else {
		c.store.SetCopyFailed(c.segment.SegmentRange, true)
	}
	return fmt.Errorf("%w: read height %d from the archive: %w", sentinel, height, cause)
}

package logstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// maxReadEntryCount bounds one call of ReadEntries.
const maxReadEntryCount = 1 << 16

// Source supplies encoded frames: a store, a peer or an archive. The receiver
// verifies them.
type Source interface {
	// FindSegment returns the first height of the segment that holds height.
	FindSegment(ctx context.Context, height uint64) (firstHeight uint64, err error)
	// ReadFrames yields, in order, the frames that hold the blocks from
	// FirstHeight to lastHeight inclusive. It ends early at the end of the
	// source's log, and after an error. Each frame may overwrite the previous one.
	ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error]
}

// fetchFrame returns the frame that source gives for height.
func fetchFrame(ctx context.Context, source Source, height uint64) ([]byte, error) {
	for data, err := range source.ReadFrames(ctx, height, height) {
		return data, err
	}
	return nil, fmt.Errorf("the source has no frame for height %d: %w", height, segment.ErrUnavailable)
}

// FindSegment implements Source.
func (s *Store) FindSegment(_ context.Context, height uint64) (firstHeight uint64, err error) {
	current := s.view.Load()
	if height > current.open.Last.Height {
		return 0, fmt.Errorf("height %d: %w", height, ErrOutOfRange)
	}
	if segment, found := current.findWritten(segment.NewHeightTarget(height)); found {
		return segment.Start.BlockCount, nil
	}
	unwritten := current.listUnwritten()
	if height < unwritten[0].FirstHeight() {
		return 0, fmt.Errorf("height %d: %w", height, segment.ErrUnavailable)
	}
	firstHeight = current.active.Start.BlockCount
	for _, frame := range unwritten {
		if frame.FirstHeight() <= height && s.layout.IsFirstOfSegment(frame) {
			firstHeight = frame.FirstHeight()
		}
	}
	return firstHeight, nil
}

// ReadFrames implements Source. The last frame of the log is the open one, of
// which a later call may return a longer version. The caller may retain the frames.
func (s *Store) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for data, err := range s.ScanFrames(ctx, firstHeight, lastHeight) {
			if !yield(bytes.Clone(data), err) {
				return
			}
		}
	}
}

// ScanFrames is ReadFrames without an allocation for each frame: each may overwrite the previous one.
// It asks no other member, so members can serve each other with it.
func (s *Store) ScanFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return s.scanFrames(ctx, func() *cursor { return s.newCursor(ctx) }, firstHeight, lastHeight)
}

// ScanFrames is Store.ScanFrames with the holders as a further source.
func (r Reader) ScanFrames(firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return r.store.scanFrames(r.ctx, r.newCursor, firstHeight, lastHeight)
}

func (s *Store) scanFrames(ctx context.Context, newCursor func() *cursor, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		reader := newCursor()
		defer reader.close()
		for height := firstHeight; height <= lastHeight; {
			current := s.view.Load()
			if height > current.open.Last.Height {
				return
			}
			if current.isInGap(segment.NewHeightTarget(height)) {
				if err := s.scanPartials(ctx, height, lastHeight, yield); err != nil {
					yield(nil, err)
				}
				return
			}
			data, end, err := reader.readForTransfer(current, height)
			if !yield(data, err) || err != nil || height >= current.open.FirstHeight() {
				return
			}
			height = end.BlockCount
		}
	}
}

// readForTransfer prefers the stored form of a frame to compressing it again.
func (c *cursor) readForTransfer(current *view, height uint64) ([]byte, segment.Position, error) {
	if err := c.ctx.Err(); err != nil {
		return nil, segment.Position{}, err
	}
	if _, isWritten := current.findWritten(segment.NewHeightTarget(height)); !isWritten {
		if frame := current.findFrame(segment.NewHeightTarget(height)); frame != nil {
			return frame.Encode(), frame.End(), nil
		}
	}
	location, err := c.locateFrame(segment.NewHeightTarget(height))
	if err != nil {
		return nil, segment.Position{}, err
	}
	data, err := c.readEncoded(location)
	return data, location.End, err
}

// ScanBlocks calls visit for each block from fromHeight to the current tip,
// and stops at the first error. The caller must not modify the entries.
func (s *Store) ScanBlocks(fromHeight uint64, visit func(*certificate.Block) error) error {
	reader := s.newCursor(context.Background())
	defer reader.close()
	for height, tipHeight := fromHeight, s.view.Load().open.Last.Height; height <= tipHeight; {
		blocks, err := reader.readBlocks(height)
		if err != nil {
			return err
		}
		for _, block := range blocks[height-blocks[0].Height:] {
			if height > tipHeight {
				break
			}
			if err := visit(block); err != nil {
				return err
			}
			height++
		}
	}
	return nil
}

// readBlocks returns the blocks of the frame that holds height. It bypasses the cache.
func (c *cursor) readBlocks(height uint64) ([]*certificate.Block, error) {
	if frame := c.store.view.Load().findFrame(segment.NewHeightTarget(height)); frame != nil {
		return frame.Blocks()
	}
	location, err := c.locateFrame(segment.NewHeightTarget(height))
	if err != nil {
		return nil, err
	}
	frame, _, err := c.readParsed(location)
	if err != nil {
		return nil, err
	}
	blocks, err := frame.Blocks()
	return blocks, c.reportDamage(err)
}

// ReadEntries returns the entries [start, end), at most 65,536 of them. The
// caller must not modify them.
func (r Reader) ReadEntries(start, end uint64) ([][]byte, error) {
	if start > end || end-start > maxReadEntryCount || end > r.store.view.Load().open.Last.LogSize {
		return nil, fmt.Errorf("entries [%d, %d): %w", start, end, ErrOutOfRange)
	}
	reader := r.newCursor()
	defer reader.close()
	entries := make([][]byte, 0, end-start)
	for index := start; index < end; {
		frame, err := reader.loadFrame(segment.NewIndexTarget(index))
		if err != nil {
			return nil, err
		}
		next := min(end, frame.Last.LogSize)
		entries = append(entries, frame.Entries[index-frame.FirstIndex():next-frame.FirstIndex()]...)
		index = next
	}
	return entries, nil
}

// FindHeight returns the height of the block that holds the entry at index.
func (s *Store) FindHeight(index uint64) (uint64, error) {
	frame, err := s.loadFrame(segment.NewIndexTarget(index))
	if err != nil {
		return 0, err
	}
	return frame.FirstHeight() + uint64(frame.FindBlock(segment.NewIndexTarget(index))), nil
}

// FindPosition returns the position before the first block at or after
// timestamp, or the end of the log if there is none.
func (r Reader) FindPosition(timestamp certificate.Timestamp) (segment.Position, error) {
	block, end := segment.NewTimeTarget(timestamp), r.store.view.Load().open.End()
	if !block.IsBefore(end) {
		return end, nil
	}
	reader := r.newCursor()
	defer reader.close()
	frame, err := reader.loadFrame(block)
	if err != nil {
		return segment.Position{}, err
	}
	if ordinal := frame.FindBlock(block); ordinal > 0 {
		return frame.GetBlockEnd(ordinal - 1), nil
	}
	return frame.Start(), nil
}

// IsMissing reports whether err means that another member may have the data.
func IsMissing(err error) bool {
	return errors.Is(err, segment.ErrUnavailable) || errors.Is(err, segment.ErrDamaged)
}

package logstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// cursor is the state of one read operation. It keeps the last segment open.
// The log's contents never change, so a cursor may outlive the view it began with.
type cursor struct {
	store *Store
	ctx   context.Context
	gate  ArchiveGate

	segment   *segment.Segment
	file      disk.File
	isEvicted bool
	// buffer holds the last frame that was read from file.
	buffer []byte
	// evicted reads the frames of an evicted segment, and runLength counts the consecutive ones so far.
	evicted   frameStream
	runLength int
	// asksHolders lets the cursor read evicted frames from other members. relay is the state of that.
	asksHolders bool
	relay       holderRelay
}

func (s *Store) newCursor(ctx context.Context) *cursor { return &cursor{store: s, ctx: ctx} }

func (c *cursor) close() {
	if c.file != nil {
		_ = c.file.Close() // read-only, so closing cannot lose data
	}
	c.segment, c.file = nil, nil
	c.evicted.close()
	c.relay.reset()
}

// seek opens the sealed or active segment that holds block.
func (c *cursor) seek(block segment.Target) error {
	if c.segment != nil && block.IsWithin(c.segment.Start, c.segment.End) {
		return nil
	}
	c.close()
	store := c.store
	store.renameMutex.RLock()
	defer store.renameMutex.RUnlock()
	current := store.view.Load()
	if active := &current.active; block.IsWithin(active.Start, active.End) {
		err := c.openFile(store.getPath(activeName))
		if err == nil {
			c.segment, c.isEvicted = &segment.Segment{SegmentRange: active.SegmentRange, Data: c.file, Index: active}, false
		}
		return store.reportDamage(active.SegmentRange, err)
	}
	if sealed, found := current.findSealed(block); found {
		return store.reportDamage(sealed.SegmentRange, c.openSealed(sealed))
	}
	if !block.IsBefore(current.open.End()) {
		return fmt.Errorf("%s: %w", block, ErrOutOfRange)
	}
	return current.explainAbsence(block)
}

func (c *cursor) openFile(path string) error {
	file, err := c.store.fileSystem.OpenFile(path, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) || disk.IsPersistentFailure(err) {
		return fmt.Errorf("%w: %w", segment.ErrDamaged, err)
	}
	if err == nil {
		c.file = file
	}
	return err
}

func (c *cursor) openSealed(sealed SealedSegment) error {
	if err := c.openFile(c.store.getPath(segmentsDirectory, sealed.getLocalName())); err != nil {
		return err
	}
	size, err := c.file.Size()
	if err != nil {
		return err
	}
	c.isEvicted = sealed.IsEvicted
	c.segment, err = segment.OpenSegment(c.file, size, sealed.SegmentRange)
	return err
}

// reportDamage records damage to the open segment.
func (c *cursor) reportDamage(err error) error {
	return c.store.reportDamage(c.segment.SegmentRange, err)
}

func (c *cursor) locateFrame(block segment.Target) (segment.FrameLocation, error) {
	if err := c.seek(block); err != nil {
		return segment.FrameLocation{}, err
	}
	location, err := c.segment.LocateFrame(block)
	return location, c.reportDamage(err)
}

// ReadEncoded returns the frame at a location in the open segment. The next call overwrites it.
func (c *cursor) readEncoded(location segment.FrameLocation) ([]byte, error) {
	if !c.isEvicted {
		data, err := c.segment.ReadEncoded(location, c.buffer)
		c.buffer = data
		return data, c.reportDamage(err)
	}
	return c.readEvicted(location)
}

// verifyExpectedFrame authenticates untrusted data against a local index record.
func verifyExpectedFrame(data []byte, record segment.FrameRecord, verifyQC segment.VerifyQCFunc) error {
	frame, err := segment.ParseExpectedFrame(data, record)
	if err != nil {
		return err
	}
	// A replay from genesis reads frames before it has learned their membership.
	if err := segment.VerifyFetchedFrame(frame, verifyQC); !errors.Is(err, certificate.ErrUnknownMembership) {
		return err
	}
	return nil
}

// readParsed is ReadEncoded that also parses the frame.
func (c *cursor) readParsed(location segment.FrameLocation) (*segment.Frame, []byte, error) {
	data, err := c.readEncoded(location)
	if err != nil {
		return nil, nil, err
	}
	frame, err := segment.ParseExpectedFrame(data, location.FrameRecord)
	return frame, data, c.reportDamage(err)
}

// loadFrame returns the frame that holds block, with its nodes.
func (c *cursor) loadFrame(block segment.Target) (*segment.Frame, error) {
	if frame := c.store.view.Load().findFrame(block); frame != nil {
		return frame, nil
	}
	location, err := c.locateFrame(block)
	if err != nil {
		return nil, err
	}
	if frame, found := c.store.cache.Get(location.LastHash); found {
		return frame, nil
	}
	frame, _, err := c.readParsed(location)
	if err != nil {
		return nil, err
	}
	if err := c.reportDamage(frame.VerifyEntries()); err != nil {
		return nil, err
	}
	c.store.cache.Add(location.LastHash, frame)
	return frame, nil
}

func (s *Store) loadFrame(block segment.Target) (*segment.Frame, error) {
	reader := s.newCursor(context.Background())
	defer reader.close()
	return reader.loadFrame(block)
}

// readStoredNode reads a node at or above TileHeight from a segment's index.
func (c *cursor) readStoredNode(level int, index uint64) (segment.Hash, error) {
	if err := c.seek(segment.NewIndexTarget(merkle.LastLeaf(level, index))); err != nil {
		return segment.Hash{}, err
	}
	hash, err := c.segment.Index.ReadNode(merkle.NodeOrdinal(level-segment.TileHeight, index) - segment.CountStoredNodes(c.segment.Start.LogSize))
	return hash, c.reportDamage(err)
}

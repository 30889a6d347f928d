package segment

import (
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// blockWeightShift makes 16 blocks weigh as much as one entry, which bounds
	// the frames and segments of an idle council.
	blockWeightShift = 4
	// frameEntryBytes closes a frame of large entries early.
	frameEntryBytes = 512 << 10
)

// Layout sets the boundaries of frames and segments. It is part of the format:
// all members of a council must use the same one, and only tests change it.
//
// The weight of a header is LogSize + Height/16. A block starts a segment if
// its weight differs from its parent's above the low SegmentBits bits, and a
// frame likewise for FrameBits. A block also starts a frame if its parent is
// sealed or the current frame holds 512 KiB of entries.
type Layout struct{ FrameBits, SegmentBits uint8 }

// DefaultLayout has about a thousand entries a frame and a million a segment.
var DefaultLayout = Layout{FrameBits: 10, SegmentBits: 20}

// Validate returns an error if l exceeds DefaultLayout, or its frames exceed its segments.
func (l Layout) Validate() error {
	if l.FrameBits > l.SegmentBits || l.FrameBits > DefaultLayout.FrameBits || l.SegmentBits > DefaultLayout.SegmentBits {
		return fmt.Errorf("layout %+v must have FrameBits <= SegmentBits and not exceed %+v", l, DefaultLayout)
	}
	return nil
}

// StartsSegment reports whether the block from parent to child starts a segment.
func (l Layout) StartsSegment(parent, child Position) bool {
	return parent.BlockCount == 0 || parent.computeWeight()>>l.SegmentBits != child.computeWeight()>>l.SegmentBits
}

// startsFrame reports whether the block from parent to child starts a frame,
// given whether the parent is sealed and the entry bytes of its frame.
func (l Layout) startsFrame(parent, child Position, isParentSealed bool, entryBytes int) bool {
	return isParentSealed || entryBytes >= frameEntryBytes || parent.computeWeight()>>l.FrameBits != child.computeWeight()>>l.FrameBits
}

// IsFirstOfSegment reports whether frame starts a segment.
func (l Layout) IsFirstOfSegment(frame *Frame) bool {
	return l.StartsSegment(frame.Start(), frame.GetBlockEnd(0))
}

// CheckBoundaries checks that frame is the one that follows previous in a
// segment, or the first of a segment if previous is nil.
func (l Layout) CheckBoundaries(previous, frame *Frame) error {
	isValid := l.IsFirstOfSegment(frame) == (previous == nil)
	if previous != nil {
		isValid = isValid && frame.Parent == previous.Last &&
			l.startsFrame(previous.End(), frame.GetBlockEnd(0), previous.Last.Sealed, previous.entryBytes)
	}
	if !isValid {
		return fmt.Errorf("%w: frame at height %d does not continue its segment", ErrDamaged, frame.FirstHeight())
	}
	return l.CheckInterior(frame)
}

// CheckInterior checks that no block of frame but the first starts a frame.
func (l Layout) CheckInterior(frame *Frame) error {
	entryBytes := 0
	for i := 1; i < len(frame.blocks); i++ {
		entryBytes += countBytes(frame.getBlockEntries(i - 1))
		if l.startsFrame(frame.GetBlockEnd(i-1), frame.GetBlockEnd(i), false, entryBytes) {
			return fmt.Errorf("%w: frame at height %d spans the boundary at height %d", ErrDamaged, frame.FirstHeight(), frame.FirstHeight()+uint64(i))
		}
	}
	return nil
}

// Position is a boundary between blocks. The zero value precedes genesis.
type Position struct {
	// BlockCount is the height of the next block.
	BlockCount uint64
	// LogSize is the index of the next entry.
	LogSize uint64
	// Time is that of the previous block.
	Time certificate.Timestamp
}

// PositionAfter returns the position that follows the block of header.
func PositionAfter(header *certificate.Header) Position {
	return Position{BlockCount: header.Height + 1, LogSize: header.LogSize, Time: header.Time}
}

func (p Position) computeWeight() uint64 { return p.LogSize + (p.BlockCount-1)>>blockWeightShift }

// Target selects a block by its height, an entry index or a time.
type Target struct {
	kind  targetKind
	value uint64
}

type targetKind uint8

const (
	targetHeight targetKind = iota
	targetIndex
	targetTime
)

// NewHeightTarget selects the block at height.
func NewHeightTarget(height uint64) Target { return Target{targetHeight, height} }

// NewIndexTarget selects the block that holds the entry at index.
func NewIndexTarget(index uint64) Target { return Target{targetIndex, index} }

// NewTimeTarget selects the first block at or after timestamp.
func NewTimeTarget(timestamp certificate.Timestamp) Target {
	return Target{targetTime, uint64(max(timestamp, 0))}
}

// IsBefore reports whether the selected block precedes position.
func (t Target) IsBefore(position Position) bool {
	switch t.kind {
	case targetHeight:
		return t.value < position.BlockCount
	case targetIndex:
		return t.value < position.LogSize
	default:
		return position.BlockCount > 0 && t.value <= uint64(position.Time)
	}
}

// IsWithin reports whether the block of t lies between start and end.
func (t Target) IsWithin(start, end Position) bool { return !t.IsBefore(start) && t.IsBefore(end) }

func (t Target) String() string {
	return fmt.Sprintf("%s %d", [...]string{"height", "index", "timestamp"}[t.kind], t.value)
}

// GetSegmentNumber returns the number of the segment that holds the block before position.
func (l Layout) GetSegmentNumber(position Position) uint64 {
	return position.computeWeight() >> l.SegmentBits
}

package logstore

import (
	"slices"
	"sort"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// view is an immutable description of a store. Writers publish a modified
// copy, so readers need no lock.
type view struct {
	// sealed is sorted and may have gaps.
	sealed []SealedSegment
	active segment.MemoryIndex
	// closed holds the latest closed frames. The last unwrittenCount of them
	// are not yet in the active segment.
	closed         []*segment.Frame
	unwrittenCount int
	open           *segment.Frame

	start     logStart
	snapshots KeptSnapshots
}

// SealedSegment describes a complete, immutable segment.
type SealedSegment struct {
	segment.SegmentRange
	// IsEvicted means that only its index is on the local disk.
	IsEvicted bool
}

func (s SealedSegment) getLocalName() string {
	if s.IsEvicted {
		return s.FormatStem() + segment.IndexExtension
	}
	return s.FileName()
}

func (v *view) getTip() certificate.CertifiedHeader {
	if v.open.IsGenesis() {
		return certificate.CertifiedHeader{Header: v.open.Last}
	}
	return *v.open.Certified
}

// findFrame returns the frame in memory that holds block, or nil.
func (v *view) findFrame(block segment.Target) *segment.Frame {
	frame := v.open
	if block.IsBefore(frame.Start()) && len(v.closed) > 0 {
		frame = v.closed[sort.Search(len(v.closed)-1, func(i int) bool { return block.IsBefore(v.closed[i].End()) })]
	}
	if !block.IsWithin(frame.Start(), frame.End()) {
		return nil
	}
	return frame
}

// findSealed returns the sealed segment that holds block.
func (v *view) findSealed(block segment.Target) (SealedSegment, bool) {
	i := sort.Search(len(v.sealed), func(i int) bool { return block.IsBefore(v.sealed[i].End) })
	if i == len(v.sealed) || block.IsBefore(v.sealed[i].Start) {
		return SealedSegment{}, false
	}
	return v.sealed[i], true
}

// findWritten returns the range of the sealed or active segment that holds block.
func (v *view) findWritten(block segment.Target) (segment.SegmentRange, bool) {
	if block.IsWithin(v.active.Start, v.active.End) {
		return v.active.SegmentRange, true
	}
	segment, found := v.findSealed(block)
	return segment.SegmentRange, found
}

// isInGap reports whether neither a segment nor a frame in memory holds block, which must not be beyond the tip.
func (v *view) isInGap(block segment.Target) bool {
	_, isWritten := v.findWritten(block)
	return !isWritten && v.findFrame(block) == nil
}

// getSealedEnd returns the position after the last sealed segment.
func (v *view) getSealedEnd() segment.Position {
	if len(v.sealed) == 0 {
		return segment.Position{}
	}
	return v.sealed[len(v.sealed)-1].End
}

// getUnsealedStart returns the position before the active segment or, if that is empty, before the frames in memory.
func (v *view) getUnsealedStart() segment.Position {
	if v.active.IsEmpty() {
		return v.listUnwritten()[0].Start()
	}
	return v.active.Start
}

// listUnwritten returns the frames after the active segment, ending with the open one.
func (v *view) listUnwritten() []*segment.Frame {
	return append(slices.Clone(v.closed[len(v.closed)-v.unwrittenCount:]), v.open)
}

// putSealed adds segment, or replaces the one with the same start.
func (v *view) putSealed(segment SealedSegment) {
	i := sort.Search(len(v.sealed), func(i int) bool { return v.sealed[i].Start.BlockCount >= segment.Start.BlockCount })
	rest := v.sealed[i:]
	if len(rest) > 0 && rest[0].Start == segment.Start {
		rest = rest[1:]
	}
	v.sealed = slices.Concat(v.sealed[:i], []SealedSegment{segment}, rest)
}

// addBuilt makes the frames of b the end of the log.
func (v *view) addBuilt(b *segment.FrameBuilder) {
	v.closed = append(v.closed, b.Closed...)
	v.unwrittenCount += len(b.Closed)
	v.open = &b.Open
}

package segment

import (
	"math/bits"
	"slices"

	"github.com/bulwark-council/bulwark/internal/merkle"
)

// Index locates the frames, Merkle nodes and request keys of a segment.
type Index interface {
	CountFrames() int
	ReadFrameRecord(ordinal int) (FrameRecord, error)
	// ReadNode takes the ordinal of a node among those that the segment stores.
	ReadNode(ordinal uint64) (Hash, error)
	// FindFingerprint returns the increasing offsets, from the segment's first
	// entry, of the entries that have the fingerprint.
	FindFingerprint(fingerprint uint32) ([]uint64, error)
	// FindCitations is FindFingerprint for citations, if the index has their records.
	FindCitations(fingerprint uint32) (offsets []uint64, isIndexed bool, err error)
}

// FrameRecord describes the end of a frame, which is the start of the next.
type FrameRecord struct {
	End       Position
	EndOffset int64
	// LastHash is the hash of the last header. It authenticates a frame that is
	// read from an archive.
	LastHash Hash
}

// CountStoredNodes returns the number of nodes at or above TileHeight.
func CountStoredNodes(logSize uint64) uint64 { return merkle.CountNodes(logSize >> TileHeight) }

// MemoryIndex is the index of a segment that is being written. add only
// appends to its slices, so earlier copies stay valid.
type MemoryIndex struct {
	SegmentRange
	Frames       []FrameRecord
	Nodes        []Hash
	Fingerprints []uint32
	citations    []keyRecord
	HasHole      bool
}

// AddRecord records only the location of a frame.
func (m *MemoryIndex) AddRecord(frame *Frame, encodedSize int) {
	if m.IsEmpty() {
		m.Start = frame.Start()
	}
	m.End = frame.End()
	m.Frames = append(m.Frames, FrameRecord{m.End, m.GetDataSize() + int64(encodedSize), frame.Last.Hash()})
}

// Add records a frame that has its nodes and fingerprints.
func (m *MemoryIndex) Add(frame *Frame, encodedSize int) {
	m.AddRecord(frame, encodedSize)
	for _, citation := range frame.Citations {
		m.citations = append(m.citations, keyRecord{citation.fingerprint, uint32(len(m.Fingerprints)) + citation.offset})
	}
	m.Fingerprints = append(m.Fingerprints, frame.Fingerprints...)
	for tileCount := frame.FirstIndex()>>TileHeight + 1; tileCount <= m.End.LogSize>>TileHeight; tileCount++ {
		for level := range bits.TrailingZeros64(tileCount) + 1 {
			node, _ := frame.Tree.FindNode(TileHeight+level, tileCount>>level-1)
			m.Nodes = append(m.Nodes, node)
		}
	}
}

// IsEmpty reports whether m has no frame.
func (m *MemoryIndex) IsEmpty() bool { return len(m.Frames) == 0 }

// IsFollowedBy reports whether the last indexed block is the parent of frame.
func (m *MemoryIndex) IsFollowedBy(frame *Frame) bool {
	return !m.IsEmpty() && m.Frames[len(m.Frames)-1].LastHash == frame.Parent.Hash()
}

// GetDataSize returns the total size of the encoded frames.
func (m *MemoryIndex) GetDataSize() int64 {
	if m.IsEmpty() {
		return 0
	}
	return m.Frames[len(m.Frames)-1].EndOffset
}

// CountFrames implements Index.
func (m *MemoryIndex) CountFrames() int { return len(m.Frames) }

// ReadFrameRecord implements Index.
func (m *MemoryIndex) ReadFrameRecord(ordinal int) (FrameRecord, error) {
	return m.Frames[ordinal], nil
}

// ReadNode implements Index.
func (m *MemoryIndex) ReadNode(ordinal uint64) (Hash, error) { return checkNode(m.Nodes[ordinal]) }

// FindFingerprint implements Index.
func (m *MemoryIndex) FindFingerprint(fingerprint uint32) ([]uint64, error) {
	return FindOffsets(m.Fingerprints, fingerprint), m.checkKeys()
}

// FindOffsets returns the offsets at which fingerprints has fingerprint.
func FindOffsets(fingerprints []uint32, fingerprint uint32) (offsets []uint64) {
	for start := 0; ; start++ {
		distance := slices.Index(fingerprints[start:], fingerprint)
		if distance < 0 {
			return offsets
		}
		start += distance
		offsets = append(offsets, uint64(start))
	}
}

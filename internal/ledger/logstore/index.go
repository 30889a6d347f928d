package logstore

import (
	"math/bits"
	"slices"

	"github.com/bulwark-council/bulwark/internal/merkle"
)

// tileHeight is the lowest tree level whose nodes an index stores. Lower ones
// are recomputed from the entries of one frame.
const tileHeight = 8

// segmentIndex locates the frames, Merkle nodes and request keys of a segment.
type segmentIndex interface {
	countFrames() int
	readFrameRecord(ordinal int) (frameRecord, error)
	// readNode takes the ordinal of a node among those that the segment stores.
	readNode(ordinal uint64) (Hash, error)
	// findFingerprint returns the increasing offsets, from the segment's first
	// entry, of the entries that have the fingerprint.
	findFingerprint(fingerprint uint32) ([]uint64, error)
	// findCitations is findFingerprint for citations, if the index has their records.
	findCitations(fingerprint uint32) (offsets []uint64, isIndexed bool, err error)
}

// frameRecord describes the end of a frame, which is the start of the next.
type frameRecord struct {
	end       Position
	endOffset int64
	// lastHash is the hash of the last header. It authenticates a frame that is
	// read from an archive.
	lastHash Hash
}

// countStoredNodes returns the number of nodes at or above tileHeight.
func countStoredNodes(logSize uint64) uint64 { return merkle.CountNodes(logSize >> tileHeight) }

// memoryIndex is the index of a segment that is being written. add only
// appends to its slices, so earlier copies stay valid.
type memoryIndex struct {
	SegmentRange
	frames       []frameRecord
	nodes        []Hash
	fingerprints []uint32
	citations    []keyRecord
	hasHole      bool
}

// addRecord records only the location of a frame.
func (m *memoryIndex) addRecord(frame *Frame, encodedSize int) {
	if m.isEmpty() {
		m.Start = frame.Start()
	}
	m.End = frame.End()
	m.frames = append(m.frames, frameRecord{m.End, m.getDataSize() + int64(encodedSize), frame.Last.Hash()})
}

// add records a frame that has its nodes and fingerprints.
func (m *memoryIndex) add(frame *Frame, encodedSize int) {
	m.addRecord(frame, encodedSize)
	for _, citation := range frame.citations {
		m.citations = append(m.citations, keyRecord{citation.fingerprint, uint32(len(m.fingerprints)) + citation.offset})
	}
	m.fingerprints = append(m.fingerprints, frame.fingerprints...)
	for tileCount := frame.FirstIndex()>>tileHeight + 1; tileCount <= m.End.LogSize>>tileHeight; tileCount++ {
		for level := range bits.TrailingZeros64(tileCount) + 1 {
			node, _ := frame.tree.FindNode(tileHeight+level, tileCount>>level-1)
			m.nodes = append(m.nodes, node)
		}
	}
}

func (m *memoryIndex) isEmpty() bool { return len(m.frames) == 0 }

// isFollowedBy reports whether the last indexed block is the parent of frame.
func (m *memoryIndex) isFollowedBy(frame *Frame) bool {
	return !m.isEmpty() && m.frames[len(m.frames)-1].lastHash == frame.Parent.Hash()
}

// getDataSize returns the total size of the encoded frames.
func (m *memoryIndex) getDataSize() int64 {
	if m.isEmpty() {
		return 0
	}
	return m.frames[len(m.frames)-1].endOffset
}

func (m *memoryIndex) countFrames() int { return len(m.frames) }

func (m *memoryIndex) readFrameRecord(ordinal int) (frameRecord, error) {
	return m.frames[ordinal], nil
}

func (m *memoryIndex) readNode(ordinal uint64) (Hash, error) { return checkNode(m.nodes[ordinal]) }

func (m *memoryIndex) findFingerprint(fingerprint uint32) ([]uint64, error) {
	return findOffsets(m.fingerprints, fingerprint), m.checkKeys()
}

func findOffsets(fingerprints []uint32, fingerprint uint32) (offsets []uint64) {
	for start := 0; ; start++ {
		distance := slices.Index(fingerprints[start:], fingerprint)
		if distance < 0 {
			return offsets
		}
		start += distance
		offsets = append(offsets, uint64(start))
	}
}

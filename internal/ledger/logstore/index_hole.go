package logstore

import "fmt"

// A hole is a run of frames that Open could not read in the active segment. The index has one
// frame record for it, zero hashes for its nodes and none of its keys, until Restore rewrites the segment.

var errIndexHole = fmt.Errorf("%w: the index lacks the frames that were damaged at start-up", ErrDamaged)

// addHole records that the bytes up to endOffset stand for the blocks from start to the parent of next.
func (m *memoryIndex) addHole(start Position, next *Frame, endOffset int64) {
	if m.isEmpty() {
		m.Start = start
	}
	m.End, m.hasHole = next.Start(), true
	m.frames = append(m.frames, frameRecord{m.End, endOffset, next.Parent.Hash()})
	m.fingerprints = append(m.fingerprints, make([]uint32, m.End.LogSize-start.LogSize)...)
	m.nodes = append(m.nodes, make([]Hash, countStoredNodes(m.End.LogSize)-countStoredNodes(start.LogSize))...)
}

// checkKeys returns an error if a search could miss an entry.
func (m *memoryIndex) checkKeys() error {
	if m.hasHole {
		return errIndexHole
	}
	return nil
}

// checkNode returns an error for a node in a hole.
func checkNode(node Hash) (Hash, error) {
	if node == (Hash{}) {
		return node, errIndexHole
	}
	return node, nil
}

// canHold reports whether frame ends within the blocks of the record, or with its last one.
func (r frameRecord) canHold(frame *Frame) bool {
	return frame.End().BlockCount < r.end.BlockCount || frame.Last.Hash() == r.lastHash
}

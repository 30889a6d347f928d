package segment

import "fmt"

// A hole is a run of frames that Open could not read in the active segment. The index has one
// frame record for it, zero hashes for its nodes and none of its keys, until Restore rewrites the segment.

// ErrIndexHole means that a lookup needs a frame that awaits repair.
var ErrIndexHole = fmt.Errorf("%w: the index lacks the frames that were damaged at start-up", ErrDamaged)

// AddHole records that the bytes up to EndOffset stand for the blocks from start to the parent of next.
func (m *MemoryIndex) AddHole(start Position, next *Frame, endOffset int64) {
	if m.IsEmpty() {
		m.Start = start
	}
	m.End, m.HasHole = next.Start(), true
	m.Frames = append(m.Frames, FrameRecord{m.End, endOffset, next.Parent.Hash()})
	m.Fingerprints = append(m.Fingerprints, make([]uint32, m.End.LogSize-start.LogSize)...)
	m.Nodes = append(m.Nodes, make([]Hash, CountStoredNodes(m.End.LogSize)-CountStoredNodes(start.LogSize))...)
}

// checkKeys returns an error if a search could miss an entry.
func (m *MemoryIndex) checkKeys() error {
	if m.HasHole {
		return ErrIndexHole
	}
	return nil
}

// checkNode returns an error for a node in a hole.
func checkNode(node Hash) (Hash, error) {
	if node == (Hash{}) {
		return node, ErrIndexHole
	}
	return node, nil
}

// CanHold reports whether frame ends within the blocks of the record, or with its last one.
func (r FrameRecord) CanHold(frame *Frame) bool {
	return frame.End().BlockCount < r.End.BlockCount || frame.Last.Hash() == r.LastHash
}

package merkle

import (
	"math/bits"
	"slices"
)

// A node is the root of a complete subtree. Node (level, index) covers the
// leaves from index<<level up to (index+1)<<level. Listing the nodes in the
// order in which appends complete them numbers them independently of the size
// of the log.

// CountNodes returns the number of nodes in a log of leafCount leaves.
func CountNodes(leafCount uint64) uint64 { return 2*leafCount - uint64(bits.OnesCount64(leafCount)) }

// NodeOrdinal returns the number of nodes completed before node (level, index).
func NodeOrdinal(level int, index uint64) uint64 {
	return CountNodes(LastLeaf(level, index)) + uint64(level)
}

// LastLeaf returns the index of the leaf that completes node (level, index).
func LastLeaf(level int, index uint64) uint64 { return (index+1)<<level - 1 }

// getNode returns node (level, index) if it is one of the frontier's subtrees, or else nil.
func (f *Frontier) getNode(level int, index uint64) *Hash {
	if index&1 == 1 || f.size>>level != index+1 {
		return nil
	}
	return &f.subtrees[bits.OnesCount64(index)]
}

// Extension is a frontier with the entries appended after it, and every node
// that they complete. It hashes in batches, which is faster than Frontier.Append.
//
// Append never overwrites a node, so a copy stays valid while the original grows.
type Extension struct {
	base  Frontier
	size  uint64
	nodes []Hash // in order of completion
}

// Reset makes e an extension of base with no entries. It reuses the memory of e, which invalidates its copies.
func (e *Extension) Reset(base *Frontier) { e.base, e.size, e.nodes = *base, base.size, e.nodes[:0] }

// Grow allocates the nodes for about leafCount more entries.
func (e *Extension) Grow(leafCount int) { e.nodes = slices.Grow(e.nodes, 2*leafCount) }

// Size returns the number of leaves, including those of the base.
func (e *Extension) Size() uint64 { return e.size }

// getNode returns a node that the entries complete or that the base has, or else nil.
func (e *Extension) getNode(level int, index uint64) *Hash {
	if leaf := LastLeaf(level, index); leaf >= e.base.size && leaf < e.size {
		return &e.nodes[CountNodes(leaf)+uint64(level)-CountNodes(e.base.size)]
	}
	return e.base.getNode(level, index)
}

// FindNode returns node (level, index) if the entries complete it or the base has it.
func (e *Extension) FindNode(level int, index uint64) (Hash, bool) {
	if node := e.getNode(level, index); node != nil {
		return *node, true
	}
	return Hash{}, false
}

// Append adds one leaf for each entry.
func (e *Extension) Append(entries [][]byte) {
	oldSize := e.size
	e.size += uint64(len(entries))
	e.nodes = append(e.nodes, make([]Hash, CountNodes(e.size)-CountNodes(oldSize))...)
	hasher := acquireBatch()
	defer hasher.release()
	for i, entry := range entries {
		hasher.addLeaf(e.getNode(0, oldSize+uint64(i)), entry)
	}
	for level := 1; oldSize>>level < e.size>>level; level++ {
		hasher.flush()
		for index := oldSize >> level; index < e.size>>level; index++ {
			hasher.addNode(e.getNode(level, index), e.getNode(level-1, 2*index), e.getNode(level-1, 2*index+1))
		}
	}
	hasher.flush()
}

// Frontier returns the frontier after the last entry.
func (e *Extension) Frontier() (frontier Frontier) {
	for count := 0; frontier.size < e.size; count++ {
		level := bits.Len64(e.size-frontier.size) - 1
		frontier.subtrees[count] = *e.getNode(level, frontier.size>>level)
		frontier.size += 1 << level
	}
	return frontier
}

// ComputeRoots returns the tree hash at each of sizes, which lie from the size
// of the base to Size inclusive.
func (e *Extension) ComputeRoots(sizes []uint64) []Hash {
	roots := make([]Hash, len(sizes))
	hasher := acquireBatch()
	defer hasher.release()
	// A root folds one subtree for each set bit of its size, smallest first.
	for level := range bits.Len64(e.size) {
		for i, size := range sizes {
			if size>>level&1 == 0 {
				continue
			}
			if subtree := e.getNode(level, size>>level-1); bits.TrailingZeros64(size) == level {
				roots[i] = *subtree
			} else {
				hasher.addNode(&roots[i], subtree, &roots[i])
			}
		}
		hasher.flush()
	}
	for i, size := range sizes {
		if size == 0 {
			roots[i] = new(Frontier).Root()
		}
	}
	return roots
}

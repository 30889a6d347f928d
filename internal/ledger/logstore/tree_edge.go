package logstore

import (
	"fmt"
	"iter"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// MaxEdgeLength bounds the hashes of an Edge.
const MaxEdgeLength = (segment.MaxTileLevel + 1) * (segment.TileWidth - 1)

// Edge holds the Merkle nodes of deleted entries that share a tile with a retained one. A proof
// from frames does not need them, but a tlog-tiles reader fetches whole tiles.
type Edge struct {
	// Start is the position before the first retained segment.
	Start segment.Position
	// Hashes has the nodes of each range of IterateEdgeRanges(Start.LogSize), in that order.
	Hashes []segment.Hash
}

// NodeRange is the nodes [Start, End) of a tree level.
type NodeRange struct {
	Level      int
	Start, End uint64
}

// IterateEdgeRanges yields, highest level first, the complete nodes of each partial tile of a log of logSize entries.
func IterateEdgeRanges(logSize uint64) iter.Seq[NodeRange] {
	return func(yield func(NodeRange) bool) {
		for level := segment.MaxTileLevel * segment.TileHeight; level >= 0; level -= segment.TileHeight {
			end := logSize >> level
			if start := end &^ (segment.TileWidth - 1); start < end && !yield(NodeRange{level, start, end}) {
				return
			}
		}
	}
}

func countEdgeHashes(logSize uint64) (count int) {
	for nodes := range IterateEdgeRanges(logSize) {
		count += int(nodes.End - nodes.Start)
	}
	return count
}

// verify checks e against parent, the authentic header before e.Start.
func (e *Edge) verify(parent *certificate.Header) error {
	if expected := countEdgeHashes(parent.LogSize); e.Start != segment.PositionAfter(parent) || len(e.Hashes) != expected {
		return fmt.Errorf("%w: the edge has %d hashes at index %d, expected %d at index %d", segment.ErrDamaged, len(e.Hashes), e.Start.LogSize, expected, parent.LogSize)
	}
	var frontier merkle.Frontier
	rest := e.Hashes
	for nodes := range IterateEdgeRanges(e.Start.LogSize) {
		for _, hash := range rest[:nodes.End-nodes.Start] {
			frontier.AppendSubtree(hash, nodes.Level)
		}
		rest = rest[nodes.End-nodes.Start:]
	}
	if frontier.Root() != parent.Root {
		return fmt.Errorf("%w: the edge does not match the root at index %d", segment.ErrDamaged, parent.LogSize)
	}
	return nil
}

// findNode returns a node of e, or one that its nodes complete.
func (e *Edge) findNode(level int, index uint64) (segment.Hash, bool) {
	if merkle.LastLeaf(level, index) >= e.Start.LogSize {
		return segment.Hash{}, false
	}
	rest, height := e.Hashes, level%segment.TileHeight
	for nodes := range IterateEdgeRanges(e.Start.LogSize) {
		if first := index << height; nodes.Level == level-height && first >= nodes.Start {
			var subtree merkle.Frontier
			for _, hash := range rest[first-nodes.Start:][:1<<height] {
				subtree.Append(hash)
			}
			return subtree.Root(), true
		}
		rest = rest[nodes.End-nodes.Start:]
	}
	return segment.Hash{}, false
}

// ReadEdgeHashes returns the Hashes of an Edge at logSize.
func (r Reader) ReadEdgeHashes(logSize uint64) (hashes []segment.Hash, err error) {
	for nodes := range IterateEdgeRanges(logSize) {
		level, err := r.ReadHashes(nodes.Level, nodes.Start, nodes.End)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, level...)
	}
	return hashes, nil
}

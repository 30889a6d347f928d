package logstore

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// maxHashCount bounds one call of ReadHashes.
const maxHashCount = 1 << 16

// tree computes RFC 6962 hashes and proofs for one operation.
type tree struct {
	*cursor
	view *view
	// frame is the last frame loaded. Its frontier has every left sibling of
	// its entries, so a proof needs no earlier segment.
	frame *segment.Frame
}

func (r Reader) newTree() *tree {
	current := r.store.view.Load()
	return &tree{cursor: r.newCursor(), view: current, frame: current.open}
}

func (t *tree) selectFrame(index uint64) error {
	frame, err := t.loadFrame(segment.NewIndexTarget(index))
	if err == nil {
		t.frame = frame
	}
	return err
}

func (t *tree) readNode(level int, index uint64) (segment.Hash, error) {
	if hash, found := t.frame.Tree.FindNode(level, index); found {
		return hash, nil
	}
	if hash, found := t.view.open.Tree.FindNode(level, index); found {
		return hash, nil
	}
	if hash, found := t.view.start.edge.findNode(level, index); found {
		return hash, nil
	}
	leaf := segment.NewIndexTarget(merkle.LastLeaf(level, index))
	frame := t.view.findFrame(leaf)
	if frame == nil {
		if level >= segment.TileHeight {
			return t.readStoredNode(level, index)
		}
		var err error
		if frame, err = t.loadFrame(leaf); err != nil {
			return segment.Hash{}, err
		}
	}
	hash, _ := frame.Tree.FindNode(level, index)
	return hash, nil
}

// hashRange returns the hash of the leaves [start, end). start is a multiple
// of a power of two that is at least end - start, as in every RFC 6962 proof.
func (t *tree) hashRange(start, end uint64) (segment.Hash, error) {
	level := bits.Len64(end-start) - 1
	left, err := t.readNode(level, start>>level)
	if err != nil || start+1<<level == end {
		return left, err
	}
	right, err := t.hashRange(start+1<<level, end)
	return merkle.HashChildren(left, right), err
}

// proveInclusion returns the siblings of the path from the root of [0, logSize) to the leaf at index, lowest first.
func (t *tree) proveInclusion(index, logSize uint64) ([]segment.Hash, error) {
	if index >= logSize {
		return nil, fmt.Errorf("index %d in a log of %d entries: %w", index, logSize, ErrOutOfRange)
	}
	if err := t.selectFrame(index); err != nil {
		return nil, err
	}
	siblings := make([]segment.Hash, 0, bits.Len64(logSize)+1)
	for start, end := uint64(0), logSize; end-start > 1; {
		split := start + 1<<(bits.Len64(end-start-1)-1)
		siblingStart, siblingEnd := split, end
		if index < split {
			end = split
		} else {
			siblingStart, siblingEnd, start = start, split, split
		}
		sibling, err := t.hashRange(siblingStart, siblingEnd)
		if err != nil {
			return nil, err
		}
		siblings = append(siblings, sibling)
	}
	slices.Reverse(siblings)
	return siblings, nil
}

// Prove returns the certificate of the entry at index, under the tip. It has
// no Transitions, and a zero QC while the tip is genesis. The caller must not
// modify its entry or QC.
func (r Reader) Prove(index uint64) (*certificate.Certificate, error) {
	t := r.newTree()
	defer t.close()
	tip := t.view.getTip()
	proof, err := t.proveInclusion(index, tip.Header.LogSize)
	if err != nil {
		return nil, err
	}
	return &certificate.Certificate{Entry: t.frame.Entries[index-t.frame.FirstIndex()], Index: index, Proof: proof, CertifiedHeader: tip}, nil
}

// ReadHashes returns the nodes [start, end) of a tree level, at most 65,536 of
// them. Level 0 holds the leaf hashes, and tile level L is tree level 8L.
func (r Reader) ReadHashes(level int, start, end uint64) ([]segment.Hash, error) {
	t := r.newTree()
	defer t.close()
	if level < 0 || start > end || end-start > maxHashCount || end > t.view.open.Last.LogSize>>level {
		return nil, fmt.Errorf("nodes [%d, %d) of level %d: %w", start, end, level, ErrOutOfRange)
	}
	hashes := make([]segment.Hash, end-start)
	for i := range hashes {
		var err error
		index := start + uint64(i)
		isRetained := merkle.LastLeaf(level, index) >= t.view.start.edge.Start.LogSize
		if _, found := t.frame.Tree.FindNode(level, index); !found && level < segment.TileHeight && isRetained {
			if err = t.selectFrame(merkle.LastLeaf(level, index)); err != nil {
				return nil, err
			}
		}
		hashes[i], err = t.readNode(level, index)
		if err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

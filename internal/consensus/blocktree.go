package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
)

// maxHistoryBytes bounds the committed blocks that are kept for lagging peers.
const maxHistoryBytes = 16 << 20

// blockNode is a block and what this member has done with it.
type blockNode struct {
	block     *certificate.Block
	hash      certificate.Hash
	source    certificate.MemberID
	arrivedAt time.Duration
	body      *state.Body
	// isPreverifying reports that the host has yet to deliver body.
	isPreverifying bool

	// frontier is set once the block is executed, and invalid if that failed.
	frontier *merkle.Frontier
	layer    *state.Layer
	invalid  error
	// isStored reports that the block is in this member's WAL.
	isStored bool
	// isCertified reports that the block came from the WAL, or that a QC certifies its header.
	isCertified bool
	// skipsSignatures reports that a QC vouches for the client signatures.
	// Omitting their check lets a member that is short of CPU catch up.
	skipsSignatures bool
}

func (n *blockNode) getID() signer.BlockID {
	return signer.BlockID{Height: n.block.Height, Hash: n.hash}
}

// isAuthentic reports that the entries are known to be those of the header.
func (n *blockNode) isAuthentic() bool { return n.frontier != nil || n.isStored }

// markCertified records that a QC certifies the header.
func (n *blockNode) markCertified() {
	if !n.isCertified {
		n.isCertified, n.skipsSignatures = true, true
	}
}

// blockTree holds the last committed block and the known blocks above it, which
// may have gaps and forks.
type blockTree struct {
	root  *blockNode
	nodes map[certificate.Hash]*blockNode
	// history holds the latest committed blocks, oldest first.
	history      []*blockNode
	historyBytes int
}

func (t *blockTree) reset(tip certificate.Header, frontier merkle.Frontier) {
	t.root = &blockNode{block: &certificate.Block{Header: tip}, hash: tip.Hash(), frontier: &frontier}
	t.history, t.historyBytes = nil, 0
	t.dropBelowRoot()
}

func (t *blockTree) dropBelowRoot() {
	maps.DeleteFunc(t.nodes, func(_ certificate.Hash, node *blockNode) bool { return node.block.Height <= t.root.block.Height })
}

// add returns the node of block, which it creates if needed.
func (t *blockTree) add(block *certificate.Block, source certificate.MemberID, now time.Duration) *blockNode {
	hash := block.Hash()
	node := t.nodes[hash]
	if node == nil {
		node = &blockNode{block: block, hash: hash, source: source, arrivedAt: now}
		t.nodes[hash] = node
	}
	return node
}

// replace returns a new node for block. A held node with the same header may have other entries,
// so only what is known about the header carries over.
func (t *blockTree) replace(block *certificate.Block, source certificate.MemberID, now time.Duration) *blockNode {
	node := &blockNode{block: block, hash: block.Hash(), source: source, arrivedAt: now}
	if held := t.nodes[node.hash]; held != nil {
		node.isStored, node.isCertified = held.isStored, held.isCertified
	}
	t.nodes[node.hash] = node
	return node
}

// commit moves the root to the end of chain.
func (t *blockTree) commit(chain []*blockNode) {
	for _, node := range chain {
		t.history = append(t.history, &blockNode{block: node.block, hash: node.hash, isStored: true})
		t.historyBytes += node.block.EncodedSize()
	}
	for len(t.history) > HistoryWindow || t.historyBytes > maxHistoryBytes {
		t.historyBytes -= t.history[0].block.EncodedSize()
		t.history[0] = nil
		t.history = t.history[1:]
	}
	t.root = chain[len(chain)-1]
	t.root.layer = nil // children now execute on the committed state
	t.dropBelowRoot()
}

// findAuthentic returns an uncommitted or recently committed block, or nil.
func (t *blockTree) findAuthentic(hash certificate.Hash) *certificate.Block {
	if node := t.nodes[hash]; node != nil && node.isAuthentic() {
		return node.block
	}
	for _, node := range slices.Backward(t.history) {
		if node.hash == hash {
			return node.block
		}
	}
	return nil
}

// findChain returns the blocks above the root up to target, lowest first. If
// ok is false, missing is the highest absent one, or zero if target does not
// descend from the root.
func (t *blockTree) findChain(target signer.BlockID) (chain []*blockNode, missing signer.BlockID, ok bool) {
	for target.Height > t.root.block.Height {
		node := t.nodes[target.Hash]
		if node == nil {
			return nil, target, false
		}
		if node.block.Height != target.Height {
			return nil, signer.BlockID{}, false
		}
		if chain == nil {
			chain = make([]*blockNode, 0, min(target.Height-t.root.block.Height, uint64(len(t.nodes))))
		}
		chain = append(chain, node)
		target = signer.BlockID{Height: target.Height - 1, Hash: node.block.Parent}
	}
	slices.Reverse(chain)
	return chain, signer.BlockID{}, target.Hash == t.root.hash
}

package consensus

import (
	"errors"
	"fmt"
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
	verifyDuration time.Duration
	// isRelayed reports that source passed on the leader's entries unchecked.
	isRelayed bool

	// frontier is set once the block is executed, and invalid if that failed.
	frontier *merkle.Frontier
	layer    *state.Layer
	invalid  error
	// isStored reports that the block is in this member's WAL.
	isStored bool
}

func (n *blockNode) id() signer.BlockID { return signer.BlockID{Height: n.block.Height, Hash: n.hash} }

// isAuthentic reports that the entries are known to be those of the header.
func (n *blockNode) isAuthentic() bool { return n.frontier != nil || n.isStored }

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

// commit moves the root to the end of chain.
func (t *blockTree) commit(chain []*blockNode) {
	for _, node := range chain {
		t.history = append(t.history, &blockNode{block: node.block, hash: node.hash, isStored: true})
		t.historyBytes += node.block.EncodedSize()
	}
	for len(t.history) > historyWindow || t.historyBytes > maxHistoryBytes {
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
		chain = append(chain, node)
		target = signer.BlockID{Height: target.Height - 1, Hash: node.block.Parent}
	}
	slices.Reverse(chain)
	return chain, signer.BlockID{}, target.Hash == t.root.hash
}

// errUnavailable means that a chain has a gap, awaits preverification, or leaves the committed log.
var errUnavailable = errors.New("block is unavailable")

// executeChain returns the uncommitted blocks up to target, all executed. The
// error is errUnavailable, or says why one of them is invalid.
func (r *Replica) executeChain(target signer.BlockID) ([]*blockNode, error) {
	chain, _, ok := r.tree.findChain(target)
	if !ok {
		return nil, errUnavailable
	}
	parent := r.tree.root
	for _, node := range chain {
		if node.isPreverifying {
			return nil, errUnavailable
		}
		if node.frontier == nil && node.invalid == nil && !r.execute(parent, node) {
			// Anyone can pair a signed header with other entries, so this says
			// nothing about the block itself.
			delete(r.tree.nodes, node.hash)
			if node.isRelayed {
				r.dropRelay(node.source) // a penalty would let a leader silence honest relays
			} else {
				r.penalize(r.getPeer(node.source), "block entries do not match the header")
			}
			return nil, errUnavailable
		}
		if node.invalid != nil {
			return nil, node.invalid
		}
		parent = node
	}
	return chain, nil
}

// execute validates node on top of parent and records the result in node. It
// returns false if the entries are not those that the header commits to.
func (r *Replica) execute(parent, node *blockNode) bool {
	block := node.block
	frontier := *parent.frontier
	frontier.AppendEntries(block.Entries)
	if frontier.Size() != block.LogSize || frontier.Root() != block.Root {
		return false
	}
	if node.body == nil {
		node.body = r.machine.Preverify(block.Entries)
	}
	layer, err := r.executeBody(parent, node)
	node.body = nil
	if err != nil {
		node.invalid = fmt.Errorf("block %s at height %d is invalid: %w", node.hash, block.Height, err)
		r.logger.Warn("received an invalid block", "proposer", block.Proposer, "error", node.invalid)
		return true
	}
	node.frontier, node.layer = &frontier, layer
	r.noteVerification(node.verifyDuration) // invalid blocks must not lengthen their leader's timeouts
	r.markProposed(layer.Ordered())
	return true
}

func (r *Replica) executeBody(parent, node *blockNode) (*state.Layer, error) {
	block := node.block
	switch {
	case parent.block.ChildEpoch() != r.epoch.number:
		return nil, errors.New("its parent sealed the epoch")
	case block.Time <= parent.block.Time:
		return nil, fmt.Errorf("time %d is not after its parent's %d", block.Time, parent.block.Time)
	}
	layer, err := r.machine.Execute(parent.layer, r.makeBlockContext(parent, block.Time), node.body)
	if err != nil {
		return nil, err
	}
	expected := r.makeHeader(parent, layer, block.Proposer, block.Time)
	expected.LogSize, expected.Root = block.LogSize, block.Root
	if block.Header != expected {
		return nil, errors.New("header does not match the council, the epoch or the result of execution")
	}
	return layer, nil
}

func (r *Replica) makeBlockContext(parent *blockNode, blockTime certificate.Timestamp) state.BlockContext {
	return state.BlockContext{Epoch: r.epoch.number, Time: blockTime, FirstIndex: parent.block.LogSize}
}

// makeHeader returns the header of parent's child, without log size and root.
func (r *Replica) makeHeader(parent *blockNode, layer *state.Layer, proposer certificate.MemberID, blockTime certificate.Timestamp) certificate.Header {
	next := layer.NextMembership()
	if next == nil {
		next = r.epoch.membership
	}
	return certificate.Header{
		CouncilID: r.councilID, MembershipHash: r.epoch.membership.Hash(), NextMembershipHash: next.Hash(),
		Epoch: r.epoch.number, Height: parent.block.Height + 1, Parent: parent.hash,
		Proposer: proposer, Time: blockTime, Sealed: layer.Seals(),
	}
}

// storeChain puts the blocks of chain in the WAL, ahead of the next signature.
func (r *Replica) storeChain(chain []*blockNode) {
	for _, node := range chain {
		if !node.isStored {
			r.signer.StoreBlock(node.block)
			node.isStored = true
		}
	}
}

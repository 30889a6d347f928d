package consensus

import (
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// minPreverifiedCount is the number of entries from which their signatures take
	// longer than the handover to another goroutine.
	minPreverifiedCount = 8
	// MaxPreverifyCount keeps the caller's verifier busy, and a replaced leader's backlog out of it.
	MaxPreverifyCount = 2
)

// errUnavailable means that a chain has a gap, awaits preverification or the next Settle, or leaves the committed log.
var errUnavailable = errors.New("block is unavailable")

// executeChain returns the uncommitted blocks up to target, all executed. The
// error is errUnavailable, or says why one of them is invalid.
func (c *Core) executeChain(target signer.BlockID) ([]*blockNode, error) {
	chain, _, ok := c.tree.findChain(target)
	if !ok {
		return nil, errUnavailable
	}
	for _, node := range chain {
		c.requestBody(node)
	}
	parent := c.tree.root
	for _, node := range chain {
		if node.frontier == nil && node.invalid == nil {
			if c.needsPreverify(node) || c.executedCost >= state.MaxBlockCost {
				return nil, errUnavailable
			}
			if !c.execute(parent, node) {
				c.discardEntries(node)
				return nil, errUnavailable
			}
		}
		if node.invalid != nil {
			return nil, node.invalid
		}
		parent = node
	}
	return chain, nil
}

// executeCertified is executeChain for a block that a QC certifies.
func (c *Core) executeCertified(target signer.BlockID) ([]*blockNode, error) {
	c.markChainCertified(target.Hash)
	return c.executeChain(target)
}

// markChainCertified marks a block and its ancestors.
func (c *Core) markChainCertified(hash certificate.Hash) {
	for node := c.tree.nodes[hash]; node != nil; node = c.tree.nodes[node.block.Parent] {
		node.markCertified()
	}
}

// findLast returns the last block of chain, or the committed one if chain is empty.
func (c *Core) findLast(chain []*blockNode) *blockNode {
	if len(chain) == 0 {
		return c.tree.root
	}
	return chain[len(chain)-1]
}

func (c *Core) needsPreverify(n *blockNode) bool {
	return n.body == nil && n.frontier == nil && n.invalid == nil &&
		(!n.skipsSignatures && len(n.block.Entries) >= minPreverifiedCount || c.machine.MayHoldChangeSet(n.block.Entries))
}

// requestBody has the caller verify a block's client signatures, if it has room for the work.
func (c *Core) requestBody(node *blockNode) {
	if !node.isPreverifying && c.preverifyCount < MaxPreverifyCount && c.needsPreverify(node) {
		node.isPreverifying = true
		c.preverifyCount++
		c.effects.StartPreverify(node.block)
	}
}

// FinishPreverify reports the result of Effects.StartPreverify.
func (c *Core) FinishPreverify(block *certificate.Block, body *state.Body) {
	c.preverifyCount--
	if node := c.tree.nodes[block.Hash()]; node != nil && node.block == block {
		node.body, node.isPreverifying = body, false
	}
}

// discardEntries forgets a block whose entries do not match its header. Anyone can pair
// a signed header with other entries, so that says nothing about the block itself.
func (c *Core) discardEntries(node *blockNode) {
	delete(c.tree.nodes, node.hash)
	c.penalize(c.getPeer(node.source), "block entries do not match the header")
}

// execute validates node, which has a QC or was valid before, on top of parent and records
// the result in node. It returns false if the entries are not those that the header commits to.
func (c *Core) execute(parent, node *blockNode) bool {
	block := node.block
	frontier := *parent.frontier
	frontier.AppendEntries(block.Entries)
	if frontier.Size() != block.LogSize || frontier.Root() != block.Root {
		return false
	}
	if node.body == nil && node.skipsSignatures {
		node.body = state.ParseCertifiedBody(block.Entries)
	} else if node.body == nil {
		node.body = c.machine.Preverify(block.Entries)
	}
	layer, err := c.executeBody(parent, node)
	if errors.Is(err, state.ErrBlockFull) || errors.Is(err, state.ErrTooCostly) {
		node.body = state.ParseBody(block.Entries) // a release without cost limits may have locked it
		layer, err = c.executeBody(parent, node)
	}
	node.body = nil
	if err != nil {
		c.executedCost += state.MaxBlockCost
		node.invalid = fmt.Errorf("block %s at height %d is invalid: %w", node.hash, block.Height, err)
		c.logger.Warn("received an invalid block", "proposer", block.Proposer, "error", node.invalid)
		return true
	}
	node.frontier, node.layer = &frontier, layer
	c.executedCost += layer.Cost()
	c.emitEvent(Event{Kind: EventExecution, Block: block, Layer: layer})
	return true
}

func (c *Core) executeBody(parent, node *blockNode) (*state.Layer, error) {
	block := node.block
	switch {
	case parent.block.ChildEpoch() != c.epoch.number:
		return nil, errors.New("its parent sealed the epoch")
	case block.Time <= parent.block.Time:
		return nil, fmt.Errorf("time %d is not after its parent's %d", block.Time, parent.block.Time)
	}
	layer, err := c.machine.Execute(parent.layer, c.makeBlockContext(parent, block.Time), node.body)
	if err != nil {
		return nil, err
	}
	expected := c.makeHeader(parent, layer, block.Proposer, block.Time)
	expected.LogSize, expected.Root = block.LogSize, block.Root
	if block.Header != expected {
		return nil, errors.New("header does not match the council, the epoch or the result of execution")
	}
	return layer, nil
}

func (c *Core) makeBlockContext(parent *blockNode, blockTime certificate.Timestamp) state.BlockContext {
	return state.BlockContext{Epoch: c.epoch.number, Time: blockTime, FirstIndex: parent.block.LogSize}
}

// makeHeader returns the header of parent's child, without log size and root.
func (c *Core) makeHeader(parent *blockNode, layer *state.Layer, proposer certificate.MemberID, blockTime certificate.Timestamp) certificate.Header {
	next := layer.NextMembership()
	if next == nil {
		next = c.epoch.membership
	}
	return certificate.Header{
		CouncilID: c.councilID, MembershipHash: c.epoch.membership.Hash(), NextMembershipHash: next.Hash(),
		Epoch: c.epoch.number, Height: parent.block.Height + 1, Parent: parent.hash,
		Proposer: proposer, Time: blockTime, Sealed: layer.Seals(),
	}
}

// storeChain puts the blocks of chain in the WAL, ahead of the next signature.
func (c *Core) storeChain(chain []*blockNode) {
	storeBlock := c.signer.StoreBlock
	if !c.IsVoting() {
		storeBlock = c.signer.DeferBlock
	}
	for _, node := range chain {
		if !node.isStored {
			storeBlock(node.block)
			node.isStored = true
		}
	}
}

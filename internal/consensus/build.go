package consensus

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
)

// Head is the executed block on which the member builds the next one of its view.
type Head struct {
	Height uint64
	// Layer is nil for the last committed block.
	Layer *state.Layer

	node *blockNode
}

// GetChildContext returns the context of the block that a cut with the time cutTime adds to h.
func (h Head) GetChildContext(cutTime certificate.Timestamp) state.BlockContext {
	parent := h.node.block
	return state.BlockContext{Epoch: parent.ChildEpoch(), Time: max(cutTime, parent.Time+1), FirstIndex: parent.LogSize}
}

// Arrival is the moment at which a cut reached this member, by its monotonic clock and by council time.
type Arrival struct {
	Monotonic time.Duration
	Council   certificate.Timestamp
}

// FindHead returns the highest block of the view that the member has executed. It reports false if the view's start
// is not known, if that block seals the epoch or is untimely and has no QC, or if the member has executed enough since Settle.
func (c *Core) FindHead() (Head, bool) {
	base, hasBase := c.findBase()
	if c.isSuspended || !hasBase && c.view.highestQC == nil {
		return Head{}, false
	}
	c.markViewChainsCertified()
	candidates := [...]signer.BlockID{{}, base, c.view.lastBuilt} // at one height, a QC decides
	if c.view.highestQC != nil {
		candidates[0] = getBlockID(&c.view.highestQC.Statement)
	}
	head := c.tree.root
	for _, id := range candidates {
		if id.Height > head.block.Height {
			if chain, err := c.executeChain(id); err == nil {
				head = c.findLast(chain)
			}
		}
	}
	isUsable := head.block.Height >= base.Height && head.block.ChildEpoch() == c.epoch.number && c.executedCost < state.MaxBlockCost
	return Head{Height: head.block.Height, Layer: head.layer, node: head}, isUsable && !c.isUntimelyWithoutQC(head)
}

// isUntimelyWithoutQC reports an untimely block above every QC of the view. Its child can get no vote from this member yet. With
// distant times, a leader could otherwise have every second block compute a snapshot's digest on the consensus goroutine.
func (c *Core) isUntimelyWithoutQC(node *blockNode) bool {
	if qc := c.view.highestQC; node == c.tree.root || qc != nil && qc.Height >= node.block.Height {
		return false
	}
	round := c.findRoundInView(node.block.Height)
	return round != nil && round.built != nil && !round.built.isTimely
}

// AddBlock adds the block that the caller has built on head, in head's child context for cutTime. Vote then considers it.
func (c *Core) AddBlock(head Head, cutTime certificate.Timestamp, arrival Arrival, layer *state.Layer, entries [][]byte) {
	parent := head.node
	frontier := *parent.frontier
	frontier.AppendEntries(entries)
	block := &certificate.Block{Header: c.makeHeader(parent, layer, c.view.leader, head.GetChildContext(cutTime).Time), Entries: entries}
	block.LogSize, block.Root = frontier.Size(), frontier.Root()
	c.executedCost += layer.Cost()

	node := c.tree.nodes[block.Hash()]
	if node == nil || node.frontier == nil { // the layers of an executed block's children refer to its own
		node = c.tree.replace(block, c.self, arrival.Monotonic)
		node.frontier, node.layer = &frontier, layer
		c.emitEvent(Event{Kind: EventExecution, Block: block, Layer: layer})
	}
	c.view.lastBuilt = node.getID()
	round := c.getRound(certificate.Rank{Epoch: c.epoch.number, View: c.view.number, Height: block.Height})
	round.built = &builtBlock{hash: node.hash, isTimely: isTimely(block.Time, parent.block.Time, arrival.Council)}
	c.evidence.ExpectVotes(&certificate.Statement{Epoch: c.epoch.number, View: c.view.number, Height: block.Height, Hash: node.hash})
}

// AddExecutedCost counts work for a block that its layer's cost omits, so that FindHead also ends a turn of costly empty blocks.
func (c *Core) AddExecutedCost(cost int) { c.executedCost += cost }

// isTimely judges a block's time by the arrival of its cut, which fixed the inputs, so a slow disk or a long
// check costs only time. A log that has run ahead of this member's clock may advance by one tick a block,
// so it cannot halt the council.
func isTimely(blockTime, parentTime, arrivalTime certificate.Timestamp) bool {
	if blockTime <= arrivalTime.Add(clock.MaxSkew) {
		return blockTime >= arrivalTime.Add(-clock.MaxSkew)
	}
	return blockTime == parentTime+1
}

// FindBaseHeight returns the height of the block from which the current view starts, if it is known.
func (c *Core) FindBaseHeight() (uint64, bool) {
	base, hasBase := c.findBase()
	return base.Height, hasBase
}

// CanLead reports that this member leads the current view, knows its base, and that no earlier process has signed in that view.
// Such a process may have made cuts that this one does not know, also above the fence, and a second cut for a height convicts.
func (c *Core) CanLead() bool {
	return c.view.leader == c.self && c.IsVoting() && c.HasBase() && c.fence.height == 0
}

// IsOtherVote reports that vote is a prepare vote of the current view for another block than this member has built at its height.
func (c *Core) IsOtherVote(vote *certificate.Statement) bool {
	round := c.rounds[vote.Rank()]
	return vote.Kind == certificate.KindPrepare && vote.Epoch == c.epoch.number && vote.View == c.view.number &&
		round != nil && round.built != nil && round.built.hash != vote.Hash
}

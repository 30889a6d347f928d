package consensus

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// Pipeline describes the uncommitted blocks that a leader's next proposal extends.
type Pipeline struct {
	BlockCount, Cost int
	// HasProposed is false before the leader's first proposal in its view.
	HasProposed bool

	chain []*blockNode
}

// FindPipeline reports whether this member can propose a block now.
func (c *Core) FindPipeline() (Pipeline, bool) {
	current := c.signer.Current()
	head, hasHead := current.Head()
	if c.view.leader != c.self || !c.IsVoting() || current.Epoch != c.epoch.number || current.View != c.view.number || !hasHead {
		return Pipeline{}, false
	}
	// A proposal is a prepare vote, and has the same limits.
	if head.Height < c.fence.height || head.Height >= c.tree.root.block.Height+VoteWindow {
		return Pipeline{}, false
	}
	chain, err := c.executeChain(head)
	pipeline := Pipeline{BlockCount: len(chain), Cost: sumCosts(chain), HasProposed: c.view.hasProposed, chain: chain}
	return pipeline, err == nil && pipeline.Cost < MaxCostInFlight && c.findLast(chain).block.ChildEpoch() == c.epoch.number
}

// Propose extends pipeline, which FindPipeline has just returned, by a block of inputs.
func (c *Core) Propose(pipeline Pipeline, inputs []*state.Input) *state.Layer {
	parent := c.findLast(pipeline.chain)
	now, councilTime := c.host.ReadClocks()
	blockTime := max(councilTime, parent.block.Time+1)
	layer, entries := c.machine.Build(parent.layer, c.makeBlockContext(parent, blockTime), inputs)
	frontier := *parent.frontier
	frontier.AppendEntries(entries)
	block := &certificate.Block{Header: c.makeHeader(parent, layer, c.self, blockTime), Entries: entries}
	block.LogSize, block.Root = frontier.Size(), frontier.Root()

	node := c.tree.replace(block, c.self, now)
	node.frontier, node.layer = &frontier, layer
	c.emitEvent(Event{Kind: EventExecution, Block: block, Layer: layer})
	c.storeChain(append(pipeline.chain, node))
	c.mustSign(c.signer.SignPrepare(block, nil, true))
	c.view.hasProposed = true
	return layer
}

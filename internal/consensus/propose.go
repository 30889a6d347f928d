package consensus

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// minBlockInterval bounds the rate of blocks, whose votes cost far more than
	// their requests at normal load. After an idle gap a block goes out at once.
	minBlockInterval = 10 * time.Millisecond
	// singleSiteBlockInterval applies without a WAN, where latency is to spare and
	// members often share cores and disks.
	singleSiteBlockInterval = 23 * time.Millisecond
	// idleBlockInterval keeps certified time fresh when there are no requests.
	idleBlockInterval = 850 * time.Millisecond

	maxBlockInputCount = 1024
	// maxEntriesInFlight keeps the backlog of an overload in the leader's queue,
	// where timed requests can pass it, instead of in the members' sockets.
	maxEntriesInFlight = 2560
	// Both limits double while blocks commit within fastCommitLatency.
	// A council that commits so many entries that soon needs them for its throughput.
	fastCommitLatency = 300 * time.Millisecond
)

// proposerState paces a leader's proposals.
type proposerState struct {
	lastProposalAt, nextProposalAt time.Duration
	// commitLatency is a moving average of the time from proposal to commit.
	commitLatency time.Duration
}

func (p *proposerState) observeCommitLatency(latency time.Duration) {
	p.commitLatency += (min(latency, 2*p.commitLatency+minBlockInterval) - p.commitLatency) / 8
}

// chooseEntryLimits returns how many inputs the block after the uncommitted chain
// may take, and how many entries may then be in flight.
func (r *Replica) chooseEntryLimits(chain []*blockNode) (blockLimit, flightLimit int) {
	latency := r.proposer.commitLatency
	if len(chain) > 0 {
		latency = max(latency, r.now-chain[0].arrivedAt)
	}
	switch {
	case !r.view.hasCommitted:
		// The view's timeout rests on delays that were measured before the backlog.
		return maxBlockInputCount, maxBlockInputCount
	case latency < fastCommitLatency && !r.isDraining():
		return 2 * maxBlockInputCount, 2 * maxEntriesInFlight
	}
	return maxBlockInputCount, maxEntriesInFlight
}

// propose extends this leader's chain by one block, if one is due.
func (r *Replica) propose() {
	isDue := r.requests.queue.Len() > 0 && r.now >= r.proposer.nextProposalAt ||
		!r.view.hasProposed || r.now >= r.proposer.lastProposalAt+idleBlockInterval
	head, hasHead := r.signer.Current().Head()
	if !isDue || !hasHead {
		return
	}
	chain, err := r.executeChain(head)
	if err != nil || len(chain) >= maxPipelineDepth && r.view.hasProposed {
		return
	}
	parent := r.tree.root
	if len(chain) > 0 {
		parent = chain[len(chain)-1]
	}
	blockLimit, flightLimit := r.chooseEntryLimits(chain)
	room := flightLimit - int(parent.block.LogSize-r.tree.root.block.LogSize)
	if parent.block.ChildEpoch() != r.epoch.number || room <= 0 && r.view.hasProposed {
		return
	}

	blockTime := max(r.councilTime(), parent.block.Time+1)
	maxCount := min(max(room, 0), blockLimit)
	inputs := r.takeInputs(maxCount)
	layer, entries := r.machine.Build(parent.layer, r.makeBlockContext(parent, blockTime), inputs)
	frontier := *parent.frontier
	frontier.AppendEntries(entries)
	block := &certificate.Block{Header: r.makeHeader(parent, layer, r.self, blockTime), Entries: entries}
	block.LogSize, block.Root = frontier.Size(), frontier.Root()

	node := r.tree.add(block, r.self, r.now)
	node.frontier, node.layer = &frontier, layer
	r.markProposed(layer.Ordered())
	for _, ordered := range layer.Ordered() {
		r.requests.queue.MarkProposed(ordered.Key)
	}
	r.storeChain(append(chain, node))
	r.mustSign(r.signer.SignPrepare(block, nil, true))
	r.noteSignature()

	r.view.hasProposed = true
	r.proposer.lastProposalAt = r.now
	interval := r.chooseBlockInterval(len(chain) == 0 && len(entries) <= 1)
	if len(inputs) == maxCount || block.EncodedSize() >= targetBlockBytes {
		interval = minBlockInterval // waiting cannot make a full block larger, and would cap throughput
	}
	r.proposer.nextProposalAt = r.now + interval
}

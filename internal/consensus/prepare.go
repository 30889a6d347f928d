package consensus

import (
	"bytes"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func (c *Core) receiveProposal(sender *peer, proposal *wire.Proposal) {
	vote, block := &proposal.Vote, proposal.Block
	sender.recordOwnStatement(vote)
	if c.isEarly(&vote.Statement) {
		sender.deferMessage(proposal)
		return
	}
	// The blocks of past views are fetched if a QC needs them.
	if !c.acceptProposalVote(sender, proposal) || vote.View != c.view.number {
		return
	}
	// A leader could otherwise leave its own entries under the predicted header of a successor's block.
	if base, _ := c.findBase(); vote.Hash != base.Hash && (block.Proposer != vote.Signer || block.Epoch != vote.Epoch) {
		return
	}
	held, isFromLeader := c.tree.nodes[vote.Hash], sender.id == vote.Signer
	isCommitted := block.Height <= c.tree.root.block.Height
	c.emitEvent(Event{Kind: EventProposal, Member: sender.id, Proposal: proposal, IsNew: held == nil && !isCommitted})
	// The entries are checked only on execution, so not every member may supply them.
	if isCommitted || !isFromLeader && !c.host.AcceptsEntries(sender.id) {
		return
	}
	if isFromLeader && held != nil && !held.isAuthentic() && held.invalid == nil && held.source != sender.id &&
		!slices.EqualFunc(held.block.Entries, block.Entries, bytes.Equal) { // an equal copy may be half verified
		delete(c.tree.nodes, vote.Hash) // unchecked entries from another member must not displace the leader's
	}
	if node := c.tree.add(block, sender.id, c.getNow()); node.block == block && node.frontier == nil {
		node.isRelayed = !isFromLeader
	}
}

// acceptProposalVote records the leader's vote in a proposal, and reports whether
// it is the proposal of its round. One block per round bounds what an equivocating
// leader can make a member hold.
func (c *Core) acceptProposalVote(sender *peer, proposal *wire.Proposal) bool {
	vote, block := &proposal.Vote, proposal.Block
	round := c.admitRound(vote)
	if round == nil || vote.Epoch != c.epoch.number {
		return false
	}
	if vote.Kind != certificate.KindPrepare || vote.Signer != c.epoch.getLeader(vote.View) ||
		vote.Height != block.Height || vote.Hash != block.Hash() || block.EncodedSize() > maxBlockBytes {
		c.penalize(sender, "malformed proposal")
		return false
	}
	// The signature counts too, because a relay forwards the one in this message.
	if round.proposal == nil || *round.proposal != *vote {
		if sender.id != c.self && !c.verifyStatements(sender, *vote) {
			return false
		}
		c.addStatement(round, sender, vote, true)
	}
	return round.proposal != nil && round.proposal.Hash == vote.Hash
}

// sendPrepareVotes votes for the view's base and for each proposal that the
// rules allow, in height order.
func (c *Core) sendPrepareVotes() {
	current, committed := c.signer.Current(), c.tree.root.block.Height
	base, hasBase := current.Base()
	if _, hasHead := current.Head(); hasBase && !hasHead && base.Height > c.fence.height {
		if chain, err := c.executeCertified(base); err == nil {
			c.prepare(chain, nil)
		}
	}
	c.view.hasUntimelyProposal = false
	last, _ := current.LastPrepared()
	waitingCount := 0
	for height := max(last.Height, committed, min(c.fence.height, committed+VoteWindow)) + 1; height <= min(c.view.highestProposal, committed+VoteWindow); height++ {
		round := c.findRoundInView(height)
		if round == nil || round.proposal == nil {
			continue
		}
		node := c.tree.nodes[round.proposal.Hash]
		if node == nil || node.block.Proposer != c.view.leader || c.prepareProposal(node) {
			continue
		}
		if c.isVoteDue {
			return
		}
		if waitingCount++; waitingCount <= MaxPreverifyCount {
			c.requestBody(node)
		}
	}
}

// prepareProposal votes for a new block if it may, and reports whether it did.
func (c *Core) prepareProposal(node *blockNode) bool {
	var parentQC *certificate.QC
	if parentRound := c.findRoundInView(node.block.Height - 1); parentRound != nil {
		parentQC = parentRound.findQC()
	}
	if !c.signer.CanPrepare(&node.block.Header, parentQC) {
		return false
	}
	if !c.isTimely(node) {
		base, _ := c.findBase()
		c.view.hasUntimelyProposal = c.view.hasUntimelyProposal || node.getID() != base
		return false
	}
	ancestors, err := c.executeChain(signer.BlockID{Height: node.block.Height - 1, Hash: node.block.Parent})
	// The answer of MayExtend depends on the executions so far, so the next step continues once the caller has seen them.
	c.isVoteDue = c.hasEvent(EventExecution)
	if c.isVoteDue || err != nil || sumCosts(ancestors) >= MaxCostInFlight || node.frontier == nil && !c.host.MayExtend(sumCosts(ancestors)) {
		return false
	}
	chain, err := c.executeChain(node.getID())
	c.view.hasInvalidProposal = c.view.hasInvalidProposal || node.invalid != nil
	if err != nil || node.layer.HasRejoin() && !c.host.MayRejoinSeal() || node.layer.HasRedemption() && !c.host.MayRedeem() {
		return false
	}
	c.prepare(chain, parentQC)
	return true
}

// isTimely reports whether a new block's time is acceptable. A log that has run
// ahead of this member's clock may advance by one tick a block, so it cannot
// halt the council.
func (c *Core) isTimely(node *blockNode) bool {
	_, now := c.host.ReadClocks()
	blockTime := node.block.Time
	if blockTime <= now.Add(clock.MaxSkew) {
		return blockTime >= now.Add(-clock.MaxSkew)
	}
	parent := c.tree.nodes[node.block.Parent]
	if parent == nil {
		parent = c.tree.root
	}
	return parent.hash == node.block.Parent && blockTime == parent.block.Time+1
}

// prepare votes for the last block of an executed chain. A base can be committed already, which leaves it empty.
func (c *Core) prepare(chain []*blockNode, parentQC *certificate.QC) {
	c.storeChain(chain)
	c.mustSign(c.signer.SignPrepare(c.findLast(chain).block, parentQC, false))
}

package consensus

import (
	"bytes"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// minPreverifiedCount is the number of entries from which their signatures take
// longer than the handover to another goroutine.
const minPreverifiedCount = 8

func (r *Replica) receiveProposal(sender *peer, proposal *wire.Proposal) {
	vote, block := &proposal.Vote, proposal.Block
	sender.recordOwnStatement(vote)
	if r.isEarly(&vote.Statement) {
		sender.deferMessage(proposal)
		return
	}
	if !r.acceptProposalVote(sender, proposal) {
		return
	}
	r.relayProposal(sender, proposal)
	// The entries are checked only on execution, so no other member may supply them.
	// That includes the leaders of past views, whose blocks are fetched if a QC needs them.
	isFromLeader, route := sender.id == vote.Signer, r.relays.Route()
	if !isFromLeader && !route.UsesRelay(sender.id) || vote.View != r.view.number || block.Height <= r.tree.root.block.Height {
		return
	}
	held := r.tree.nodes[vote.Hash]
	switch {
	case !isFromLeader:
	case held == nil && slices.Contains(proposal.Relayed, r.self):
		r.dropRelay(route.Relay)
	case held != nil && !held.isAuthentic() && held.invalid == nil && held.source != sender.id &&
		!slices.EqualFunc(held.block.Entries, block.Entries, bytes.Equal): // an equal copy may be half verified
		delete(r.tree.nodes, vote.Hash) // unchecked entries from another member must not displace the leader's
	}
	node := r.tree.add(block, sender.id, r.now)
	if node.block == block && node.frontier == nil {
		node.isRelayed = !isFromLeader
		node.isPreverifying = node.isPreverifying ||
			len(block.Entries) >= minPreverifiedCount && block.Proposer == r.view.leader && r.host.StartPreverify(block)
	}
}

// FinishPreverify reports the result and cost of the work that Host.StartPreverify began.
// body is nil if the host abandoned it.
func (r *Replica) FinishPreverify(now clock.Reading, block *certificate.Block, body *state.Body, duration time.Duration) {
	r.setTime(now)
	if node := r.tree.nodes[block.Hash()]; node != nil && node.block == block {
		node.body, node.verifyDuration, node.isPreverifying = body, duration, false
	}
}

// acceptProposalVote records the leader's vote in a proposal, and reports whether
// it is the proposal of its round. One block per round bounds what an equivocating
// leader can make a member hold.
func (r *Replica) acceptProposalVote(sender *peer, proposal *wire.Proposal) bool {
	vote, block := &proposal.Vote, proposal.Block
	round := r.admitRound(vote)
	if round == nil || vote.Epoch != r.epoch.number {
		return false
	}
	if vote.Kind != certificate.KindPrepare || vote.Signer != r.epoch.leaderOf(vote.View) ||
		vote.Height != block.Height || vote.Hash != block.Hash() || block.EncodedSize() > maxBlockBytes {
		r.penalize(sender, "malformed proposal")
		return false
	}
	// The signature counts too, because a relay passes on the one in this message.
	if round.proposal == nil || *round.proposal != *vote {
		if sender.id != r.self && !r.verifyStatements(sender, *vote) {
			return false
		}
		r.addStatement(round, sender, vote, true)
	}
	return round.proposal != nil && round.proposal.Hash == vote.Hash
}

// sendPrepareVotes votes for the view's base and for each proposal that the
// rules allow, in height order.
func (r *Replica) sendPrepareVotes() {
	current, committed := r.signer.Current(), r.tree.root.block.Height
	base, hasBase := current.Base()
	if _, hasHead := current.Head(); hasBase && !hasHead {
		r.prepare(base, nil)
	}
	r.view.hasUntimelyProposal = false
	last, _ := current.LastPrepared()
	for height := max(last.Height, committed) + 1; height <= min(r.view.highestProposal, committed+voteWindow); height++ {
		round := r.findRoundInView(height)
		if round == nil || round.proposal == nil {
			continue
		}
		var parentQC *certificate.QC
		if parentRound := r.findRoundInView(height - 1); parentRound != nil {
			parentQC = parentRound.findQC()
		}
		node := r.tree.nodes[round.proposal.Hash]
		if node == nil || node.block.Proposer != r.view.leader || !r.signer.CanPrepare(&node.block.Header, parentQC) {
			continue
		}
		if r.isTimely(node) {
			r.prepare(node.id(), parentQC)
		} else if node.id() != base {
			r.view.hasUntimelyProposal = true
		}
	}
}

// isTimely reports whether a new block's time is acceptable. A log that has run
// ahead of this member's clock may advance by one tick a block, so it cannot
// halt the council.
func (r *Replica) isTimely(node *blockNode) bool {
	now, blockTime := r.councilTime(), node.block.Time
	if blockTime <= now.Add(clock.MaxSkew) {
		return blockTime >= now.Add(-clock.MaxSkew)
	}
	parent := r.tree.nodes[node.block.Parent]
	if parent == nil {
		parent = r.tree.root
	}
	return parent.hash == node.block.Parent && blockTime == parent.block.Time+1
}

// prepare votes for target if it is available and valid.
func (r *Replica) prepare(target signer.BlockID, parentQC *certificate.QC) {
	chain, err := r.executeChain(target)
	if err != nil {
		return
	}
	node := r.tree.root // a base can be committed already
	if len(chain) > 0 {
		node = chain[len(chain)-1]
	}
	r.storeChain(chain)
	r.mustSign(r.signer.SignPrepare(node.block, parentQC, false))
	r.noteSignature()
}

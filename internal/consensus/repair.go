package consensus

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// resendByteRate limits, in bytes per second, the proposals resent to one peer.
// A congested link looks like loss, and resending would congest it further.
const resendByteRate = 256 << 10

// repairPeers resends what the heartbeats show to be lost. Any message may be
// lost, so progress rests on this and never on a first transmission. It runs on
// this member's own timer, so a peer cannot amplify it.
func (r *Replica) repairPeers() {
	stalledMessages := r.collectStalledMessages()
	for peer := range r.livePeers {
		heartbeat := &peer.heartbeat
		isStalled := peer.lastHeardAt-peer.committedProgressAt >= heartbeatInterval/2
		if isStalled && heartbeat.CommittedHeight < r.tree.root.block.Height && !r.isCommitInFlight(peer) {
			if qc := r.findCommitQC(heartbeat.Epoch); qc != nil {
				r.host.Send(peer.id, qc)
			}
		}
		if heartbeat.Epoch != r.epoch.number || heartbeat.View > r.view.number || !r.isVoting() {
			continue
		}
		r.repairView(peer)
		for _, message := range stalledMessages {
			r.host.Send(peer.id, message)
		}
		if len(stalledMessages) > 0 && r.view.leader == r.self && heartbeat.View == r.view.number {
			r.resendProposals(peer)
		}
	}
}

// isCommitInFlight reports that the peer's last heartbeat lacks only a block
// that was committed too recently for the heartbeat to show it.
func (r *Replica) isCommitInFlight(peer *peer) bool {
	return peer.heartbeat.CommittedHeight+1 == r.tree.root.block.Height && peer.lastHeardAt < r.monitor.lastCommitAt+r.monitor.commitTimeout
}

func (r *Replica) getStallTimeout() time.Duration { return r.monitor.commitTimeout + tickInterval }

// findReleasedInView returns statement if it is for the current view, or nil.
func (r *Replica) findReleasedInView(statement *certificate.SignedStatement) *certificate.SignedStatement {
	if statement == nil || statement.Epoch != r.epoch.number || statement.View != r.view.number {
		return nil
	}
	return statement
}

// repairView resends the view change to the leader, or as leader the new view.
func (r *Replica) repairView(peer *peer) {
	released := r.signer.Released()
	if released.ViewChange == nil || r.findReleasedInView(&released.ViewChange.Statement) == nil ||
		peer.heartbeat.View == r.view.number && peer.heartbeat.HasBase {
		return
	}
	if peer.id == r.view.leader {
		r.host.Send(peer.id, released.ViewChange)
	} else if r.view.leader == r.self && released.NewView != nil {
		r.host.Send(peer.id, released.NewView)
	}
}

// collectStalledMessages returns this member's latest votes and QC, if they
// have waited too long for a commit. The highest suffice, because a commit QC
// also finalizes every ancestor.
func (r *Replica) collectStalledMessages() (messages []wire.Message) {
	released := r.signer.Released()
	var votes []certificate.SignedStatement
	isStalled := false
	for _, vote := range [...]*certificate.SignedStatement{r.findReleasedInView(released.Prepare), r.findReleasedInView(released.Commit)} {
		if vote != nil && vote.Height > r.tree.root.block.Height {
			votes = append(votes, *vote)
			chain, _, _ := r.tree.findChain(blockIDOf(&vote.Statement))
			isStalled = isStalled || len(chain) == 0 || r.now-max(chain[0].arrivedAt, r.monitor.lastCommitAt) > r.getStallTimeout()
		}
	}
	if !isStalled {
		return nil
	}
	if r.view.highestQC != nil {
		messages = append(messages, &wire.QC{QC: *r.view.highestQC})
	}
	return append(messages, &wire.Votes{Votes: votes})
}

// resendProposals sends a peer the uncommitted proposals that it has not voted for.
func (r *Replica) resendProposals(peer *peer) {
	if peer.lastHeardAt-peer.preparedProgressAt < heartbeatInterval/2 {
		return
	}
	for height := max(peer.heartbeat.PreparedHeight, r.tree.root.block.Height); height < r.view.highestProposal && peer.resentBytes.isAvailable(r.now); height++ {
		if round := r.findRoundInView(height + 1); round != nil && round.proposal != nil {
			if block := r.tree.findAuthentic(round.proposal.Hash); block != nil {
				r.host.Send(peer.id, &wire.Proposal{Vote: *round.proposal, Block: block})
				peer.resentBytes.spend(r.now, block.EncodedSize(), resendByteRate)
			}
		}
	}
}

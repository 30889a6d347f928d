package replica

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// replyByteRate, in bytes per second, keeps a Byzantine member's small requests from filling this
	// member's links. A lagging member asks several peers. Each reply counts as at least minReplySize.
	replyByteRate = 2 << 20
	minReplySize  = 32 << 10
)

// link is the state of repairing one peer, and of being repaired by it.
type link struct {
	connectedAt, heartbeatSentAt time.Duration
	// aheadHeight is a committed height that the peer claimed. If this member has no QC for it at qcRequestAt, it asks.
	aheadHeight uint64
	qcRequestAt time.Duration
	// blockRequestAt is when the peer was asked for the missing block, or 0. Peers are asked in the order of turnAt.
	blockRequestAt, turnAt time.Duration

	// deferredRecoveryRequest waits for a WAL batch, or is nil.
	deferredRecoveryRequest *wire.RecoveryRequest

	replies byteBudget
	// padding limits the empty blocks that the peer's fence causes. It is nil until the first.
	padding *rate.Limiter
}

func (l *link) mayReply(now time.Duration, size int) bool {
	return l.replies.trySpend(now, max(size, minReplySize), byteRate{replyByteRate, time.Second})
}

// hasLost reports that the connection is new, and opened after sentAt. Resending then needs no timeout, and counts as a reply.
func (l *link) hasLost(now, sentAt time.Duration) bool {
	return sentAt < l.connectedAt && now-l.connectedAt < time.Second
}

// repairPeers resends what the heartbeats show to be lost. Any message may be
// lost, so progress rests on this and never on a first transmission. It runs on
// this member's own timer, so a peer cannot amplify it.
func (r *Replica) repairPeers() {
	arrivedAt := r.orderer.FindNextArrival()
	latestMessages, isStalled := r.collectUncommittedMessages(), r.isStalled(arrivedAt)
	for peer := range r.peers.LivePeers {
		heartbeat := &peer.Heartbeat
		if heartbeat.Epoch != r.core.Epoch() || heartbeat.View > r.core.View() || !r.core.CanChangeView() {
			continue
		}
		r.repairView(peer)
		if len(latestMessages) == 0 || !isStalled && !r.links[peer.ID].hasLost(r.now, arrivedAt) {
			continue
		}
		for _, message := range latestMessages {
			r.host.Send(peer.ID, message)
		}
	}
}

// repairView resends the view change to the leader. Any member sends the new view, since a leader could otherwise
// stall the view by keeping it from a few honest members, or by giving them another, whose signature is then evidence.
func (r *Replica) repairView(peer *peers.Peer) {
	released, hasBase := r.signer.Released(), peer.Heartbeat.View == r.core.View() && peer.Heartbeat.HasBase
	if released.ViewChange == nil || !r.core.IsInView(&released.ViewChange.Statement) {
		return
	}
	isLate := r.now-r.viewStartedAt > 2*r.pacemaker.Timeouts().Delay
	switch {
	case peer.ID == r.core.Leader():
		if !hasBase {
			r.host.Send(peer.ID, released.ViewChange)
		}
	case released.NewView == nil:
	case !hasBase && (r.isLeader() || isLate):
		r.host.Send(peer.ID, released.NewView)
	case isLate && !r.isLeader() && !r.core.HasViewCommitted():
		r.host.Send(peer.ID, &wire.Gossip{Statements: []certificate.SignedStatement{released.NewView.Statement}})
	}
}

// listLatestVotes returns this member's last votes of the view. The
// highest suffice, because a commit QC also finalizes every ancestor.
func (r *Replica) listLatestVotes() (votes []certificate.SignedStatement) {
	released := r.signer.Released()
	for _, vote := range [...]*certificate.SignedStatement{released.Prepare, released.Commit} {
		if r.core.IsVoting() && r.core.IsInView(vote) {
			votes = append(votes, *vote)
		}
	}
	return votes
}

// isStalled reports that the block after the last committed one, which arrived at arrivedAt, has waited too long.
func (r *Replica) isStalled(arrivedAt time.Duration) bool {
	return r.now-max(arrivedAt, r.pacemaker.CommittedAt()) > r.peers.Measurements().Reply*3/2+r.getCommitLag()
}

// collectUncommittedMessages returns this member's latest votes and QC, if they still wait for a commit.
func (r *Replica) collectUncommittedMessages() (messages []wire.Message) {
	votes := r.listLatestVotes()
	if len(votes) == 0 || max(votes[0].Height, votes[len(votes)-1].Height) <= r.core.Tip().Height {
		return nil
	}
	if qc := r.core.HighestQC(); qc != nil {
		messages = append(messages, &wire.QC{QC: *qc})
	}
	return append(messages, &wire.Votes{Votes: votes})
}

// serveNewRoute sends a peer what it missed while it changed its route.
func (r *Replica) serveNewRoute(peer *peers.Peer) {
	route := peer.Heartbeat.Route
	if route.HasRelay && route.Relay != r.self || !r.links[peer.ID].mayReply(r.now, 0) {
		return
	}
	if route.HasRelay {
		for _, qc := range [...]*certificate.QC{r.core.CommitQC(), r.core.HighestQC()} {
			if qc != nil {
				r.host.Send(peer.ID, &wire.QC{QC: *qc})
			}
		}
	} else if votes := r.listLatestVotes(); len(votes) > 0 {
		r.host.Send(peer.ID, &wire.Votes{Votes: votes})
	}
}

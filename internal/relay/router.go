package relay

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Core is the part of consensus.Core that a Router reads.
type Core interface {
	Membership() *certificate.Membership
	Leader() certificate.MemberID
	IsVoting() bool
	IsInView(vote *certificate.SignedStatement) bool
	IsAwaitingQC(vote *certificate.SignedStatement) bool
}

// Network sends messages, or loses them.
type Network interface {
	Multicast(to []certificate.MemberID, message wire.Message)
}

// Router chooses one member's relay, and the recipients of its cuts, votes and QCs.
// It is deterministic, and its times are monotonic.
type Router struct {
	self     certificate.MemberID
	core     Core
	peers    *peers.Tracker
	network  Network
	selector selector
	// hasLeaderCommitted reports that the leader has committed a block of its own.
	hasLeaderCommitted func() bool

	// deferrals is indexed by member ID, and has those of the current view.
	deferrals [certificate.MaxMemberCount]deferrals
}

// New returns a router that receives votes directly.
func New(self certificate.MemberID, core Core, tracker *peers.Tracker, hasLeaderCommitted func() bool, network Network) *Router {
	return &Router{
		self: self, core: core, peers: tracker, hasLeaderCommitted: hasLeaderCommitted, network: network,
	}
}

// Route returns this member's choice of relay.
func (r *Router) Route() wire.Route { return r.selector.route }

// IsWaiting reports whether Tick must run again soon, to time a relay.
func (r *Router) IsWaiting() bool { return len(r.selector.awaited) > 0 || r.selector.cutAwaitedAt != 0 }

// ResetView forgets the votes of the view that has ended.
func (r *Router) ResetView() {
	r.selector.reset()
	clear(r.deferrals[:])
}

// Tick times the relays and chooses this member's. After a relay fails, the member takes votes directly for directPeriod.
func (r *Router) Tick(now, directPeriod time.Duration) {
	r.selector.update(now, r.getRelayTimeout(), directPeriod, r.listCandidates())
}

// getRelayTimeout allows for this member's own queues, or a slow member would drop a relay that works and then have more to do.
func (r *Router) getRelayTimeout() time.Duration {
	return r.peers.Measurements().Reply + 2*r.peers.GetResponseDelay()
}

func (r *Router) canRelay(peer *peers.Peer) bool {
	return r.peers.IsDependable(peer) && !peer.Heartbeat.Route.HasRelay
}

// IsRecentRelay reports whether id is this member's relay, or was until a moment ago.
func (r *Router) IsRecentRelay(id certificate.MemberID) bool {
	return r.Route().UsesRelay(id) || r.peers.GetPreviousRoute(&r.selector.routes).UsesRelay(id)
}

// isUser reports whether this member is the peer's relay, or was until a moment ago.
func (r *Router) isUser(peer *peers.Peer) bool {
	return peer.Heartbeat.Route.UsesRelay(r.self) || r.peers.GetPreviousRoute(&peer.Routes).UsesRelay(r.self)
}

// takesVotes reports whether the peer has no relay, or had none until a moment ago.
func (r *Router) takesVotes(peer *peers.Peer) bool {
	return !peer.Heartbeat.Route.HasRelay || !r.peers.GetPreviousRoute(&peer.Routes).HasRelay
}

// SendVotes sends this member's released votes, which the core has received, to its relay and to each peer that takes votes directly.
func (r *Router) SendVotes(now time.Duration, message *wire.Votes) {
	for i := range message.Votes {
		if vote := &message.Votes[i]; r.core.IsAwaitingQC(vote) && (vote.Kind != certificate.KindCommit || !message.DefersCommit) {
			r.selector.awaitQC(now, &vote.Statement)
		}
	}
	r.sendToRoutes(message, func(peer *peers.Peer) bool { return r.Route().UsesRelay(peer.ID) || r.takesVotes(peer) })
}

// ReceiveVotes records which commit QCs the sender of message can do without.
func (r *Router) ReceiveVotes(from certificate.MemberID, message *wire.Votes) {
	for i := 0; i < len(message.Votes) && message.DefersCommit; i++ {
		if vote := &message.Votes[i]; vote.Kind == certificate.KindCommit && r.core.IsInView(vote) {
			r.deferrals[from].deferHeight(vote.Height)
		}
	}
}

// RelayQC passes a QC that this member has just verified to those who rely on it.
func (r *Router) RelayQC(qc *certificate.QC) {
	r.selector.observeQC(&qc.Statement)
	r.sendToRoutes(&wire.QC{QC: *qc}, func(peer *peers.Peer) bool {
		return r.isUser(peer) && (qc.Kind != certificate.KindCommit || r.deferrals[peer.ID].takeCommitQC(qc.Height))
	})
}

func (r *Router) sendToRoutes(message wire.Message, isRecipient func(*peers.Peer) bool) {
	r.network.Multicast(r.listRecipients(isRecipient), message)
}

func (r *Router) listRecipients(isRecipient func(*peers.Peer) bool) (recipients []certificate.MemberID) {
	for _, member := range r.core.Membership().Members() {
		if member.ID != r.self && isRecipient(r.peers.GetPeer(member.ID)) {
			recipients = append(recipients, member.ID)
		}
	}
	return recipients
}

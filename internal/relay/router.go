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
	IsAwaitingQC(vote *certificate.SignedStatement) bool
	ClaimVote(vote *certificate.SignedStatement) bool
	MakeBundle(statement *certificate.Statement, signers []certificate.MemberID) *wire.Bundle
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

	// users and bundles are the relay's records of this view's votes. The bundles are oldest first.
	users   []*user
	bundles []unsentBundle
	// The arrivals describe the network, so they outlast a view.
	prepareArrivals, commitArrivals arrivals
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
	r.users, r.bundles = nil, nil
}

// Tick times the relays and chooses this member's. After a relay fails, the member takes votes directly for directPeriod.
func (r *Router) Tick(now, directPeriod time.Duration) {
	measured := r.peers.Measurements()
	r.selector.update(now, measured.Reply, directPeriod, r.listCandidates(), r.core.IsVoting() && !measured.IsSingleSite)
}

// listCandidates returns the members that may be this member's relay, best first. Allowing only lower IDs rules out cycles.
// A relay handles three times the messages of a leader, so on a WAN a leader that has committed counts as the highest ID.
// Any other leader uses no relay, and nor does a member that has no vote to time one by.
func (r *Router) listCandidates() (candidates []certificate.MemberID) {
	measured, leader := r.peers.Measurements(), r.core.Leader()
	hasMeasuredWAN := measured.PeakDelay > 0 && !measured.IsSingleSite
	isLeaderLast := hasMeasuredWAN && r.hasLeaderCommitted()
	self, isMember := r.core.Membership().Find(r.self)
	if !isMember || !r.core.IsVoting() || r.self == leader && !isLeaderLast {
		return nil
	}
	for _, member := range r.core.Membership().Members() {
		isLower := member.ID < r.self
		if isLeaderLast {
			isLower = member.ID != leader && (isLower || r.self == leader)
		}
		// In a council without a WAN, one relay serves all.
		if isLower && (measured.IsSingleSite || member.Site == self.Site) && r.canRelay(r.peers.GetPeer(member.ID)) {
			candidates = append(candidates, member.ID)
		}
	}
	return candidates
}

func (r *Router) canRelay(peer *peers.Peer) bool {
	return r.peers.IsDependable(peer) && !peer.Heartbeat.Route.HasRelay
}

// SendVotes sends this member's released votes, which the core has received, to its relay and to each peer that
// takes votes directly. Until a leader has committed, its deadline leaves no time for a relay that withholds bundles.
func (r *Router) SendVotes(now time.Duration, message *wire.Votes) {
	for i := range message.Votes {
		if vote := &message.Votes[i]; r.core.IsAwaitingQC(vote) && (vote.Kind != certificate.KindCommit || !message.DefersCommit) {
			r.selector.awaitQC(now, &vote.Statement)
		}
	}
	route := r.Route()
	isBundled := r.hasLeaderCommitted() && (route.HasRelay || len(r.users) > 0 && r.collectVotes(now, r.self, message))
	r.sendToRoutes(message, func(peer *peers.Peer) bool {
		return route.UsesRelay(peer.ID) || !peer.Heartbeat.Route.HasRelay && (!isBundled || !takesBundles(peer) || needsDirectCopy(&peer.Heartbeat, message.Votes))
	})
}

// RelayQC passes a QC that this member has just verified to those who rely on it.
func (r *Router) RelayQC(now time.Duration, qc *certificate.QC) {
	r.getArrivals(qc.Kind).observeQC(now, qc.Height)
	r.selector.observeQC(&qc.Statement)
	r.sendToRoutes(&wire.QC{QC: *qc}, func(peer *peers.Peer) bool {
		if !peer.Heartbeat.Route.UsesRelay(r.self) {
			return false
		}
		recipient := r.findUser(peer.ID)
		return qc.Kind != certificate.KindCommit || recipient == nil || recipient.takeCommitQC(qc.Height)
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

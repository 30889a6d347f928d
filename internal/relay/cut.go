package relay

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The leader sends a large cut once for each site. No timer depends on that: a member that lacks a cut gets it from
// a peer whose heartbeat shows it, and asks the leader directly before it complains.

// minRelayedCutSize is the size in bytes from which a cut is worth a relay's delay.
const minRelayedCutSize = 1 << 10

func isRelayable(cut *wire.Cut) bool { return wire.EstimateSize(cut) >= minRelayedCutSize }

// getsRelayedCuts reports whether member names a relay that can pass it the leader's cuts.
func (r *Router) getsRelayedCuts(member certificate.MemberID) bool {
	route := r.peers.GetPeer(member).Heartbeat.Route
	if member == r.self {
		route = r.Route()
	}
	return route.HasRelay && route.Relay != r.core.Leader() && !r.peers.Measurements().IsSingleSite &&
		(route.Relay == r.self || r.canRelay(r.peers.GetPeer(route.Relay)))
}

// ListDirectRecipients returns the members to which the leader sends a large cut itself.
func (r *Router) ListDirectRecipients() (recipients []certificate.MemberID) {
	for _, member := range r.core.Membership().Members() {
		if member.ID != r.core.Leader() && !r.getsRelayedCuts(member.ID) {
			recipients = append(recipients, member.ID)
		}
	}
	return recipients
}

// CountLiveDirectRecipients returns the copies of a large cut that the leader sends. A member that is down gets none.
func (r *Router) CountLiveDirectRecipients() int {
	direct := r.ListDirectRecipients()
	return r.peers.CountLivePeers(func(peer *peers.Peer) bool { return slices.Contains(direct, peer.ID) })
}

// SendCut sends the leader's own cut, and returns its recipients. Until the leader has committed, its deadline leaves no time for a relay that withholds one.
func (r *Router) SendCut(cut *wire.Cut) (recipients []certificate.MemberID) {
	if isRelayable(cut) && r.hasLeaderCommitted() {
		recipients = r.ListDirectRecipients()
	} else {
		recipients = r.listRecipients(func(*peers.Peer) bool { return true })
	}
	r.network.Multicast(recipients, cut)
	return recipients
}

// RelayCut takes a new cut with a valid signature. A relay passes it on, and a member that had to get it from another member starts to time its relay.
func (r *Router) RelayCut(now time.Duration, from certificate.MemberID, cut *wire.Cut) {
	if !isRelayable(cut) {
		return
	}
	// The leader may not know yet that a user has changed its route, or that this member has.
	r.sendToRoutes(cut, func(peer *peers.Peer) bool {
		hasNewRoute := r.peers.GetPreviousRoute(&peer.Routes) != peer.Heartbeat.Route
		return r.isUser(peer) && peer.ID != r.core.Leader() && peer.ID != from && (hasNewRoute || r.getsRelayedCuts(peer.ID))
	})
	hasNewRoute := r.peers.GetPreviousRoute(&r.selector.routes) != r.Route()
	if r.getsRelayedCuts(r.self) && !hasNewRoute && from != r.Route().Relay && (from != r.core.Leader() || r.hasLeaderCommitted()) {
		r.selector.awaitCut(now, cut.Height)
	}
}

// ObserveCut takes every cut that arrives, new or not.
func (r *Router) ObserveCut(from certificate.MemberID, cut *wire.Cut) {
	if r.Route().UsesRelay(from) && cut.Height >= r.selector.awaitedCutHeight {
		r.selector.cutAwaitedAt = 0
	}
}

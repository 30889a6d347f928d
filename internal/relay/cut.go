package relay

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A large cut crosses the WAN once for each site. No timer depends on that: a member that lacks a cut gets it from
// a peer whose heartbeat shows it, and asks the leader directly before it complains.

// minRelayedCutSize is the size in bytes from which a cut is worth a relay's delay.
const minRelayedCutSize = 1 << 10

func isRelayable(cut *wire.Cut) bool { return wire.EstimateSize(cut) >= minRelayedCutSize }

// getsRelayedCuts reports whether peer names a relay that can pass it the cuts of the leader at leaderSite.
func (r *Router) getsRelayedCuts(member *certificate.Member, leaderSite string) bool {
	route := r.peers.GetPeer(member.ID).Heartbeat.Route
	if member.ID == r.self {
		route = r.Route()
	}
	return route.HasRelay && route.Relay != r.core.Leader() && member.Site != leaderSite && !r.peers.Measurements().IsSingleSite &&
		(route.Relay == r.self || r.canRelay(r.peers.GetPeer(route.Relay)))
}

// ListDirectRecipients returns the members to which the leader sends a large cut itself.
func (r *Router) ListDirectRecipients() (recipients []certificate.MemberID) {
	leader, _ := r.core.Membership().Find(r.core.Leader())
	for _, member := range r.core.Membership().Members() {
		if member.ID != leader.ID && !r.getsRelayedCuts(&member, leader.Site) {
			recipients = append(recipients, member.ID)
		}
	}
	return recipients
}

// SendCut sends the leader's own cut. Until it has committed, its deadline leaves no time for a relay that withholds one.
func (r *Router) SendCut(cut *wire.Cut) {
	if isRelayable(cut) && r.hasLeaderCommitted() {
		r.network.Multicast(r.ListDirectRecipients(), cut)
	} else {
		r.sendToRoutes(cut, func(*peers.Peer) bool { return true })
	}
}

// RelayCut takes a new cut with a valid signature. A relay passes it on, and a member that got it from another follower starts to time its relay.
func (r *Router) RelayCut(now time.Duration, from certificate.MemberID, cut *wire.Cut) {
	switch route := r.Route(); {
	case !isRelayable(cut):
	case !route.HasRelay:
		direct := r.ListDirectRecipients()
		r.sendToRoutes(cut, func(peer *peers.Peer) bool {
			return peer.Heartbeat.Route.UsesRelay(r.self) && !slices.Contains(direct, peer.ID)
		})
	case from != route.Relay && from != r.core.Leader() && !slices.Contains(r.ListDirectRecipients(), r.self):
		r.selector.awaitCut(now, cut.Height)
	}
}

// ObserveCut takes every cut that arrives, new or not.
func (r *Router) ObserveCut(from certificate.MemberID, cut *wire.Cut) {
	if r.Route().UsesRelay(from) && cut.Height >= r.selector.awaitedCutHeight {
		r.selector.cutAwaitedAt = 0
	}
}

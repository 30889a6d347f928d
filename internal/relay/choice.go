package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
)

// A site's relay is its member with the lowest response delay. journal/responsive-relays.md has the measurements behind these values.
const (
	// Response delays below minResponseDelay count as equal, and the lowest ID then wins.
	minResponseDelay = 2 * time.Millisecond
	// A member replaces its relay if that one's delay exceeds one and a half times its own by takeoverMargin.
	// The difference must exceed what the relay's work adds to a delay.
	takeoverMargin = time.Millisecond
)

// relayRank orders the members of a site, best first. A member uses only a relay of a better rank, which rules out lasting cycles.
type relayRank struct {
	responseDelay time.Duration
	id            certificate.MemberID
}

func compareRanks(a, b relayRank) int {
	return cmp.Or(cmp.Compare(a.responseDelay, b.responseDelay), cmp.Compare(a.id, b.id))
}

// getRank puts a leader that has committed last, since a relay's work would delay its cuts. Without a WAN, only the ID counts.
func (r *Router) getRank(id certificate.MemberID, responseDelay time.Duration) relayRank {
	switch {
	case !r.hasMeasuredWAN():
		responseDelay = 0
	case id == r.core.Leader() && r.hasLeaderCommitted():
		return relayRank{math.MaxInt64, id}
	}
	return relayRank{min(max(responseDelay, minResponseDelay), peers.MaxDelay), id}
}

func (r *Router) hasMeasuredWAN() bool {
	measured := r.peers.Measurements()
	return measured.PeakDelay > 0 && !measured.IsSingleSite
}

// listCandidates returns the members that may be this member's relay, best first. A leader uses
// none until it has committed on a WAN, and nor does a member that has no vote to time one by.
func (r *Router) listCandidates() (candidates []certificate.MemberID) {
	self, isMember := r.core.Membership().Find(r.self)
	isLeader := r.self == r.core.Leader()
	if !isMember || !r.core.IsVoting() || isLeader && (!r.hasMeasuredWAN() || !r.hasLeaderCommitted()) {
		return nil
	}
	ownRank, isBestOfSite := r.getRank(r.self, r.peers.GetResponseDelay()), true
	var relays []relayRank
	for _, member := range r.core.Membership().Members() {
		peer := r.peers.GetPeer(member.ID)
		// In a council without a WAN, one relay serves all.
		if member.ID == r.self || member.Site != self.Site && !r.peers.Measurements().IsSingleSite || !r.peers.IsDependable(peer) {
			continue
		}
		rank := r.getRank(member.ID, peer.Heartbeat.ResponseDelay)
		isBestOfSite = isBestOfSite && compareRanks(ownRank, rank) < 0
		if !peer.Heartbeat.Route.HasRelay {
			relays = append(relays, rank)
		}
	}
	slices.SortFunc(relays, compareRanks)
	for _, rank := range relays {
		// Only the best member of a site replaces its current relay, and only if it is clearly faster.
		isKept := r.Route().UsesRelay(rank.id) && r.hasMeasuredWAN() && rank.id != r.core.Leader() &&
			(!isBestOfSite || rank.responseDelay <= ownRank.responseDelay*3/2+takeoverMargin)
		if isKept || compareRanks(rank, ownRank) < 0 {
			candidates = append(candidates, rank.id)
		}
	}
	return candidates
}

package doctor

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// minLeaderGain is the least gain for which another order is worth a reviewed change.
const minLeaderGain = 2 * time.Millisecond

// LeaderSite is a site, and the propagation time of a request from the worst client site if it leads.
type LeaderSite struct {
	Name      string
	WorstWait time.Duration
}

// RankLeaderSites orders sites by WorstWait, and then by name. memberSites has
// each member's site, and getDelay returns the one-way delay between two sites.
// A request goes to a local member and to the leader, then through the governance request
// and two rounds of quorumSize votes, and back.
func RankLeaderSites(memberSites []string, quorumSize int, getDelay func(from, to string) time.Duration) (ranking []LeaderSite) {
	sites := slices.Compact(slices.Sorted(slices.Values(memberSites)))
	collectQuorum := func(sentAt map[string]time.Duration) map[string]time.Duration {
		receivedAt := map[string]time.Duration{}
		for _, site := range sites {
			var arrivals []time.Duration
			for _, voter := range memberSites {
				arrivals = append(arrivals, sentAt[voter]+getDelay(voter, site))
			}
			slices.Sort(arrivals)
			receivedAt[site] = arrivals[quorumSize-1]
		}
		return receivedAt
	}
	for _, leader := range sites {
		proposedAt := map[string]time.Duration{}
		for _, site := range sites {
			proposedAt[site] = getDelay(leader, site)
		}
		candidate := LeaderSite{Name: leader}
		for site, committedAt := range collectQuorum(collectQuorum(proposedAt)) {
			candidate.WorstWait = max(candidate.WorstWait, 2*getDelay(site, site)+getDelay(site, leader)+committedAt)
		}
		ranking = append(ranking, candidate)
	}
	slices.SortStableFunc(ranking, func(a, b LeaderSite) int { return cmp.Compare(a.WorstWait, b.WorstWait) })
	return ranking
}

// ListSiteNames returns ranking as a leader order.
func ListSiteNames(ranking []LeaderSite) (names []string) {
	for _, site := range ranking {
		names = append(names, site.Name)
	}
	return names
}

// FindLeaderOrder returns the order that more than f members report, or nothing.
func FindLeaderOrder(membership *certificate.Membership, statuses []client.MemberStatus) []string {
	for _, candidate := range statuses {
		hasOrder := func(status client.MemberStatus) bool { return slices.Equal(status.LeaderOrder, candidate.LeaderOrder) }
		if len(candidate.LeaderOrder) > 0 && IsReportedByHonestMember(membership, statuses, hasOrder) {
			return candidate.LeaderOrder
		}
	}
	return nil
}

// rankMeasuredSites uses the median of the round trips that the members of two
// sites report for each other. It returns nothing if two sites have no measurement.
func rankMeasuredSites(membership *certificate.Membership, statuses []client.MemberStatus) []LeaderSite {
	makePair := func(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }
	roundTrips := map[[2]string][]time.Duration{}
	var memberSites []string
	for _, peer := range membership.Members() {
		memberSites = append(memberSites, peer.Site)
		for _, status := range statuses {
			if roundTrip, ok := status.PeerRoundTrips[peer.ID]; ok && peer.ID != status.Member.ID {
				pair := makePair(status.Member.Site, peer.Site)
				roundTrips[pair] = append(roundTrips[pair], roundTrip)
			}
		}
	}
	for _, samples := range roundTrips {
		slices.Sort(samples)
	}
	isComplete := true
	ranking := RankLeaderSites(memberSites, membership.QuorumSize(), func(from, to string) time.Duration {
		samples := roundTrips[makePair(from, to)]
		if len(samples) == 0 {
			isComplete = isComplete && from == to
			return 0
		}
		return samples[(len(samples)-1)/2] / 2
	})
	if !isComplete {
		return nil
	}
	return ranking
}

func checkLeaderOrder(membership *certificate.Membership, statuses []client.MemberStatus) []Finding {
	ranking, order := rankMeasuredSites(membership, statuses), FindLeaderOrder(membership, statuses)
	if len(ranking) < 2 {
		return nil
	}
	best, current := ranking[0], ranking[len(ranking)-1] // without an order, any site may lead
	for _, name := range order {
		if index := slices.Index(ListSiteNames(ranking), name); index >= 0 {
			current = ranking[index]
			break
		}
	}
	const precision = 100 * time.Microsecond
	placement, suggestion := check{name: "leader order"}, strings.Join(ListSiteNames(ranking), " ")
	if current.WorstWait-best.WorstWait >= minLeaderGain {
		placement.add(LevelWarning, "the worst site waits %v for the network with the leader at %s, and %v at %s; run `bulwark governance set-leader-order %s`",
			current.WorstWait.Round(precision), current.Name, best.WorstWait.Round(precision), best.Name, suggestion)
	}
	return placement.finish("no order gains %v; the measured ranking is %s", minLeaderGain, suggestion)
}

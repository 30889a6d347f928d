package sim

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// relayedLoadInterval is that of an incident.
const relayedLoadInterval = 700 * time.Microsecond

// startRelayScenario returns 31 members on five sites 10 ms apart. Members 1 to 4
// are the relays of their sites, and the leader is that of its own.
func startRelayScenario(t *testing.T, byzantineIDs ...int) scenario {
	t.Helper()
	s := startScenario(t, 31, byzantineIDs...)
	for a := range maxSiteCount {
		for b := range a {
			s.network.siteDelays[a][b], s.network.siteDelays[b][a] = 5*time.Millisecond, 5*time.Millisecond
		}
	}
	s.runFor(time.Second)
	return s
}

func (s scenario) countRelayUsers(relay certificate.MemberID) int {
	return len(filter(s.nodes, func(member *node) bool { return member.process.route.UsesRelay(relay) }))
}

func TestByzantineRelaysCostOneShortDelay(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t, 1, 2, 3, 4)
	s.require(s.countRelayUsers(1) == 5, "member 1 to be the relay of its site")
	s.adversary.rewrites = []rewrite{(*adversary).withholdQCs}
	s.requireLongestWait(s.nodes[5:], relayedLoadInterval, 400*time.Millisecond, 150*time.Millisecond)
	s.require(s.countRelayUsers(1) < 5 && getStatus(s.nodes[0]).View == 0, "another route and no view change")
}

func TestFiveByzantineRelaysCauseNoViewChange(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, 1, 2, 3, 4, 5)
	s.runFor(300 * time.Millisecond)
	s.adversary.rewrites = []rewrite{(*adversary).withholdQCs}
	s.requireLongestWait(s.nodes[6:], 50*time.Millisecond, 3*time.Second, 400*time.Millisecond)
	s.require(getStatus(s.nodes[0]).View == 0, "no view change")
}

// Each relay delays two QCs, and each by less than the relay timeout.
func TestSlowRelaysCauseNoViewChange(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, 1, 2, 3, 4, 5)
	s.runFor(300 * time.Millisecond)
	s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if from.isByzantine && isMessageOfType[*wire.QC](from, to, message) {
			return 30 * time.Millisecond
		}
		return 0
	}})
	s.requireLongestWait(s.nodes[6:], 3*time.Millisecond, 4*time.Second, 400*time.Millisecond)
	s.require(getStatus(s.nodes[6]).View == 0, "no view change")
}

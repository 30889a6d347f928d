package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// relayedLoadInterval gives cuts that are large enough to go through the relays.
const relayedLoadInterval = 700 * time.Microsecond

// startRelayScenario returns 31 members on five sites 10 ms apart. Members 1 to 5
// are the relays of their sites, and the leader uses member 5.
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

// isLargeCut reports a cut with enough inline inputs to go through the relays.
func isLargeCut(message wire.Message) bool {
	return isMessageOfType[*wire.Cut](nil, nil, message) && countInputs(message) >= 10
}

func TestOneCopyOfALargeCutCrossesEachLink(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t)
	copyCounts, relayedCount := map[uint64]int{}, 0
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		if cut, _ := message.(*wire.Cut); isLargeCut(message) {
			if from.site != to.site {
				copyCounts[cut.Height]++
			} else if from.id != 0 {
				relayedCount++
			}
		}
		return false
	})
	s.requireLongestWait(s.nodes, relayedLoadInterval, 200*time.Millisecond, 100*time.Millisecond)
	s.require(len(copyCounts) > 5 && relayedCount == 25*len(copyCounts), fmt.Sprintf("25 members to get each of %d cuts from relays, not %d in all", len(copyCounts), relayedCount))
	for height, count := range copyCounts {
		s.require(count == 4, fmt.Sprintf("4 copies of cut %d between sites, not %d", height, count))
	}
}

func TestByzantineRelaysCostOneShortDelay(t *testing.T) {
	t.Parallel()
	alterCuts := rewriteMessages(func(cut *wire.Cut) { cut.Inline = nil })
	for name, rewrites := range map[string][]rewrite{
		"withheld cuts":         {(*adversary).withholdCuts},
		"withheld QCs":          {(*adversary).withholdQCs},
		"withheld cuts and QCs": {(*adversary).withholdCuts, (*adversary).withholdQCs},
		"forged QCs":            {(*adversary).forgeQCs},
		"altered cuts":          {alterCuts},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startRelayScenario(t, 1, 2, 3, 4)
			s.require(s.countRelayUsers(1) == 5, "member 1 to be the relay of its site")
			s.adversary.rewrites = rewrites
			s.requireLongestWait(s.nodes[5:], relayedLoadInterval, 400*time.Millisecond, 150*time.Millisecond)
			s.require(s.countRelayUsers(1) < 5 && getStatus(s.nodes[0]).View == 0, "another route and no view change")
		})
	}
}

func TestNewLeaderSendsItsFirstLargeCutDirectly(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t)
	var first *wire.Cut
	recipients := map[*node]bool{}
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		cut, _ := message.(*wire.Cut)
		if isLargeCut(message) && first == nil && cut.View > 0 {
			first = cut
		}
		if cut != nil && cut == first && from.id == getStatus(from).Leader {
			recipients[to] = true
		}
		return false
	})
	cutPower(s.nodes[:1])
	defer s.offerLoad(relayedLoadInterval, s.nodes[1:2])()
	s.require(s.runUntil(2*time.Second, func() bool { return first != nil }), "a large cut of a new leader")
	s.require(len(recipients) == len(s.nodes)-2, fmt.Sprintf("the leader to send it to every live member, not to %d", len(recipients)))
}

func TestFiveByzantineRelaysCauseNoViewChange(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, 1, 2, 3, 4, 5)
	s.runFor(300 * time.Millisecond)
	s.adversary.rewrites = []rewrite{(*adversary).withholdQCs}
	s.requireLongestWait(s.nodes[6:], 50*time.Millisecond, 3*time.Second, 400*time.Millisecond)
	s.require(getStatus(s.nodes[0]).View == 0, "no view change")
}

// Each relay delays a cut and two QCs, and each by less than the relay timeout.
func TestSlowRelaysCauseNoViewChange(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, 1, 2, 3, 4, 5)
	s.runFor(300 * time.Millisecond)
	s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if from.isByzantine && (isMessageOfType[*wire.Cut](from, to, message) || isMessageOfType[*wire.QC](from, to, message)) {
			return 30 * time.Millisecond
		}
		return 0
	}})
	s.requireLongestWait(s.nodes[6:], 3*time.Millisecond, 4*time.Second, 400*time.Millisecond)
	s.require(getStatus(s.nodes[6]).View == 0, "no view change")
}

// The relay's messages wait for 20 ms, which is far inside the timeout of its users.
func TestSlowRelayIsReplacedWithoutARepair(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t)
	slow, repairCount := s.nodes[1], 0
	defer s.offerLoad(relayedLoadInterval, s.nodes[2:])()
	s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if from != slow && (isMessageOfType[*wire.CutRequest](from, to, message) || isMessageOfType[*wire.BlockRequest](from, to, message)) {
			repairCount++
		}
		if to == slow {
			return 20 * time.Millisecond
		}
		return 0
	}})
	s.runFor(700 * time.Millisecond)
	s.require(s.countRelayUsers(6) == 5, "member 6 to be the relay of its site")
	s.require(repairCount == 0, fmt.Sprintf("no request for a cut or a block, not %d", repairCount))
}

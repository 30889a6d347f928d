package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// startOrderedScenario returns 16 members on four sites of the national WAN, which prefer a leader at site 1 and then at site 2.
func startOrderedScenario(t *testing.T, byzantineIDs ...int) scenario {
	t.Helper()
	s := startScenarioWith(t, Config{Seed: 1, MemberCount: 16, LeaderOrder: []string{"site-1", "site-2"}}, byzantineIDs...)
	s.useNationalWAN()
	s.runFor(3 * time.Second)
	s.require(s.findLeader().id == 1 && getStatus(s.nodes[0]).View == 0, "the first leader to be at the first site of the order")
	return s
}

func (s scenario) listSite(site int) []*node {
	return filter(s.nodes, func(member *node) bool { return member.site == site })
}

func (s scenario) requireLeaderAt(site int, timeout time.Duration) {
	s.t.Helper()
	s.require(s.runUntil(timeout, func() bool { return s.nodes[getStatus(s.nodes[0]).Leader].site == site }), fmt.Sprintf("a leader at site %d within %s", site, timeout))
}

func TestLeaderReturnsToThePreferredSite(t *testing.T) {
	t.Parallel()
	s := startOrderedScenario(t)
	cutPower(s.listSite(1))
	s.requireLeaderAt(2, 5*time.Second)
	s.runFor(20 * time.Second)
	restorePower(s.listSite(1))
	s.runFor(3 * time.Second)
	s.require(s.findLeader().site == 2, "no handover before the hold-down of 4 s")
	s.requireLongestWait(s.listSite(0), 10*time.Millisecond, 5*time.Second, 200*time.Millisecond)
	s.require(s.findLeader().site == 1, "a handover after the hold-down")
}

func TestChangedOrderMovesTheLeaderAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	s := startOrderedScenario(t)
	s.submitChange(certificate.Change{Kind: certificate.ChangeSetLeaderOrder, Sites: []string{"site-3"}}, s.nodes[:1])
	s.require(s.runUntil(2*time.Second, func() bool { return getStatus(s.nodes[0]).Epoch == 2 }), "the change to seal the epoch")
	s.runFor(time.Second)
	s.nodes[4].restart(0)
	s.runFor(time.Second)
	s.require(getStatus(s.nodes[4]).Leader == 1, "a restarted member to know the leader")
	s.requireLeaderAt(3, 6*time.Second)
}

func TestByzantinePreferredSiteGetsFewerAndFewerTurns(t *testing.T) {
	t.Parallel()
	s := startOrderedScenario(t, 1, 5, 9, 13)
	s.adversary.rewrites = []rewrite{(*adversary).withholdCuts}
	s.runFor(100 * time.Second) // the site waits for 4, 6, 10, 18, 34 and 66 s
	count := getStatus(s.nodes[0]).ViewChangeCount
	s.require(count == 6 && s.findLeader().site == 2, fmt.Sprintf("6 leaders at the second site in 100 s, not %d", count))
}

func TestRollingRestartDelaysNoRequestByMoreThan200ms(t *testing.T) {
	t.Parallel()
	s := startOrderedScenario(t)
	entry := s.listSite(0)
	remaining := excludeNodes(s.nodes, entry...)
	var leaderResignedAt time.Duration
	s.repeat(3*time.Second, func() bool {
		member := remaining[0]
		if member.site == 1 {
			// A leader that resigns before it is proven hands over in sequence, and not to the preferred site.
			if s.now < leaderResignedAt+peers.ProvenPeriod+200*time.Millisecond {
				return true
			}
			leaderResignedAt = s.now
		}
		member.process.replica.Resign(member.process.readClocks())
		s.repeat(10*time.Millisecond, func() bool {
			canStop := getStatus(member).CanStop
			if canStop {
				member.restart(200 * time.Millisecond)
			}
			return !canStop
		})
		remaining = remaining[1:]
		return len(remaining) > 0
	})
	s.requireLongestWait(entry, 20*time.Millisecond, time.Minute, 200*time.Millisecond)
	s.require(len(remaining) == 0 && s.findLeader().site == 1 && getStatus(entry[0]).ViewChangeCount == 4, "four handovers within the preferred site")
}

// Each resigns just before its deadline, and offers to lead again at once.
func TestResigningLeadersCannotKeepTheViewsAtTheirSite(t *testing.T) {
	t.Parallel()
	s := startOrderedScenario(t, 1, 5, 9, 13)
	s.adversary.rewrites = []rewrite{(*adversary).withholdCuts, func(a *adversary, from *node, message wire.Message, targets []*node) bool {
		original, isHeartbeat := message.(*wire.Heartbeat)
		if isHeartbeat && from.process.replica.Leader() == from.id {
			forged := *original
			forged.Availability = wire.AvailabilitySlow
			a.sim.send(from, &forged, targets...)
			return true
		}
		return false
	}}
	s.requireCertificate(s.listSite(0), time.Second)
}

func TestLeaderMovesAwayFromASlowSiteOrDisk(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(s scenario){
		"links": func(s scenario) {
			s.addRule(rule{getDelay: func(from, to *node, _ wire.Message) time.Duration {
				if (from.site == 1) != (to.site == 1) {
					return 15 * time.Millisecond
				}
				return 0
			}})
		},
		"disks": func(s scenario) {
			for _, member := range s.listSite(1) {
				member.fsyncDelay = 30 * time.Millisecond
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startOrderedScenario(t)
			defer s.offerLoad(20*time.Millisecond, s.nodes)()
			slowDown(s)
			s.requireLeaderAt(2, 4*time.Second)
			s.runFor(30 * time.Second)
			s.require(getStatus(s.nodes[0]).ViewChangeCount == 1, "the leader to stay away while the site is slow")
		})
	}
}

func TestLeaderStaysWhenNoOtherMemberIsFaster(t *testing.T) {
	t.Parallel()
	for name, isSlowed := range map[string]func(from, to *node) bool{
		"every link":               func(_, _ *node) bool { return true },
		"Byzantine members' links": func(from, _ *node) bool { return from.isByzantine },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startOrderedScenario(t, 3, 4, 8, 9, 13)
			s.addRule(rule{getDelay: func(from, to *node, _ wire.Message) time.Duration {
				if isSlowed(from, to) {
					return 25 * time.Millisecond
				}
				return 0
			}})
			s.runFor(10 * time.Second)
			s.require(!slices.ContainsFunc(s.nodes, func(member *node) bool { return getStatus(member).View > 0 }), "no view change")
		})
	}
}

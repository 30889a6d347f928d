package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Only one member of a bare quorum refuses the expired proposal, so the other two must join its complaint.
func TestExpiredFirstProposalSkipsBackoff(t *testing.T) {
	t.Parallel()
	const lastView = 12 // member 0 leads it, and the failed views before it give the maximum backoff
	s := startScenario(t, 4)
	restoreMessages := s.dropMessages(func(_, to *node, message wire.Message) bool {
		if cut, isCut := message.(*wire.Cut); isCut {
			return cut.View == lastView && to.id >= 2
		}
		return carriesVote(message, certificate.KindCommit)
	})
	s.require(s.runUntil(time.Minute, func() bool { return getStatus(s.nodes[0]).View == lastView }), "consecutive failed views")
	s.runFor(200 * time.Millisecond)
	cutPower(s.nodes[3:])
	heal := s.partition(s.nodes[2:])
	s.runFor(5 * time.Second)
	restoreMessages()
	heal()
	s.requireCertificate(s.nodes[:3], time.Second)
}

// The log stores hold every committed block, so the restarted members commit none from their WALs.
func TestExpiredProposalSkipsStartupGrace(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	heal := s.partition(s.nodes[2:])
	s.runFor(5 * time.Second)
	cutPower(s.nodes)
	heal()
	restorePower(s.nodes)
	s.requireCertificate(s.nodes, time.Second)
}

// The other two members of the bare quorum complain, but they are fewer than f + 1.
func TestRestartedMembersJoinComplaintOfBareQuorum(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	cutPower(s.nodes[:5])
	restorePower(s.nodes[2:5])
	s.requireCertificate(s.nodes[2:], time.Second)
}

// The members' fences need one view change. The late leader must cause no other, and no longer wait than at a first start.
func TestLeaderThatRestartsLateCostsOneViewChange(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	for _, member := range s.nodes {
		must(member.process.store.Sync()) // a commit from the WAL would end the grace period
	}
	cutPower(s.nodes)
	for _, member := range slices.Backward(s.nodes[1:]) {
		member.start()
		s.runFor(300 * time.Millisecond)
	}
	s.runFor(time.Second)
	restorePower(s.nodes)
	s.requireCertificate(s.nodes, time.Second)
	s.runFor(3 * time.Second)
	s.requireVoting(s.nodes, 100*time.Millisecond)
	s.require(getStatus(s.nodes[1]).View == 1, "one view change")
}

func TestStartupGraceCoversLateLeader(t *testing.T) {
	t.Parallel()
	s := createScenario(t, Config{Seed: 1, MemberCount: 4})
	for _, member := range slices.Backward(s.nodes[1:]) {
		member.start()
		s.runFor(300 * time.Millisecond)
	}
	s.requireNoCertificate(s.nodes, time.Second)
	restorePower(s.nodes)
	s.requireCertificate(s.nodes, time.Second)
	s.require(getStatus(s.nodes[1]).View == 0, "no view change")
}

// Votes take longer than the base timeout, and heartbeats do not show that, so only the backoff gives progress.
func TestByzantineComplaintsDoNotCancelBackoff(t *testing.T) {
	t.Parallel()
	t.Run("timely heartbeats", func(t *testing.T) { requireBackoff(t, 0) })
	t.Run("jitter on one link", func(t *testing.T) { requireBackoff(t, 500*time.Millisecond) })
}

func requireBackoff(t *testing.T, heartbeatJitter time.Duration) {
	t.Helper()
	s := startScenario(t, 4, 3)
	s.adversary.rewrites = []rewrite{func(a *adversary, from *node, message wire.Message, targets []*node) bool {
		if original, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat {
			complaint := *original
			complaint.TargetView = complaint.View + 1
			a.sim.send(from, &complaint, targets...)
		}
		return true
	}}
	s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if carriesVote(message, certificate.KindPrepare) {
			return 2 * time.Second
		}
		if _, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && heartbeatJitter > 0 && from.id == 1 && to.id == 2 {
			return heartbeatJitter - s.now%heartbeatJitter
		}
		return 0
	}})
	s.requireCertificate(s.nodes[:3], progressTimeout)
}

// One slow WAL write precedes an outage, in which the member signs nothing that would replace the sample.
func TestSlowWriteBeforeOutageLeavesBaseTimeouts(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	s.runFor(100 * time.Millisecond)
	heal := s.partition(s.nodes[2:])
	slow := s.nodes[1]
	slow.walStalledUntil = s.now + time.Second
	s.submit(s.createAction(s.clients.engineers[0]), s.nodes[0])
	s.runFor(100 * time.Millisecond)
	s.require(slow.process.signer.Current().Prepare.Height > slow.process.signer.Released().Prepare.Height, "a vote that waits for its write")
	cutPower(s.nodes[:1])
	s.runFor(5 * time.Second)
	heal()
	s.requireCertificate(s.nodes[1:], time.Second)
}

// The member lacks so few blocks that its peers still hold all of them for fetching.
func TestMemberManyEpochsBehindUsesBulkCatchUp(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	heal := s.partition(s.nodes[3:])
	for range 30 {
		s.rotateKeys(s.nodes[:1])
		s.require(s.runUntil(5*time.Second, func() bool { return !s.isMembershipChanging() }), "a key rotation")
	}
	cutPower(s.nodes[2:3])
	heal()
	s.requireCertificate(excludeNodes(s.nodes, s.nodes[2]), time.Second)
}

package pacemaker

import (
	"testing"
	"time"
)

// With the default peers, these are the waits for a new leader's first block and for any later one.
const (
	firstCommitTimeout = minDelay + minLateTimeout
	idleCommitTimeout  = firstCommitTimeout + IdleBlockInterval
)

func TestEachCauseOfComplaintHasItsTimeout(t *testing.T) {
	loseLeader := func(h *harness) { h.isCommitting, h.fakePeers[0].isSilent = false, true }
	for name, test := range map[string]struct {
		cause func(*harness)
		delay time.Duration
	}{
		"evidence":        {func(h *harness) { h.accused = append(h.accused, 0) }, 0},
		"invalid block":   {func(h *harness) { h.hasInvalidProposal = true }, 0},
		"late input":      {func(h *harness) { h.observed.IsLate = true }, 0},
		"overdue input":   {func(h *harness) { h.observed.IsOverdue = true }, 2 * minLateTimeout},
		"no commit":       {func(h *harness) { h.isCommitting = false }, idleCommitTimeout},
		"expired block":   {func(h *harness) { h.isCommitting, h.observed.ExpiredArrivedAt = false, h.now }, HeartbeatInterval},
		"idle and silent": {loseLeader, idleCommitTimeout},
		"silent": {func(h *harness) {
			loseLeader(h)
			h.observed.HasRequests = true
		}, 220 * time.Millisecond},
		"disconnected": {func(h *harness) {
			loseLeader(h)
			h.observed.HasRequests, h.GetPeer(0).IsConnected = true, false
		}, 35 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			test.cause(h)
			h.requireComplaint(test.delay, 1)
		})
	}
}

func TestNewLeaderMustCommitSoon(t *testing.T) {
	h := startSettled(t)
	h.failViews(1)
	h.requireComplaint(firstCommitTimeout, 2)
}

func TestCostlyBlocksExtendTheCommitTimeoutWithinALimit(t *testing.T) {
	h := startSettled(t)
	h.editPeers(self, func(peer *fakePeer) { peer.ProcessingDelay, peer.BlockCost = time.Second, 100_000 })
	h.isCommitting = false
	h.requireComplaint(idleCommitTimeout+2*minLateTimeout, 1)
}

func TestOverdueTimeAddsUpAndDrains(t *testing.T) {
	h := startSettled(t)
	for range 10 { // 4% of the time
		h.observed.IsOverdue = true
		h.requireNoComplaint(200 * time.Millisecond)
		h.observed.IsOverdue = false
		h.requireNoComplaint(5 * time.Second)
	}
	h.observed.IsOverdue = true
	h.requireNoComplaint(300 * time.Millisecond)
	h.observed.IsOverdue = false
	h.requireNoComplaint(time.Second)
	h.observed.IsOverdue = true
	h.requireComplaint(250*time.Millisecond, 1)

	h.runFor(10 * time.Second)
	h.observed.IsOverdue = false
	h.runFor(300 * time.Millisecond)
	requireEqual(t, "Target after the cause has ended", h.Target(), 0)
}

func TestMemberWithOnlyABrokenLinkDoesNotComplain(t *testing.T) {
	h := startSettled(t)
	h.observed.HasRequests, h.fakePeers[0].isSilent = true, true
	h.requireNoComplaint(time.Second)
	h.isCommitting = false // blocks are further apart than heartbeats
	h.requireNoComplaint(IdleBlockInterval)
}

func TestTimersRestartAfterTheMembersOwnFault(t *testing.T) {
	for name, interrupt := range map[string]func(*harness){
		"pause": func(h *harness) { h.SetTime(h.now + time.Minute) },
		"partition": func(h *harness) {
			h.editPeers(3, func(peer *fakePeer) { peer.isSilent = true })
			h.requireNoComplaint(10 * time.Second)
			h.editPeers(3, func(peer *fakePeer) { peer.isSilent = false })
		},
		"catch-up": func(h *harness) {
			h.isSyncing, h.observed.IsLate = true, true
			h.requireNoComplaint(10 * time.Second)
			h.isSyncing, h.observed.IsLate = false, false
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.isCommitting = false
			interrupt(h)
			h.requireComplaint(idleCommitTimeout, 1)
		})
	}
}

func TestLeaderGetsTimeAfterStartUpUnlessTheViewIsBlocked(t *testing.T) {
	startHarness(t).requireComplaint(provenPeriod, 1)
	h := startHarness(t)
	h.hasUntimelyProposal = true
	h.requireComplaint(firstCommitTimeout+TickInterval, 1)
}

func TestLaggingMemberDoesNotBlameTheLeader(t *testing.T) {
	h := startSettled(t)
	h.isCommitting = false
	h.editPeers(3, func(peer *fakePeer) { peer.CommittedHeight = 10 })
	h.requireNoComplaint(10 * time.Second)

	h = startSettled(t)
	h.isCommitting = false
	h.editPeers(2, func(peer *fakePeer) { peer.CommittedHeight = 10 })
	h.requireComplaint(idleCommitTimeout, 1)
}

func TestMemberThatStaysJustBehindStillJudges(t *testing.T) {
	h := startSettled(t)
	for range 100 {
		h.tip.Height++
		h.editPeers(3, func(peer *fakePeer) { peer.CommittedHeight = h.tip.Height + 2 })
		h.runTick()
	}
	if lag := h.now - h.watch.Until; lag == 0 || lag > 4*TickInterval {
		t.Errorf("Watch.Until is %s ago, expected the duration of one or two catch-ups", lag)
	}
}

func TestSealRestartsNoTimer(t *testing.T) {
	h := startSettled(t)
	h.observed.IsOverdue = true
	h.requireNoComplaint(minLateTimeout)
	h.commitSeal()
	h.requireComplaint(minLateTimeout, 1)
}

// The leader of view 2 commits member 0's sealed block as its base.
func TestReplacedLeaderDoesNotReturnThroughItsSeal(t *testing.T) {
	h := startSettled(t)
	h.EnterView(2)
	h.commitSeal()
	h.requireComplaint(0, 2)
}

// The member alone left the view. It must agree with the others on the tenure, which decides when it votes for a rejoin.
func TestLeaderKeepsItsTenureAtAMemberThatLeftAlone(t *testing.T) {
	h := startSettled(t)
	h.EnterView(1)
	h.commitSeal()
	if tenure := h.LeaderTenure(); tenure < 3*time.Second {
		t.Errorf("LeaderTenure is %s, expected at least 3s", tenure)
	}
}

// Its predecessor may have withheld blocks from a member whose vote it needs.
func TestNewLeaderGetsMoreTimeOnlyWhileAVoterLacksEarlierBlocks(t *testing.T) {
	h := startSettled(t)
	h.tip.Height = 10
	h.editPeers(self, func(peer *fakePeer) { peer.CommittedHeight = 10 })
	h.fakePeers[5].CommittedHeight = 9
	h.failViews(1)
	h.runFor(h.Timeouts().PassOn / 2)
	requireEqual(t, "HasLaggingVoter before the heartbeats could show a catch-up", h.watch.HasLaggingVoter, false)
	h.requireComplaint(firstCommitTimeout+minLateTimeout-h.Timeouts().PassOn/2, 2)
	h.isCommitting = true
	h.runFor(2 * provenPeriod)
	requireEqual(t, "HasLaggingVoter under a proven leader", h.watch.HasLaggingVoter, false)
}

func TestOverdueTimeDoesNotAddUpDuringStartUp(t *testing.T) {
	h := startHarness(t)
	h.observed.IsOverdue = true
	h.requireNoComplaint(time.Second)
	h.isCommitting = true
	h.requireComplaint(2*minLateTimeout, 1)
}

package pacemaker

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/fakepeers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// With the default peers, these are the waits for a new leader's first block and for any later one.
const (
	firstCommitTimeout = peers.MinDelay + minLateTimeout
	idleCommitTimeout  = firstCommitTimeout + peers.IdleBlockInterval
	// overdueWait lies between Timeouts.Overdue and Timeouts.Late.
	overdueWait = 180 * time.Millisecond
)

func startTimer(h *harness) { h.timedAt = h.now }

// slowQuorum adds a delay that costly blocks explain.
func slowQuorum(h *harness, delay time.Duration) {
	h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.ProcessingDelay, peer.BlockCost = delay, 100_000 })
}

func TestEachCauseOfComplaintHasItsTimeout(t *testing.T) {
	loseLeader := func(h *harness) { h.isCommitting, h.fakePeers[0].IsSilent = false, true }
	for name, test := range map[string]struct {
		cause func(*harness)
		delay time.Duration
	}{
		"evidence":                     {func(h *harness) { h.accused = append(h.accused, 0) }, 0},
		"invalid block":                {func(h *harness) { h.hasInvalidProposal = true }, 0},
		"late input":                   {startTimer, minLateTimeout},
		"late with a slow quorum":      {func(h *harness) { slowQuorum(h, 90*time.Millisecond); startTimer(h) }, minLateTimeout + 150*time.Millisecond},
		"late with a very slow quorum": {func(h *harness) { slowQuorum(h, time.Second); startTimer(h) }, 2 * minLateTimeout},
		"late while busy":              {func(h *harness) { h.observed.IsBusy = true; startTimer(h) }, 2 * minLateTimeout},
		"late with a lagging voter":    {func(h *harness) { h.tip.Height = 1; h.EnterView(7); startTimer(h) }, 2 * minLateTimeout},
		"late after a pause":           {func(h *harness) { startTimer(h); h.SetTime(h.now + time.Minute) }, minLateTimeout + peers.TickInterval},
		"no commit while busy":         {func(h *harness) { h.isCommitting, h.observed.IsBusy = false, true }, idleCommitTimeout + minLateTimeout},
		"overdue input":                {func(h *harness) { h.observed.UnservedWait = overdueWait }, 2 * minLateTimeout},
		"no commit":                    {func(h *harness) { h.isCommitting = false }, idleCommitTimeout},
		"no commit during a check":     {func(h *harness) { h.isCommitting, h.observed.CheckTime = false, time.Second }, idleCommitTimeout + time.Second},
		"expired block":                {func(h *harness) { h.isCommitting, h.observed.ExpiredArrivedAt = false, h.now }, peers.HeartbeatInterval},
		"idle and silent":              {loseLeader, idleCommitTimeout},
		"silent":                       {func(h *harness) { loseLeader(h); h.observed.HasTimers = true }, peers.HeartbeatInterval + peers.MinDelay},
		"silent while busy":            {func(h *harness) { loseLeader(h); h.observed.HasTimers, h.observed.IsBusy = true, true }, 2*peers.HeartbeatInterval + peers.MinDelay},
		"silent on slow machines": {func(h *harness) {
			slowQuorum(h, 90*time.Millisecond)
			loseLeader(h)
			h.observed.HasTimers = true
		}, peers.HeartbeatInterval + 100*time.Millisecond + 3*60*time.Millisecond},
		"disconnected": {func(h *harness) {
			loseLeader(h)
			h.observed.HasTimers, h.peers.GetPeer(0).IsConnected = true, false
		}, 35 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			test.cause(h)
			h.requireComplaint(test.delay, h.view+1)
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
	slowQuorum(h, time.Second)
	h.isCommitting = false
	h.requireComplaint(idleCommitTimeout+2*minLateTimeout, 1)
}

func TestConsecutiveLeadersShareTheDeadlineExtension(t *testing.T) {
	h := startSettled(t)
	h.observed.IsBusy = true
	// requireComplaint runs two ticks past the first deadline, which the second leader loses.
	for _, deadline := range []time.Duration{2 * minLateTimeout, 2*minLateTimeout - 2*peers.TickInterval} {
		startTimer(h)
		h.requireComplaint(deadline, h.view+1)
		h.EnterView(h.view + 1)
	}
	h.timedAt, h.observed.TimerWait = 0, 0
	h.runFor(minLateTimeout / 2)                                                  // past the first deadline
	h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.CommittedHeight = 10 }) // this member's own lag extends nothing either
	startTimer(h)
	h.requireComplaint(minLateTimeout, 3)

	h.tip.Height, h.timedAt, h.observed.TimerWait, h.observed.HasInheritedTimers = 10, 0, 0, false
	h.runFor(2 * peers.HeartbeatInterval)
	startTimer(h)
	h.requireComplaint(2*minLateTimeout, 3)
}

func TestOnlyALeaderThatCommitsGetsTheExtensionBack(t *testing.T) {
	h := startSettled(t)
	h.failViews(1)
	h.usedExtension, h.observed.HasInheritedTimers = h.timeouts.MaxDeadlineExtension, false
	if h.runTick(); h.GetExtensionLimit() != 0 {
		t.Errorf("the extension limit before a commit is %s, expected 0", h.GetExtensionLimit())
	}
	h.isCommitting = true
	if h.runTick(); h.GetExtensionLimit() != h.timeouts.MaxDeadlineExtension/2 {
		t.Errorf("the extension limit after a commit is %s, expected %s", h.GetExtensionLimit(), h.timeouts.MaxDeadlineExtension/2)
	}
}

func TestBusyCouncilExtendsANewLeadersDeadlineByItsWork(t *testing.T) {
	for name, test := range map[string]struct {
		isExtensionUsed, isProposing, isCommitting bool
		deadline                                   time.Duration
	}{
		"mute":                            {false, false, false, minLateTimeout},
		"proposing":                       {false, true, false, 2 * minLateTimeout},
		"proposing without an extension":  {true, true, false, minLateTimeout},
		"committing without an extension": {true, true, true, minLateTimeout * 5 / 4},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.failViews(1)
			h.observed.IsBusy, h.isCommitting = true, test.isCommitting
			if test.isProposing {
				h.ObserveProposal(true)
			}
			if test.isExtensionUsed {
				h.usedExtension = h.timeouts.MaxDeadlineExtension
				slowQuorum(h, 90*time.Millisecond)
			}
			startTimer(h)
			h.requireComplaint(test.deadline, 2)
		})
	}
}

func TestNewProposalsShowThatTheLeaderIsReachable(t *testing.T) {
	h := startSettled(t)
	h.isCommitting, h.fakePeers[0].IsSilent, h.observed.HasTimers = false, true, true
	for range 2 {
		h.requireNoComplaint(peers.HeartbeatInterval)
		h.ObserveProposal(true)
	}
	h.requireNoComplaint(peers.HeartbeatInterval)
	h.ObserveProposal(false) // a relay can repeat an old one
	h.requireComplaint(peers.MinDelay, 1)
}

// The block is old because this member lags.
func TestLaggingMemberDoesNotComplainOfAnExpiredBlock(t *testing.T) {
	h := startSettled(t)
	h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.CommittedHeight = 10 })
	h.isCommitting, h.observed.ExpiredArrivedAt = false, h.now
	h.requireNoComplaint(time.Second)
}

func TestSlowQuorumAndHighLoadExtendTheOverdueTimeout(t *testing.T) {
	for name, extend := range map[string]func(*harness){
		"slow quorum": func(h *harness) { slowQuorum(h, 72500*time.Microsecond) },
		"busy":        func(h *harness) { h.observed.IsBusy = true },
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			extend(h)
			h.observed.UnservedWait = minLateTimeout
			h.requireNoComplaint(time.Second)
			h.observed.UnservedWait += 2 * peers.TickInterval
			h.requireComplaint(2*minLateTimeout, 1)
		})
	}
}

func TestOverdueTimeAddsUpAndDrains(t *testing.T) {
	h := startSettled(t)
	for range 10 { // 4% of the time
		h.observed.UnservedWait = overdueWait
		h.requireNoComplaint(200 * time.Millisecond)
		h.observed.UnservedWait = 0
		h.requireNoComplaint(5 * time.Second)
	}
	h.observed.UnservedWait = overdueWait
	h.requireNoComplaint(300 * time.Millisecond)
	h.observed.UnservedWait = 0
	h.requireNoComplaint(time.Second)
	h.observed.UnservedWait = overdueWait
	h.requireComplaint(250*time.Millisecond, 1)

	h.runFor(10 * time.Second)
	h.observed.UnservedWait = 0
	h.runFor(300 * time.Millisecond)
	require.Equal(t, "Target after the cause has ended", h.Target(), 0)
}

func TestMemberWithOnlyABrokenLinkDoesNotComplain(t *testing.T) {
	h := startSettled(t)
	h.observed.HasTimers, h.fakePeers[0].IsSilent = true, true
	h.requireNoComplaint(time.Second)
	h.isCommitting = false // blocks are further apart than heartbeats
	h.requireNoComplaint(peers.IdleBlockInterval)
}

func TestTimersRestartAfterTheMembersOwnFault(t *testing.T) {
	for name, interrupt := range map[string]func(*harness){
		"pause": func(h *harness) { h.SetTime(h.now + time.Minute) },
		"partition": func(h *harness) {
			h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.IsSilent = true })
			h.requireNoComplaint(10 * time.Second)
			h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.IsSilent = false })
		},
		"too many observers": func(h *harness) {
			h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.State = wire.StateObserver })
			h.requireNoComplaint(10 * time.Second)
			if !h.isViewBlocked() {
				h.t.Error("the view is not blocked, although fewer than a quorum can vote")
			}
			h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.State = wire.StateVoting })
		},
		"catch-up": func(h *harness) {
			h.isSyncing, h.observed.TimerWait = true, time.Hour
			h.requireNoComplaint(10 * time.Second)
			h.isSyncing, h.observed.TimerWait = false, 0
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
	startHarness(t).requireComplaint(peers.ProvenPeriod, 1)
	h := startHarness(t)
	h.hasUntimelyProposal = true
	h.requireComplaint(firstCommitTimeout+peers.TickInterval, 1)
}

func TestLaggingMemberDoesNotBlameTheLeader(t *testing.T) {
	h := startSettled(t)
	h.isCommitting = false
	h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.CommittedHeight = 10 })
	startTimer(h)
	h.requireNoComplaint(10 * time.Second)
	h.observed.UnservedWait = overdueWait
	h.requireNoComplaint(10 * time.Second)

	h = startSettled(t)
	h.isCommitting = false
	h.fakePeers.Edit(2, func(peer *fakepeers.Peer) { peer.CommittedHeight = 10 })
	h.requireComplaint(idleCommitTimeout, 1)
}

// The first reports came under retired keys, or their senders have lost their disks.
func TestHeightThatPeersNoLongerReportStopsNoTimer(t *testing.T) {
	for _, laterHeight := range []uint64{0, 10} {
		h := startSettled(t)
		h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.CommittedHeight = 1 << 40 })
		h.runTick()
		h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.CommittedHeight = laterHeight })
		h.runTick()
		h.tip.Height = laterHeight
		startTimer(h)
		h.requireComplaint(minLateTimeout, 1)
	}
}

func TestMemberThatStaysJustBehindStillJudges(t *testing.T) {
	h := startSettled(t)
	for range 100 {
		h.tip.Height++
		h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.CommittedHeight = h.tip.Height + 2 })
		h.runTick()
	}
	if lag := h.now - h.watch.Until; lag == 0 || lag > 4*peers.TickInterval {
		t.Errorf("Watch.Until is %s ago, expected the duration of one or two catch-ups", lag)
	}
}

func TestSealRestartsNoTimer(t *testing.T) {
	h := startSettled(t)
	h.observed.UnservedWait = overdueWait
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

// A quorum with Byzantine members enters view 1, although the honest ones ask for view 3.
func TestReplacedLeadersDoNotReturnThroughALowerView(t *testing.T) {
	h := startSettled(t)
	h.EnterView(3)
	h.commitSeal()
	h.EnterView(1)
	h.requireComplaint(0, 3)
	h.EnterView(3)
	h.requireNoComplaint(time.Second)
}

func TestReplacementBeforeAnOldSealDoesNotAffectTheNextLeader(t *testing.T) {
	h := startSettled(t)
	h.EnterView(3)
	h.commitSeal()
	h.runFor(peers.ProvenPeriod)
	h.EnterView(1)
	h.requireNoComplaint(time.Second)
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
	h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.CommittedHeight = 10 })
	h.fakePeers[5].CommittedHeight = 9
	h.failViews(1)
	h.runFor(h.Timeouts().Rebroadcast / 2)
	require.Equal(t, "HasLaggingVoter before the heartbeats could show a catch-up", h.watch.HasLaggingVoter, false)
	h.requireComplaint(firstCommitTimeout+minLateTimeout-h.Timeouts().Rebroadcast/2, 2)
	h.isCommitting = true
	h.runFor(2 * peers.ProvenPeriod)
	require.Equal(t, "HasLaggingVoter under a proven leader", h.watch.HasLaggingVoter, false)
}

func TestOverdueTimeDoesNotAddUpDuringStartUp(t *testing.T) {
	h := startHarness(t)
	h.observed.UnservedWait = overdueWait
	h.requireNoComplaint(time.Second)
	h.isCommitting = true
	h.requireComplaint(2*minLateTimeout, 1)
}

func TestLeaderWithoutAnExtensionGetsMoreTimeOnlyForItsFirstDeadline(t *testing.T) {
	h := startSettled(t)
	h.failViews(1)
	h.isCommitting, h.observed.IsBusy, h.usedExtension = true, true, h.timeouts.MaxDeadlineExtension
	slowQuorum(h, 90*time.Millisecond)
	h.runFor(minLateTimeout / 2)
	startTimer(h)
	h.requireComplaint(minLateTimeout, 2)
}

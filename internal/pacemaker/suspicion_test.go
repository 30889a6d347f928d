package pacemaker

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/fakepeers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func startTimer(h *harness) { h.timedAt = h.now }

func stallCommits(h *harness) { h.isCommitting, h.observed.NextArrivedAt = false, h.now }

// slowQuorum adds a delay that costly blocks explain.
func slowQuorum(h *harness, delay time.Duration) {
	h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.ProcessingDelay, peer.BlockCost = delay, 100_000 })
}

func slowLeader(h *harness) { h.fakePeers[h.Leader()].RoundTrip = time.Second }

func TestSlowLeadersCreditIsLimited(t *testing.T) {
	for name, test := range map[string]struct {
		prepare func(*harness)
		timeout time.Duration
	}{
		"used":       {useCredit, minLateTimeout + 20*time.Millisecond},
		"regained":   {func(h *harness) { useCredit(h); h.runFor(10 * time.Second) }, minLateTimeout * 3 / 2},
		"new leader": {func(h *harness) { h.EnterView(1); slowLeader(h) }, minLateTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			test.prepare(h)
			startTimer(h)
			h.requireComplaint(test.timeout, h.view+1)
		})
	}
}

// useCredit has a slow leader be 100 ms late.
func useCredit(h *harness) {
	slowLeader(h)
	startTimer(h)
	h.requireNoComplaint(minLateTimeout + 100*time.Millisecond)
	h.timedAt, h.observed.Wait = 0, 0
}

func TestEachCauseOfComplaintHasItsTimeout(t *testing.T) {
	loseLeader := func(h *harness) { h.isCommitting, h.fakePeers[0].IsSilent = false, true }
	for name, test := range map[string]struct {
		cause func(*harness)
		delay time.Duration
	}{
		"evidence":                     {func(h *harness) { h.accused = append(h.accused, 0) }, 0},
		"invalid signature":            {func(h *harness) { h.peers.Penalize(0, "a test") }, 0},
		"late on a slow machine":       {func(h *harness) { slowLeader(h); startTimer(h) }, minLateTimeout * 3 / 2},
		"invalid cut":                  {func(h *harness) { h.observed.Fault = "an invalid cut" }, 0},
		"late cut":                     {startTimer, minLateTimeout},
		"late while busy":              {func(h *harness) { h.observed.IsBusy = true; startTimer(h) }, minLateTimeout},
		"late with a slow quorum":      {func(h *harness) { slowQuorum(h, 90*time.Millisecond); startTimer(h) }, minLateTimeout + 150*time.Millisecond},
		"late with a very slow quorum": {func(h *harness) { slowQuorum(h, time.Second); startTimer(h) }, 2 * minLateTimeout},
		"late after a pause":           {func(h *harness) { startTimer(h); h.SetTime(h.now + time.Minute) }, minLateTimeout + peers.TickInterval},
		"no commit":                    {stallCommits, peers.IdleBlockInterval + minLateTimeout + 40*time.Millisecond},
		"no commit during a check":     {func(h *harness) { stallCommits(h); h.observed.BuildTime = 2 * time.Second }, 4*time.Second + minLateTimeout + 40*time.Millisecond},
		"silent":                       {func(h *harness) { loseLeader(h); h.observed.HasInputs = true }, peers.HeartbeatInterval + peers.MinDelay},
		"silent beside large blocks": {func(h *harness) {
			h.peers.ObserveBlock(1024)
			loseLeader(h)
			h.observed.HasInputs = true
		}, 2*peers.HeartbeatInterval + peers.MinDelay},
		"silent on slow machines": {func(h *harness) {
			slowQuorum(h, 90*time.Millisecond)
			loseLeader(h)
			h.observed.HasInputs = true
		}, peers.HeartbeatInterval + 100*time.Millisecond + 3*60*time.Millisecond},
		"no commit with a slow quorum": {func(h *harness) {
			slowQuorum(h, 90*time.Millisecond)
			stallCommits(h)
			h.observed.NextArrivedAt -= clock.MaxSkew
		}, minLateTimeout + 4*100*time.Millisecond},
		"no commit after a peer has left": {func(h *harness) {
			h.fakePeers[1].View = 1
			stallCommits(h)
		}, minLateTimeout + 40*time.Millisecond},
		"disconnected": {func(h *harness) {
			loseLeader(h)
			h.observed.HasInputs, h.peers.GetPeer(0).IsConnected = true, false
		}, 35 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			test.cause(h)
			h.requireComplaint(test.delay, h.view+1)
		})
	}
}

func TestSlowMachinesDoNotDelayTheComplaintAboutASilentSite(t *testing.T) {
	const peakDelay = 100 * time.Millisecond
	for name, test := range map[string]struct {
		silentIDs []int
		timeout   time.Duration
		view      uint64
	}{
		"the whole site":  {[]int{0, 1}, peers.HeartbeatInterval + peakDelay, 1},
		"only the leader": {[]int{0}, peers.HeartbeatInterval + peakDelay + 3*(peakDelay-peers.MinDelay), 1},
		"another site":    {[]int{0, 2}, peers.HeartbeatInterval + peakDelay + 3*(peakDelay-peers.MinDelay), 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			members := slices.Clone(h.membership.Members())
			members[0].Site, members[1].Site = "east", "east"
			h.membership = require.Value(certificate.NewMembership(0, members))
			slowQuorum(h, 90*time.Millisecond)
			h.isCommitting, h.observed.HasInputs = false, true
			for _, id := range test.silentIDs {
				h.fakePeers[id].IsSilent = true
			}
			h.requireComplaint(test.timeout, test.view)
		})
	}
}

func TestNewCutsShowThatTheLeaderIsReachable(t *testing.T) {
	h := startSettled(t)
	h.isCommitting, h.fakePeers[0].IsSilent, h.observed.HasInputs = false, true, true
	for range 2 {
		h.requireNoComplaint(peers.HeartbeatInterval)
		h.observed.CutArrivedAt = h.now
	}
	h.requireNoComplaint(peers.HeartbeatInterval)
	h.requireComplaint(peers.MinDelay, 1)
}

// The cut is uncommitted because this member lags.
func TestLaggingMemberDoesNotComplainOfAnOldCut(t *testing.T) {
	h := startSettled(t)
	h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.CommittedHeight = 10 })
	stallCommits(h)
	h.requireNoComplaint(10 * time.Second)
}

func TestMemberWithOnlyABrokenLinkDoesNotComplain(t *testing.T) {
	h := startSettled(t)
	h.observed.HasInputs, h.fakePeers[0].IsSilent = true, true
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
			h.isSyncing = true
			h.requireNoComplaint(10 * time.Second)
			h.isSyncing = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.isCommitting = false
			interrupt(h)
			h.timedAt = 1
			h.requireComplaint(minLateTimeout, 1)
		})
	}
}

func TestLeaderGetsTimeAfterStartUpUnlessTheViewIsBlocked(t *testing.T) {
	h := startHarness(t)
	startTimer(h)
	h.requireComplaint(peers.ProvenPeriod, 1)
	h = startHarness(t)
	startTimer(h)
	h.hasUntimelyBlock = true
	h.requireComplaint(minLateTimeout+peers.TickInterval, 1)
}

func TestLaggingMemberDoesNotBlameTheLeader(t *testing.T) {
	h := startSettled(t)
	h.isCommitting = false
	h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.CommittedHeight = 10 })
	startTimer(h)
	h.requireNoComplaint(10 * time.Second)

	h = startSettled(t)
	h.isCommitting = false
	h.fakePeers.Edit(2, func(peer *fakepeers.Peer) { peer.CommittedHeight = 10 })
	startTimer(h)
	h.requireComplaint(minLateTimeout, 1)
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

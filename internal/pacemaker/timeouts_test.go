package pacemaker

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/fakepeers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestByzantinePeersCannotMoveTheTimeouts(t *testing.T) {
	for name, falsify := range map[string]func(*fakepeers.Peer){
		"slow": func(peer *fakepeers.Peer) {
			peer.RoundTrip, peer.ProcessingDelay, peer.WriteDelay = time.Second, time.Hour, time.Hour
		},
		"fast": func(peer *fakepeers.Peer) {
			peer.RoundTrip, peer.ProcessingDelay, peer.WriteDelay = 0, -time.Hour, -time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.RoundTrip = 60 * time.Millisecond })
			h.runFor(time.Second)
			expected := *h.Timeouts()
			h.fakePeers.Edit(2, falsify)
			h.runFor(time.Second)
			require.Equal(t, "Timeouts", *h.Timeouts(), expected)
		})
	}
}

func TestTimeoutsFollowTheQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		peer        fakepeers.Peer
		delay, late time.Duration
	}{
		"near":        {fakepeers.Peer{RoundTrip: time.Millisecond}, peers.MinDelay, minLateTimeout},
		"distant":     {fakepeers.Peer{RoundTrip: 100 * time.Millisecond}, 100 * time.Millisecond, 500 * time.Millisecond},
		"after pause": {fakepeers.Peer{RoundTrip: 30 * time.Second}, peers.MaxDelay, 5 * peers.MaxDelay},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.RoundTrip = test.peer.RoundTrip })
			h.runFor(time.Second)
			require.Equal(t, "Delay", h.Timeouts().Delay, test.delay)
			require.Equal(t, "Late", h.Timeouts().Late, test.late)
			require.Equal(t, "IsSingleSite", h.Timeouts().IsSingleSite, name == "near")
		})
	}
}

func TestCostlyBlocksExtendDeadlinesButNotTheDelay(t *testing.T) {
	for name, slowDown := range map[string]func(*harness){
		"at the peers": func(h *harness) {
			h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.ProcessingDelay = 150 * time.Millisecond })
		},
		"at the member": func(h *harness) { h.peers.ObserveVerification(120 * time.Millisecond) },
		"in a stalled write": func(h *harness) {
			h.peers.ObserveWriteStart()
			h.runFor(110 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.peers.ObserveBlock(1024)
			slowDown(h)
			h.runTick()
			require.Equal(t, "Delay", h.Timeouts().Delay, peers.MinDelay)
			require.Equal(t, "Extension", h.Timeouts().Extension, minLateTimeout)
		})
	}
}

func TestTimeoutsDoubleAfterMoreThanFaultLimitFailedViews(t *testing.T) {
	h := startSettled(t)
	h.failViews(2)
	require.Equal(t, "Late after f views", h.Timeouts().Late, minLateTimeout)
	h.failViews(1)
	require.Equal(t, "Late after f + 1 views", h.Timeouts().Late, 2*minLateTimeout)
	h.failViews(60)
	require.Equal(t, "Late after 63 views", h.Timeouts().Late, minLateTimeout<<maxBackoffShift)
	h.isCommitting = true
	h.runFor(time.Minute)
	require.Equal(t, "Late under a lasting leader", h.Timeouts().Late, minLateTimeout)
}

func TestViewsThatFailedWithoutAPeerAreDiscountedOnce(t *testing.T) {
	h := startSettled(t)
	absent := h.peers.GetPeer(5)
	for _, expected := range []time.Duration{minLateTimeout, 2 * minLateTimeout} {
		absent.IsConnected = false
		h.failViews(3)
		require.Equal(t, "Late while the peer is absent", h.Timeouts().Late, 2*minLateTimeout)
		absent.IsConnected = true
		h.runFor(2 * peers.TickInterval)
		require.Equal(t, "Late after its return", h.Timeouts().Late, expected)
	}
}

func TestBlockedViewHasNoBackoff(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*harness)
		expected time.Duration
	}{
		"untimely block": {func(h *harness) { h.hasUntimelyBlock = true }, minLateTimeout},
		"complaints and a lost peer": {func(h *harness) {
			h.fakePeers.Edit(2, func(peer *fakepeers.Peer) { peer.TargetView = h.view + 1 })
			h.fakePeers[0].IsSilent = true
			h.runFor(time.Second)
		}, minLateTimeout},
		"late heartbeats": {func(h *harness) {
			h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.IsSilent = true })
			h.runFor(300 * time.Millisecond)
		}, 2 * minLateTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.failViews(3)
			h.lacksRollbackCheck = true // so that the view stays
			test.change(h)
			h.runTick()
			require.Equal(t, "Late", h.Timeouts().Late, test.expected)
		})
	}
}

func TestBusyHostsRaiseTheTimeoutButNotItsUsualValue(t *testing.T) {
	h := startSettled(t)
	h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.ProcessingDelay = 190 * time.Millisecond })
	h.runTick()
	require.Equal(t, "BaseLate", h.Timeouts().BaseLate, 3*minLateTimeout)
	require.Equal(t, "UsualLate", h.Timeouts().UsualLate, minLateTimeout)
}

func TestLeaderSilenceDoublesWithTheBackoff(t *testing.T) {
	h := startSettled(t)
	initial := h.Timeouts().LeaderSilence
	h.failViews(2)
	require.Equal(t, "LeaderSilence after f views", h.Timeouts().LeaderSilence, initial)
	h.failViews(1)
	require.Equal(t, "LeaderSilence after f + 1 views", h.Timeouts().LeaderSilence, 2*initial)
}

// The leader needs longer than its voters to recover from a shortage of CPU.
func TestDeadlineAllowsForSlowMachinesDuringTheTimer(t *testing.T) {
	for name, test := range map[string]struct {
		isTimedWhileSlow bool
		expectedLate     time.Duration
	}{
		"timer that ran on slow machines": {true, 2 * minLateTimeout},
		"later timer":                     {false, minLateTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.ProcessingDelay = 300 * time.Millisecond })
			h.runFor(time.Second)
			h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.ProcessingDelay = 0 })
			if !test.isTimedWhileSlow {
				h.runFor(2 * peers.HeartbeatInterval)
			}
			startTimer(h)
			h.requireComplaint(test.expectedLate, h.view+1)
		})
	}
}

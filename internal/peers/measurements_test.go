package peers

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/fakepeers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestSlowDisksRaiseTheDelay(t *testing.T) {
	h := startHarness(t)
	h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.WriteDelay = 50 * time.Millisecond })
	h.runTick()
	require.Equal(t, "Delay", h.Measurements().Delay, 110*time.Millisecond)
}

// The quorum that remains is the one that must commit.
func TestDelayIgnoresLostPeers(t *testing.T) {
	h := startHarness(t)
	h.fakePeers.Edit(2, func(peer *fakepeers.Peer) { peer.RoundTrip = 100 * time.Millisecond })
	h.fakePeers[1].IsSilent, h.fakePeers[2].IsSilent = true, true
	h.runFor(3 * time.Second)
	require.Equal(t, "Delay", h.Measurements().Delay, 100*time.Millisecond)
}

func TestDelayIgnoresPeersThatDoNotVote(t *testing.T) {
	for _, memberState := range []wire.MemberState{wire.StateObserver, wire.StateSyncing} {
		h := startHarness(t)
		h.fakePeers.Edit(2, func(peer *fakepeers.Peer) { peer.RoundTrip, peer.UnitDelay = 100*time.Millisecond, time.Millisecond })
		h.fakePeers[1].State, h.fakePeers[2].State = memberState, memberState
		h.runFor(time.Second)
		require.Equal(t, "Delay during a short catch-up", h.Measurements().Delay, MinDelay)
		h.runFor(2 * time.Second)
		require.Equal(t, "Delay", h.Measurements().Delay, 100*time.Millisecond)
		require.Equal(t, "Capacity", h.Measurements().Capacity, 1000)
	}
}

func TestUnitDelayIsCappedAndExpires(t *testing.T) {
	h := startHarness(t)
	h.ObserveVerification(8, 40*time.Second, 40*time.Second)
	require.Equal(t, "unitDelay after a pause", h.processing.unitDelay, 4*state.UnitDuration)
	for range 100 {
		h.ObserveVerification(500, 500*time.Millisecond, 0)
		h.runFor(500 * time.Millisecond)
	}
	require.Equal(t, "unitDelay of a slow machine", h.processing.unitDelay.Round(time.Microsecond), time.Millisecond)
	h.runFor(10 * time.Second)
	require.Equal(t, "unitDelay without samples", h.processing.unitDelay, state.UnitDuration)
}

// An echo from before a restart of this member can be later than its clock.
func TestEchoFromTheFutureIsNoSample(t *testing.T) {
	h := startHarness(t)
	h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.RoundTrip = -time.Hour })
	h.runTick()
	require.Equal(t, "IsSingleSite", h.Measurements().IsSingleSite, false)
}

// A delay that no block's cost explains shows a busy host, on which any leader is slower.
func TestUnexplainedSlownessRaisesTheDelayForASecond(t *testing.T) {
	for name, slowDown := range map[string]func(*harness){
		"at the peers": func(h *harness) {
			h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.ProcessingDelay = 190 * time.Millisecond })
		},
		"at the member": func(h *harness) { h.ObserveVerification(0, 0, 200*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			slowDown(h)
			h.runTick()
			require.Equal(t, "Delay", h.Measurements().Delay, 150*time.Millisecond)
			h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.ProcessingDelay = 0 })
			h.runFor(2*processingPeriod + 2*TickInterval)
			require.Equal(t, "Delay", h.Measurements().Delay, MinDelay)
		})
	}
}

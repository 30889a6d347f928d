package peers

import (
	"testing"
	"time"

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
		h.fakePeers.Edit(2, func(peer *fakepeers.Peer) { peer.RoundTrip = 100 * time.Millisecond })
		h.fakePeers[1].State, h.fakePeers[2].State = memberState, memberState
		h.runFor(time.Second)
		require.Equal(t, "Delay during a short catch-up", h.Measurements().Delay, MinDelay)
		h.runFor(2 * time.Second)
		require.Equal(t, "Delay", h.Measurements().Delay, 100*time.Millisecond)
	}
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
		"at the member": func(h *harness) { h.ObserveVerification(200 * time.Millisecond) },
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

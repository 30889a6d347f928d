package peers

import (
	"testing"
	"time"
)

func TestSlowDisksRaiseTheDelay(t *testing.T) {
	h := startHarness(t)
	h.editPeers(self, func(peer *fakePeer) { peer.WriteDelay = 50 * time.Millisecond })
	h.runTick()
	requireEqual(t, "Delay", h.Measurements().Delay, 110*time.Millisecond)
}

// The quorum that remains is the one that must commit.
func TestDelayIgnoresLostPeers(t *testing.T) {
	h := startHarness(t)
	h.editPeers(2, func(peer *fakePeer) { peer.roundTrip = 100 * time.Millisecond })
	h.fakePeers[1].isSilent, h.fakePeers[2].isSilent = true, true
	h.runFor(3 * time.Second)
	requireEqual(t, "Delay", h.Measurements().Delay, 100*time.Millisecond)
}

// An echo from before a restart of this member can be later than its clock.
func TestEchoFromTheFutureIsNoSample(t *testing.T) {
	h := startHarness(t)
	h.editPeers(self, func(peer *fakePeer) { peer.roundTrip = -time.Hour })
	h.runTick()
	requireEqual(t, "IsSingleSite", h.Measurements().IsSingleSite, false)
}

// A delay that no block's cost explains shows a busy host, on which any leader is slower.
func TestUnexplainedSlownessRaisesTheDelayForASecond(t *testing.T) {
	for name, slowDown := range map[string]func(*harness){
		"at the peers": func(h *harness) {
			h.editPeers(self, func(peer *fakePeer) { peer.ProcessingDelay = 190 * time.Millisecond })
		},
		"at the member": func(h *harness) { h.ObserveVerification(0, 0, 200*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			slowDown(h)
			h.runTick()
			requireEqual(t, "Delay", h.Measurements().Delay, 150*time.Millisecond)
			h.editPeers(self, func(peer *fakePeer) { peer.ProcessingDelay = 0 })
			h.runFor(2*processingPeriod + 2*TickInterval)
			requireEqual(t, "Delay", h.Measurements().Delay, MinDelay)
		})
	}
}

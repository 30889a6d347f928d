package peers

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (h *harness) runIdle(duration time.Duration) {
	for end := h.now + duration; h.now < end; h.runTick() {
		h.UpdateIdleness(false)
	}
}

func TestMemberIsIdleOnlyUnderAWorkingLeader(t *testing.T) {
	for name, disturb := range map[string]func(*harness){
		"work":        func(h *harness) { h.UpdateIdleness(true) },
		"new entries": func(h *harness) { h.tip.LogSize++ },
		"lost leader": func(h *harness) { h.GetPeer(0).IsConnected = false },
		"catch-up":    func(h *harness) { h.isSyncing = true },
		"new view":    func(h *harness) { h.isNewView = true },
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.runIdle(idleDelay)
			require.Equal(t, "IsIdle", h.IsIdle(), true)
			disturb(h)
			h.runIdle(2 * TickInterval)
			require.Equal(t, "IsIdle afterwards", h.IsIdle(), false)
		})
	}
}

func TestIdlePeerIsLiveForOneIdleInterval(t *testing.T) {
	h := startHarness(t)
	h.fakePeers[1].IsIdle = true
	h.runIdle(idleDelay)
	h.fakePeers[1].IsSilent = true
	h.runIdle(IdleHeartbeatInterval)
	require.Equal(t, "IsLive", h.IsLive(h.GetPeer(1)), true)
	h.runIdle(h.Measurements().Silence + TickInterval)
	require.Equal(t, "IsLive after a missed heartbeat", h.IsLive(h.GetPeer(1)), false)
}

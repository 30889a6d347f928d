package pacemaker

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestMemberIsSlowOnlyComparedWithAQuorum(t *testing.T) {
	delayLinks := func(peerCount int) func(*harness) {
		return func(h *harness) { h.editPeers(peerCount, func(peer *fakePeer) { peer.roundTrip += 2 * slowMargin }) }
	}
	delayDisks := func(peerCount int) func(*harness) {
		return func(h *harness) {
			h.editPeers(peerCount, func(peer *fakePeer) { peer.WriteDelay = 4 * slowMargin })
			h.ObserveWriteStart()
			h.SetTime(h.now + 4*slowMargin)
			h.ObserveWrite(4 * slowMargin)
		}
	}
	for name, test := range map[string]struct {
		change   func(*harness)
		expected wire.Standing
	}{
		"links to a quorum": {delayLinks(4), wire.StandingSlow},
		"links to fewer":    {delayLinks(3), wire.StandingAvailable},
		"its disk":          {delayDisks(2), wire.StandingSlow},
		"most disks":        {delayDisks(3), wire.StandingAvailable},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			for range 10 {
				test.change(h)
				h.runFor(provenPeriod / 8)
			}
			requireEqual(t, "Standing", h.Standing(), test.expected)
		})
	}
}

// The first round trips after an outage include it.
func TestOutageIsNoSlowness(t *testing.T) {
	h := startSettled(t)
	h.editPeers(self, func(peer *fakePeer) { peer.isSilent = true })
	h.runFor(10 * time.Second)
	h.editPeers(self, func(peer *fakePeer) { peer.isSilent, peer.roundTrip = false, time.Second })
	h.runTick()
	requireEqual(t, "Standing", h.Standing(), wire.StandingAvailable)
}

func TestSlowLeaderHandsOverUnlessManyAreSlow(t *testing.T) {
	h := startSettled(t)
	h.fakePeers[0].Standing = wire.StandingSlow
	h.requireComplaint(provenPeriod/4, 1)
	h.editPeers(2, func(peer *fakePeer) { peer.Standing = wire.StandingSlow })
	h.requireNoComplaint(10 * time.Second)
}

func TestStoppingLeaderHandsOverWithinItsSiteIfItCan(t *testing.T) {
	for name, test := range map[string]struct {
		slowIDs      []int
		isStopping   bool
		expectedView uint64
	}{
		"to the next member": {nil, false, 2},
		"past a slow member": {[]int{2}, false, 4},
		"to the next site":   {[]int{2, 4}, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.leaderOrder = []string{"north", "south"}
			h.requireNoComplaint(3 * time.Second)
			h.fakePeers[0].Standing = wire.StandingStopping
			for _, id := range test.slowIDs {
				h.fakePeers[id].Standing = wire.StandingSlow
			}
			if test.isStopping {
				h.Resign()
			}
			h.requireComplaint(0, test.expectedView)
		})
	}
}

func TestPreferredSiteTakesOverAfterItsHoldDown(t *testing.T) {
	h := startSettled(t)
	h.leaderOrder = []string{"south", "north"}
	h.requireComplaint(provenPeriod, 1)
	for _, holdDown := range []time.Duration{provenPeriod, 2 * provenPeriod} {
		h.EnterView(h.Target())
		h.EnterView(h.view + 1) // the leader at south has failed
		h.requireComplaint(provenPeriod+holdDown, h.view+1)
	}
}

func TestHandoverIsNoFailure(t *testing.T) {
	h := startSettled(t)
	h.leaderOrder = []string{"north", "south"}
	h.runFor(3 * time.Second)
	h.leaderOrder = []string{"south", "north"}
	h.requireComplaint(0, 1)
	h.EnterView(1)
	h.leaderOrder = []string{"north", "south"}
	h.requireComplaint(provenPeriod, 2)
}

// Otherwise Byzantine leaders could resign in turn without a backoff, or keep the views at their site.
func TestLeaderThatResignsAtOnceHasFailed(t *testing.T) {
	h := startSettled(t)
	h.leaderOrder = []string{"south", "north"}
	h.runFor(3 * time.Second)
	for view := range uint64(4) {
		h.EnterView(view + 1)
		h.fakePeers[view+1].Standing = wire.StandingStopping
		h.requireComplaint(0, view+2)
	}
	requireEqual(t, "Late", h.Timeouts().Late, 2*minLateTimeout)
}

func TestSaturatedLeaderIsSlowAnywhere(t *testing.T) {
	h := startSettled(t)
	h.fakePeers[0].Standing, h.observed.IsSaturated = wire.StandingSlow, true
	h.requireNoComplaint(10 * time.Second)
}

func TestSlowDiskMustRecoverClearly(t *testing.T) {
	h := startSettled(t)
	for _, test := range []struct {
		duration time.Duration
		expected wire.Standing
	}{{8 * time.Millisecond, wire.StandingAvailable}, {slowMargin, wire.StandingSlow}, {8 * time.Millisecond, wire.StandingSlow}, {0, wire.StandingAvailable}} {
		for range 100 {
			h.ObserveWriteStart()
			h.runFor(2 * slowMargin)
			h.ObserveWrite(test.duration)
		}
		requireEqual(t, "Standing after writes of "+test.duration.String(), h.Standing(), test.expected)
	}
}

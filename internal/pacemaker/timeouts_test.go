package pacemaker

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
)

func TestByzantinePeersCannotMoveTheTimeouts(t *testing.T) {
	for name, falsify := range map[string]func(*fakePeer){
		"slow": func(peer *fakePeer) {
			peer.roundTrip, peer.ProcessingDelay, peer.WriteDelay, peer.UnitDelay = time.Second, time.Hour, time.Hour, time.Hour
		},
		"fast": func(peer *fakePeer) {
			peer.roundTrip, peer.ProcessingDelay, peer.WriteDelay, peer.UnitDelay = 0, -time.Hour, -time.Hour, 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.peers.ObserveVerification(1000, 100*time.Millisecond, 0)
			h.editPeers(self, func(peer *fakePeer) { peer.roundTrip, peer.UnitDelay = 60*time.Millisecond, 100*time.Microsecond })
			h.runFor(time.Second)
			expected := *h.Timeouts()
			h.editPeers(2, falsify)
			h.runFor(time.Second)
			requireEqual(t, "Timeouts", *h.Timeouts(), expected)
		})
	}
}

func TestTimeoutsFollowTheQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		peer        fakePeer
		delay, late time.Duration
	}{
		"near":        {fakePeer{roundTrip: time.Millisecond}, peers.MinDelay, minLateTimeout},
		"distant":     {fakePeer{roundTrip: 100 * time.Millisecond}, 100 * time.Millisecond, 500 * time.Millisecond},
		"after pause": {fakePeer{roundTrip: 30 * time.Second}, peers.MaxDelay, 5 * peers.MaxDelay},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.editPeers(self, func(peer *fakePeer) { peer.roundTrip = test.peer.roundTrip })
			h.runFor(time.Second)
			requireEqual(t, "Delay", h.Timeouts().Delay, test.delay)
			requireEqual(t, "Late", h.Timeouts().Late, test.late)
			requireEqual(t, "IsSingleSite", h.Timeouts().IsSingleSite, name == "near")
		})
	}
}

func TestCostlyBlocksExtendDeadlinesButNotTheDelay(t *testing.T) {
	for name, slowDown := range map[string]func(*harness){
		"at the peers": func(h *harness) {
			h.editPeers(self, func(peer *fakePeer) { peer.ProcessingDelay = 150 * time.Millisecond })
		},
		"at the member": func(h *harness) { h.peers.ObserveVerification(0, 0, 120*time.Millisecond) },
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
			requireEqual(t, "Delay", h.Timeouts().Delay, peers.MinDelay)
			requireEqual(t, "Extension", h.Timeouts().Extension, 390*time.Millisecond)
		})
	}
}

func TestServiceRateStaysUnderTheCapacity(t *testing.T) {
	for unitDelay, expected := range map[time.Duration]int{time.Microsecond: fullServiceRate, time.Second / 3000: 100, time.Hour: 3} {
		h := startSettled(t)
		h.editPeers(self, func(peer *fakePeer) { peer.UnitDelay = unitDelay })
		h.runTick()
		requireEqual(t, "MinServiceRate", h.Timeouts().MinServiceRate, expected)
	}
}

// An honest member to which two Byzantine ones report a high capacity demands the rate of the three fastest.
func TestLeaderServesTheHighestRateThatAMemberDemands(t *testing.T) {
	h := startSettled(t)
	h.editPeers(4, func(peer *fakePeer) { peer.UnitDelay = time.Second / 3000 })
	h.runTick()
	requireEqual(t, "MinServiceRate", h.Timeouts().MinServiceRate, 100)
	requireEqual(t, "MaxServiceRate", h.Timeouts().MaxServiceRate, fullServiceRate)
}

func TestTimeoutsDoubleAfterMoreThanFaultLimitFailedViews(t *testing.T) {
	h := startSettled(t)
	h.failViews(2)
	requireEqual(t, "Late after f views", h.Timeouts().Late, minLateTimeout)
	h.failViews(1)
	requireEqual(t, "Late after f + 1 views", h.Timeouts().Late, 2*minLateTimeout)
	h.failViews(60)
	requireEqual(t, "Late after 63 views", h.Timeouts().Late, minLateTimeout<<maxBackoffShift)
	h.isCommitting = true
	h.runFor(time.Minute)
	requireEqual(t, "Late under a lasting leader", h.Timeouts().Late, minLateTimeout)
}

func TestBlockedViewHasNoBackoff(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*harness)
		expected time.Duration
	}{
		"untimely proposal": {func(h *harness) { h.hasUntimelyProposal = true }, minLateTimeout},
		"complaints and a lost peer": {func(h *harness) {
			h.editPeers(2, func(peer *fakePeer) { peer.TargetView = h.view + 1 })
			h.fakePeers[0].isSilent = true
			h.runFor(time.Second)
		}, minLateTimeout},
		"late heartbeats": {func(h *harness) {
			h.editPeers(3, func(peer *fakePeer) { peer.isSilent = true })
			h.runFor(300 * time.Millisecond)
		}, 2 * minLateTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.failViews(3)
			h.lacksRollbackCheck = true // so that the view stays
			test.change(h)
			h.runTick()
			requireEqual(t, "Late", h.Timeouts().Late, test.expected)
		})
	}
}

func TestBusyHostsAreOwedLess(t *testing.T) {
	h := startSettled(t)
	h.editPeers(self, func(peer *fakePeer) { peer.ProcessingDelay = 190 * time.Millisecond })
	h.runTick()
	requireEqual(t, "MinServiceRate at three times the usual T", h.Timeouts().MinServiceRate, fullServiceRate/3)
	requireEqual(t, "UsualLate", h.Timeouts().UsualLate, minLateTimeout)
}

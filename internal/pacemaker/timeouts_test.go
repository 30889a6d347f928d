package pacemaker

import (
	"testing"
	"time"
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
			h.ObserveVerification(1000, 100*time.Millisecond, 0)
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
		"near":        {fakePeer{roundTrip: time.Millisecond}, minDelay, minLateTimeout},
		"distant":     {fakePeer{roundTrip: 100 * time.Millisecond}, 100 * time.Millisecond, 500 * time.Millisecond},
		"after pause": {fakePeer{roundTrip: 30 * time.Second}, maxDelay, 5 * maxDelay},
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

func TestSlowDisksRaiseTheDelay(t *testing.T) {
	h := startSettled(t)
	h.editPeers(self, func(peer *fakePeer) { peer.WriteDelay = 50 * time.Millisecond })
	h.runTick()
	requireEqual(t, "Delay", h.Timeouts().Delay, 110*time.Millisecond)
}

// The quorum that remains is the one that must commit.
func TestDelayIgnoresLostPeers(t *testing.T) {
	h := startSettled(t)
	h.editPeers(2, func(peer *fakePeer) { peer.roundTrip = 100 * time.Millisecond })
	h.fakePeers[1].isSilent, h.fakePeers[2].isSilent = true, true
	h.runFor(3 * time.Second)
	requireEqual(t, "Delay", h.Timeouts().Delay, 100*time.Millisecond)
}

// An echo from before a restart of this member can be later than its clock.
func TestEchoFromTheFutureIsNoSample(t *testing.T) {
	h := startSettled(t)
	h.editPeers(self, func(peer *fakePeer) { peer.roundTrip = -time.Hour })
	h.runTick()
	requireEqual(t, "IsSingleSite", h.Timeouts().IsSingleSite, false)
}

func TestCostlyBlocksExtendDeadlinesButNotTheDelay(t *testing.T) {
	for name, slowDown := range map[string]func(*harness){
		"at the peers": func(h *harness) {
			h.editPeers(self, func(peer *fakePeer) { peer.ProcessingDelay = 150 * time.Millisecond })
		},
		"at the member": func(h *harness) { h.ObserveVerification(0, 0, 120*time.Millisecond) },
		"in a stalled write": func(h *harness) {
			h.ObserveWriteStart()
			h.runFor(110 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.ObserveBlock(1024)
			slowDown(h)
			h.runTick()
			requireEqual(t, "Delay", h.Timeouts().Delay, minDelay)
			requireEqual(t, "Extension", h.Timeouts().Extension, 390*time.Millisecond)
		})
	}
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
			h := startSettled(t)
			slowDown(h)
			h.runTick()
			requireEqual(t, "Delay", h.Timeouts().Delay, 150*time.Millisecond)
			h.editPeers(self, func(peer *fakePeer) { peer.ProcessingDelay = 0 })
			h.runFor(2*processingPeriod + 2*TickInterval)
			requireEqual(t, "Delay", h.Timeouts().Delay, minDelay)
		})
	}
}

func TestOwedRateStaysUnderTheCapacity(t *testing.T) {
	for unitDelay, expected := range map[time.Duration]int{time.Microsecond: maxOwedRate, time.Second / 3000: 2000, time.Hour: 66} {
		h := startSettled(t)
		h.editPeers(self, func(peer *fakePeer) { peer.UnitDelay = unitDelay })
		h.runTick()
		requireEqual(t, "OwedRate", h.Timeouts().OwedRate, expected)
	}
}

// An honest member to which two Byzantine ones report a high capacity demands the rate of the three fastest.
func TestLeaderServesTheHighestRateThatAMemberDemands(t *testing.T) {
	h := startSettled(t)
	h.editPeers(4, func(peer *fakePeer) { peer.UnitDelay = time.Second / 3000 })
	h.runTick()
	requireEqual(t, "OwedRate", h.Timeouts().OwedRate, 2000)
	requireEqual(t, "ServedRate", h.Timeouts().ServedRate, maxOwedRate)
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

func TestHoldDownDoublesAndIsForgotten(t *testing.T) {
	var holdDown HoldDown
	for _, expected := range []time.Duration{provenPeriod, 2 * provenPeriod, 4 * provenPeriod} {
		holdDown.RecordFailure(time.Second)
		requireEqual(t, "IsOver just before the end", holdDown.IsOver(time.Second+expected-1), false)
		requireEqual(t, "IsOver at the end", holdDown.IsOver(time.Second+expected), true)
	}
	holdDown.RecordFailure(time.Hour)
	requireEqual(t, "Duration after an hour without a failure", holdDown.Duration(), provenPeriod)
	for range 100 {
		holdDown.RecordFailure(time.Hour)
	}
	requireEqual(t, "Duration after 100 failures", holdDown.Duration(), provenPeriod<<(maxHoldDownShift-1))
}

func TestBusyHostsAreOwedLess(t *testing.T) {
	h := startSettled(t)
	h.editPeers(self, func(peer *fakePeer) { peer.ProcessingDelay = 190 * time.Millisecond })
	h.runTick()
	requireEqual(t, "OwedRate at three times the usual T", h.Timeouts().OwedRate, maxOwedRate/3)
}

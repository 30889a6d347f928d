package relay

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Member 5 has no response delay of its own, and starts with member 1 as its relay.
func TestFastestMemberReplacesAClearlySlowerRelay(t *testing.T) {
	const takeoverDelay = minResponseDelay*3/2 + takeoverMargin
	for name, test := range map[string]struct {
		relayDelay, thirdDelay time.Duration
		thirdRoute, expected   wire.Route
	}{
		"a slightly slower relay":       {takeoverDelay, time.Second, useRelay(1), useRelay(1)},
		"a clearly slower relay":        {takeoverDelay + 1, time.Second, useRelay(1), wire.Route{}},
		"a better member":               {time.Second, 0, useRelay(1), useRelay(1)},
		"a better member without relay": {time.Second, 0, wire.Route{}, useRelay(3)},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, 5)
			h.heartbeats[1].ResponseDelay = test.relayDelay
			h.heartbeats[3].ResponseDelay, h.heartbeats[3].Route = test.thirdDelay, test.thirdRoute
			h.runFor(time.Second)
			h.requireRoute(test.expected)
		})
	}
}

func TestSlowRelayUsesAFasterMember(t *testing.T) {
	h := startHarness(t, 1)
	h.heartbeats[5].Route = wire.Route{}
	h.runFor(peers.TickInterval)
	h.requireRoute(wire.Route{})
	h.roundTrip += 10 * time.Millisecond
	h.runFor(400 * time.Millisecond)
	h.requireRoute(useRelay(5))
}

func TestPreviousRoutesStayInEffectForOneTimeout(t *testing.T) {
	h := startHarness(t, 1)
	h.heartbeats[0].Route, h.heartbeats[3].Route, h.heartbeats[5].Route = useRelay(2), wire.Route{}, useRelay(3)
	sendMessages := func(height uint64) {
		h.router.SendVotes(h.now, makeVotes(1, certificate.KindPrepare, height))
		h.router.RelayQC(makeQC(certificate.KindPrepare, height))
		h.router.RelayCut(h.now, 0, makeCut(height, minRelayedCutSize))
	}
	h.runFor(peers.TickInterval)
	sendMessages(1)
	h.requireSent("Votes [0 3]", "QC [3 5]", "Cut [3 5]")
	h.runFor(h.getMeasurements().Reply)
	sendMessages(2)
	h.requireSent("Votes [3]")
}

func TestRelaysThatTakeTurnsDoNotRestartTheTimer(t *testing.T) {
	h := startHarness(t, 5)
	h.router.SendVotes(h.now, makeVotes(5, certificate.KindPrepare, 1))
	h.heartbeats[1].Route, h.heartbeats[3].Route = useRelay(3), wire.Route{}
	h.runFor(h.getMeasurements().Reply)
	h.requireRoute(useRelay(3))
	h.runFor(peers.TickInterval)
	h.requireRoute(wire.Route{})
}

func TestSlowMemberWaitsLongerForItsRelay(t *testing.T) {
	h := startHarness(t, 5)
	h.runFor(time.Second)
	h.roundTrip += 30 * time.Millisecond
	h.runFor(500 * time.Millisecond)
	h.router.SendVotes(h.now, makeVotes(5, certificate.KindPrepare, 1))
	h.runFor(h.getMeasurements().Reply + peers.TickInterval)
	h.requireRoute(useRelay(1))
}

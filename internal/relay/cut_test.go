package relay

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func makeCut(height uint64, inputSize int) *wire.Cut {
	return &wire.Cut{Height: height, Inline: []wire.InlineGroup{{Inputs: wire.Inputs{make([]byte, inputSize)}}}}
}

func TestLeaderSendsALargeCutToOneMemberOfEachSite(t *testing.T) {
	for name, test := range map[string]struct {
		inputSize int
		change    func(*harness)
		expected  string
	}{
		"a large cut":         {minRelayedCutSize, func(*harness) {}, "Cut [1 2 4 6]"},
		"a relay at its site": {minRelayedCutSize, func(h *harness) { h.heartbeats[2].Route, h.heartbeats[4].Route = wire.Route{}, useRelay(2) }, "Cut [1 2 6]"},
		"a small cut":         {1, func(*harness) {}, "Cut [1 2 3 4 5 6]"},
		"a new leader":        {minRelayedCutSize, func(h *harness) { h.isLeaderNew = true }, "Cut [1 2 3 4 5 6]"},
		"a dropped relay":     {minRelayedCutSize, func(h *harness) { h.heartbeats[5].Route = wire.Route{} }, "Cut [1 2 4 5 6]"},
		"an unusable relay":   {minRelayedCutSize, func(h *harness) { h.router.peers.GetPeer(1).IsConnected = false }, "Cut [1 2 3 4 5 6]"},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, 0)
			test.change(h)
			h.runFor(peers.TickInterval)
			h.router.SendCut(makeCut(1, test.inputSize))
			h.requireSent(test.expected)
		})
	}
}

func TestMembersThatAreDownCostTheLeaderNoCopyOfACut(t *testing.T) {
	h := startHarness(t, 0)
	for _, id := range []certificate.MemberID{1, 3, 5} {
		h.router.peers.GetPeer(id).IsConnected = false
	}
	require.Equal(t, "the copies", h.router.CountLiveDirectRecipients(), 3)
}

func TestRelayPassesOnOnlyLargeCuts(t *testing.T) {
	h := startHarness(t, 1)
	h.router.RelayCut(h.now, 0, makeCut(1, 1))
	h.router.RelayCut(h.now, 0, makeCut(2, minRelayedCutSize))
	h.requireSent("Cut [3 5]")
}

func TestRelayOfTheLeaderReturnsNoCut(t *testing.T) {
	h := startHarness(t, 2)
	h.heartbeats[0].Route = useRelay(2)
	h.runFor(peers.TickInterval)
	h.router.RelayCut(h.now, 0, makeCut(1, minRelayedCutSize))
	h.requireSent()
}

func TestDirectCutOfANewLeaderDropsNoRelay(t *testing.T) {
	h := startHarness(t, 5)
	h.isLeaderNew = true
	h.router.RelayCut(h.now, 0, makeCut(5, minRelayedCutSize))
	h.isLeaderNew = false
	h.runFor(h.getMeasurements().Reply)
	h.requireRoute(useRelay(1))
}

func TestRelayIsDroppedOnlyIfItWithholdsACutThatAPeerHasSent(t *testing.T) {
	for name, test := range map[string]struct {
		from          certificate.MemberID
		relayedHeight uint64
		expected      wire.Route
	}{
		"an earlier cut from the relay": {2, 4, wire.Route{}},
		"the cut from the relay too":    {2, 5, useRelay(1)},
		"the cut from the leader":       {0, 4, wire.Route{}},
		"the cut from both":             {0, 5, useRelay(1)},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, 5)
			h.router.RelayCut(h.now, test.from, makeCut(5, minRelayedCutSize))
			h.router.ObserveCut(1, makeCut(test.relayedHeight, minRelayedCutSize))
			h.runFor(h.getMeasurements().Reply)
			h.requireRoute(test.expected)
		})
	}
}

package relay

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestRecipientsOfAProposal(t *testing.T) {
	const toAll = "Proposal [1 2 3 4 5 6]"
	for name, test := range map[string]struct {
		size     int
		change   func(*harness)
		expected string
	}{
		"large":          {minRelayedSize, func(*harness) {}, "Proposal [1 2 4 6]"},
		"small":          {1, func(*harness) {}, toAll},
		"new leader":     {minRelayedSize, func(h *harness) { h.isLeaderNew = true }, toAll},
		"no WAN":         {minRelayedSize, func(h *harness) { h.roundTrip = time.Millisecond }, toAll},
		"flooding relay": {minRelayedSize, func(h *harness) { h.router.peers.Distrust(1) }, toAll},
		"relay at the leader's site": {minRelayedSize, func(h *harness) {
			h.heartbeats[2].Route, h.heartbeats[4].Route = takeBundles, useRelay(2)
		}, "Proposal [1 2 4 6]"},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, 0)
			test.change(h)
			h.runFor(peers.TickInterval)
			h.router.SendProposal(h.now, makeProposal(1, test.size))
			h.requireSent(test.expected)
		})
	}
}

func TestLeaderBypassesALateRelayOnce(t *testing.T) {
	h := startHarness(t, 0)
	h.router.SendProposal(h.now, makeProposal(1, minRelayedSize))
	h.runFor(h.getMeasurements().Reply)
	h.requireSent("Proposal [1 2 4 6]")
	h.hasVoted[3] = true
	h.runFor(time.Second)
	h.requireSent("Proposal [5]")
}

func TestMemberThatChangesItsRouteGetsTheProposalsInFlightOnce(t *testing.T) {
	h := startHarness(t, 0)
	h.router.SendProposal(h.now, makeProposal(1, minRelayedSize))
	h.router.ResendProposals(5)
	h.router.ResendProposals(5)
	h.runFor(time.Second)
	h.requireSent("Proposal [1 2 4 6]", "Proposal [5]", "Proposal [3]")
}

func TestRelayForwardsEachOfTheLeadersProposalsOnce(t *testing.T) {
	h := startHarness(t, 1)
	h.router.ObserveProposal(0, 2, makeProposal(1, 0, 3, 5), true)
	h.requireSent()
	for range 2 {
		h.router.ObserveProposal(0, 0, makeProposal(1, 0, 3, 4), true)
	}
	h.requireSent("Proposal [3]")
}

// Its site would take a relay that forwards more for a flooder.
func TestRelayForwardsProposalsWithinItsByteBudget(t *testing.T) {
	h := startHarness(t, 1)
	const size = relayBurstSize * 3 / 4
	for index, test := range []struct {
		elapsed  time.Duration
		size     int
		expected []string
	}{
		{0, size, []string{"Proposal [3]"}},
		{0, size, nil},
		{0, minRelayedSize, []string{"Proposal [3]"}},
		{time.Second * size / 2 / relayByteRate, size, nil},
		{time.Second * size / relayByteRate, size, []string{"Proposal [3]"}},
	} {
		h.router.ObserveProposal(h.now+test.elapsed, 0, makeProposal(uint64(index+1), test.size, 3), true)
		h.requireSent(test.expected...)
	}
}

func TestMemberDropsARelayThatTheLeaderHadToBypass(t *testing.T) {
	h := startHarness(t, 5)
	for _, expected := range []wire.Route{useRelay(1), {}} {
		h.router.ObserveProposal(0, 0, makeProposal(1, 0, 5), !expected.HasRelay)
		h.runFor(peers.TickInterval)
		h.requireRoute(expected)
	}
}

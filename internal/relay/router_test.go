package relay

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestChoiceOfRelay(t *testing.T) {
	for name, test := range map[string]struct {
		self     certificate.MemberID
		change   func(*harness)
		expected wire.Route
	}{
		"lowest ID of the site":  {5, func(*harness) {}, useRelay(1)},
		"no higher ID":           {1, func(h *harness) { h.heartbeats[3].Route = wire.Route{} }, wire.Route{}},
		"no chain of relays":     {5, func(h *harness) { h.heartbeats[1].Availability = wire.AvailabilityStopping }, wire.Route{}},
		"no WAN":                 {5, func(h *harness) { h.roundTrip = time.Millisecond }, useRelay(0)},
		"the relay without it":   {0, func(h *harness) { h.roundTrip = time.Millisecond }, wire.Route{}},
		"the leader":             {0, func(h *harness) { h.heartbeats[2].Route = wire.Route{} }, useRelay(2)},
		"not the leader":         {2, func(*harness) {}, wire.Route{}},
		"a new leader":           {5, func(h *harness) { h.leader, h.isLeaderNew = 5, true }, wire.Route{}},
		"a new leader as relay":  {2, func(h *harness) { h.isLeaderNew = true }, useRelay(0)},
		"the leader without WAN": {5, func(h *harness) { h.leader, h.roundTrip = 5, time.Millisecond }, wire.Route{}},
		"catching up":            {5, func(h *harness) { h.isSyncing = true }, wire.Route{}},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, test.self)
			test.change(h)
			h.runFor(peers.TickInterval)
			h.requireRoute(test.expected)
		})
	}
}

func TestRelayIsDroppedOnlyIfAQCIsLate(t *testing.T) {
	for name, test := range map[string]struct {
		answer   func(*Router)
		expected wire.Route
	}{
		"no QC":          {func(*Router) {}, wire.Route{}},
		"a prepare QC":   {func(r *Router) { r.RelayQC(makeQC(certificate.KindPrepare, 6)) }, wire.Route{}},
		"an earlier QC":  {func(r *Router) { r.RelayQC(makeQC(certificate.KindCommit, 4)) }, wire.Route{}},
		"a later QC":     {func(r *Router) { r.RelayQC(makeQC(certificate.KindCommit, 6)) }, useRelay(1)},
		"the view's end": {(*Router).ResetView, useRelay(1)},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, 5)
			h.router.SendVotes(h.now, makeVotes(5, certificate.KindCommit, 5))
			h.runFor(h.getMeasurements().Reply)
			h.requireRoute(useRelay(1))
			test.answer(h.router)
			h.runFor(peers.TickInterval)
			h.requireRoute(test.expected)
		})
	}
}

func TestMemberWaitsBeforeItTriesAnotherRelayOrTheSame(t *testing.T) {
	h := startHarness(t, 5)
	h.heartbeats[3].Route = wire.Route{}
	h.router.SendVotes(h.now, makeVotes(5, certificate.KindPrepare, 1))
	h.runFor(h.getMeasurements().Reply)
	h.runFor(directPeriod)
	h.requireRoute(wire.Route{})
	h.runFor(peers.TickInterval)
	h.requireRoute(useRelay(3))
	h.runFor(2 * time.Second)
	h.requireRoute(useRelay(1))
}

func TestVotesGoToEveryMemberWithoutARelay(t *testing.T) {
	h := startHarness(t, 5)
	h.heartbeats[4].Route = wire.Route{}
	h.runFor(peers.TickInterval)
	h.router.SendVotes(h.now, makeVotes(5, certificate.KindPrepare, 1))
	h.requireSent("Votes [0 1 4]")
}

func TestRelayLeavesOutOnlyDeferredCommitQCs(t *testing.T) {
	h := startHarness(t, 1)
	deferHeight := func(height uint64) {
		votes := makeVotes(3, certificate.KindCommit, height)
		votes.DefersCommit = true
		h.router.ReceiveVotes(3, votes)
		h.router.RelayQC(makeQC(certificate.KindCommit, height))
	}
	deferHeight(1)
	h.requireSent("QC [5]")
	deferHeight(3) // the relay formed no QC for height 2
	h.requireSent("QC [3 5]")
}

func TestDeferredCommitQCIsNotTimed(t *testing.T) {
	h := startHarness(t, 5)
	votes := makeVotes(5, certificate.KindCommit, 1)
	votes.DefersCommit = true
	h.router.SendVotes(h.now, votes)
	h.runFor(time.Second)
	h.requireRoute(useRelay(1))
}

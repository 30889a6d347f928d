package mempool

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestEachFloodGetsFourFifthsOfWhatRemainsFreeOrOneInput(t *testing.T) {
	h := startHarness(t)
	for _, isUrgent := range []bool{false, true} { // a full budget of ordinary requests takes nothing from reserved ones
		for index, expectedCost := range []int{3328, 640, 128, 64, 64, 64} {
			h.markOverShare(h.now, h.getPrincipal(h.makeRequests(1, requestSpec{PrincipalIndex: index})[0].Principal()))
			flood := h.makeRequests(expectedCost/largeCost+2, requestSpec{PrincipalIndex: index, PaddingSize: largePadding, IsUrgent: isUrgent})
			require.Equal(t, "the admitted cost", h.submitAll(flood...)*largeCost, expectedCost)
		}
	}
	h.markOverShare(h.now, h.getPrincipal(h.makeRequests(1, requestSpec{PrincipalIndex: 9})[0].Principal()))
	require.Equal(t, "the admitted count within a base", h.submitAll(h.makeRequests(baseLocalCost+1, requestSpec{PrincipalIndex: 9})...), baseLocalCost)
	require.Equal(t, "the admitted count within a share", h.submitAll(h.makeRequests(2*quota, requestSpec{PrincipalIndex: 8})...), 2*quota)
	require.Equal(t, "the admitted messages of members", h.submitAll(h.makeEvidence(), h.council.NewRejoin(1, 1, certificate.Hash{})), 2)
}

func TestAccountingReturnsToZero(t *testing.T) {
	h := startLeader(t)
	inputs := append(h.makeRequests(5, requestSpec{}), h.makeRequests(5, requestSpec{PrincipalIndex: 1, IsUrgent: true})...)
	h.submitAll(append(inputs, inputs...)...)
	h.receiveAll(1, wire.ForwardTimedBroadcast, inputs[3:7]...)
	require.Equal(t, "Len", h.Len(), 10)
	h.commitInputs(inputs[:6]...)
	require.Equal(t, "QueueLen", h.QueueLen(), 4)
	h.RefuseAll(ErrOverloaded)
	require.Equal(t, "the refused count", len(h.refusals), 4)
	h.requireEmpty()
}

func TestAccountingHoldsAfterRandomOperations(t *testing.T) {
	for seed := range 20 {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			h, random := startHarness(t), rand.New(rand.NewPCG(uint64(seed), 0))
			var inputs []*state.Input
			for range 200 {
				spec := requestSpec{PrincipalIndex: random.IntN(1 + seed), PaddingSize: largePadding >> random.IntN(8), IsUrgent: random.IntN(4) == 0}
				inputs = append(inputs, h.makeRequests(1, spec)...)
			}
			pickInputs := func() []*state.Input { return inputs[random.IntN(len(inputs)-20):][:1+random.IntN(20)] }
			submitInputs := func() { h.submitAll(pickInputs()...) }
			operations := []func(){
				submitInputs, submitInputs, submitInputs, h.ChangeLeader, h.ResendAll, h.ResendStale, h.saturateLeader, h.serveQuota,
				func() { h.receiveAll(1, wire.ForwardMode(random.IntN(len(h.unsent))), pickInputs()...) },
				func() { h.proposeInputs(pickInputs()...) },
				func() { h.commitInputs(pickInputs()...) },
				func() { h.commitFor(time.Duration(random.IntN(5)) * lateTimeout) },
				func() { h.isLeader = !h.isLeader },
				func() { h.takeInputs(0) },
				func() { h.takeRebroadcasts(); h.CheckTimers() },
			}
			for range 1000 {
				operations[random.IntN(len(operations))]()
				h.requireConsistent()
			}
			h.commitInputs(inputs...)
			h.requireEmpty()
		})
	}
}

// requireConsistent compares the pool's sums with its items.
func (h *harness) requireConsistent() {
	h.t.Helper()
	// Each value is the admitted, forwarded and held cost of a lane.
	laneCosts, timedCosts := make(map[*lane][3]int), make(map[*principal]int)
	for _, tracked := range h.items {
		costs := laneCosts[tracked.getLane()]
		for index, isCounted := range []bool{tracked.local != nil, tracked.isInWindow, tracked.isHeld} {
			if isCounted {
				costs[index] += tracked.cost
			}
		}
		laneCosts[tracked.getLane()] = costs
		if tracked.timed != nil {
			timedCosts[tracked.principal] += tracked.cost
		}
		require.Equal(h.t, "the principal of an item", tracked.principal, h.principals[tracked.input.Author()])
		require.Equal(h.t, "whether an item is either held or in the window", tracked.isHeld != tracked.isInWindow, tracked.local != nil && !tracked.isProposed)
		require.Equal(h.t, "whether a held item cannot be released", tracked.isHeld && !slices.Contains(h.blocked, tracked.getLane()), false)
	}
	for _, author := range h.principals {
		require.Equal(h.t, "timedCost", author.timedCost, timedCosts[author])
		for level := range author.lanes {
			own := &author.lanes[level]
			require.Equal(h.t, "the costs of a lane", [3]int{own.admittedCost, own.forwardedCost, own.heldCost}, laneCosts[own])
		}
	}
}

func (h *harness) requireEmpty() {
	h.t.Helper()
	h.now += overShareDuration + time.Second
	h.ResendStale()
	h.takeRebroadcasts()
	for _, limit := range append(h.budgets[:], h.windows[:]...) {
		require.Equal(h.t, "the total and the excess of a limit", [2]int{limit.total, limit.excess}, [2]int{})
	}
	require.Equal(h.t, "the count of items and principals", h.Len()+h.QueueLen()+h.local.Len()+h.timed.Len()+len(h.principals)+len(h.blocked)+len(h.demand.overShare), 0)
}

func TestPrincipalIsShedOnlyBehindABacklogThatTheLeaderServes(t *testing.T) {
	const wait = lateTimeout/2 + peers.TickInterval
	serveAfter := func(h *harness, duration time.Duration) { h.commitFor(duration); h.serveQuota() }
	for name, test := range map[string]struct {
		run      func(h *harness, inputs []*state.Input)
		expected error
	}{
		"served":          {func(h *harness, _ []*state.Input) { serveAfter(h, wait) }, ErrBacklog},
		"short wait":      {func(h *harness, _ []*state.Input) { serveAfter(h, lateTimeout/2) }, nil},
		"short backlog":   {func(h *harness, inputs []*state.Input) { h.commitFor(wait); h.proposeInputs(inputs[:quota]...) }, nil},
		"not served":      {func(h *harness, _ []*state.Input) { h.commitFor(wait) }, nil},
		"left by a stall": {func(h *harness, _ []*state.Input) { h.now += time.Second; serveAfter(h, wait) }, nil},
		"shed by a former leader": {func(h *harness, _ []*state.Input) {
			serveAfter(h, wait)
			require.Equal(h.t, "the error before the view change", h.Submit(h.makeRequests(1, requestSpec{})[0]), ErrBacklog)
			h.ChangeLeader()
		}, nil},
		"shed before a stall": {func(h *harness, _ []*state.Input) {
			serveAfter(h, wait)
			h.submitAll(h.makeRequests(1, requestSpec{})...)
			h.now += time.Second
			serveAfter(h, wait)
		}, ErrBacklog},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.commitFor(expiryWait * lateTimeout)
			inputs := h.makeRequests(loneWindowCost+quota, requestSpec{})
			h.submitAll(inputs...)
			test.run(h, inputs)
			require.Equal(t, "the error", h.Submit(h.makeRequests(1, requestSpec{})[0]), test.expected)
			require.Equal(t, "the error of an urgent request", h.Submit(h.makeRequests(1, requestSpec{IsUrgent: true})[0]), nil)
			require.Equal(t, "the error of another principal", h.Submit(h.makeRequests(1, requestSpec{PrincipalIndex: 1})[0]), nil)
			h.submitAll(h.makeRequests(busyQuotaCount*quota, requestSpec{})...)
			require.Equal(t, "IsBusy after more requests, shed or not", h.IsBusy(), true)
		})
	}
}

func TestHeldRequestsExpireOnlyUnderSteadyCommits(t *testing.T) {
	h := startHarness(t)
	h.limits.Late += lateTimeout / 2 // slow machines do not lengthen the queue
	h.submitAll(h.makeRequests(loneWindowCost+2, requestSpec{})...)
	h.commitFor(expiryWait * lateTimeout)
	h.now += time.Second // a stall
	h.commitFor(expiryWait * lateTimeout)
	h.ChangeLeader()
	h.commitFor(expiryWait * lateTimeout)
	require.Equal(t, "the refused count", len(h.refusals), 0)
	h.commitFor(peers.TickInterval)
	require.Equal(t, "whether only the held requests expired", slices.Equal(h.refusals, []error{ErrBacklog, ErrBacklog}), true)
}

func TestForwardedRequestsExpireUnlessTheyAreTimed(t *testing.T) {
	h := startHarness(t)
	h.submitAll(h.makeRequests(1, requestSpec{})...)
	h.submitAll(h.timeRequests(1, requestSpec{})...)
	h.commitFor(forwardedExpiryWait * lateTimeout)
	require.Equal(t, "the refused count", len(h.refusals), 0)
	h.commitFor(peers.TickInterval)
	require.Equal(t, "the refused count after forwardedExpiryWait", len(h.refusals), 1)
}

func TestLeaderDropsUntimedForwardsThatOutlastTheirSendersWait(t *testing.T) {
	h := startLeader(t)
	h.receiveAll(1, wire.ForwardToLeader, h.makeRequests(1, requestSpec{})...)
	h.Receive(1, &Forward{Inputs: h.makeRequests(1, requestSpec{})})
	timed := h.makeRequests(1, requestSpec{})
	h.Receive(1, &Forward{Mode: wire.ForwardTimed, Inputs: timed})
	h.commitFor((forwardedExpiryWait - 2) * lateTimeout)
	fresh := h.makeRequests(1, requestSpec{})
	h.Receive(1, &Forward{Inputs: fresh})
	h.now += time.Minute // a stall counts for one QueueTime
	h.commitFor(lateTimeout + peers.TickInterval)
	h.runJobs()
	requireInputs(t, "the block", h.takeInputs(0), timed[0], fresh[0])
}

func TestHeldRequestsGetAsLongToDrainAsTheStallLasted(t *testing.T) {
	for stall, expected := range map[time.Duration]time.Duration{3 * time.Second: 3 * time.Second, time.Minute: maxDrainDuration} {
		t.Run(stall.String(), func(t *testing.T) {
			h := startHarness(t)
			h.submitAll(h.makeRequests(loneWindowCost+2, requestSpec{})...)
			h.now += stall
			h.commitFor(expected - peers.TickInterval)
			require.Equal(t, "the refused count during the drain", len(h.refusals), 0)
			h.commitFor(peers.TickInterval)
			require.Equal(t, "the refused count after the drain", len(h.refusals), loneWindowCost+2)
		})
	}
}

func TestCongestionLimitsTheBudgetToWhatTheMemberCompletes(t *testing.T) {
	// Principal 0 holds two requests already, and the bases of the principals count against it.
	const offeredCount, heldCost = 400, 2 + baseLocalCost + 2*colluderCount
	for name, test := range map[string]struct {
		// before and after run around the commit that shows eleven principals with a backlog.
		before        func(h *harness, inputs []*state.Input)
		after         func(*harness)
		expectedCount int
	}{
		"eleven principals":     {nil, doNothing, 2*quota - heldCost},
		"ten principals":        {func(h *harness, inputs []*state.Input) { h.commitInputs(inputs[20:]...) }, doNothing, offeredCount},
		"one awaits its commit": {func(h *harness, inputs []*state.Input) { h.proposeInputs(inputs[:2]...) }, doNothing, offeredCount},
		"one floods":            {func(h *harness, _ []*state.Input) { h.startFloods(1, 1) }, doNothing, offeredCount},
		"new leader":            {nil, (*harness).ChangeLeader, offeredCount},
		"stall":                 {func(h *harness, _ []*state.Input) { h.now += time.Second }, doNothing, offeredCount},
		"completed requests": {func(h *harness, _ []*state.Input) {
			completed := h.makeRequests(200, requestSpec{PrincipalIndex: 11})
			h.submitAll(completed...)
			h.commitInputs(completed...)
		}, doNothing, 200*3/2 - heldCost},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			inputs := h.makeBroadLoad(colluderCount+1, 2)
			h.submitAll(inputs...)
			if h.commitFor(shedWait * lateTimeout); test.before != nil {
				test.before(h, inputs)
			}
			h.commitFor(peers.TickInterval)
			test.after(h)
			require.Equal(t, "the admitted count", h.submitAll(h.makeRequests(offeredCount, requestSpec{})...), test.expectedCount)
			for range 10 { // for as long as it is shed
				h.now += lateTimeout / 2
				require.Equal(t, "whether it is shed for congestion", h.Submit(h.makeRequests(1, requestSpec{})[0]) == ErrOverloaded, test.expectedCount < offeredCount) //nolint:errorlint // ErrBacklog must not match
			}
			require.Equal(t, "the admitted count of another principal", h.submitAll(h.makeRequests(100, requestSpec{PrincipalIndex: 1})...), 100)
			require.Equal(t, "the admitted urgent count", h.submitAll(h.makeRequests(offeredCount, requestSpec{IsUrgent: true})...), offeredCount)
		})
	}
}

func TestEvidenceGoesToEveryMemberAndActsAtOnce(t *testing.T) {
	h := startHarness(t)
	h.receiveAll(1, wire.ForwardTimedBroadcast, h.makeEvidence())
	require.Equal(t, "the observed evidence", h.evidenceCount, 1)
	h.RefuseAll(ErrOverloaded)
	evidence := h.makeEvidence()
	h.submitAll(evidence)
	requireInputs(t, "the broadcast", h.takeSent(wire.ForwardTimedBroadcast), evidence)
}

func TestForwardHoldsAtMostABlock(t *testing.T) {
	h := startHarness(t)
	for index := range 20 {
		h.submitAll(h.makeRequests(1, requestSpec{PrincipalIndex: index, PaddingSize: largePadding})...)
	}
	require.Equal(t, "the message count", len(h.TakeForwards()), 2)
}

func TestForwardWindowGrowsWithProposalsAndHoldsAfterAViewChange(t *testing.T) {
	h := startHarness(t)
	flood := h.makeRequests(700, requestSpec{})
	h.submitAll(flood...)
	requireInputs(t, "the first window", h.takeSent(wire.ForwardToLeader), flood[:loneWindowCost]...)
	h.ChangeLeader()
	requireInputs(t, "the forward to a new leader", h.takeSent(wire.ForwardToLeader), flood[:loneWindowCost]...)
	h.proposeInputs(flood[:50]...)
	requireInputs(t, "the forward after 50 proposals", h.takeSent(wire.ForwardToLeader), flood[loneWindowCost:50+loneWindowCost]...)
	h.proposeInputs(flood[50:200]...)
	requireInputs(t, "the forward after 200 proposals", h.takeSent(wire.ForwardToLeader), flood[50+loneWindowCost:200+2*200]...)
	others := append(h.makeRequests(baseWindowCost, requestSpec{PrincipalIndex: 1}), h.makeRequests(1, requestSpec{IsUrgent: true})...)
	h.submitAll(others...)
	requireInputs(t, "the forward of another principal and of an urgent request", h.takeSent(wire.ForwardToLeader), others...)
	timed := h.timeRequests(1, requestSpec{})
	h.submitAll(timed...)
	requireInputs(t, "the forward of an input that is timed already", h.takeSent(wire.ForwardTimed), timed...)
}

func TestForwardWindowShrinksBesideOtherBacklogsAndKeepsTheOrder(t *testing.T) {
	h := startHarness(t)
	for index := range 5 {
		h.submitAll(h.makeRequests(baseWindowCost+1, requestSpec{PrincipalIndex: 1 + index})...)
	}
	h.takeSent(wire.ForwardToLeader)
	inputs := slices.Concat(h.makeRequests(2, requestSpec{PaddingSize: largePadding}), h.makeRequests(1, requestSpec{}))
	h.submitAll(inputs...)
	requireInputs(t, "the forward", h.takeSent(wire.ForwardToLeader), inputs[0])
}

func TestBasesOfTheForwardWindowAreBounded(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeBroadLoad(principalCount, baseWindowCost)
	h.submitAll(inputs...)
	require.Equal(t, "the forwarded count", len(h.takeSent(wire.ForwardToLeader)), minBaseTotal)
	h.proposeInputs(inputs[:10]...)
	require.Equal(t, "the forwarded count after 10 proposals", len(h.takeSent(wire.ForwardToLeader)), 2*10)
	h.commitInputs(inputs...)
	h.saturateLeader()
	h.submitAll(h.makeBroadLoad(principalCount, baseWindowCost)...)
	require.Equal(t, "the forwarded count under saturation", len(h.takeSent(wire.ForwardToLeader)), colluderCount*baseWindowCost+quota/2+10)
}

func TestLostInputsAreResentAtGrowingIntervals(t *testing.T) {
	h := startHarness(t)
	h.submitAll(h.makeRequests(1, requestSpec{})...)
	h.now += rebroadcastTimeout
	require.Equal(t, "the rebroadcast count", len(h.takeRebroadcasts()), 1)
	for _, interval := range []time.Duration{1, 1, 2, 4, 4} {
		h.now += interval*lateTimeout - 1
		h.ResendStale()
		require.Equal(t, "the count resent early", len(h.TakeForwards()), 0)
		h.now++
		h.ResendStale()
		h.CheckTimers()
		require.Equal(t, "the count broadcast again", len(h.takeSent(wire.ForwardTimedBroadcast)), 1)
	}
	h.now += 2 * certificate.RequestWindow
	h.ResendStale()
	require.Equal(t, "the refused count after the request has expired", len(h.refusals), 1)
}

func TestBacklogIsNotResentAndFloodIsNotBroadcastAgain(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(2, requestSpec{})
	h.submitAll(inputs...)
	h.now += rebroadcastTimeout
	requireInputs(t, "the sample", h.takeRebroadcasts(), inputs[0])
	h.now += time.Second
	h.startFloods(0, 1)
	for range time.Second / lateTimeout {
		h.serveQuota()
	}
	h.ResendStale()
	h.CheckTimers()
	require.Equal(t, "the message count while the leader makes progress", len(h.TakeForwards()), 0)
	h.now += rebroadcastTimeout
	h.CheckTimers()
	messages := h.TakeForwards()
	require.Equal(t, "whether only the leader gets a message", len(messages) == 1 && messages[0].Mode == wire.ForwardTimed, true)
}

func TestProposedInputIsResentOnlyToANewLeader(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(2, requestSpec{})
	h.submitAll(inputs...)
	h.proposeInputs(inputs[0])
	h.ResendAll()
	requireInputs(t, "the forward", h.takeSent(wire.ForwardToLeader), inputs[1])
	h.ChangeLeader()
	requireInputs(t, "the forward to the new leader", h.takeSent(wire.ForwardToLeader), inputs...)
}

func TestBasesFillASecondBudgetAndNoMore(t *testing.T) {
	h := startHarness(t)
	h.budgets[priorityReserved].base = 7 * largeCost // so that few principals suffice
	admittedCount := 0
	for index := range 25 {
		admittedCount += h.submitAll(h.makeRequests(7, requestSpec{PrincipalIndex: index, PaddingSize: largePadding, IsUrgent: true})...)
	}
	require.Equal(t, "the admitted cost", admittedCount*largeCost, 2*maxLocalCost)
	require.Equal(t, "the admitted evidence", h.submitAll(h.makeEvidence()), 1)
}

func TestOwnCopyOfEvidenceDoesNotOvertakeItsRequest(t *testing.T) {
	h := startHarness(t)
	evidence := h.makeEvidence()
	request := h.council.SignRequest(0, h.getTime(), &certificate.Request{Kind: certificate.RequestEvidence, Payload: evidence.Evidence().Encode()})
	h.receiveAll(1, wire.ForwardTimedBroadcast, request)
	h.submitAll(evidence)
	requireInputs(t, "the broadcast", h.takeSent(wire.ForwardTimedBroadcast))
}

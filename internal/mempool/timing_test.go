package mempool

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func (h *harness) timeRequests(count int, spec requestSpec) []*state.Input {
	h.receiveAll(1, wire.ForwardTimedBroadcast, h.makeRequests(count, spec)...)
	return h.takeSent(wire.ForwardTimed)
}

func TestDeadlineOfATimedInput(t *testing.T) {
	for name, test := range map[string]struct {
		isUrgent bool
		// step runs at each tick.
		step     func(*harness)
		expected time.Duration
	}{
		"idle leader":             {false, func(*harness) {}, lateTimeout},
		"ten colluders":           {false, func(h *harness) { h.commitShares(firstOtherIndex, 10) }, lateTimeout},
		"later inputs of its own": {false, func(h *harness) { h.commitShares(0, 1) }, lateTimeout},
		"saturation":              {false, (*harness).saturateLeader, 2 * lateTimeout},
		"urgent under saturation": {true, (*harness).saturateLeader, lateTimeout},
		"slow quorum":             {false, func(h *harness) { h.timeouts.Extension = 100 * time.Millisecond }, 350 * time.Millisecond},
		"very slow quorum":        {false, func(h *harness) { h.timeouts.Extension = time.Minute }, 2 * lateTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			test.step(h)
			h.now += time.Second
			requireEqual(t, "the count forwarded", len(h.timeRequests(1, requestSpec{IsUrgent: test.isUrgent})), 1)
			requireEqual(t, "the deadline", h.measureDeadline(isLate, func() { test.step(h) }), test.expected)
		})
	}
}

func TestSlowQuorumExtendsTheOverdueTimeout(t *testing.T) {
	h := startHarness(t)
	h.timeouts.Extension = 50 * time.Millisecond
	h.timeRequests(1, requestSpec{})
	deadline := h.measureDeadline(func(verdict pacemaker.Verdict) bool { return verdict.IsOverdue }, doNothing)
	requireEqual(t, "the deadline", deadline, h.timeouts.Overdue+h.timeouts.Extension)
}

func TestPastServiceIsNoExcuse(t *testing.T) {
	h := startHarness(t)
	for range 10 {
		h.commitShares(0, principalCount)
	}
	h.submitAll(h.makeRequests(2, requestSpec{})...)
	h.now += h.timeouts.MaxExcuse - lateTimeout/2
	requireEqual(t, "the count passed on", len(h.takePassedOn()), 2)
	h.saturateLeader()
	h.ChangeLeader()
	requireEqual(t, "IsSaturated under a new leader", h.IsSaturated(), false)
}

func TestServingAPrincipalEarnsTimeForItsOtherInputs(t *testing.T) {
	// A large request takes 320 ms of its principal's share.
	large := requestSpec{PaddingSize: largePadding}
	for name, test := range map[string]struct {
		run      func(*harness)
		expected time.Duration
	}{
		"earlier inputs": {func(h *harness) { h.commitInputs(h.timeRequests(41, requestSpec{})[:40]...) }, 370 * time.Millisecond},
		"a large earlier input": {func(h *harness) {
			earlier := h.makeRequests(1, large)
			h.timeRequests(1, requestSpec{})
			h.commitInputs(earlier...)
		}, 810 * time.Millisecond},
		"large inputs before": {func(h *harness) {
			h.commitInputs(h.makeRequests(10, large)...)
			h.timeRequests(1, requestSpec{})
		}, 490 * time.Millisecond},
		"a large input before": {func(h *harness) {
			h.commitInputs(h.makeRequests(1, large)...)
			h.timeRequests(1, requestSpec{})
		}, 490 * time.Millisecond},
		"a large input in flight": {func(h *harness) {
			h.timeRequests(1, requestSpec{})
			h.commitInputs(h.makeRequests(1, large)...)
		}, 490 * time.Millisecond},
		"a large input much later": {func(h *harness) {
			h.timeRequests(1, requestSpec{})
			h.now += 200 * time.Millisecond
			h.commitInputs(h.makeRequests(1, large)...)
		}, lateTimeout - 200*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			test.run(h)
			requireEqual(t, "the deadline", h.measureDeadline(isLate, doNothing), test.expected)
		})
	}
}

func TestAllLeadersShareOneExcuse(t *testing.T) {
	h := startHarness(t)
	h.timeouts.Extension = time.Minute
	h.timeRequests(1, requestSpec{})
	h.now += lateTimeout + h.timeouts.Delay + h.timeouts.MaxExcuse
	requireEqual(t, "IsLate at a member that lags", h.JudgeLeader(pacemaker.Watch{Since: 0, Until: 0}).IsLate, false)
	requireEqual(t, "IsLate at a member that was paused", h.JudgeLeader(pacemaker.Watch{Since: h.now, Until: h.now}).IsLate, false)
	h.ChangeLeader()
	requireEqual(t, "the deadline of the next leader", h.measureDeadline(isLate, doNothing), h.timeouts.Delay+lateTimeout+pacemaker.TickInterval)
	requireEqual(t, "IsLate at a member that still lags", h.JudgeLeader(pacemaker.Watch{Since: 0, Until: 0}).IsLate, true)
}

func TestTimedInputsAreLimitedToWhatALeaderOwes(t *testing.T) {
	h := startHarness(t)
	requireEqual(t, "the count of one principal", len(h.timeRequests(2*shareCost, requestSpec{})), shareCost+1)
	for index := range 20 {
		h.timeRequests(shareCost, requestSpec{PrincipalIndex: firstOtherIndex + index})
	}
	requireEqual(t, "the count of all", h.Len(), owedCost)
	requireEqual(t, "the urgent count beyond that", len(h.timeRequests(2, requestSpec{PrincipalIndex: 1, IsUrgent: true})), 1)
	h.receiveAll(1, wire.ForwardTimedBroadcast, h.council.NewRejoin(1, 1, certificate.Hash{1}), h.council.NewRejoin(1, 1, certificate.Hash{2}))
	requireEqual(t, "the count of one member's rejoins", len(h.takeSent(wire.ForwardTimed)), 1)
}

func TestLeaderIsNotTimedOnWhatItMayRefuse(t *testing.T) {
	h := startHarness(t)
	margin := certificate.RequestWindow - validityMargin
	for _, offset := range []time.Duration{margin + time.Second, -margin - time.Second} {
		requireEqual(t, "the timed count near a validity limit", len(h.timeRequests(1, requestSpec{Time: h.getTime().Add(offset)})), 0)
	}
	requireEqual(t, "the timed count", len(h.timeRequests(1, requestSpec{Time: h.getTime().Add(100*time.Millisecond - margin)})), 1)
	h.machine.Commit(h.buildBlock(h.timeRequests(1, requestSpec{})...)) // as if bulk catch-up had applied it
	h.now += time.Second
	requireEqual(t, "the verdict", h.JudgeLeader(pacemaker.Watch{Until: h.now}), pacemaker.Verdict{})
	requireEqual(t, "Len", h.Len(), 0)
}

func TestOneInputStandsForManyWhereTheLeaderHasAnExcuse(t *testing.T) {
	for name, test := range map[string]struct {
		isUrgent        bool
		excuse          func(*harness, []*state.Input)
		expectedIndexes []int
	}{
		"no excuse":               {false, func(*harness, []*state.Input) {}, []int{0, 1, 2}},
		"proposed":                {false, func(h *harness, inputs []*state.Input) { h.MarkProposed(h.describeOrdered(inputs)) }, []int{2}},
		"served principal":        {false, func(h *harness, _ []*state.Input) { h.commitShares(0, 1) }, []int{0}},
		"saturation":              {false, func(h *harness, _ []*state.Input) { h.saturateLeader() }, []int{0}},
		"urgent under saturation": {true, func(h *harness, _ []*state.Input) { h.saturateLeader() }, []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			inputs := h.makeRequests(3, requestSpec{IsUrgent: test.isUrgent})
			h.submitAll(inputs...)
			h.now += passOnTimeout - 1
			requireInputs(t, "an early broadcast", h.takePassedOn())
			h.now++
			test.excuse(h, inputs)
			var expected []*state.Input
			for _, index := range test.expectedIndexes {
				expected = append(expected, inputs[index])
			}
			requireInputs(t, "the broadcast", h.takePassedOn(), expected...)
		})
	}
}

// A leader that delays every proposal by a little less than the sum of both timeouts would otherwise never be late.
func TestInputAfterASlowOneIsTimedFromItsStart(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(3, requestSpec{})
	h.submitAll(inputs[0])
	h.now += passOnTimeout
	requireInputs(t, "the broadcast", h.takePassedOn(), inputs[0])
	h.submitAll(inputs[1:]...)
	requireInputs(t, "the probe", h.takeSent(wire.ForwardTimedBroadcast), inputs[1])
}

func TestBacklogIsNotPassedOnDuringViewChanges(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(2, requestSpec{})
	h.submitAll(inputs[0])
	h.ChangeLeader()
	h.now += lateTimeout
	requireInputs(t, "the broadcast before the first deadline", h.takePassedOn())
	h.now += h.timeouts.Delay
	requireInputs(t, "the broadcast at the first deadline", h.takePassedOn(), inputs[0])

	h.ChangeLeader()
	h.submitAll(inputs[1])
	h.now += time.Second
	requireInputs(t, "the broadcast while a timed input outlasts a leader", h.takePassedOn())
}

func TestLaggingVoterExcusesANewLeader(t *testing.T) {
	h := startHarness(t)
	h.timeRequests(1, requestSpec{})
	h.now += 2 * lateTimeout
	requireEqual(t, "IsLate", h.JudgeLeader(pacemaker.Watch{Until: h.now, HasLaggingVoter: true}).IsLate, false)
}

// A broadcast costs thirty times a forward, so a backlog must not be passed on faster than a leader owes it.
func TestBacklogIsPassedOnAtTheBroadRate(t *testing.T) {
	h := startHarness(t)
	for index := range principalCount {
		h.submitAll(h.makeRequests(shareCost, requestSpec{PrincipalIndex: index})...)
	}
	h.now += passOnTimeout
	const broadCost = owedCost - colluderCount*shareCost
	requireEqual(t, "the count of one burst", len(h.takePassedOn()), 1+broadCost*int(passOnTimeout)/int(lateTimeout))

	h = newHarness(t)
	for index := range colluderCount + broadCost/25 {
		h.timeRequests(25, requestSpec{PrincipalIndex: firstOtherIndex + index})
	}
	h.submitAll(h.makeRequests(5, requestSpec{})...)
	h.now += passOnTimeout
	requireEqual(t, "the count beside the broad cost of peers, with the probe", len(h.takePassedOn()), 2)
}

func TestPeersInputsAreForwardedOnlyOnATickAndIfNotProposed(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(2, requestSpec{})
	h.receiveAll(1, wire.ForwardTimedBroadcast, inputs...)
	requireEqual(t, "the message count before the tick", len(h.TakeForwards(false)), 0)
	h.MarkProposed(h.describeOrdered(inputs[:1]))
	requireInputs(t, "the forward", h.takeSent(wire.ForwardTimed), inputs[1])
}

func TestCostlyInputMayWaitForItsTurn(t *testing.T) {
	h := startHarness(t)
	h.timeRequests(1, requestSpec{PaddingSize: largePadding})
	requireEqual(t, "the deadline", h.measureDeadline(isLate, doNothing), 2*h.timeouts.Overdue)
}

func TestLimitOfTimedInputsFallsWithTheOwedRate(t *testing.T) {
	h := startHarness(t)
	h.commitInputs(h.timeRequests(1, requestSpec{})...)
	h.timeouts.OwedRate /= 10
	for index := range principalCount {
		h.timeRequests(5, requestSpec{PrincipalIndex: index})
	}
	requireEqual(t, "Len", h.Len(), owedCost/10)
}

// A leader whose clock is behind this member's would still refuse it.
func TestRejoinIsNotTimedJustAfterItsRateLimit(t *testing.T) {
	h := startHarness(t)
	block := state.BlockContext{Epoch: 1, Time: h.getTime(), FirstIndex: h.council.Tip.LogSize}
	makeRejoin := func() *state.Input { return h.council.NewRejoin(1, block.Epoch, certificate.Hash{}) }
	for h.screenInput(makeRejoin()) == nil {
		layer, entries := h.machine.Build(nil, block, []*state.Input{makeRejoin()})
		h.machine.Commit(layer)
		block = state.BlockContext{Epoch: block.Epoch + 1, Time: block.Time + 1, FirstIndex: block.FirstIndex + uint64(len(entries))}
	}
	for h.screenInput(makeRejoin()) != nil {
		h.now += time.Second
	}
	requireEqual(t, "the verified count at the limit", h.receiveAll(1, wire.ForwardTimedBroadcast, makeRejoin()), 0)
	h.now += validityMargin
	requireEqual(t, "the verified count after validityMargin", h.receiveAll(1, wire.ForwardTimedBroadcast, makeRejoin()), 1)
}

package mempool

import (
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// timeRequests delivers a peer's rebroadcast, and returns the inputs that the member then times.
func (h *harness) timeRequests(count int, spec requestSpec) []*state.Input {
	inputs := h.makeRequests(count, spec)
	h.receiveAll(1, wire.ForwardTimedBroadcast, inputs...)
	return slices.DeleteFunc(inputs, func(input *state.Input) bool { return h.items[input.Key()] == nil })
}

func TestProgressMovesTheDeadlinesOfATimedInput(t *testing.T) {
	const ms, stepInterval = time.Millisecond, 200 * time.Millisecond
	propose := func(count, cost int, id certificate.RequestID) func(*harness) {
		return func(h *harness) { h.proposeUnknown(count, cost, id) }
	}
	commitOthers := func(authorCount, cost int) func(*harness) {
		return func(h *harness) { h.MarkCommitted(describeOthers(authorCount, cost)) }
	}
	for name, test := range map[string]struct {
		isUrgent bool
		// step runs at each multiple of stepInterval from first to last.
		step           func(*harness)
		first, last    time.Duration
		late, unserved time.Duration
	}{
		"idle leader":                   {false, doNothing, 0, 0, lateTimeout, lateTimeout},
		"quota of earlier IDs":          {false, (*harness).serveQuota, 0, noDeadline, noDeadline, noDeadline},
		"quota of earlier IDs once":     {false, (*harness).serveQuota, stepInterval, stepInterval, 450 * ms, 450 * ms},
		"less than the quota":           {false, propose(quota/2, 1, earlierID), 0, noDeadline, lateTimeout, lateTimeout},
		"quota of later IDs":            {false, propose(quota, 1, laterID), 0, noDeadline, lateTimeout, noDeadline},
		"rounded quota":                 {false, propose(1, 62, earlierID), 0, noDeadline, noDeadline, noDeadline},
		"rounded quota below the share": {false, propose(1, 50, earlierID), 0, noDeadline, 590 * ms, 590 * ms},
		"less than the rounded quota":   {false, propose(1, 49, earlierID), 0, noDeadline, 450 * ms, 450 * ms},
		"rounded quota of later IDs":    {false, propose(1, 62, laterID), 0, noDeadline, lateTimeout, noDeadline},
		"first quota is not rounded":    {false, propose(1, 50, laterID), stepInterval, stepInterval, lateTimeout, lateTimeout},
		"costly earlier input":          {false, propose(1, 165, earlierID), stepInterval, stepInterval, 650 * ms, 650 * ms},
		"costly later input in flight":  {false, propose(1, 165, laterID), 0, 0, 450 * ms, 450 * ms},
		"costly input much later":       {false, propose(1, 90, laterID), stepInterval, stepInterval, lateTimeout, 450 * ms},
		"input with a debt much later":  {false, propose(1, 165, laterID), stepInterval, stepInterval, lateTimeout, 450 * ms},
		"flood of later IDs":            {false, propose(busyQuotaCount*quota, 1, laterID), 0, noDeadline, lateTimeout, noDeadline},
		"few unserved floods":           {false, func(h *harness) { h.startFloods(0, maxUnservedCount) }, 0, noDeadline, lateTimeout, lateTimeout},
		"starved flood":                 {false, (*harness).starveFloods, 0, noDeadline, trickleRatio * lateTimeout, noDeadline},
		"beside served floods":          {false, func(h *harness) { h.startFloods(0, 1); h.MarkProposed(describeOthers(colluderCount, 2*quota)) }, 0, noDeadline, lateTimeout, lateTimeout},
		// The timer runs at a third of its speed for 500 ms, and does not jump afterwards.
		"starved flood that ends": {false, (*harness).starveFloods, 0, 0, 580 * ms, 580 * ms},
		"flood of others":         {false, func(h *harness) { h.startFloods(1, colluderCount) }, 0, noDeadline, lateTimeout, lateTimeout},
		"colluders and one more":  {false, commitOthers(colluderCount+1, broadQuotaCount*quota/2-1), 0, noDeadline, lateTimeout, lateTimeout},
		"ten colluders":           {false, commitOthers(colluderCount, 1000), 0, noDeadline, lateTimeout, lateTimeout},
		// The tenth commit of 900 passes maxOvertakingCost.
		"saturation": {false, (*harness).saturateLeader, 0, noDeadline, 8*stepInterval + lateTimeout, noDeadline},
		"saturation in small commits": {false, func(h *harness) {
			for block := range slices.Chunk(describeOthers(colluderCount+broadQuotaCount, quota), 1) {
				h.MarkCommitted(block)
			}
		}, 0, noDeadline, 8*stepInterval + lateTimeout, noDeadline},
		"urgent under saturation": {true, (*harness).saturateLeader, 0, noDeadline, lateTimeout, lateTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.timeRequests(1, requestSpec{IsUrgent: test.isUrgent})
			late, unserved := h.measureDeadlines(func(elapsed time.Duration) {
				if elapsed%stepInterval == 0 && elapsed >= test.first && elapsed <= test.last {
					test.step(h)
				}
			})
			require.Equal(t, "the deadline and the unserved deadline", [2]time.Duration{late, unserved}, [2]time.Duration{test.late, test.unserved})
		})
	}
}

func TestPastServiceIsNoProgress(t *testing.T) {
	h := startHarness(t)
	for range 10 {
		h.serveQuota()
		h.saturateLeader()
	}
	h.submitAll(h.makeRequests(2, requestSpec{})...)
	h.now += lateTimeout
	require.Equal(t, "the rebroadcast count", len(h.takeRebroadcasts()), 1)
	late, unserved := h.measureDeadlines(func(time.Duration) {})
	require.Equal(t, "the later of the deadlines", max(late, unserved), lateTimeout)
}

func TestOnlyTheDebtOfTheLastCostlyInputDelaysANewTimer(t *testing.T) {
	h := startHarness(t)
	h.proposeUnknown(5, 90, earlierID) // each takes 200 ms of the share at a correct leader
	h.timeRequests(1, requestSpec{})
	h.requireDeadline(200*time.Millisecond + lateTimeout)
}

func TestProgressDoesNotRestartTheTimerOfAProposedInput(t *testing.T) {
	h := startHarness(t)
	h.proposeInputs(h.timeRequests(1, requestSpec{})...)
	late, _ := h.measureDeadlines(func(time.Duration) { h.serveQuota() })
	require.Equal(t, "the deadline", late, lateTimeout)
}

func TestNewLeaderGetsANewDeadlineThatSaturationDoesNotMove(t *testing.T) {
	h := startHarness(t)
	h.timeRequests(1, requestSpec{})
	h.now += time.Second
	h.ChangeLeader()
	late, _ := h.measureDeadlines(func(time.Duration) { h.saturateLeader() })
	require.Equal(t, "the deadline", late, h.limits.Delay+lateTimeout)
}

func TestDemandCountsEachInputOnce(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeBroadLoad(busyQuotaCount, quota)
	h.submitAll(inputs[1:]...)
	h.receiveAll(1, wire.ForwardTimedBroadcast, inputs[1])
	h.proposeInputs(inputs[1:]...)
	require.Equal(t, "IsBusy below the threshold", h.IsBusy(), false)
	h.receiveAll(1, wire.ForwardTimedBroadcast, inputs[0])
	h.ChangeLeader()
	h.now += 2*lateTimeout - 1
	require.Equal(t, "IsBusy at the threshold, under a new leader", h.IsBusy(), true)
	h.now++
	h.proposeUnknown(1, 1, laterID)
	require.Equal(t, "IsBusy after the demand has decayed", h.IsBusy(), false)
	require.Equal(t, "WasBusyWithin the last tick", h.WasBusyWithin(peers.TickInterval), true)
}

// The pool sees the flood before any leader has served it. A short burst counts only until its share has paid for it.
func TestFloodGetsALongerDeadlineUnderANewLeader(t *testing.T) {
	for isSustained, expected := range map[bool]time.Duration{false: lateTimeout, true: trickleRatio * lateTimeout} {
		t.Run(strconv.FormatBool(isSustained), func(t *testing.T) {
			h := startHarness(t)
			if h.timeRequests(2*quota, requestSpec{}); isSustained {
				h.startFloods(0, 1)
			}
			h.ChangeLeader()
			late, _ := h.measureDeadlines(func(time.Duration) { h.startFloods(1, maxUnservedCount) })
			require.Equal(t, "the deadline", late, h.limits.Delay+expected)
		})
	}
}

func TestTimedInputsAreLimited(t *testing.T) {
	h := startHarness(t)
	require.Equal(t, "the count of one principal", len(h.timeRequests(maxTimedCost+1, requestSpec{})), maxTimedCost)
	h.receiveAll(1, wire.ForwardTimedBroadcast, h.makeBroadLoad(maxTimedCount/maxTimedCost+1, maxTimedCost)...)
	require.Equal(t, "the count of all", h.Len(), maxTimedCount)
	require.Equal(t, "the urgent count beyond that", len(h.timeRequests(2, requestSpec{PrincipalIndex: 20, IsUrgent: true})), 1)
	h.receiveAll(1, wire.ForwardTimedBroadcast, h.council.NewRejoin(1, 1, certificate.Hash{1}), h.council.NewRejoin(1, 1, certificate.Hash{2}))
	require.Equal(t, "the count with one member's rejoins", h.Len(), maxTimedCount+2)
}

func TestLeaderIsNotTimedOnWhatItMayRefuse(t *testing.T) {
	h := startHarness(t)
	margin := certificate.RequestWindow - validityMargin
	for _, offset := range []time.Duration{margin + time.Second, -margin - time.Second} {
		require.Equal(t, "the timed count near a validity limit", len(h.timeRequests(1, requestSpec{Time: h.getTime().Add(offset)})), 0)
	}
	require.Equal(t, "the timed count", len(h.timeRequests(1, requestSpec{Time: h.getTime().Add(100*time.Millisecond - margin)})), 1)
	h.machine.Commit(h.buildBlock(h.timeRequests(1, requestSpec{})...)) // as if bulk catch-up had applied it
	h.now += time.Second
	h.requireDeadline(noDeadline)
	require.Equal(t, "Len", h.Len(), 0)
}

func runEvery(interval time.Duration, step func(*harness)) func(*harness) {
	return func(h *harness) {
		if h.now%interval == 0 {
			step(h)
		}
	}
}

func TestOneSampleStandsForAllSlowInputs(t *testing.T) {
	serveLater := func(h *harness) { h.proposeUnknown(quota, 1, getID(h.makeRequests(1, requestSpec{})[0])) }
	proposeTimed := func(h *harness) []*state.Input {
		timed := h.timeRequests(quota, requestSpec{})
		h.proposeInputs(timed...)
		return timed
	}
	serveStarved := func(interval time.Duration) func(*harness) {
		return func(h *harness) {
			h.starveFloods()
			runEvery(interval, func(h *harness) { h.proposeUnknown(1, 1, earlierID) })(h)
		}
	}
	for name, test := range map[string]struct {
		spec requestSpec
		// step runs before each tick.
		step     func(*harness)
		expected time.Duration
	}{
		"idle leader":             {step: doNothing, expected: rebroadcastTimeout},
		"costly input":            {requestSpec{PaddingSize: largePadding}, doNothing, rebroadcastTimeout + (largeCost-cheapCost)*unitDelay},
		"saturation":              {step: (*harness).saturateLeader, expected: 2 * lateTimeout},
		"urgent under saturation": {requestSpec{IsUrgent: true}, (*harness).saturateLeader, rebroadcastTimeout},
		"backlog":                 {step: (*harness).serveQuota, expected: noDeadline},
		"overload":                {step: func(h *harness) { h.MarkProposed(describeOthers(overloadQuotaCount, quota)) }, expected: 2 * lateTimeout},
		"floods of others":        {step: func(h *harness) { h.startFloods(1, colluderCount) }, expected: rebroadcastTimeout},
		"debt":                    {step: runEvery(800*time.Millisecond, func(h *harness) { h.proposeUnknown(1, 450, earlierID) }), expected: noDeadline},
		"quota of timed inputs":   {step: func(h *harness) { h.commitInputs(proposeTimed(h)...) }, expected: rebroadcastTimeout},
		"overtaken in a backlog":  {step: func(h *harness) { serveLater(h); h.demand.busy.reachedUntil = 0 }, expected: rebroadcastTimeout + peers.TickInterval},
		"overtaken in a flood":    {step: func(h *harness) { h.raiseDemand(); serveLater(h) }, expected: rebroadcastTimeout + overShareDuration},
		"starved flood with a third of its quota": {step: serveStarved(peers.TickInterval), expected: noDeadline},
		"starved flood with less":                 {step: serveStarved(2 * peers.TickInterval), expected: trickleRatio * lateTimeout},
		"starved flood with nothing more":         {step: serveStarved(time.Minute), expected: 2 * lateTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			inputs, start := h.makeRequests(3, test.spec), h.now
			h.submitAll(inputs...)
			for ; h.now < start+test.expected; h.now += peers.TickInterval {
				test.step(h)
				require.Equal(t, "the rebroadcast count after "+(h.now-start).String(), len(h.takeRebroadcasts()), 0)
			}
			if test.step(h); test.expected != noDeadline {
				requireInputs(t, "the rebroadcast", h.takeRebroadcasts(), inputs[0])
			}
		})
	}
}

func TestInputIsNotRebroadcastBeforeItsTimeout(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(1, requestSpec{})
	h.submitAll(inputs...)
	h.now += rebroadcastTimeout - 1
	requireInputs(t, "the rebroadcast before rebroadcastTimeout", h.takeRebroadcasts())
	h.now++
	requireInputs(t, "the rebroadcast at rebroadcastTimeout", h.takeRebroadcasts(), inputs...)
}

func TestProposedInputDoesNotUseTheRebroadcastWindow(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(4, requestSpec{})
	h.submitAll(inputs...)
	h.now += rebroadcastTimeout
	requireInputs(t, "the sample", h.takeRebroadcasts(), inputs[0])
	h.commitInputs(inputs[0])
	h.proposeInputs(inputs[2])
	requireInputs(t, "the rebroadcast", h.takeRebroadcasts(), inputs[1], inputs[3])
}

// A leader that delays every proposal by a little less than the sum of both timeouts would otherwise never be late.
func TestInputAfterASlowOneIsTimedFromItsStart(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(4, requestSpec{PrincipalIndex: 1})
	h.submitAll(inputs[:2]...)
	h.now += rebroadcastTimeout
	requireInputs(t, "the broadcast", h.takeRebroadcasts(), inputs[0])
	h.serveQuota()
	h.submitAll(h.makeRequests(1, requestSpec{})...) // one in a backlog is no probe
	h.submitAll(inputs[2:]...)
	requireInputs(t, "the probe", h.takeSent(wire.ForwardTimedBroadcast), inputs[2])
	h.takeRebroadcasts()
	h.submitAll(h.makeRequests(1, requestSpec{PrincipalIndex: 1})...)
	requireInputs(t, "a second probe for the same slow input", h.takeSent(wire.ForwardTimedBroadcast))
}

func TestHeldInputIsNoProbe(t *testing.T) {
	h := startHarness(t)
	h.submitAll(h.makeRequests(loneWindowCost, requestSpec{})...)
	h.now += rebroadcastTimeout
	h.takeRebroadcasts()
	h.submitAll(h.makeRequests(1, requestSpec{})...)
	requireInputs(t, "the probe", h.takeSent(wire.ForwardTimedBroadcast))
}

func TestBacklogIsNotRebroadcastDuringViewChanges(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(2, requestSpec{})
	h.submitAll(inputs[0])
	h.ChangeLeader()
	h.now += lateTimeout
	requireInputs(t, "the broadcast before the first deadline", h.takeRebroadcasts())
	h.now += h.limits.Delay
	requireInputs(t, "the broadcast at the first deadline", h.takeRebroadcasts(), inputs[0])

	h.ChangeLeader()
	h.submitAll(inputs[1])
	h.now += time.Second
	requireInputs(t, "the broadcast while a timed input outlasts a leader", h.takeRebroadcasts())
}

// A rebroadcast costs thirty times a forward.
func TestRebroadcastWindowOpensWhenTheLeaderServesOnlyTheSample(t *testing.T) {
	const window = openQuotaCount * quota
	for name, test := range map[string]struct {
		// before and after run around the commit of the sample.
		before, after func(*harness)
		expectedCount int
	}{
		"prompt commit":    {doNothing, doNothing, window + 1},
		"overdue commit":   {func(h *harness) { h.now += h.limits.Overdue }, doNothing, window},
		"second sender":    {func(h *harness) { h.timeRequests(1, requestSpec{}) }, doNothing, window/2 + 1},
		"served principal": {(*harness).serveQuota, doNothing, window + 1},
		"busy":             {(*harness).raiseDemand, doNothing, 1},
		"busy after T":     {(*harness).raiseDemand, func(h *harness) { h.now += lateTimeout - rebroadcastTimeout }, window + 1},
		"expired":          {doNothing, func(h *harness) { h.now += lateTimeout }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			inputs := h.makeBroadLoad(25, 20)
			h.submitAll(inputs...)
			h.now += rebroadcastTimeout
			requireInputs(t, "the sample", h.takeRebroadcasts(), inputs[0])
			h.commitInputs(inputs[1])
			requireInputs(t, "the rebroadcast after the commit of another input", h.takeRebroadcasts())
			test.before(h)
			h.commitInputs(inputs[0])
			test.after(h)
			rebroadcasts := h.takeRebroadcasts()
			require.Equal(t, "the rebroadcast count", len(rebroadcasts), test.expectedCount)
			// The oldest input of each principal goes before the second of any.
			for i := 20; i < len(inputs) && test.expectedCount > 1; i += 20 {
				require.Equal(t, "whether the oldest input of a principal is rebroadcast", slices.Contains(rebroadcasts, inputs[i]), true)
			}
			requireInputs(t, "the rebroadcast with a full window", h.takeRebroadcasts())
		})
	}
}

func TestRebroadcastWindowTakesOneInputOfEachPrincipalAndThenTheOldest(t *testing.T) {
	const window, authorCount, inputCount = openQuotaCount * quota, 25, 20
	h := startHarness(t)
	inputs := h.makeBroadLoad(authorCount, inputCount)
	h.submitAll(inputs...)
	h.now += rebroadcastTimeout
	h.commitInputs(h.takeRebroadcasts()...)
	first, rest := []*state.Input{inputs[1]}, slices.Clone(inputs[2:inputCount])
	for owned := range slices.Chunk(inputs[inputCount:], inputCount) {
		first, rest = append(first, owned[0]), append(rest, owned[1:]...)
	}
	requireInputs(t, "the rebroadcast", h.takeRebroadcasts(), slices.Concat(first, rest)[:window+1]...)
}

func TestBusyMemberSendsItsCopyAtOnceWithoutACopyDelay(t *testing.T) {
	h := startHarness(t)
	h.limits.CopyDelay = 0
	h.raiseDemand()
	h.proposeUnknown(1, 165, earlierID) // its debt delays the timer, but not the copy
	inputs := h.timeRequests(1, requestSpec{})
	h.CheckTimers()
	requireInputs(t, "the forward", h.takeSent(wire.ForwardTimed), inputs...)
}

func TestTimerIsInheritedFromALeaderChangeUntilItsCommit(t *testing.T) {
	h := startHarness(t)
	inherited := h.timeRequests(1, requestSpec{})
	require.Equal(t, "HasInheritedTimers under the first leader", h.HasInheritedTimers(), false)
	h.ChangeLeader()
	h.timeRequests(1, requestSpec{PrincipalIndex: 1})
	require.Equal(t, "HasInheritedTimers under the second leader", h.HasInheritedTimers(), true)
	h.startFloods(0, 1)
	require.Equal(t, "HasInheritedTimers with an unserved flood", h.HasInheritedTimers(), true)
	h.serveQuota()
	require.Equal(t, "HasInheritedTimers with a served flood", h.HasInheritedTimers(), false)
	h.now += time.Minute
	require.Equal(t, "HasInheritedTimers after the flood", h.HasInheritedTimers(), true)
	h.commitInputs(inherited...)
	require.Equal(t, "HasInheritedTimers after the commit", h.HasInheritedTimers(), false)
}

func TestPeersInputsAreForwardedOnlyOnATickAndIfNotProposed(t *testing.T) {
	h := startHarness(t)
	inputs := h.timeRequests(2, requestSpec{})
	require.Equal(t, "the message count before the tick", len(h.TakeForwards()), 0)
	h.proposeInputs(inputs[0])
	h.CheckTimers()
	requireInputs(t, "the forward", h.takeSent(wire.ForwardTimed), inputs[1])

	h.raiseDemand()
	inputs = h.timeRequests(1, requestSpec{})
	h.CheckTimers()
	requireInputs(t, "the forward while busy", h.takeSent(wire.ForwardTimed))
	h.now += rebroadcastTimeout
	h.CheckTimers()
	requireInputs(t, "the delayed forward", h.takeSent(wire.ForwardTimed), inputs...)
}

func TestCostlyInputMayWaitForItsTurn(t *testing.T) {
	h := startHarness(t)
	h.timeRequests(1, requestSpec{PaddingSize: largePadding})
	h.requireDeadline(lateTimeout + (largeCost-cheapCost)*unitDelay)
}

func TestTimedLargeProposalHasACheckTime(t *testing.T) {
	h := startHarness(t)
	h.timeRequests(1, requestSpec{PaddingSize: largePadding})
	require.Equal(t, "the check time of an action", h.GetCheckTime(), 0)
	proposal := h.makeLargeProposal(1)
	h.receiveAll(1, wire.ForwardTimedBroadcast, proposal)
	require.Equal(t, "the check time", h.GetCheckTime(), time.Duration(h.getCost(proposal))*time.Millisecond)
	h.commitInputs(proposal)
	require.Equal(t, "the check time after the commit", h.GetCheckTime(), 0)
}

func TestLargeChangeSetIsNotTimedBeforeThisMemberHasCheckedIt(t *testing.T) {
	h := startHarness(t)
	synctest.Test(t, func(t *testing.T) {
		h.machine = require.Value(state.New(h.council.Council, h.council.Entries, state.Options{}))
		h.receiveAll(1, wire.ForwardTimedBroadcast, h.makeLargeProposal(1))
		h.now += 10 * time.Second
		wait, _ := h.CheckTimers()
		require.Equal(t, "the wait before the check has ended", wait, 0)
		synctest.Wait()
		h.now += time.Second
		wait, _ = h.CheckTimers()
		require.Equal(t, "the wait after the check", wait, time.Second)
	})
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
	require.Equal(t, "the verified count at the limit", h.receiveAll(1, wire.ForwardTimedBroadcast, makeRejoin()), 0)
	h.now += validityMargin
	require.Equal(t, "the verified count after validityMargin", h.receiveAll(1, wire.ForwardTimedBroadcast, makeRejoin()), 1)
}

package mempool

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const slowLatency = 2 * sharePeriod

// traffic is the load of one sharePeriod. The council commits all that this origin admits.
type traffic struct {
	// offeredCounts has each principal's submissions at this origin.
	offeredCounts []int
	// originCount origins admit as much as this one.
	originCount int
	// lightCount further principals each commit one input elsewhere.
	lightCount int
	isUrgent   bool
}

// runPeriod returns the number of inputs that the pool has admitted of each principal.
func (h *harness) runPeriod(load traffic) (admittedCounts []int) {
	var ordered []state.Ordered
	for index, offeredCount := range load.offeredCounts {
		var admitted []*state.Input
		for range offeredCount {
			input := h.newRequest(statetest.RequestSpec{PrincipalIndex: index, IsUrgent: load.isUrgent})
			if err := h.Submit(input, forbidsInline); err == nil {
				admitted = append(admitted, input)
			} else if !errors.Is(err, ErrBacklog) {
				h.t.Fatalf("Submit returned %v, expected nil or ErrBacklog", err)
			}
		}
		admittedCounts, ordered = append(admittedCounts, len(admitted)), append(ordered, listOrdered(admitted)...)
		for range (load.originCount - 1) * len(admitted) {
			ordered = append(ordered, state.Ordered{Principal: fmt.Sprint("eng-", index), Cost: 1})
		}
	}
	for index := range load.lightCount {
		ordered = append(ordered, state.Ordered{Principal: fmt.Sprint("light-", index), Cost: 1})
	}
	h.now += sharePeriod
	h.height++
	h.MarkCommitted(ordered, h.height)
	return admittedCounts
}

// measureRates runs load for two seconds, and returns each principal's committed units in the second one.
func (h *harness) measureRates(load traffic, isCongested bool) []int {
	rates := make([]int, len(load.offeredCounts))
	for period := range 20 {
		if isCongested {
			h.MarkCongested(slowLatency)
		}
		for index, count := range h.runPeriod(load) {
			rates[index] += period / 10 * count * load.originCount
		}
	}
	return rates
}

func TestFloodUsesSpareCapacityUntilACongestion(t *testing.T) {
	h := newHarness(t)
	load := traffic{offeredCounts: []int{100}, originCount: 10}
	require.Equal(t, "the rate without a congestion", h.measureRates(load, false)[0], 10_000)
	h.MarkCongested(slowLatency)
	if rate := h.measureRates(load, false)[0]; rate < 4500 || rate > 6000 {
		t.Errorf("the flood has %d units a second after a congestion at 10,000, expected about 5,300", rate)
	}
	h.measureRates(traffic{offeredCounts: []int{1}, originCount: 1}, false)
	require.Equal(t, "the rate after a pause", h.measureRates(load, false)[0], 10_000)
}

func TestFloodsShareTheBudgetAndSpareAPrincipalWithinItsShare(t *testing.T) {
	for _, originCount := range []int{1, 10} {
		t.Run(fmt.Sprint(originCount, " origins"), func(t *testing.T) {
			h := newHarness(t)
			load := traffic{offeredCounts: []int{30 / originCount}, originCount: originCount, lightCount: 100}
			for range 10 {
				load.offeredCounts = append(load.offeredCounts, 100/originCount)
			}
			rates := h.measureRates(load, true)
			require.Equal(t, "the rate of the principal within state.MinPrincipalRate", rates[0], 300)
			for _, rate := range rates[1:] {
				if rate < state.MinPrincipalRate*9/10 || rate > 500 {
					t.Errorf("the floods have %v of 1,000 units a second, expected about 400 each", rates[1:])
					break
				}
			}
		})
	}
}

// The busiest principals of an honest overload have less than all others together.
func TestBusyPrincipalBesideManyOthersIsNotThrottled(t *testing.T) {
	h := newHarness(t)
	require.Equal(t, "the rate", h.measureRates(traffic{offeredCounts: []int{50}, originCount: 5, lightCount: 1500}, true)[0], 2500)
}

func TestUrgentFloodIsThrottledButKeepsItsFirstInputs(t *testing.T) {
	h := newHarness(t)
	if rate := h.measureRates(traffic{offeredCounts: []int{200}, originCount: 1, isUrgent: true}, true)[0]; rate > 1500 {
		t.Errorf("the urgent flood has %d of 2,000 units a second, expected at most 1,500", rate)
	}
	for h.Submit(h.newRequest(statetest.RequestSpec{}), forbidsInline) == nil {
	}
	h.submitMany(baseSize, statetest.RequestSpec{IsUrgent: true}, forbidsInline)
}

func TestBacklogOfAStallThrottlesNobody(t *testing.T) {
	h := newHarness(t)
	h.measureRates(traffic{offeredCounts: []int{30}, originCount: 1}, false)
	inputs := h.submitMany(900, statetest.RequestSpec{}, forbidsInline)
	h.now += 3 * time.Second
	for ; len(inputs) > 0; inputs = inputs[300:] {
		h.MarkCongested(slowLatency)
		h.commit(inputs[:300]...)
		require.Equal(t, "the principal is throttled", h.principals["eng-0"].isThrottled(h.now), false)
		h.now += sharePeriod
	}
}

func TestThrottledPrincipalWithinItsShareIsNeitherRefusedNorDelayed(t *testing.T) {
	h := newHarness(t)
	load := traffic{offeredCounts: []int{5}, originCount: 5, lightCount: 10}
	h.measureRates(load, true)
	h.nextThrottledBatchAt = h.now + time.Minute
	h.throttle(h.now, h.principals["eng-0"])
	inputs := h.submitMany(5, statetest.RequestSpec{}, forbidsInline)
	require.Equal(t, "the batch", len(h.takeBatch()), 5)
	h.commit(inputs...)
	require.Equal(t, "the rate", h.measureRates(load, true)[0], 250)
	require.Equal(t, "the principal is still throttled", h.principals["eng-0"].isThrottled(h.now), false)
}

// The principal sends 300 units a second, a third of them here. Its client holds a backlog, and sends all of it in every fourth period.
func TestBacklogOfAThrottledPrincipalWithinItsShareDrains(t *testing.T) {
	const periodCount, backoffPeriodCount = 10, 4
	h := newHarness(t)
	h.measureRates(traffic{offeredCounts: []int{periodCount}, originCount: 3}, true)
	h.throttle(h.now, h.principals["eng-0"])
	h.principals["eng-0"].credit = 0
	backlogCount := 100
	for period := range 5 * backoffPeriodCount {
		backlogCount += periodCount
		h.MarkCongested(slowLatency)
		h.shares.targetRate = 0 // floods use up the budget
		for range 2 * periodCount {
			h.chargeShare(&state.Ordered{Principal: "eng-0", Cost: 1}, false)
		}
		offeredCount := 0
		if period%backoffPeriodCount == backoffPeriodCount-1 {
			offeredCount = backlogCount
		}
		backlogCount -= h.runPeriod(traffic{offeredCounts: []int{offeredCount}, originCount: 1})[0]
	}
	require.Equal(t, "the backlog", backlogCount, 0)
}

func TestQueueThatTheBlocksDoNotDrainIsShed(t *testing.T) {
	h := newHarness(t)
	h.commit()
	h.now += 2 * sharePeriod
	h.measureRates(traffic{}, false)
	h.submitMany(2*wire.MaxBatchSize, statetest.RequestSpec{}, forbidsInline)
	h.takeBatch()
	for range overdueBlockCount {
		require.Equal(t, "the early refusals", len(h.refusals), 0)
		h.MarkCongested(slowLatency)
		h.now += sharePeriod
		h.commit()
	}
	if h.Len() < 140 || h.Len() > 150 {
		t.Errorf("%d inputs remain, expected about 150, which is 800 ms of half of state.MinPrincipalRate", h.Len())
	}
	require.Equal(t, "the manifest must change", h.TakeShrinkage(), true)
}

func TestInlinePathClosesWithTheLoadButNotForFloods(t *testing.T) {
	for name, testCase := range map[string]struct {
		load                traffic
		expectedInlineCount int
	}{
		"low load":        {traffic{offeredCounts: []int{1}, originCount: 1, lightCount: 200}, 2},
		"many principals": {traffic{offeredCounts: []int{1}, originCount: 1, lightCount: 500}, 0},
		"one flood":       {traffic{offeredCounts: []int{50}, originCount: 10, lightCount: 100}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.measureRates(testCase.load, false)
			for index := range 2 {
				h.submitMany(1, statetest.RequestSpec{PrincipalIndex: index}, allowsInline)
			}
			require.Equal(t, "the inline inputs", len(h.TakeInline()), testCase.expectedInlineCount)
		})
	}
}

// Each commit comes a second after its cut, so the pool holds a second of the principal's requests.
func TestSlowCommitsDoNotRefuseAPrincipalWithinItsShare(t *testing.T) {
	const latency, periodCount = time.Second, 30
	h := newHarness(t)
	h.measureRates(traffic{offeredCounts: []int{periodCount}, originCount: 1}, true)
	var held [][]*state.Input
	for range 30 {
		h.throttle(h.now, h.principals["eng-0"])
		held = append(held, h.submitMany(periodCount, statetest.RequestSpec{}, forbidsInline))
		h.now += sharePeriod
		h.MarkCongested(latency)
		if len(held) > int(latency/sharePeriod) {
			h.commit(held[0]...)
			held = held[1:]
		}
	}
	require.Equal(t, "the refusals", len(h.refusals), 0)
}

// An honest principal above its share is the eleventh with a debt.
func TestLightRateCountsEachUnitOnce(t *testing.T) {
	const busyCount, lightCount = 50, 400
	h := newHarness(t)
	var ordered []state.Ordered
	for index := range heavyCount + 1 {
		ordered = append(ordered, state.Ordered{Principal: fmt.Sprint("busy-", index), Cost: busyCount})
	}
	for index := range lightCount {
		ordered = append(ordered, state.Ordered{Principal: fmt.Sprint("light-", index), Cost: 1})
	}
	for range 30 {
		h.now += sharePeriod
		h.height++
		h.MarkCommitted(ordered, h.height)
	}
	if rate, expected := h.GetLightRate(), (busyCount+lightCount)/sharePeriod.Seconds(); rate < expected*0.99 || rate > expected*1.01 {
		t.Errorf("the light rate is %.0f, expected %.0f", rate, expected)
	}
}

package failover

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// newFullWindow returns a window with as many waiting calls as active ones. Both lists are oldest first.
func newFullWindow() (w *Window, active, waiting []*Call) {
	w = new(Window)
	for i := range maxActiveCallCount {
		active, waiting = append(active, new(Call)), append(waiting, &Call{caller: new(testCaller)})
		w.admit(active[i])
		w.waiting.push(waiting[i])
	}
	return w, active, waiting
}

func releaseAfterLatency(w *Window, calls []*Call, latency time.Duration) {
	for _, call := range calls {
		call.growthFactor = computeGrowthFactor(latency, minTargetLatency)
		w.Release(call, testTime)
	}
}

func acquireSlots(w *Window, callCount int, now time.Time) (calls []*Call) {
	for range callCount {
		calls = append(calls, new(NewSubmission(new(testCaller), "engineer", 1, 1, now)))
		w.Acquire(calls[len(calls)-1])
	}
	return calls
}

func TestWindowBacklogYieldsWhileCouncilHasQueue(t *testing.T) {
	w, active, waiting := newFullWindow()
	releaseAfterLatency(w, active, time.Minute)
	if count := w.CountActive(); count != minBacklogCallCount {
		t.Fatalf("%d calls of the backlog are active after late successes, expected %d", count, minBacklogCallCount)
	}
	releaseAfterLatency(w, waiting[:maxActiveCallCount/2], minTargetLatency/maxGrowthFactor)
	require.Equal(t, "active calls after timely successes", w.CountActive(), maxActiveCallCount/2)
}

func TestWindowAdmitsOldestCallAfterSuccessAndNewestAfterFailure(t *testing.T) {
	w, active, waiting := newFullWindow()
	releaseAfterLatency(w, active[:1], minTargetLatency/maxGrowthFactor)
	require.Equal(t, "hasSlot of the oldest call", waiting[0].hasSlot, true)
	w.Release(active[1], testTime)
	require.Equal(t, "hasSlot of the newest call", waiting[len(waiting)-1].hasSlot, true)
}

func TestWindowFollowsTheSuccessesInAnOverload(t *testing.T) {
	const successCount = 20
	var w Window
	for _, call := range acquireSlots(&w, successCount, testTime) {
		call.growthFactor = 1
		w.Release(call, testTime)
	}
	w.MarkOverloaded(overloadLatency, 0, testTime)
	late := NewSubmission(new(testCaller), "engineer", 1, 1, testTime)
	late.SetDeadline(testTime.Add(overloadLatency))
	require.Equal(t, "a slot for a call near its deadline", w.Acquire(&late), false)
	calls := acquireSlots(&w, 2*successCount, testTime)
	require.Equal(t, "active calls in the overload", w.CountActive(), successCount)

	calls[0].growthFactor = 1
	w.Release(calls[0], testTime)
	require.Equal(t, "the newest call has the slot", calls[len(calls)-1].hasSlot, true)

	for _, call := range calls {
		w.StopWaiting(call)
		w.Release(call, testTime)
	}
	acquireSlots(&w, 2*successCount, testTime.Add(maxBackoff))
	require.Equal(t, "active calls after the overload", w.CountActive(), 2*successCount)
}

func TestBacklogOfAnOverloadGetsAsManySlotsAsNewCalls(t *testing.T) {
	const newCallCount = 20
	var w Window
	w.MarkOverloaded(overloadLatency, 0, testTime)
	first := acquireSlots(&w, 10*newCallCount, testTime)[0]
	acquireSlots(&w, newCallCount, testTime.Add(maxBackoff))
	w.Release(first, testTime.Add(maxBackoff))
	require.Equal(t, "active calls of the backlog", w.backlogCount, newCallCount+minActiveCallCount-1)
}

// The council serves every call, after a delay that is longer than overloadLatency and begins with a stall.
func TestWindowKeepsTheRateOfASlowCouncil(t *testing.T) {
	const callsPerPeriod, delayPeriodCount = 100, 2
	var w Window
	var periods [][]*Call
	finishCalls := func(calls []*Call, now time.Time) {
		for _, call := range calls {
			call.growthFactor = 1
			w.Release(call, now)
		}
	}
	finishCalls(acquireSlots(&w, 2*callsPerPeriod, testTime), testTime)
	for period := range 10 {
		now := testTime.Add(time.Duration(period+1) * overloadLatency)
		w.MarkOverloaded(delayPeriodCount*overloadLatency, delayPeriodCount*overloadLatency, now)
		if period >= delayPeriodCount {
			finishCalls(periods[period-delayPeriodCount], now)
		}
		periods = append(periods, acquireSlots(&w, callsPerPeriod, now))
		require.Equal(t, "principals with waiting calls", w.waiting.backlogs.Len(), 0)
	}
}

func TestWindowSkipsACallThatHasWaitedUntilJustBeforeItsDeadline(t *testing.T) {
	w, active, waiting := newFullWindow()
	waiting[0].SetDeadline(testTime.Add(overloadLatency / 2))
	releaseAfterLatency(w, active[:1], minTargetLatency/maxGrowthFactor)
	require.Equal(t, "hasSlot of the call near its deadline", waiting[0].hasSlot, false)
	require.Equal(t, "hasSlot of the next call", waiting[1].hasSlot, true)
}

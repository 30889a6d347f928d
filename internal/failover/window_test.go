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

func TestWindowSkipsACallThatHasWaitedUntilJustBeforeItsDeadline(t *testing.T) {
	w, active, waiting := newFullWindow()
	waiting[0].SetDeadline(testTime.Add(minRemainingTime / 2))
	releaseAfterLatency(w, active[:1], minTargetLatency/maxGrowthFactor)
	require.Equal(t, "hasSlot of the call near its deadline", waiting[0].hasSlot, false)
	require.Equal(t, "hasSlot of the next call", waiting[1].hasSlot, true)
}

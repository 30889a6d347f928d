package client

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// newFullWindow returns a window with as many waiting calls as active ones. Both lists are oldest first.
func newFullWindow() (w *window, active, waiting []*call) {
	w = &window{activeCounts: map[string]int{}}
	for i := range maxActiveCallCount {
		active, waiting = append(active, new(call)), append(waiting, &call{wakeup: wait.NewSignal()})
		w.admit(active[i])
		w.waiting.push(waiting[i], false)
	}
	return w, active, waiting
}

func releaseAfterLatency(w *window, calls []*call, latency time.Duration) {
	for _, call := range calls {
		call.growthFactor = computeGrowthFactor(latency, minCommitLatency)
		w.release(call)
	}
}

func TestWindowBacklogYieldsWhileCouncilHasQueue(t *testing.T) {
	w, active, waiting := newFullWindow()
	releaseAfterLatency(w, active, time.Minute)
	if count := w.countActive(); count != minBacklogCallCount {
		t.Fatalf("%d calls of the backlog are active after late successes, expected %d", count, minBacklogCallCount)
	}
	releaseAfterLatency(w, waiting[:maxActiveCallCount/2], minCommitLatency)
	require.Equal(t, "active calls after timely successes", w.countActive(), maxActiveCallCount/2)
}

func TestWindowAdmitsOldestCallAfterSuccessAndNewestAfterFailure(t *testing.T) {
	w, active, waiting := newFullWindow()
	releaseAfterLatency(w, active[:1], minCommitLatency)
	require.Equal(t, "hasSlot of the oldest call", waiting[0].hasSlot, true)
	w.release(active[1])
	require.Equal(t, "hasSlot of the newest call", waiting[len(waiting)-1].hasSlot, true)
}

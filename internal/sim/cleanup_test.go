package sim

import (
	"runtime"
	"testing"
	"weak"
)

// addCleanup is t.Cleanup for a function that refers to a simulation. Package testing keeps the cleanup
// functions of a parallel test until the last test has ended, which would keep every simulation in memory.
func addCleanup(t *testing.T, cleanup func()) {
	t.Cleanup(func() {
		cleanup()
		cleanup = nil
	})
}

func TestFinishedScenarioIsGarbageCollected(t *testing.T) {
	var subtest *testing.T
	var finished weak.Pointer[simulation]
	t.Run("scenario", func(t *testing.T) { subtest, finished = t, weak.Make(startScenario(t, 4).simulation) })
	runtime.GC()
	if finished.Value() != nil {
		t.Error("the simulation is still reachable from its finished test")
	}
	runtime.KeepAlive(subtest) // as the parent of a parallel test does
}

func TestOutcomeKeepsNoSimulationAlive(t *testing.T) {
	strategy := &Strategy{MemberCount: 4, RequestRate: 30, LinkMegabits: 1000, DurationMs: 100}
	finished, outcome := weak.Make(strategy), RunStrategy(t.Context(), strategy, Trace{})
	runtime.GC()
	if finished.Value() != nil {
		t.Error("the run and its strategy are still reachable from the outcome")
	}
	runtime.KeepAlive(outcome)
}

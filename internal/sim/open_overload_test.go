package sim

import (
	"fmt"
	"testing"
)

// TestGoodputAtFiveTimesTheCapacity at the seeds after its own.
func TestFiveTimesTheCapacityMeetsItsBoundsAtAnySeed(t *testing.T) {
	t.Parallel()
	const minGoodput, reason = 2700, "at five times the capacity"
	if *stressMemberCount != 0 {
		t.Skip("minGoodput is that of seven members")
	}
	expectFailureAtSomeSeed(t, reason, *stressSeed+1, func(seed uint64) error {
		c := newStressCase(t, Strategy{RequestRate: 300, DurationMs: 4000, Stress: &Stress{CPUPercent: 500, PeakRates: []int{15_000}}}, seed)
		c.finishLoad(0)
		if score := c.scoreRecovery(); score.Ratio > 1 {
			return fmt.Errorf("%s, %s", reason, score.Detail)
		}
		if goodput := c.measureGoodput(); goodput < minGoodput {
			return fmt.Errorf("%s, clients got %d certificates a second, expected at least %d", reason, goodput, minGoodput)
		}
		return nil
	})
}

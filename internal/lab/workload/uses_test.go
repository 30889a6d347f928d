package workload_test

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab/workload"
)

func TestUseMixHasItsShares(t *testing.T) {
	load := workload.Poisson{Seed: 1, Phases: []workload.Phase{{Rate: 2000, Duration: time.Hour}}, End: 10 * time.Second, IsVaried: true}
	mix := workload.UseMix{Fraction: 0.9, MaxDelay: time.Minute}
	counts := map[string]float64{}
	for arrival := range load.Generate(origin) {
		request := &arrival.Request
		uses := mix.PlanUses(request)
		if !reflect.DeepEqual(uses, mix.PlanUses(request)) {
			t.Fatalf("request %s has two different plans", request.ID)
		}
		counts["requests"]++
		counts["resources"] += float64(max(1, request.Resources.Len()))
		counts["fleets"] += float64(min(1, request.Resources.Len()))
		counts["reviews"] += float64(len(mix.PlanReviews(request)))
		useCounts := map[string]int{}
		for _, use := range uses {
			useCounts[use.Resource]++
		}
		counts["revocations"] += float64(useCounts[""])
		for _, use := range uses {
			if use.IsRevocation {
				continue
			}
			counts["redemptions"]++
			counts["delay seconds"] += use.Delay.Seconds()
			if useCounts[use.Resource] > 1 {
				counts["second uses"] += 0.5
			}
			canBeDenied := useCounts[use.Resource]+useCounts[""] > 1 || request.ValiditySeconds > 0
			if use.Delay > mix.MaxDelay || !request.Covers(use.Resource) || canBeDenied && !use.IsContested {
				t.Fatalf("request %s has the use %+v among %+v", request.ID, use, uses)
			}
		}
	}
	for name, values := range map[string]struct{ actual, expected, tolerance float64 }{
		"redemptions a resource":   {counts["redemptions"] / counts["resources"], 0.91, 0.01},
		"fleets a request":         {counts["fleets"] / counts["requests"], 0.02, 0.004},
		"reviews a request":        {counts["reviews"] / counts["requests"], 0.06, 0.008},
		"revocations a request":    {counts["revocations"] / counts["requests"], 0.009, 0.003},
		"second uses a redemption": {counts["second uses"] / counts["redemptions"], 0.01, 0.003},
		"mean delay in seconds":    {counts["delay seconds"] / counts["redemptions"], 15, 0.5},
	} {
		if math.Abs(values.actual-values.expected) > values.tolerance {
			t.Errorf("%s is %v, expected %v ± %v", name, values.actual, values.expected, values.tolerance)
		}
	}
}

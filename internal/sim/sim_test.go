package sim

import (
	"context"
	"flag"
	"io"
	"reflect"
	"runtime"
	"testing"
	"time"
)

var seedCount = flag.Uint64("seeds", 240, "number of seeds that TestSeeds runs")

func TestSeeds(t *testing.T) {
	t.Parallel()
	count := *seedCount
	if testing.Short() {
		count /= 10
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	summary := Sweep(ctx, Config{}, count, runtime.GOMAXPROCS(0), func(result *Result) {
		if result.Violation != nil {
			t.Errorf("seed %d: %v\nreplay: go run ./cmd/bulwark-lab simulate --seed %[1]d --trace", result.Seed, result.Violation)
			cancel()
		}
	})
	if t.Failed() || count < 200 {
		return
	}
	// A simulator that no longer reaches these states would pass without testing them.
	counters := []Counter{
		CounterViewChange, CounterUncommittedBase, CounterCompetingBlocks, CounterRejoin, CounterConviction,
		CounterMembershipChange, CounterBulkSync, CounterSignatureLoss, CounterTwins, CounterScriptedByzantine,
		CounterInlineInput, CounterManifest, CounterForgedManifest, CounterFetchedBatch, CounterRepairedCut,
		CounterPreverifiedBlock, CounterResourceLimits,
	}
	for _, fault := range faults {
		counters = append(counters, Counter("fault_"+fault.name))
	}
	for _, counter := range counters {
		if summary.RunsReaching[counter] == 0 {
			t.Errorf("none of %d runs reached %s", count, counter)
		}
	}
}

func TestSeedsWithStalls(t *testing.T) {
	t.Parallel()
	count := *seedCount / 4
	if testing.Short() {
		count /= 4
	}
	summary := Sweep(t.Context(), Config{HasStalls: true}, max(count, 10), runtime.GOMAXPROCS(0), func(result *Result) {
		if result.Violation != nil {
			t.Errorf("seed %d: %v\nreplay: go run ./cmd/bulwark-lab simulate --stalls --seed %[1]d --trace", result.Seed, result.Violation)
		}
	})
	for _, fault := range stallFaults {
		if summary.RunsReaching[Counter("fault_"+fault.name)] == 0 {
			t.Errorf("none of %d runs had the fault %s", summary.RunCount, fault.name)
		}
	}
}

func TestSummaryNamesSlowestSeed(t *testing.T) {
	t.Parallel()
	summary := &Summary{RunCountByMembers: make(map[int]int)}
	for seed, healingTime := range []time.Duration{time.Second, 3 * time.Second, 2 * time.Second} {
		summary.add(&Result{Seed: uint64(seed), HealingTime: healingTime})
	}
	if summary.MaxHealingSeed != 1 || summary.MaxHealingSeconds != 3 {
		t.Errorf("the slowest is seed %d with %g s, expected seed 1 with 3 s", summary.MaxHealingSeed, summary.MaxHealingSeconds)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	var previousDigest uint32
	for seed := range uint64(8) {
		first, second := Run(Config{Seed: seed}), Run(Config{Seed: seed, Trace: io.Discard})
		if !reflect.DeepEqual(first, second) || first.Digest == previousDigest {
			t.Errorf("seed %d gave %+v and then %+v, after a seed with digest %d", seed, first, second, previousDigest)
		}
		previousDigest = first.Digest
	}
}

func TestCheckerFindsForkAboveFaultLimit(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 40
	for _, memberCount := range []int{4, 7, 31} {
		for seed := uint64(0); ; seed++ {
			violation := Run(Config{Seed: seed, MemberCount: memberCount, ExceedFaultLimit: true}).Violation
			if violation != nil && violation.Kind == ViolationFork {
				t.Logf("%d members, seed %d: %v", memberCount, seed, violation)
				break
			}
			if seed == maxSeedCount {
				t.Fatalf("%d members with f+1 Byzantine members did not fork in %d seeds", memberCount, maxSeedCount)
			}
		}
	}
}

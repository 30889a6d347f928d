package sim

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Summary aggregates the results of many runs.
type Summary struct {
	RunCount          int         `json:"run_count"`
	RunCountByMembers map[int]int `json:"run_count_by_members"`
	SimulatedSeconds  float64     `json:"simulated_seconds"`
	// MaxHealingSeconds is the longest Result.HealingTime, and MaxHealingSeed a seed that has it.
	MaxHealingSeconds float64 `json:"max_healing_seconds"`
	MaxHealingSeed    uint64  `json:"max_healing_seed"`
	// RunsReaching counts the runs with each event, and Totals the events.
	RunsReaching Coverage `json:"runs_reaching"`
	Totals       Coverage `json:"totals"`
	// FailedSeeds holds the seeds with each kind of violation.
	FailedSeeds map[ViolationKind][]uint64 `json:"failed_seeds"`
}

func (s *Summary) add(result *Result) {
	s.RunCount++
	s.RunCountByMembers[result.MemberCount]++
	s.SimulatedSeconds += result.SimulatedTime.Round(time.Second).Seconds()
	if seconds := result.HealingTime.Seconds(); seconds >= s.MaxHealingSeconds {
		s.MaxHealingSeconds, s.MaxHealingSeed = seconds, result.Seed
	}
	for counter, count := range result.Coverage {
		s.RunsReaching[counter]++
		s.Totals[counter] += count
	}
	if result.Violation != nil {
		s.FailedSeeds[result.Violation.Kind] = append(s.FailedSeeds[result.Violation.Kind], result.Seed)
	}
}

// Sweep runs seedCount seeds from first.Seed on workerCount goroutines, or until
// ctx ends. It calls report for each result, one call at a time.
func Sweep(ctx context.Context, first Config, seedCount uint64, workerCount int, report func(*Result)) *Summary {
	summary := &Summary{
		RunCountByMembers: make(map[int]int), RunsReaching: Coverage{}, Totals: Coverage{}, FailedSeeds: make(map[ViolationKind][]uint64),
	}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= seedCount && ctx.Err() == nil; number = startedCount.Add(1) {
				config := first
				config.Seed += number - 1
				result := Run(config)
				mutex.Lock()
				summary.add(&result)
				report(&result)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return summary
}

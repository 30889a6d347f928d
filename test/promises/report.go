package main

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

// report is the result of a run. README.md describes each check.
type report struct {
	check.Report
	// Counts tallies operations, faults, and log entries by kind and reason.
	Counts map[string]int `json:"counts"`
	// WaitMilliseconds has percentiles of the public client's submissions.
	WaitMilliseconds map[string]int64 `json:"wait_ms"`
	// BoundedWaitMilliseconds has those of the honest submissions to which P7 applies.
	BoundedWaitMilliseconds map[string]int64 `json:"bounded_wait_ms"`
	// LoadLagMilliseconds has those of record.LoadLags. High values mean that the waits include a lack of CPU on the load machine.
	LoadLagMilliseconds map[string]int64 `json:"load_lag_ms"`
	// AfterOverloadMilliseconds has the p99 after each overload, by the second of its end.
	AfterOverloadMilliseconds map[int]int64 `json:"p99_after_overload_ms"`
	// ExemptPeriods describes the periods with more than f faulty members.
	ExemptPeriods []string `json:"exempt_periods"`
	// SlowSeconds has, by the second of its submission, the longest wait in milliseconds that violated P7.
	SlowSeconds map[int]int64 `json:"slow_seconds,omitempty"`
	// SlowSecondLoadLags has record.LoadLags, in milliseconds, for the seconds of those waits.
	SlowSecondLoadLags map[int]int64 `json:"slow_second_load_lag_ms,omitempty"`
}

func newReport() *report {
	return &report{Counts: map[string]int{}, AfterOverloadMilliseconds: map[int]int64{}, SlowSeconds: map[int]int64{}, SlowSecondLoadLags: map[int]int64{}}
}

func (r *report) addTotals(recorded *record) {
	r.Counts["operations"], r.Counts["log entries"] = len(recorded.Operations), len(recorded.Log)
	for _, fault := range recorded.Faults {
		r.Counts["fault "+string(fault.Kind)]++
	}
	for _, events := range recorded.EventLogs {
		for _, event := range events[1:] {
			if event.Kind == faults.EventStart {
				r.Counts["restarts of a machine"]++
			}
		}
	}
	r.LoadLagMilliseconds = summarizeWaits(slices.Clone(recorded.LoadLags))
	var waits []time.Duration
	for _, o := range recorded.Operations {
		if o.Member == viaClient && !o.IsRead && !o.MustFail {
			waits = append(waits, o.EndedAt.Sub(o.SentAt))
		}
	}
	r.WaitMilliseconds = summarizeWaits(waits)
}

// summarizeWaits sorts waits, and returns its percentiles in milliseconds.
func summarizeWaits(waits []time.Duration) map[string]int64 {
	percentiles := map[string]int64{}
	if len(waits) == 0 {
		return percentiles
	}
	slices.Sort(waits)
	for name, percent := range map[string]int{"p50": 50, "p90": 90, "p99": 99, "max": 100} {
		percentiles[name] = waits[(len(waits)-1)*percent/100].Milliseconds()
	}
	return percentiles
}

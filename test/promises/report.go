package main

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab/check"
)

// report is the result of a run. docs/threat-model.md describes each check.
type report struct {
	check.Report
	// Counts tallies operations, faults, and log entries by kind and reason.
	Counts map[string]int `json:"counts"`
	// WaitMilliseconds has percentiles of the public client's submissions.
	WaitMilliseconds map[string]int64 `json:"wait_ms"`
	// BoundedWaitMilliseconds has those of the honest submissions to which P7 applies.
	BoundedWaitMilliseconds map[string]int64 `json:"bounded_wait_ms"`
	// SlowSeconds has, by the second of its submission, the longest wait in milliseconds that violated P7.
	SlowSeconds map[int]int64 `json:"slow_seconds,omitempty"`
}

func newReport() *report {
	return &report{Counts: map[string]int{}, SlowSeconds: map[int]int64{}}
}

func (r *report) addTotals(recorded *record) {
	r.Counts["operations"], r.Counts["log entries"] = len(recorded.Operations), len(recorded.Log)
	for _, fault := range recorded.Faults {
		r.Counts["fault "+string(fault.Kind)]++
	}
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

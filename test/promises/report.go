package main

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// maxExampleCount bounds the violations that are described for one check.
const maxExampleCount = 5

// checkResult counts the cases that one check examined, so that a check which saw none is visible.
type checkResult struct {
	CaseCount      int      `json:"case_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

// report is the result of a run. docs/threat-model.md describes each check.
type report struct {
	Checks         map[string]*checkResult `json:"checks"`
	ViolationCount int                     `json:"violation_count"`
	// Counts tallies operations, faults, and log entries by kind and reason.
	Counts map[string]int `json:"counts"`
	// WaitMilliseconds has percentiles of the public client's submissions.
	WaitMilliseconds map[string]int64 `json:"wait_ms"`
	// BoundedWaitMilliseconds has those of the honest submissions to which P7 applies.
	BoundedWaitMilliseconds map[string]int64 `json:"bounded_wait_ms"`
	// SlowSeconds has, by the second of its submission, the longest wait in milliseconds that violated P7.
	SlowSeconds map[int]int64 `json:"slow_seconds,omitempty"`

	mutex sync.Mutex
}

func newReport() *report {
	return &report{Checks: map[string]*checkResult{}, Counts: map[string]int{}, SlowSeconds: map[int]int64{}}
}

// expect counts one case of a check, and a violation unless it holds. It returns holds.
func (r *report) expect(check string, holds bool, format string, args ...any) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.Checks[check]
	if result == nil {
		result = new(checkResult)
		r.Checks[check] = result
	}
	result.CaseCount++
	if !holds {
		r.ViolationCount++
		if result.ViolationCount++; result.ViolationCount <= maxExampleCount {
			result.Examples = append(result.Examples, fmt.Sprintf(format, args...))
		}
	}
	return holds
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

package lab

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

const (
	// A failover is compared with the baselineSeconds that end detectionSeconds before the second of its view change.
	baselineSeconds, detectionSeconds = 10, 1
	// failoverSeconds bounds the search for its peaks.
	failoverSeconds = 10
	// normalSeconds is the number of consecutive seconds with a normal p99 that end a failover.
	normalSeconds = 3
)

// SecondSummary covers one second of a run on several machines.
type SecondSummary struct {
	// P50, P99 and Max are those of the honest requests on the side with a quorum that were scheduled in it.
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
	// SubmissionsPerRequest is as in PhaseSummary. AcceptedCount counts the connections that the members' machines accepted.
	SubmissionsPerRequest float64 `json:"submissions_per_request"`
	AcceptedCount         float64 `json:"accepted_connection_count"`
}

// FailoverSummary shows whether the clients turned a view change into a storm.
type FailoverSummary struct {
	// Before has the median of each figure, and Peak the highest.
	Before SecondSummary `json:"before"`
	Peak   SecondSummary `json:"peak"`
	// SlowSecondCount counts the seconds with a p99 of over twice that of Before, until it is normal again.
	SlowSecondCount int `json:"slow_second_count"`
}

// listSecondBoundaries returns the offsets of the load's whole seconds, and of the end of the last.
func (l *Load) listSecondBoundaries() (boundaries []time.Duration) {
	for offset := time.Duration(0); offset <= l.getDuration(); offset += time.Second {
		boundaries = append(boundaries, offset)
	}
	return boundaries
}

// summarizeSeconds returns one summary for each whole second of the load.
func (l *Load) summarizeSeconds(outputs MachineOutputs, cutOffs []cutOff, origin time.Time) []SecondSummary {
	seconds := make([]SecondSummary, l.getDuration()/time.Second)
	groupBySecond := func(records []*record.Record) [][]*record.Record {
		groups := make([][]*record.Record, len(seconds))
		for _, current := range records {
			if offset := current.Scheduled.Sub(certificate.TimestampOf(origin)); offset >= 0 && int(offset/time.Second) < len(groups) {
				groups[offset/time.Second] = append(groups[offset/time.Second], current)
			}
		}
		return groups
	}
	honest := record.SelectClasses(l.RemoveFloodingPrincipals(outputs.Records), record.Normal, record.Urgent)
	served := groupBySecond(record.Select(honest, func(call *record.Record) bool { return !isCutOff(call, cutOffs) }))
	for index, all := range groupBySecond(outputs.Records) {
		statistics := record.Summarize(served[index], time.Second)
		second := SecondSummary{P50: statistics.P50, P99: statistics.P99, Max: statistics.Max}
		var phase PhaseSummary
		for _, machine := range outputs.Members {
			if index < len(machine.Seconds) {
				phase.Machines = append(phase.Machines, machine.Seconds[index])
				second.AcceptedCount += float64(machine.Seconds[index].AcceptedCount)
			}
		}
		second.SubmissionsPerRequest = roundHundredths(float64(phase.CountSubmissions()) / float64(max(len(all), 1)))
		seconds[index] = second
	}
	return seconds
}

// summarizeFailover returns nil if seconds has none before the view change at offsetSeconds, or none after it.
func summarizeFailover(seconds []SecondSummary, offsetSeconds float64) *FailoverSummary {
	first := int(offsetSeconds) - detectionSeconds
	if first < 1 || first >= len(seconds) {
		return nil
	}
	after := seconds[first:]
	summary := &FailoverSummary{
		Before: combineSeconds(seconds[max(0, first-baselineSeconds):first], func(sorted []float64) float64 { return sorted[len(sorted)/2] }),
		Peak:   combineSeconds(after[:min(len(after), failoverSeconds)], slices.Max),
	}
	normalCount := 0
	for _, second := range after {
		normalCount++
		if second.P99 > normalFactor*summary.Before.P99 {
			normalCount = 0
			summary.SlowSecondCount++
		}
		if normalCount == normalSeconds {
			break
		}
	}
	return summary
}

// combineSeconds applies selectValue to the sorted values of each figure.
func combineSeconds(seconds []SecondSummary, selectValue func(sorted []float64) float64) (combined SecondSummary) {
	listFigures := func(s *SecondSummary) []*float64 {
		return []*float64{&s.P50, &s.P99, &s.Max, &s.SubmissionsPerRequest, &s.AcceptedCount}
	}
	for figureIndex, figure := range listFigures(&combined) {
		var values []float64
		for index := range seconds {
			values = append(values, *listFigures(&seconds[index])[figureIndex])
		}
		slices.Sort(values)
		*figure = selectValue(values)
	}
	return combined
}

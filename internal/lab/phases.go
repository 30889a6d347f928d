package lab

import (
	"context"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
)

// PhaseSummary covers a period in which the rate and the faults do not change.
// Its statistics are those of the requests scheduled in it, without the principals that a flood singles out.
type PhaseSummary struct {
	StartSeconds float64       `json:"start_s"`
	EndSeconds   float64       `json:"end_s"`
	Faults       []faults.Kind `json:"faults,omitempty"`
	record.Statistics
	Sites map[string]record.Statistics `json:"sites"`
	// WorstSiteP99 is the highest p99 of Sites.
	WorstSiteP99 float64 `json:"worst_site_p99_ms"`
	// Redeem covers the valid redemptions that were scheduled in the phase.
	Redeem record.Statistics `json:"redeem,omitzero"`
	// CertificateRate counts the certificates that arrived in the phase, whenever their requests were sent.
	CertificateRate float64 `json:"certificates_per_second"`
	// SubmissionsPerRequest is what the members received, divided by the requests of all clients, floods included.
	SubmissionsPerRequest float64 `json:"submissions_per_request"`
	ViewChangeCount       int     `json:"view_change_count"`
	// Machines has the usage of each machine that runs members.
	Machines []harness.MachineUsage `json:"machines,omitempty"`
}

// phaseMeasurements is what the member machines saw during the phases.
type phaseMeasurements struct {
	// usage is indexed by machine and phase.
	usage       [][]harness.MachineUsage
	viewChanges []harness.ViewChange
}

// ListBoundaries returns the sorted offsets at which the load starts or ends, or its rate or the faults change.
func (l *Load) ListBoundaries() []time.Duration {
	duration := l.getDuration()
	boundaries := []time.Duration{0, duration}
	for index, offset := 0, time.Duration(0); offset < duration && len(l.Phases) > 0; index++ {
		offset += l.Phases[index%len(l.Phases)].Duration
		boundaries = append(boundaries, min(offset, duration))
	}
	for _, fault := range l.Faults {
		boundaries = append(boundaries, min(fault.Start(), duration), min(fault.End(), duration))
	}
	slices.Sort(boundaries)
	return slices.Compact(boundaries)
}

// listFloodingPrincipals returns the principals that a request flood names. Members limit all their requests.
func listFloodingPrincipals(schedule []faults.Fault) map[string]bool {
	isFlooding := map[string]bool{}
	for _, fault := range schedule {
		if fault.Kind != faults.RequestFlood {
			continue
		}
		isFlooding[fault.Principal] = true
		for _, principal := range workload.GetPopulation().Principals[workload.PrincipalCount-fault.PrincipalCount:] {
			isFlooding[principal.Name] = true
		}
	}
	return isFlooding
}

// RemoveFloodingPrincipals returns the records of the principals that no request flood names.
func (l *Load) RemoveFloodingPrincipals(records []*record.Record) []*record.Record {
	isFlooding := listFloodingPrincipals(l.Faults)
	return record.Select(records, func(r *record.Record) bool { return !isFlooding[r.Principal] })
}

// summarizePhases takes the records of every class.
func (l *Load) summarizePhases(all []*record.Record, origin time.Time, measurements phaseMeasurements) (phases []PhaseSummary) {
	honest := record.Deduplicate(record.SelectClasses(l.RemoveFloodingPrincipals(all), record.Normal, record.Urgent))
	redemptions := record.SelectClasses(all, record.Redeem)
	boundaries := l.ListBoundaries()
	for index, start := range boundaries[:len(boundaries)-1] {
		end := boundaries[index+1]
		startTime, endTime := certificate.TimestampOf(origin.Add(start)), certificate.TimestampOf(origin.Add(end))
		phase := summarizePhase(honest, startTime, endTime)
		phase.StartSeconds, phase.EndSeconds = start.Seconds(), end.Seconds()
		phase.Redeem = record.Summarize(record.SelectWindow(redemptions, startTime, endTime), end-start)
		for _, fault := range l.Faults {
			if fault.Start() <= start && fault.End() >= end && !slices.Contains(phase.Faults, fault.Kind) {
				phase.Faults = append(phase.Faults, fault.Kind)
			}
		}
		for _, change := range measurements.viewChanges {
			if offset := change.Time.Sub(origin); offset >= start && offset < end {
				phase.ViewChangeCount++
			}
		}
		for _, machine := range measurements.usage {
			phase.Machines = append(phase.Machines, machine[index])
		}
		if requestCount := len(record.SelectWindow(all, startTime, endTime)); requestCount > 0 {
			phase.SubmissionsPerRequest = roundHundredths(float64(phase.CountSubmissions()) / float64(requestCount))
		}
		phases = append(phases, phase)
	}
	return phases
}

// summarizePhase computes what the clients saw from start until before end.
func summarizePhase(records []*record.Record, start, end certificate.Timestamp) PhaseSummary {
	duration := end.Sub(start)
	scheduled := record.SelectWindow(records, start, end)
	phase := PhaseSummary{Statistics: record.Summarize(scheduled, duration), Sites: summarizeSites(scheduled, duration)}
	for _, site := range phase.Sites {
		phase.WorstSiteP99 = max(phase.WorstSiteP99, site.P99)
	}
	arrived := record.Select(records, func(r *record.Record) bool { return r.IsCertified() && r.Completed >= start && r.Completed < end })
	phase.CertificateRate = roundHundredths(float64(len(arrived)) / duration.Seconds())
	return phase
}

// CountSubmissions returns the number of submissions that all members received in the phase.
func (p *PhaseSummary) CountSubmissions() (submissionCount int) {
	for _, machine := range p.Machines {
		for _, member := range machine.Members {
			submissionCount += member.SubmissionCount
		}
	}
	return submissionCount
}

// startPhaseMeasurement samples the members during the load, if the options ask for phases.
// The result waits for the last sample.
func (e *experiment) startPhaseMeasurement(ctx context.Context) (waitForSamples func()) {
	if !e.options.MeasuresPhases {
		return func() {}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		// It fails only if ctx ends, which also fails the run.
		e.phaseUsage, _ = e.members.MeasurePhases(ctx, "phases", e.origin, e.ListBoundaries(), e.Faults)
	}()
	return func() { <-done }
}

func (e *experiment) addPhases(summary *Summary, records []*record.Record) {
	if e.phaseUsage != nil {
		summary.Phases = e.summarizePhases(records, e.origin, phaseMeasurements{[][]harness.MachineUsage{e.phaseUsage}, e.members.ListViewChanges()})
	}
}

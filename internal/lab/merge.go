package lab

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// runValidity checks that the machines carried out the run as it was planned.
const runValidity check.Name = "invalid run"

// maxClockOffset is the difference between two machines' clocks that the check of P4 allows.
const maxClockOffset = 100 * time.Millisecond

// MergeReports summarizes a run of load on several machines that started at origin, and checks the records
// of all clients against each other and against the members' reports. It omits the violations that the machines found themselves.
func MergeReports(membership *certificate.Membership, load *Load, origin time.Time, members []*MemberReport, records []*record.Record) (*Summary, error) {
	for _, machine := range members {
		if phaseCount := len(load.listBoundaries()) - 1; len(machine.Phases) != phaseCount || len(machine.Injections) != len(load.Faults) {
			return nil, fmt.Errorf("the report of members %v has %d phases and %d faults, expected %d and %d",
				machine.IDs, len(machine.Phases), len(machine.Injections), phaseCount, len(load.Faults))
		}
	}
	var report check.Report
	check.History(records, &report)
	checkRoots(members, records, &report)
	injections := mergeInjections(load.Faults, members, &report)
	check.Outages(records, membership, slices.DeleteFunc(slices.Clone(injections), func(injection *faults.Injection) bool { return injection == nil }), &report)

	summary := buildSummary(records, origin, load.getDuration(), load.Faults, injections)
	measurements := phaseMeasurements{viewChanges: mergeViewChanges(members, origin)}
	var ledger check.Ledger
	var equivocators []certificate.MemberID
	var stageSamples []string
	for _, machine := range members {
		stageSamples = append(stageSamples, machine.StageSamples...)
		measurements.usage = append(measurements.usage, machine.Phases)
		summary.MemberCount += len(machine.IDs)
		summary.MaxMemberRSSBytes = max(summary.MaxMemberRSSBytes, machine.PeakRSSBytes)
		for _, id := range machine.Equivocators {
			equivocators = append(equivocators, certificate.MemberID(id))
		}
		// The logs are prefixes of one another, so the longest list contains the others.
		if len(machine.Convictions) > len(ledger.Convictions) {
			ledger.Convictions = machine.Convictions
		}
		ledger.RejoinCount = max(ledger.RejoinCount, machine.RejoinCount)
	}
	ledger.CheckConvictions(equivocators, true, &report)
	summary.addLedger(&ledger, records)
	summary.MemberStages = summarizeStages(stageSamples)
	summary.Phases = load.summarizePhases(records, origin, measurements)
	for _, phase := range summary.Phases {
		for _, machine := range phase.Machines {
			summary.MemberCPUSeconds += machine.MemberCores * (phase.EndSeconds - phase.StartSeconds)
		}
	}
	summary.MemberCPUSeconds = roundHundredths(summary.MemberCPUSeconds)
	summary.ViewChangeCount, summary.Violations = Count(len(measurements.viewChanges)), report.ListViolations()
	return summary, nil
}

// checkRoots checks that all logs agree, and that each has every certified root. A load machine
// has verified the proof from each certified entry to its root, so those entries are then at their indexes.
func checkRoots(members []*MemberReport, records []*record.Record, report *check.Report) {
	certifiedRoots := map[uint64]certificate.Hash{}
	for _, current := range records {
		if current.IsCertified() {
			certifiedRoots[current.LogSize] = current.Root
		}
	}
	storedRoots := map[uint64]certificate.Hash{}
	for _, machine := range members {
		for logSize, root := range machine.Roots {
			other, isKnown := storedRoots[logSize]
			report.Expect(check.EqualLogs, !isKnown || root == other, "members %v have another root at size %d than an earlier machine", machine.IDs, logSize)
			if !isKnown {
				storedRoots[logSize] = root
			}
		}
		for _, logSize := range slices.Sorted(maps.Keys(certifiedRoots)) {
			root, isStored := machine.Roots[logSize]
			if !report.Expect(check.Durability, isStored, "members %v lack the certified log of size %d", machine.IDs, logSize) ||
				!report.Expect(check.SignedRoot, root == certifiedRoots[logSize], "the certified root at size %d is not that of members %v", logSize, machine.IDs) {
				break
			}
		}
	}
}

// mergeInjections returns, parallel to schedule, the time for which each fault was in force on all machines.
func mergeInjections(schedule []faults.Fault, members []*MemberReport, report *check.Report) []*faults.Injection {
	injections := make([]*faults.Injection, len(schedule))
	for index, fault := range schedule {
		var merged *faults.Injection
		for _, machine := range members {
			local := machine.Injections[index]
			if local == nil {
				continue
			}
			if merged == nil {
				merged = new(*local)
			}
			// Each machine asks its own members who leads.
			report.Expect(runValidity, slices.Equal(local.Members, merged.Members), "the machines disagree whether the %s at %v s hit members %v or %v",
				fault.Kind, fault.StartSeconds, faults.ConvertIDs(merged.Members), faults.ConvertIDs(local.Members))
			if local.Began.After(merged.Began) {
				merged.Began = local.Began
			}
			if local.Ended.Before(merged.Ended) {
				merged.Ended = local.Ended
			}
		}
		report.Expect(runValidity, merged != nil || fault.Kind.IsClientFlood(), "no machine started the %s at %v s", fault.Kind, fault.StartSeconds)
		if merged != nil {
			merged.Began, merged.Ended = merged.Began.Add(maxClockOffset), merged.Ended.Add(-maxClockOffset)
			injections[index] = merged
		}
	}
	return injections
}

// mergeViewChanges returns each view that was first reported after origin, with the time of that report.
func mergeViewChanges(members []*MemberReport, origin time.Time) []harness.ViewChange {
	earliest := map[[2]uint64]harness.ViewChange{}
	for _, machine := range members {
		for _, change := range machine.ViewChanges {
			key := [2]uint64{change.Epoch, change.View}
			if other, isKnown := earliest[key]; !isKnown || change.Time.Before(other.Time) {
				earliest[key] = change
			}
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(earliest)), func(change harness.ViewChange) bool { return change.Time.Before(origin) })
}

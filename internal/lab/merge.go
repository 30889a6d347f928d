package lab

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/auditor"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// runValidity checks that the machines carried out the run as it was planned.
const runValidity check.Name = "invalid run"

// maxClockOffset is the difference between two machines' clocks that the check of P4 allows.
const maxClockOffset = 100 * time.Millisecond

// MachineOutputs is what the machines of one run recorded.
type MachineOutputs struct {
	Members    []*MemberReport
	Records    []*record.Record
	AuditCalls []auditor.Call
	// KeptLogs, if set, is checked against every record, and against what the auditors verified.
	KeptLogs *StoredLogs
}

// MergeReports summarizes a run of load on several machines that started at origin, and checks the records
// of all clients against each other and against the members' reports. It omits the violations that the machines found themselves.
func MergeReports(ctx context.Context, membership *certificate.Membership, load *Load, origin time.Time, outputs MachineOutputs) (*Summary, error) {
	members, records := outputs.Members, outputs.Records
	for _, machine := range members {
		if phaseCount := len(load.ListBoundaries()) - 1; len(machine.Phases) != phaseCount || len(machine.Injections) != len(load.Faults) {
			return nil, fmt.Errorf("the report of members %v has %d phases and %d faults, expected %d and %d",
				machine.IDs, len(machine.Phases), len(machine.Injections), phaseCount, len(load.Faults))
		}
	}
	var report check.Report
	check.History(records, &report)
	checkRoots(members, records, &report)
	injections := mergeInjections(load.Faults, members, &report)
	if err := addExternalInjections(injections, load.Faults, membership, origin); err != nil {
		return nil, err
	}
	checkRestarts(members, injections, &report)
	check.Outages(records, membership, slices.DeleteFunc(slices.Clone(injections), func(injection *faults.Injection) bool { return injection == nil }), &report)

	summary := buildSummary(records, origin, load.getDuration(), load.Faults, injections)
	measurements := phaseMeasurements{viewChanges: mergeViewChanges(members, origin)}
	var ledger check.Ledger
	var equivocators []certificate.MemberID
	var stageSamples []string
	for _, machine := range members {
		stageSamples = append(stageSamples, machine.StageSamples...)
		measurements.usage = append(measurements.usage, machine.Phases)
		summary.Restarts = append(summary.Restarts, machine.Restarts...)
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
	if outputs.KeptLogs != nil {
		if err := outputs.checkKeptLogs(ctx, summary, &report); err != nil {
			return nil, err
		}
	}
	cutOffs := listCutOffs(injections, membership, origin)
	summary.QuorumSide, summary.Seconds = summarizeQuorumSide(outputs, cutOffs, load), load.summarizeSeconds(outputs, cutOffs, origin)
	summary.ViewChanges = explainViewChanges(measurements.viewChanges, members, injections, origin)
	for index, change := range summary.ViewChanges {
		summary.ViewChanges[index].Failover = summarizeFailover(summary.Seconds, change.Seconds)
	}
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

func (o *MachineOutputs) checkKeptLogs(ctx context.Context, summary *Summary, report *check.Report) error {
	ledger, err := checkLogs(ctx, *o.KeptLogs, o.Records, summary, report)
	if err != nil {
		return err
	}
	for _, call := range o.AuditCalls {
		report.Expect(check.SignedRoot, call.Error != "" || ledger.HasRoot(call.LogSize, call.Root),
			"an auditor's %s at site %q verified a root at size %d that is not that of the logs", call.Job, call.Site, call.LogSize)
	}
	summary.CheckedEntryCount = ledger.Size
	return nil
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
		report.Expect(runValidity, merged != nil || fault.Kind.IsClientFlood() || fault.IsExternal() && !fault.Target.DependsOnLeader(),
			"no machine started the %s at %v s", fault.Kind, fault.StartSeconds)
		if merged != nil {
			merged.Began, merged.Ended = merged.Began.Add(maxClockOffset), merged.Ended.Add(-maxClockOffset)
			injections[index] = merged
		}
	}
	return injections
}

// addExternalInjections sets the injection of each external fault of schedule to the time for which it must have been in force.
func addExternalInjections(injections []*faults.Injection, schedule []faults.Fault, membership *certificate.Membership, origin time.Time) error {
	for index, fault := range schedule {
		if !fault.IsExternal() {
			continue
		}
		ids, err := fault.Resolve(membership.Members())
		if err != nil {
			return err
		}
		if resolved := injections[index]; resolved != nil { // the members have recorded who led
			ids = resolved.Members
		}
		injections[index] = &faults.Injection{
			Fault: fault, Members: ids, Began: origin.Add(fault.Start() + fault.ExternalDelay()), Ended: origin.Add(fault.End() - maxClockOffset),
		}
	}
	return nil
}

// checkRestarts checks that exactly the machines of an external power loss have restarted.
func checkRestarts(members []*MemberReport, injections []*faults.Injection, report *check.Report) {
	for _, machine := range members {
		isHit := slices.ContainsFunc(injections, func(injection *faults.Injection) bool {
			return injection != nil && injection.IsExternal() && injection.Kind == faults.PowerLoss &&
				slices.ContainsFunc(injection.Members, func(id certificate.MemberID) bool { return slices.Contains(machine.IDs, int(id)) })
		})
		report.Expect(runValidity, isHit || !machine.IsResumed, "the machine of members %v restarted outside the schedule", machine.IDs)
		report.Expect(runValidity, !isHit || machine.IsResumed, "the machine of members %v did not lose its power", machine.IDs)
	}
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

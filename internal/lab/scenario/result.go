package scenario

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/auditor"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// Result is one run of a scenario. In JSON, the keys of Summary are at the top level.
type Result struct {
	Scenario string   `json:"scenario"`
	Settings Settings `json:"settings"`
	// Start is set, and MachineCount is above 1, for a run on several machines.
	Start        time.Time `json:"start,omitzero"`
	MachineCount int       `json:"machine_count"`
	// Label tells the builds of a comparison apart.
	Label string `json:"label,omitzero"`
	*lab.Summary
	// Targets is empty for a rehearsal.
	Targets []TargetResult `json:"targets"`
}

func (s *Scenario) buildResult(settings Settings, machineCount int, summary *lab.Summary) *Result {
	result := &Result{Scenario: s.Name, Settings: settings, MachineCount: machineCount, Summary: summary, Targets: []TargetResult{}}
	if settings.isFullSize(s.IsLight) {
		result.Targets = evaluateTargets(s.Targets, summary, machineCount)
	}
	return result
}

// ListFailures returns the violations and the missed targets.
func (r *Result) ListFailures() []string {
	failures := slices.Clone(r.Violations)
	for _, target := range r.Targets {
		if !target.IsMet {
			failures = append(failures, fmt.Sprintf("missed the target that %s: %v against %v", target.Target, restoreInfinity(target.Actual), target.Limit))
		}
	}
	return failures
}

// restoreInfinity undoes the encoding of a failed request's wait.
func restoreInfinity(milliseconds float64) float64 {
	if milliseconds == record.InfiniteMilliseconds {
		return math.Inf(1)
	}
	return milliseconds
}

// WriteText writes a table of the phases for a terminal.
func (r *Result) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s (members: %d, machines: %d) %s\n", r.Scenario, r.Settings.MemberCount, r.MachineCount, r.Label)
	fmt.Fprintln(table, "seconds\toffered\tfailed\tcertificates/s\tp50 ms\tworst p99 ms\tmax ms\tviews\tsubmissions\tcores\tmax cores\tmax MB/s\tmax stolen\tfaults; complaints")
	for _, phase := range r.Phases {
		var cores, maxCores, maxMegabytes, maxStolenCores float64
		complaints := map[string]int{}
		for _, machine := range phase.Machines {
			cores += machine.MemberCores
			maxStolenCores = max(maxStolenCores, machine.StolenCores)
			for _, member := range machine.Members {
				maxCores, maxMegabytes = max(maxCores, member.Cores), max(maxMegabytes, member.SentMegabytes)
			}
			for cause, count := range machine.Complaints {
				complaints[cause] += count
			}
		}
		fmt.Fprintf(table, "%v-%v\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%d\t%.2f\t%.1f\t%.2f\t%.1f\t%.2f\t", phase.StartSeconds, phase.EndSeconds,
			phase.OfferedCount, phase.FailedCount, phase.CertificateRate, restoreInfinity(phase.P50), restoreInfinity(phase.WorstSiteP99), restoreInfinity(phase.Max),
			phase.ViewChangeCount, phase.SubmissionsPerRequest, cores, maxCores, maxMegabytes, maxStolenCores)
		for _, kind := range phase.Faults {
			fmt.Fprintf(table, "%s ", kind)
		}
		for _, cause := range slices.Sorted(maps.Keys(complaints)) {
			fmt.Fprintf(table, "%d×%q ", complaints[cause], cause)
		}
		fmt.Fprintln(table)
	}
	r.WriteStages(table)
	fmt.Fprintf(table, "The waits include the lab's own delay, whose p99 was %.0f ms on the worst load machine.\n", r.DispatchP99)
	if r.Redeem != nil {
		fmt.Fprintf(table, "%d of %d redemptions failed; p99 %.0f ms.\n", r.Redeem.FailedCount, r.Redeem.OfferedCount, restoreInfinity(r.Redeem.P99))
	}
	r.writeMachineFindings(table)
	failures := r.ListFailures()
	for _, failure := range failures {
		fmt.Fprintf(table, "Failed: %q\n", failure)
	}
	if len(failures) == 0 {
		fmt.Fprintf(table, "No violation; %d targets met.\n", len(r.Targets))
	}
	fmt.Fprintln(table)
	return table.Flush()
}

// writeMachineFindings writes what only a run on several machines measures.
func (r *Result) writeMachineFindings(table io.Writer) {
	if r.QuorumSide == nil {
		return
	}
	fmt.Fprintf(table, "Calls on the side with a quorum, without %d others:\n", r.QuorumSide.OmittedCount)
	fmt.Fprintln(table, "call\tcount\tfailed\tp50 ms\tp99 ms\tmax ms\tfirst error")
	for _, byKind := range []map[string]record.Statistics{r.QuorumSide.Calls, r.QuorumSide.Audit} {
		for _, kind := range slices.Sorted(maps.Keys(byKind)) {
			calls := byKind[kind]
			fmt.Fprintf(table, "%s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.200q\n", kind, calls.OfferedCount, calls.FailedCount,
				restoreInfinity(calls.P50), restoreInfinity(calls.P99), restoreInfinity(calls.Max), r.QuorumSide.Errors[kind])
		}
	}
	for _, change := range r.ViewChanges {
		fmt.Fprintf(table, "At %v s, view %d of epoch %d replaced member %d (%s).\n", change.Seconds, change.View, change.Epoch, change.ReplacedLeader, cmp.Or(change.Fault, "no fault"))
		if failover := change.Failover; failover != nil {
			fmt.Fprintf(table, "  The longest wait was %.0f ms, and the p99 was over twice its earlier %.0f ms in %d seconds. "+
				"Submissions a request rose from %.2f to %.2f, and connections a second from %.0f to %.0f.\n",
				restoreInfinity(failover.Peak.Max), restoreInfinity(failover.Before.P99), failover.SlowSecondCount,
				failover.Before.SubmissionsPerRequest, failover.Peak.SubmissionsPerRequest, failover.Before.AcceptedCount, failover.Peak.AcceptedCount)
		}
	}
	for _, restart := range r.Restarts {
		fmt.Fprintf(table, "At %v s, member %d started. It voted after %v s, and had the whole log after %v s.\n",
			restart.StartSeconds, restart.ID, cmp.Or(restart.VotingSeconds, math.Inf(1)), cmp.Or(restart.CompleteSeconds, math.Inf(1)))
	}
	if r.CheckedEntryCount > 0 {
		fmt.Fprintf(table, "Every call was checked against a log of %d entries.\n", r.CheckedEntryCount)
	}
}

// FormatLine returns the machine's main figures of each phase, and its failures.
func (p *Part) FormatLine() string {
	line := strings.TrimSpace(p.Scenario+" "+p.Label) + ":"
	if p.Members != nil {
		line += fmt.Sprintf(" %d view changes; cores/stolen/MB a second", len(p.Members.ViewChanges))
		for _, phase := range p.Members.Phases {
			line += fmt.Sprintf(" %.2f/%.2f/%.1f", phase.MemberCores, phase.StolenCores, phase.SentMegabytes)
		}
	}
	if p.Load != nil {
		line += " p50/p99/max ms"
		for _, phase := range p.Load.Phases {
			line += fmt.Sprintf(" %.0f/%.0f/%.0f", restoreInfinity(phase.P50), restoreInfinity(phase.WorstSiteP99), restoreInfinity(phase.Max))
			if phase.FailedCount > 0 {
				line += fmt.Sprintf("(%d of %d failed)", phase.FailedCount, phase.OfferedCount)
			}
		}
	}
	if p.Audit != nil {
		failed := slices.DeleteFunc(slices.Clone(p.Audit), func(call auditor.Call) bool { return call.Error == "" })
		line += fmt.Sprintf(" %d of %d audit commands failed", len(failed), len(p.Audit))
	}
	for _, failure := range p.ListFailures() {
		line += fmt.Sprintf(" %q", failure)
	}
	return line
}

package lab

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// QuorumSideSummary covers the calls of honest clients, without those that overlap a time in which their site was cut off from the quorum.
type QuorumSideSummary struct {
	// Calls is indexed by "request", or by the class of a record.
	Calls map[string]record.Statistics `json:"calls"`
	// Audit is indexed by auditor.Job. A command that exited 0 counts as certified.
	Audit map[string]record.Statistics `json:"audit,omitempty"`
	// OmittedCount is the number of calls that overlap a cut-off.
	OmittedCount int `json:"omitted_count"`
	// Errors has the first error of each kind of call.
	Errors map[string]string `json:"errors,omitempty"`
}

// cutOff is the longest time for which the clients of a site may have reached no quorum.
type cutOff struct {
	site       string
	start, end certificate.Timestamp
}

func listCutOffs(injections []*faults.Injection, membership *certificate.Membership, origin time.Time) (cutOffs []cutOff) {
	for _, injection := range injections {
		if injection == nil || injection.Kind != faults.Partition || !injection.WithClients {
			continue
		}
		start, end := origin.Add(injection.Start()-maxClockOffset), origin.Add(injection.End()+injection.ExternalDelay()+maxClockOffset)
		for _, site := range injection.ListSites(membership) {
			cutOffs = append(cutOffs, cutOff{site, certificate.TimestampOf(start), certificate.TimestampOf(end)})
		}
	}
	return cutOffs
}

func isCutOff(call *record.Record, cutOffs []cutOff) bool {
	return slices.ContainsFunc(cutOffs, func(c cutOff) bool { return c.site == call.Site && call.Completed > c.start && call.Scheduled < c.end })
}

func summarizeQuorumSide(outputs MachineOutputs, cutOffs []cutOff, load *Load) *QuorumSideSummary {
	summary := &QuorumSideSummary{Errors: map[string]string{}}
	addCall := func(byKind map[string][]*record.Record, kind string, call *record.Record) {
		if isCutOff(call, cutOffs) {
			summary.OmittedCount++
			return
		}
		byKind[kind] = append(byKind[kind], call)
		if !call.IsAnswered() && summary.Errors[kind] == "" {
			summary.Errors[kind] = cmp.Or(call.Error, string(call.Outcome))
		}
	}
	summarizeKinds := func(byKind map[string][]*record.Record) map[string]record.Statistics {
		statistics := map[string]record.Statistics{}
		for kind, calls := range byKind {
			statistics[kind] = record.Summarize(calls, load.getDuration())
		}
		return statistics
	}
	isFlooding := listFloodingPrincipals(load.Faults)
	calls, audit := map[string][]*record.Record{}, map[string][]*record.Record{}
	for _, call := range record.SelectClasses(outputs.Records, record.Normal, record.Urgent, record.Review, record.Reviewed, record.Redeem, record.Revoke) {
		if !isFlooding[call.Principal] {
			addCall(calls, cmp.Or(string(call.Class), "request"), call)
		}
	}
	for _, call := range outputs.AuditCalls {
		converted := &record.Record{Site: call.Site, Scheduled: call.Started, Completed: call.Completed, Outcome: record.Accepted, Error: call.Error}
		if call.Error != "" {
			converted.Outcome = record.Unknown
		}
		addCall(audit, string(call.Job), converted)
	}
	summary.Calls, summary.Audit = summarizeKinds(calls), summarizeKinds(audit)
	return summary
}

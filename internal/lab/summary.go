package lab

import (
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

const (
	faultWindowLength = 10 * time.Second
	// settlingTime is what the council gets to react to the start or the end of a fault.
	settlingTime = 2 * time.Second
	// Latency is normal in a recoveryInterval whose p99 is within normalFactor of that before the fault.
	recoveryInterval = 500 * time.Millisecond
	normalFactor     = 2
)

// Summary is the result of a run. A figure that the run could not measure is null or absent in JSON.
//
//   - offered_count, certified_count and failed_count leave out floods, retries, reviews and uses. A denial counts as certified.
//   - certified_per_second is over the duration, or until the last certificate if that is later.
//   - In p50_ms, p99_ms, p999_ms and max_ms a failed request is an infinite wait, written as 1000000000.
//   - sites, urgent, cold and flood have those keys by site, for urgent requests, for new clients and for floods.
//   - phases, in the run of a scenario, has a PhaseSummary for each period with one rate and one set of faults.
//   - redeem, in a run with redemptions, is a RedeemSummary.
//   - member_stages has a StageSummary for each stage of a request at the member that answered it. It is absent with --council.
//   - longest_gap_ms is the longest time in which a request waited and no client got a certificate.
//   - view_change_count counts the views whose new-view message reached a member. With --council it is
//     the increase that f + 1 members report.
//   - member_cpu_seconds includes the WAN emulation, and inter_site_bytes counts TLS bytes during the load.
//   - disk_bytes_per_entry is one member's sealed frames and indexes, divided by the requests in the log, reviews and uses included.
//   - quorum_side, view_changes, seconds and restarts are measured on several machines. checked_entry_count is the size of a log that was checked against every call.
//   - violations has at most 10 for each promise, and a count of the rest.
type Summary struct {
	record.Statistics
	// Origin is the start of the load.
	Origin       time.Time                    `json:"-"`
	DeniedCount  int                          `json:"denied_count"`
	Sites        map[string]record.Statistics `json:"sites"`
	FaultWindows []FaultWindow                `json:"fault_windows"`
	Phases       []PhaseSummary               `json:"phases,omitzero"`
	Urgent       record.Statistics            `json:"urgent,omitzero"`
	Flood        record.Statistics            `json:"flood,omitzero"`
	Cold         record.Statistics            `json:"cold,omitzero"`
	Redeem       *RedeemSummary               `json:"redeem,omitzero"`
	MemberStages map[string]StageSummary      `json:"member_stages,omitempty"`
	RetryCount   int                          `json:"retry_count"`

	QuorumSide        *QuorumSideSummary  `json:"quorum_side,omitzero"`
	ViewChanges       []ViewChangeSummary `json:"view_changes,omitzero"`
	Seconds           []SecondSummary     `json:"seconds,omitzero"`
	Restarts          []*harness.Restart  `json:"restarts,omitzero"`
	CheckedEntryCount uint64              `json:"checked_entry_count,omitzero"`

	// P99BySecond is indexed by the second in which requests were scheduled.
	P99BySecond []float64 `json:"p99_ms_by_second"`
	// DispatchP99 is the p99 of the lab's own delay before it sent a request, on the load machine where that is highest.
	DispatchP99       float64  `json:"dispatch_p99_ms"`
	LongestGap        float64  `json:"longest_gap_ms"`
	Capacity          float64  `json:"capacity_per_second,omitzero"`
	MemberCount       int      `json:"member_count,omitzero"`
	ViewChangeCount   Count    `json:"view_change_count"`
	EvidenceCount     Count    `json:"evidence_count"`
	RejoinCount       Count    `json:"rejoin_count"`
	MemberCPUSeconds  float64  `json:"member_cpu_seconds,omitzero"`
	LoadCPUSeconds    float64  `json:"load_cpu_seconds,omitzero"`
	MaxMemberRSSBytes int64    `json:"max_member_rss_bytes,omitzero"`
	InterSiteBytes    Count    `json:"inter_site_bytes"`
	DiskBytesPerEntry float64  `json:"disk_bytes_per_entry,omitzero"`
	HaltReason        string   `json:"halt_reason,omitzero"`
	Violations        []string `json:"violations"`
}

// FaultWindow covers the requests scheduled in the 10 s from the start of a fault.
type FaultWindow struct {
	faults.Fault
	record.Statistics
	Members []int `json:"members,omitzero"`
	// Redeem covers the valid redemptions that were scheduled in the same 10 s.
	Redeem record.Statistics `json:"redeem,omitzero"`
	// Before covers the 10 s before the fault.
	Before record.Statistics `json:"before,omitzero"`
	// Settled starts settlingTime after the start, and lasts until the end of the fault.
	Settled record.Statistics `json:"settled,omitzero"`
	// Recovered covers the 10 s that start settlingTime after the end of the fault.
	Recovered record.Statistics `json:"recovered,omitzero"`
	// Resume is the time from the end of the fault to the next certificate.
	Resume float64 `json:"resume_ms,omitzero"`
	// Recovery is the time from the end of the fault until latency stays normal. It is infinite if it is not normal at the end of the load.
	Recovery *float64 `json:"recovery_ms,omitzero"`
	// CommittedCount counts the logged requests that were sent during a request_flood, its own included.
	// DeliveredCount counts those of them whose client got the certificate.
	CommittedCount int `json:"committed_count,omitzero"`
	DeliveredCount int `json:"delivered_count,omitzero"`
	// Conviction is the time from the start until the block that convicts the last of Members.
	Conviction float64 `json:"conviction_ms,omitzero"`

	start certificate.Timestamp
}

// buildSummary computes what the records show. injections, if not nil, is parallel to schedule.
func buildSummary(all []*record.Record, origin time.Time, duration time.Duration, schedule []faults.Fault, injections []*faults.Injection) *Summary {
	selectClass := func(classes ...record.Class) []*record.Record { return record.SelectClasses(all, classes...) }
	records := record.Deduplicate(selectClass(record.Normal, record.Urgent))
	summary := &Summary{
		Statistics: record.Summarize(records, duration), Sites: summarizeSites(records, duration), FaultWindows: []FaultWindow{},
		Urgent: record.Summarize(record.Deduplicate(selectClass(record.Urgent)), duration), Flood: record.Summarize(selectClass(record.Flood), 0),
		Cold: record.Summarize(selectClass(record.Cold), duration), Redeem: summarizeUses(all, duration),
		ViewChangeCount: Unmeasured, EvidenceCount: Unmeasured, RejoinCount: Unmeasured, InterSiteBytes: Unmeasured,
		RetryCount: len(selectClass(record.Retry)), LongestGap: record.ConvertToMilliseconds(record.FindLongestGap(records)),
		Origin: origin, DispatchP99: record.ComputeDispatchP99(records),
	}
	bySecond := make([][]*record.Record, (duration+time.Second-1)/time.Second)
	for _, current := range records {
		if second := int(current.Scheduled.Time().Sub(origin) / time.Second); second >= 0 && second < len(bySecond) {
			bySecond[second] = append(bySecond[second], current)
		}
		if current.Outcome == record.Denied {
			summary.DeniedCount++
		}
	}
	for _, secondRecords := range bySecond {
		summary.P99BySecond = append(summary.P99BySecond, record.Summarize(secondRecords, time.Second).P99)
	}
	for index, fault := range schedule {
		window := summarizeFault(records, certificate.TimestampOf(origin), duration, fault)
		window.Redeem = record.Summarize(record.SelectWindow(selectClass(record.Redeem), window.start, window.start.Add(faultWindowLength)), min(faultWindowLength, duration-fault.Start()))
		if injections != nil && injections[index] != nil {
			for _, id := range injections[index].Members {
				window.Members = append(window.Members, int(id))
			}
		}
		summary.FaultWindows = append(summary.FaultWindows, window)
	}
	return summary
}

func summarizeSites(records []*record.Record, duration time.Duration) map[string]record.Statistics {
	bySite, statistics := map[string][]*record.Record{}, map[string]record.Statistics{}
	for _, current := range records {
		bySite[current.Site] = append(bySite[current.Site], current)
	}
	for site, siteRecords := range bySite {
		statistics[site] = record.Summarize(siteRecords, duration)
	}
	return statistics
}

func summarizeFault(records []*record.Record, origin certificate.Timestamp, duration time.Duration, fault faults.Fault) FaultWindow {
	summarizeWindow := func(start, end time.Duration) record.Statistics {
		return record.Summarize(record.SelectWindow(records, origin.Add(start), origin.Add(end)), min(end, duration)-start)
	}
	window := FaultWindow{
		Fault: fault, start: origin.Add(fault.Start()),
		Statistics: summarizeWindow(fault.Start(), fault.Start()+faultWindowLength),
		Before:     summarizeWindow(max(0, fault.Start()-faultWindowLength), fault.Start()),
		Settled:    summarizeWindow(fault.Start()+settlingTime, fault.End()),
		Recovered:  summarizeWindow(fault.End()+settlingTime, fault.End()+settlingTime+faultWindowLength),
	}
	end, next := origin.Add(fault.End()), certificate.Timestamp(math.MaxInt64)
	for _, current := range records {
		if current.IsCertified() && current.Completed > end && current.Completed < next {
			next = current.Completed
			window.Resume = record.ConvertToMilliseconds(next.Sub(end))
		}
	}
	if fault.End() < duration && window.Before.OfferedCount > 0 {
		window.Recovery = new(measureRecovery(records, end, duration-fault.End(), normalFactor*window.Before.P99))
	}
	return window
}

// measureRecovery returns the milliseconds from start to the end of the last recoveryInterval whose p99 is over maxP99.
func measureRecovery(records []*record.Record, start certificate.Timestamp, duration time.Duration, maxP99 float64) (recovery float64) {
	records = record.SelectWindow(records, start, start.Add(duration))
	for offset := time.Duration(0); offset < duration; offset += recoveryInterval {
		if record.Summarize(record.SelectWindow(records, start.Add(offset), start.Add(offset+recoveryInterval)), recoveryInterval).P99 <= maxP99 {
			continue
		}
		if recovery = record.ConvertToMilliseconds(offset + recoveryInterval); offset+recoveryInterval >= duration {
			return record.InfiniteMilliseconds
		}
	}
	return recovery
}

func (w *FaultWindow) countDeliveries(ledger *check.Ledger, records []*record.Record) {
	for _, current := range record.SelectWindow(records, w.start, w.start.Add(w.End()-w.Start())) {
		if current.Class.IsFollowUp() || !ledger.HasRequest(current.Key()) {
			continue
		}
		w.CommittedCount++
		if current.IsCertified() {
			w.DeliveredCount++
		}
	}
}

func (s *Summary) addLedger(ledger *check.Ledger, records []*record.Record) {
	s.EvidenceCount, s.RejoinCount = Count(len(ledger.Convictions)), Count(ledger.RejoinCount)
	for i := range s.FaultWindows {
		window := &s.FaultWindows[i]
		if window.Kind == faults.RequestFlood && window.CopyCount == 0 {
			window.countDeliveries(ledger, records)
		}
		convictions := slices.DeleteFunc(slices.Clone(ledger.Convictions), func(conviction check.Conviction) bool {
			return !slices.Contains(window.Members, int(conviction.Member))
		})
		if window.Kind == faults.Equivocation && len(convictions) > 0 && len(convictions) == len(window.Members) {
			window.Conviction = record.ConvertToMilliseconds(convictions[len(convictions)-1].Time.Sub(window.start))
		}
	}
}

func roundHundredths(value float64) float64 { return math.Round(value*100) / 100 }

func restoreInfinity(milliseconds float64) float64 {
	if milliseconds == record.InfiniteMilliseconds {
		return math.Inf(1)
	}
	return milliseconds
}

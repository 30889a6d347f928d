package scenario

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// The bounds of docs/protocol.md.
const (
	oneLeaderMilliseconds = 1200
	// These bound the p99 under a Byzantine leader that is never replaced, alone and beside ten flooding principals.
	sameLeaderP99Milliseconds, floodedSameLeaderP99Milliseconds = 450, 1000
)

// Target is an upper limit on one figure of a run.
type Target struct {
	description string
	// measure returns the figure and its limit, which may depend on the run.
	measure              func(*lab.Summary) (actual, limit float64)
	needsSeveralMachines bool
}

func (t Target) String() string { return t.description }

// MarshalJSON implements json.Marshaler.
func (t Target) MarshalJSON() ([]byte, error) { return json.Marshal(t.description) }

// TargetResult compares a run with one target.
type TargetResult struct {
	Target string  `json:"target"`
	Actual float64 `json:"actual"`
	Limit  float64 `json:"limit"`
	IsMet  bool    `json:"is_met"`
}

func evaluateTargets(targets []Target, summary *lab.Summary, machineCount int) []TargetResult {
	results := []TargetResult{}
	for _, target := range targets {
		if target.needsSeveralMachines && machineCount == 1 {
			continue
		}
		actual, limit := target.measure(summary)
		results = append(results, TargetResult{Target: target.description, Actual: actual, Limit: limit, IsMet: actual <= limit})
	}
	return results
}

func limitFigure(name string, limit float64, getFigure func(*lab.Summary) float64) Target {
	return Target{
		description: fmt.Sprintf("%s is at most %.0f", name, limit),
		measure:     func(summary *lab.Summary) (float64, float64) { return getFigure(summary), limit },
	}
}

func limitLongestWait(milliseconds float64) Target {
	return limitFigure("max_ms", milliseconds, func(summary *lab.Summary) float64 { return summary.Max })
}

func limitViewChanges(count float64) Target {
	return limitFigure("view_change_count", count, func(summary *lab.Summary) float64 { return float64(summary.ViewChangeCount) })
}

// findPhase returns the phase that starts at startSeconds. The catalog names only phases that exist.
func findPhase(summary *lab.Summary, startSeconds float64) *lab.PhaseSummary {
	return &summary.Phases[slices.IndexFunc(summary.Phases, func(phase lab.PhaseSummary) bool { return phase.StartSeconds == startSeconds })]
}

func limitPhaseWait(startSeconds, milliseconds float64) Target {
	return limitFigure(fmt.Sprintf("max_ms of the phase at %v s", startSeconds), milliseconds,
		func(summary *lab.Summary) float64 { return findPhase(summary, startSeconds).Max })
}

func limitPhaseP99(startSeconds, milliseconds float64) Target {
	return limitFigure(fmt.Sprintf("worst_site_p99_ms of the phase at %v s", startSeconds), milliseconds,
		func(summary *lab.Summary) float64 { return findPhase(summary, startSeconds).WorstSiteP99 })
}

// limitHonestWait covers the requests and redemptions of every phase, which leave out the principals that flood.
func limitHonestWait(milliseconds float64) Target {
	return limitFigure("the highest max_ms of a phase, with its redemptions,", milliseconds, func(summary *lab.Summary) (wait float64) {
		for _, phase := range summary.Phases {
			wait = max(wait, phase.Max, phase.Redeem.Max)
		}
		return wait
	})
}

// limitP99UnderSameLeader applies to a Byzantine leader that is never replaced.
func limitP99UnderSameLeader(milliseconds float64) Target {
	return limitFigure("the highest worst_site_p99_ms of a phase with faults and no view change", milliseconds, func(summary *lab.Summary) (p99 float64) {
		for _, phase := range summary.Phases {
			if len(phase.Faults) > 0 && phase.ViewChangeCount == 0 {
				p99 = max(p99, phase.WorstSiteP99)
			}
		}
		return p99
	})
}

func requireNormalPhase(startSeconds float64) Target {
	return Target{
		description: fmt.Sprintf("worst_site_p99_ms of the phase at %v s is at most twice that of the first", startSeconds),
		measure: func(summary *lab.Summary) (float64, float64) {
			return findPhase(summary, startSeconds).WorstSiteP99, computeNormalLimit(summary.Phases[0].WorstSiteP99)
		},
	}
}

// computeNormalLimit returns the highest p99 that counts as normal. Failed requests never do.
func computeNormalLimit(earlierP99 float64) float64 {
	return min(2*earlierP99, record.InfiniteMilliseconds-1)
}

func restrictToSeveralMachines(target Target) Target {
	target.description += " on several machines"
	target.needsSeveralMachines = true
	return target
}

var (
	allCertified = limitFigure("the number of requests without a certificate", 0,
		func(summary *lab.Summary) float64 { return float64(summary.OfferedCount - summary.CertifiedCount) })
	noViewChange = limitViewChanges(0)
	settledP99   = limitFigure("the highest settled p99_ms of a fault", 200, func(summary *lab.Summary) (p99 float64) {
		for _, window := range summary.FaultWindows {
			p99 = max(p99, window.Settled.P99)
		}
		return p99
	})
	normalDuringFault = Target{
		description: "p99_ms during the fault is at most twice that before it",
		measure: func(summary *lab.Summary) (float64, float64) {
			return summary.FaultWindows[0].P99, computeNormalLimit(summary.FaultWindows[0].Before.P99)
		},
	}
	normalAfterFault = Target{
		description: "p99_ms from 2 s after the fault is at most twice that before it",
		measure: func(summary *lab.Summary) (float64, float64) {
			return summary.FaultWindows[0].Recovered.P99, computeNormalLimit(summary.FaultWindows[0].Before.P99)
		},
	}
	fewCopies = Target{
		description: "the members get at most 1.3 submissions for each request",
		measure: func(summary *lab.Summary) (float64, float64) {
			submissionCount := 0
			for _, phase := range summary.Phases {
				submissionCount += phase.CountSubmissions()
			}
			return float64(submissionCount) / float64(max(summary.OfferedCount, 1)), 1.3
		},
	}
	boundedMemory    = limitFigure("max_member_rss_bytes", 1<<30, func(summary *lab.Summary) float64 { return float64(summary.MaxMemberRSSBytes) })
	urgentServed     = limitFigure("failed_count of urgent requests", 0, func(summary *lab.Summary) float64 { return float64(summary.Urgent.FailedCount) })
	urgentWait       = limitFigure("max_ms of urgent requests", oneLeaderMilliseconds, func(summary *lab.Summary) float64 { return summary.Urgent.Max })
	tenConvicted     = limitFigure("the number of the ten equivocators without a conviction", 0, func(summary *lab.Summary) float64 { return float64(10 - summary.EvidenceCount) })
	quickConviction  = limitFigure("conviction_ms", 5000, func(summary *lab.Summary) float64 { return summary.FaultWindows[0].Conviction })
	quorumSideServed = limitFigure("the number of failed calls and audit commands on the side with a quorum", 0, func(summary *lab.Summary) (failedCount float64) {
		for _, byKind := range []map[string]record.Statistics{summary.QuorumSide.Calls, summary.QuorumSide.Audit} {
			for _, statistics := range byKind {
				failedCount += float64(statistics.FailedCount)
			}
		}
		return failedCount
	})
	quorumSideWait = limitFigure("max_ms of the requests on the side with a quorum", oneLeaderMilliseconds,
		func(summary *lab.Summary) float64 { return summary.QuorumSide.Calls["request"].Max })
	viewChangesExplained = limitFigure("the number of view changes that replaced a correct leader", 0, func(summary *lab.Summary) float64 {
		return float64(len(slices.DeleteFunc(slices.Clone(summary.ViewChanges), func(change lab.ViewChangeSummary) bool { return change.Fault != "" })))
	})
	// A view change before the partition would move the leader away from its site.
	leaderCutOff = limitFigure("the number of partitions that missed the leader", 0, func(summary *lab.Summary) float64 {
		if slices.ContainsFunc(summary.ViewChanges, func(change lab.ViewChangeSummary) bool { return change.Fault == faults.Partition }) {
			return 0
		}
		return 1
	})
	// The checks of P3 and P4 show that the site approves nothing and rejoins.
	otherSitesServed = limitFigure("failed_count outside north", 0,
		func(summary *lab.Summary) float64 {
			return float64(summary.FailedCount - summary.Sites["north"].FailedCount)
		})
)

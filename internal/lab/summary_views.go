package lab

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
)

// unknownLeader stands for the leader of a view that no member reported.
const unknownLeader = -1

// ViewChangeSummary is one view change, and the fault that explains it.
type ViewChangeSummary struct {
	// Seconds counts from the start of the load.
	Seconds float64 `json:"time_s"`
	Epoch   uint64  `json:"epoch"`
	View    uint64  `json:"view"`
	// ReplacedLeader led the last view that began before this one.
	ReplacedLeader int `json:"replaced_leader"`
	// Fault hit ReplacedLeader at that time, or ended at most maxDrainTime earlier. It is absent if a correct leader was replaced.
	Fault faults.Kind `json:"fault,omitzero"`
	// Failover is absent for a view change at the very start of the load, or after it.
	Failover *FailoverSummary `json:"failover,omitzero"`
}

// explainViewChanges returns changes in their order.
func explainViewChanges(changes []harness.ViewChange, members []*MemberReport, injections []*faults.Injection, origin time.Time) (summaries []ViewChangeSummary) {
	type viewID struct{ epoch, view uint64 }
	compareViews := func(a, b viewID) int { return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.view, b.view)) }
	leaders, hasBegun := map[viewID]int{}, map[viewID]bool{}
	for _, machine := range members {
		for _, reported := range machine.Leaders {
			leaders[viewID{reported.Epoch, reported.View}] = reported.Leader
		}
		for _, change := range machine.ViewChanges {
			hasBegun[viewID{change.Epoch, change.View}] = true
		}
	}
	for _, change := range changes {
		offset := change.Time.Sub(origin)
		summary := ViewChangeSummary{Seconds: roundHundredths(offset.Seconds()), Epoch: change.Epoch, View: change.View, ReplacedLeader: unknownLeader}
		var replaced viewID
		for view, leader := range leaders {
			// The first view of an epoch has no new-view message.
			if (hasBegun[view] || view.view == 0) && compareViews(view, viewID{change.Epoch, change.View}) < 0 && compareViews(view, replaced) >= 0 {
				replaced, summary.ReplacedLeader = view, leader
			}
		}
		for _, injection := range injections {
			if injection != nil && summary.ReplacedLeader != unknownLeader && slices.Contains(injection.Members, certificate.MemberID(summary.ReplacedLeader)) &&
				offset >= injection.Start()-maxClockOffset && offset <= injection.End()+injection.ExternalDelay()+maxDrainTime {
				summary.Fault = injection.Kind
			}
		}
		summaries = append(summaries, summary)
	}
	slices.SortFunc(summaries, func(a, b ViewChangeSummary) int {
		return compareViews(viewID{a.Epoch, a.View}, viewID{b.Epoch, b.View})
	})
	return summaries
}

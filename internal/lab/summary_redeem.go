package lab

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// RedeemSummary covers what followed the requests of a run with Load.RedeemFraction. Its own statistics
// are those of the valid redemptions, from the scheduled time until the device may act. A denial is a failure there.
type RedeemSummary struct {
	record.Statistics
	Sites map[string]record.Statistics `json:"sites"`
	// CallCount counts the calls besides submissions that the devices' clients made, for contested redemptions too.
	CallCount          int     `json:"call_count"`
	CallsPerRedemption float64 `json:"calls_per_redemption"`
	// Contested covers the redemptions that competed with another use, or followed the expiry.
	Contested   record.Statistics `json:"contested,omitzero"`
	Revocations record.Statistics `json:"revocations,omitzero"`
	Results     record.Statistics `json:"results,omitzero"`
	Reviews     record.Statistics `json:"reviews,omitzero"`
	// Reviewed covers the requester's wait for the decision after its last review.
	Reviewed record.Statistics `json:"reviewed,omitzero"`
	// DeniedCounts counts the denied redemptions and revocations by reason.
	DeniedCounts map[string]int `json:"denied_counts"`
	// RefusedForgeryCount counts the forged redemptions that the council refused or denied.
	RefusedForgeryCount int `json:"refused_forgery_count"`
}

// summarizeUses returns nil if all has no use.
func summarizeUses(all []*record.Record, duration time.Duration) *RedeemSummary {
	if !slices.ContainsFunc(all, func(current *record.Record) bool { return current.Use != nil }) {
		return nil
	}
	summarizeClass := func(class record.Class) record.Statistics {
		return record.Summarize(record.SelectClasses(all, class), duration)
	}
	summary := &RedeemSummary{
		Statistics: summarizeClass(record.Redeem), Sites: summarizeSites(record.SelectClasses(all, record.Redeem), duration),
		Contested: summarizeClass(record.Contested), Revocations: summarizeClass(record.Revoke),
		Results: summarizeClass(record.Result), Reviews: summarizeClass(record.Review), Reviewed: summarizeClass(record.Reviewed), DeniedCounts: map[string]int{},
	}
	for _, current := range record.SelectClasses(all, record.Redeem, record.Contested, record.Revoke) {
		summary.CallCount += current.Use.CallCount
		if current.Outcome == record.Denied {
			summary.DeniedCounts[current.Use.Reason]++
		}
	}
	for _, current := range record.SelectClasses(all, record.Forged) {
		if current.Outcome == record.Refused || current.Outcome == record.Denied {
			summary.RefusedForgeryCount++
		}
	}
	summary.CallsPerRedemption = roundHundredths(float64(summary.CallCount) / float64(max(1, summary.OfferedCount+summary.Contested.OfferedCount)))
	return summary
}

func (s *RedeemSummary) addRows(addRow func(name string, row record.Statistics)) {
	addRow("redemptions", s.Statistics)
	for _, site := range slices.Sorted(maps.Keys(s.Sites)) {
		addRow("  "+site, s.Sites[site])
	}
	addRow("contested redemptions", s.Contested)
	addRow("revocations", s.Revocations)
	if s.Results.OfferedCount > 0 {
		addRow("results", s.Results)
	}
	addRow("reviews", s.Reviews)
	addRow("reviewed decisions", s.Reviewed)
}

func (s *RedeemSummary) writeCounts(output io.Writer) {
	fmt.Fprintf(output, "Devices made %.2f other calls a redemption. Forgeries refused: %d.", s.CallsPerRedemption, s.RefusedForgeryCount)
	for _, reason := range slices.Sorted(maps.Keys(s.DeniedCounts)) {
		fmt.Fprintf(output, " Denied as %s: %d.", reason, s.DeniedCounts[reason])
	}
	fmt.Fprintln(output)
}

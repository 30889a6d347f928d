package console

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/api"
	"github.com/bulwark-council/bulwark/internal/changeset"
)

// entryView is a verified entry as the page shows it. Every value is text,
// because JavaScript would round a 64-bit integer. Outcome and Reason are the
// request's current ones, once its history is known.
type entryView struct {
	api.EntryText
	Use client.Use `json:"use"`
	// FleetUse says how many resources of a fleet approval are used.
	FleetUse string `json:"fleet_use"`
	// IsHistoryUnknown means that the request may have been decided or used since this entry.
	IsHistoryUnknown bool `json:"is_history_unknown"`
	// Remaining names the reviewers that a pending request still needs.
	Remaining string `json:"remaining"`
	// ReviewCommand lacks its verdict. It is empty unless the request waits for the reader.
	ReviewCommand string `json:"review_command"`
}

// hasHistory reports whether later entries can change what entry means.
func hasHistory(entry *certificate.Entry) bool {
	return entry.IsApproval() || entry.Decision.Outcome == certificate.OutcomePending
}

// newEntryView describes result alone.
func newEntryView(result *client.Result) entryView {
	entry := result.Entry
	view := entryView{EntryText: api.DescribeEntry(result.Certificate.Index, entry), IsHistoryUnknown: hasHistory(entry)}
	if entry.Request != nil && entry.Request.Kind == certificate.RequestGovernance {
		view.Parameters = changeset.Summarize(entry.Request)
	}
	if evidence := result.Evidence(); evidence != nil {
		first := evidence.First
		view.Resource = fmt.Sprintf("member %d", first.Signer)
		kinds := strings.Join(slices.Compact([]string{first.Kind.String(), evidence.Second.Kind.String()}), " and ")
		view.Parameters = fmt.Sprintf("conflicting %s statements in epoch %d, view %d, height %d", kinds, first.Epoch, first.View, first.Height)
	}
	return view
}

func newEntryViews(results []*client.Result) []entryView {
	views := make([]entryView, len(results))
	for i, result := range results {
		views[i] = newEntryView(result)
	}
	return views
}

// newCurrentView describes result with the history of its request, which is nil if it is unknown.
func (c *Console) newCurrentView(result *client.Result, history *client.History) entryView {
	view := newEntryView(result)
	if history == nil {
		return view
	}
	current := api.DescribeEntry(history.Current.Certificate.Index, history.Current.Entry)
	view.Outcome, view.Reason, view.Requirements, view.Reviewers = current.Outcome, current.Reason, current.Requirements, current.Reviewers
	view.Effects, view.ExpiresAt, view.Use, view.IsHistoryUnknown = current.Effects, current.ExpiresAt, history.Use, false
	view.Remaining = history.FormatRemaining()
	if entry := history.Current.Entry; entry.IsApproval() && entry.Request.IsFleet() {
		view.FleetUse = fmt.Sprintf("%d of %d used", history.UsedResourceCount, entry.Request.Resources.Len())
	}
	if history.AwaitsSigner {
		view.ReviewCommand = formatCommand(slices.Concat([]string{"bulwark", "review"}, c.commandFlags, []string{"--principal", view.Principal, "--id", view.ID}))
	}
	return view
}

// formatCommand quotes arguments for a POSIX shell.
func formatCommand(arguments []string) string {
	const safeCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789@_+:,./-"
	quoted := slices.Clone(arguments)
	for i, argument := range arguments {
		if argument == "" || strings.Trim(argument, safeCharacters) != "" {
			quoted[i] = "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}

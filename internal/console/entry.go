package console

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// entryView is a verified entry as the page shows it. Every value is text,
// because JavaScript would round a 64-bit integer. Outcome and Reason are the
// request's current ones, once its history is known.
type entryView struct {
	describe.Text
	Use client.Use `json:"use"`
	// UseDescription replaces Reason once an approval is no longer unused.
	UseDescription string `json:"use_description"`
	// HasTakenEffect means that the approval itself changed a lease or a freeze, so it is not shown as unused.
	HasTakenEffect bool `json:"has_taken_effect"`
	// FleetUse counts the resources of a fleet approval by their use, and says if only the unused ones have expired.
	FleetUse string `json:"fleet_use"`
	// Blocked is a word for an approval or a pending request that the council would now deny. Reason then says why.
	Blocked string `json:"blocked"`
	// IsHistoryUnknown means that the request may have been decided or used since this entry.
	IsHistoryUnknown bool `json:"is_history_unknown"`
	// Remaining names the reviewers that a pending request still needs.
	Remaining string `json:"remaining"`
	// ReviewCommand lacks its verdict. It is empty unless the request waits for the reader.
	ReviewCommand string `json:"review_command"`

	// cited is the request that the entry cites, if that needs a lookup. citedErr is a failure that a retry may not have.
	cited    *client.Result
	citedErr error
	// decision is the later entry that decided this pending one, or nil.
	decision *client.Result
}

// formatStatusWords returns the words that the page adds to the outcome in a row.
func (v *entryView) formatStatusWords() string {
	words := []string{v.Blocked}
	if !v.HasTakenEffect || v.Use != client.UseUnused {
		counts := slices.DeleteFunc(strings.Split(v.FleetUse, ", "), func(count string) bool { return strings.HasPrefix(count, "0 ") })
		words = append(append(words, string(v.Use)), counts...)
	}
	return strings.Join(words, "\n")
}

// hasHistory reports whether later entries can change what entry means.
func hasHistory(entry *certificate.Entry) bool {
	return entry.IsApproval() || entry.Decision.Outcome == certificate.OutcomePending
}

// newEntryView describes result alone.
func newEntryView(result *client.Result) entryView {
	entry := result.Entry
	view := entryView{Text: describe.NewText(result.Certificate.Index, entry, nil), IsHistoryUnknown: hasHistory(entry)}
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

// newLinkedView is newEntryView with the subject of a citation that does not name it, if the reader may read that.
func (c *Console) newLinkedView(ctx context.Context, result *client.Result) entryView {
	view := newEntryView(result)
	if request := result.Entry.Request; request == nil || !describe.NeedsLookup(request) {
		return view
	}
	cited, err := c.fetchCited(ctx, result.Entry.Request)
	if err == nil {
		view.Text, view.cited = describe.NewText(result.Certificate.Index, result.Entry, cited.Entry.Request), cited
	} else if errors.Is(err, client.ErrUnknownOutcome) {
		view.citedErr = err
	}
	return view
}

// fetchCited returns the latest entry of the request that citation cites.
func (c *Console) fetchCited(ctx context.Context, citation *certificate.Request) (*client.Result, error) {
	if cited, isCached := c.decisions.Get(citation.Target.Key()); isCached {
		return cited, nil
	}
	cited, err := c.client.Get(ctx, c.signer, citation.Target.Principal, citation.Target.ID)
	if err == nil && !cited.IsPending() {
		c.decisions.Add(citation.Target.Key(), cited)
	}
	return cited, err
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
	current := describe.NewText(history.Current.Certificate.Index, history.Current.Entry, nil)
	view.Outcome, view.Reason, view.Requirements, view.Reviewers = current.Outcome, current.Reason, current.Requirements, current.Reviewers
	view.Effects, view.ExpiresAt, view.Use, view.IsHistoryUnknown = current.Effects, current.ExpiresAt, history.Use, false
	view.Policies, view.Remaining, view.UseDescription = current.Policies, history.FormatRemaining(), describe.FormatUse(history.Use, history.Fleet)
	view.HasTakenEffect = slices.ContainsFunc(history.Current.Entry.Decision.Effects, func(effect certificate.Effect) bool { return effect.Kind != certificate.EffectQuota })
	if history.Current.Certificate.Index > result.Certificate.Index {
		view.decision = history.Current
	}
	if history.Fleet != nil {
		view.FleetUse = history.Fleet.FormatCounts()
		if history.Use == client.UsePartlyRedeemed && history.IsFinal() && history.Fleet.UnusedCount > 0 {
			view.FleetUse += ", " + string(client.UseExpired)
		}
	}
	if history.BlockingReason != 0 {
		view.Blocked, view.Reason = describe.FormatBlockingReason(history.Current.Entry, history.BlockingReason)
	} else if history.AwaitsSigner {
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

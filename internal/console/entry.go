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
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// statusCancelled replaces the outcome of a cancelled request, which the log records as denied.
const statusCancelled = "cancelled"

// entryView is a verified entry as the page shows it. Every value is text,
// because JavaScript would round a 64-bit integer. Outcome and Reason are the
// request's current ones, once its history is known.
type entryView struct {
	describe.Text
	Use client.Use `json:"use"`
	// Status replaces Outcome on the page, and Badges follow it. Explanation replaces Reason.
	Status      string   `json:"status"`
	Badges      []string `json:"badges"`
	Explanation string   `json:"explanation"`
	// FleetUse counts the resources of a fleet approval by their use, and says if only the unused ones have expired.
	FleetUse string `json:"fleet_use"`
	// Result is that of the action, with the counts of a fleet. It is empty unless the approval was redeemed.
	Result string `json:"result"`
	// Acknowledgment is empty unless the entry is a use of break-glass that needs one. AcknowledgeCommand is empty once it has one.
	Acknowledgment     string `json:"acknowledgment"`
	AcknowledgeCommand string `json:"acknowledge_command"`
	// Blocked is Status if the council would now deny the pending request, or a redemption of the approval.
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
	decision   *client.Result
	resultWord string
}

// formatStatusWords returns the words that the page adds to the outcome in a row, and the name of the use.
func (v *entryView) formatStatusWords() string {
	return strings.Join(append([]string{v.Status, string(v.Use), v.resultWord}, v.Badges...), "\n")
}

// setUse sets the fields that describe the use of the approval in history. It needs Status.
func (v *entryView) setUse(history *client.History) {
	v.Use = history.Use
	fleet := history.Fleet
	switch {
	case history.Use == client.UseApplied && (fleet == nil || fleet.RevokedCount == 0): // an operation needs no redemption
	case fleet != nil:
		v.FleetUse = fleet.FormatCounts()
		if history.Use == client.UsePartlyRedeemed && history.IsFinal() && fleet.UnusedCount > 0 {
			v.FleetUse += ", " + string(client.UseExpired)
		}
		v.Badges = slices.DeleteFunc(strings.Split(v.FleetUse, ", "), func(count string) bool { return strings.HasPrefix(count, "0 ") })
		if len(fleet.Blocked) > 0 {
			v.Badges = append(v.Badges, fmt.Sprintf("%d %s", len(fleet.Blocked), describe.StatusBlocked))
		}
	case history.Use != "" && string(history.Use) != v.Status:
		v.Badges = []string{string(history.Use)}
	}
	v.setResult(history)
}

// setResult adds a badge for a result that was reported, unless Status names it.
func (v *entryView) setResult(history *client.History) {
	result, fleet := history.Result, history.Fleet
	if result == nil {
		return
	}
	v.resultWord = string(result.Result)
	switch {
	case fleet != nil:
		v.Result = fleet.FormatResultCounts()
		if fleet.SucceededCount > 0 {
			v.Badges = append(v.Badges, fmt.Sprintf("%d %s", fleet.SucceededCount, client.ResultSucceeded))
		}
		if fleet.FailedCount > 0 {
			v.Badges = append(v.Badges, fmt.Sprintf("%d %s", fleet.FailedCount, client.ResultFailed))
		}
	default:
		v.Result = result.Describe()
		if result.Result != client.ResultUnreported && string(result.Result) != v.Status {
			v.Badges = append(v.Badges, string(result.Result))
		}
	}
}

// hasHistory reports whether later entries can change what entry means.
func hasHistory(entry *certificate.Entry) bool {
	return entry.IsApproval() || entry.Decision.Outcome == certificate.OutcomePending
}

// newPageText is describe.NewText with the line breaks of the justification, which the page can show. It omits empty lines.
func newPageText(result *client.Result, cited *certificate.Request) describe.Text {
	text := describe.NewText(result.Certificate.Index, result.Entry, cited)
	if text.Justification != "" && strings.Contains(result.Entry.Request.Justification, "\n") {
		lines := trimLines(result.Entry.Request.Justification)
		for i, line := range lines {
			lines[i] = codec.EscapeText(line)
		}
		text.Justification = strings.Join(lines, "\n")
	}
	return text
}

// nameCancellation returns status, or statusCancelled if the requester has cancelled the request of entry.
func nameCancellation(status string, entry *certificate.Entry) string {
	if entry.Decision.Reason == certificate.ReasonCancelled {
		return statusCancelled
	}
	return status
}

// newEntryView describes result alone.
func newEntryView(result *client.Result) entryView {
	entry := result.Entry
	view := entryView{Text: newPageText(result, nil), IsHistoryUnknown: hasHistory(entry)}
	view.Status, view.Explanation = nameCancellation(view.Outcome, entry), view.Reason
	if entry.Request != nil && entry.Request.Kind == certificate.RequestGovernance {
		view.Parameters = changeset.Summarize(entry.Request)
	}
	if evidence := result.Evidence(); evidence != nil {
		first := evidence.First
		view.Resource = fmt.Sprintf("member %d", first.Signer)
		kinds := strings.Join(slices.Compact([]string{first.Kind.String(), evidence.Second.Kind.String()}), " and ")
		view.Parameters = fmt.Sprintf("conflicting %s statements in epoch %d, view %d, height %d", kinds, first.Epoch, first.View, first.Height)
		if epoch, cutView, isCut := first.ParseCut(); isCut {
			view.Parameters = fmt.Sprintf("conflicting cuts in epoch %d, view %d, height %d", epoch, cutView, first.Height)
		}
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
		view.Text, view.cited = newPageText(result, cited.Entry.Request), cited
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
	status, sentence := history.DescribeStatus()
	view.Outcome, view.Reason, view.IsHistoryUnknown = current.Outcome, current.Reason, false
	view.Status, view.Explanation = nameCancellation(status, history.Current.Entry), codec.EscapeText(sentence)
	view.Requirements, view.Reviewers, view.Remaining = current.Requirements, current.Reviewers, history.FormatRemaining()
	view.Effects, view.ExpiresAt, view.Policies = current.Effects, current.ExpiresAt, codec.EscapeText(strings.Join(history.ListPolicyIDs(), ", "))
	view.Attempts = current.Attempts
	view.setUse(history)
	if acknowledgment := history.Acknowledgment; acknowledgment != nil {
		view.Acknowledgment, view.Badges = codec.EscapeText(acknowledgment.Describe()), append(view.Badges, acknowledgment.State)
		if acknowledgment.IsMissing() {
			view.AcknowledgeCommand = formatCommand(slices.Concat([]string{"bulwark", "acknowledge"}, c.commandFlags, []string{"--principal", view.Principal, "--id", view.ID}))
		}
	}
	if history.Operation != nil && history.Operation.State == describe.OperationEnded {
		view.ExpiresAt = "" // it may have ended before that time
	}
	if history.Current.Certificate.Index > result.Certificate.Index {
		view.decision = history.Current
	}
	if history.Cause != nil && !history.IsFinal() && history.Operation == nil {
		view.Blocked, view.Reason = status, view.Explanation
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

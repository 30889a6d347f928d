package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// historyReport is the JSON form of a client.History.
type historyReport struct {
	Reviews []reviewReport `json:"reviews"`
	// UncountedReviews are the latest reviews of a pending request that do not count now.
	UncountedReviews []reviewReport    `json:"uncounted_reviews,omitzero"`
	Operation        *client.Operation `json:"operation,omitzero"`
	Use              client.Use        `json:"use,omitzero"`
	// Uses holds the redemptions and the revocation. For a fleet it holds only a revocation of the whole.
	Uses []useReport `json:"uses,omitzero"`
	// UsedResourceCount and FleetUse are set for a fleet approval.
	UsedResourceCount *int `json:"used_resource_count,omitzero"`
	*client.FleetUse
	*client.ActionResult
	FollowUp *client.Acknowledgment `json:"acknowledgment,omitzero"`
	// Results holds the accepted results, unless the approval is a fleet's.
	Results        []resultReport            `json:"results,omitzero"`
	BlockingReason certificate.Reason        `json:"blocking_reason,omitzero"`
	Cause          *client.Cause             `json:"cause,omitzero"`
	Remaining      []certificate.Requirement `json:"remaining_requirements,omitzero"`
	AwaitsSigner   bool                      `json:"awaits_you,omitzero"`

	history *client.History
}

// citationReport describes an accepted request that cites another.
type citationReport struct {
	Principal string `json:"principal"`
	// Reason is the signer's own text.
	Reason string    `json:"reason"`
	Index  uint64    `json:"index"`
	Time   time.Time `json:"time"`
}

type useReport struct {
	citationReport
	Kind certificate.RequestKind `json:"kind"`
}

type resultReport struct {
	citationReport
	*certificate.ResultReport
}

type reviewReport struct {
	citationReport
	Verdict string `json:"verdict"`
	// Cause is nil if the review counts.
	Cause *client.Cause `json:"cause,omitzero"`
}

func newCitationReport(result *client.Result) citationReport {
	request := result.Entry.Request
	report := citationReport{request.Principal, request.Justification, result.Certificate.Index, result.Entry.Time.Time()}
	if request.AnnouncesResult() {
		report.Reason = ""
	}
	return report
}

func (c citationReport) format(verb string) string {
	text := fmt.Sprintf("%s by %s at %s, log index %d", verb, c.Principal, formatTime(c.Time), c.Index)
	if c.Reason != "" {
		text += ": " + c.Reason
	}
	return text
}

// newHistoryReport describes the current decision of history, with its reviews and its use.
func newHistoryReport(history *client.History) *decisionReport {
	report := newDecisionReport(history.Current.Entry, history.Current.Certificate)
	report.historyReport = &historyReport{
		Reviews: []reviewReport{}, Use: history.Use, Remaining: history.Remaining, AwaitsSigner: history.AwaitsSigner, history: history,
		FleetUse: history.Fleet, BlockingReason: history.BlockingReason, Cause: history.Cause, Operation: history.Operation, ActionResult: history.Result,
		FollowUp: history.Acknowledgment,
	}
	// A time discontinuity ends an approval before its own expiry, and no lease or freeze.
	if history.BlockingReason == certificate.ReasonApprovalExpired && history.Operation == nil && report.ExpiresAt.After(time.Now()) {
		report.ExpiresAt = time.Time{}
	}
	if history.Fleet != nil {
		report.UsedResourceCount = &history.UsedResourceCount
	}
	for _, review := range history.ListCitations(certificate.RequestReview) {
		described := reviewReport{newCitationReport(review), review.Entry.Request.Verdict(), history.ExplainUncountedReview(review)}
		if described.Cause == nil {
			report.Reviews = append(report.Reviews, described)
		} else if described.Cause.Reason != certificate.ReasonAlreadyReviewed {
			report.UncountedReviews = append(report.UncountedReviews, described)
		}
	}
	for _, use := range history.ListCitations(certificate.RequestRedeem, certificate.RequestRevoke) {
		report.Uses = append(report.Uses, useReport{newCitationReport(use), use.Entry.Request.Kind})
	}
	for _, result := range history.ListCitations(certificate.RequestResult) {
		report.Results = append(report.Results, resultReport{newCitationReport(result), result.Entry.Request.Report})
	}
	return report
}

// describeResult returns the report of history or, if historyErr is not nil, of result alone.
// It also returns the result that it describes: a pending request may have been decided.
func describeResult(result *client.Result, history *client.History, historyErr error) (*client.Result, *decisionReport) {
	if historyErr == nil {
		return history.Current, newHistoryReport(history)
	}
	report := newDecisionReport(result.Entry, result.Certificate)
	report.addErrorNote(fmt.Errorf("the reviews and the use are UNKNOWN: %w", historyErr))
	return result, report
}

// fetchHistory is describeResult with the history of result.
func (s *session) fetchHistory(result *client.Result) (*client.Result, *decisionReport) {
	ctx, cancel := s.newListingContext()
	defer cancel()
	history, err := s.client.GetHistory(ctx, s.signer, result)
	return describeResult(result, history, err)
}

func (r *decisionReport) addHistoryFields(fields table) {
	for _, review := range r.Reviews {
		fields.addField("review", review.format(review.Verdict))
	}
	for _, review := range r.UncountedReviews {
		fields.addField("not counted", fmt.Sprintf("%s by %s, log index %d: %s", review.Verdict, review.Principal, review.Index, review.Cause.DescribeUncountedReview()))
	}
	if r.Outcome == certificate.OutcomePending && (len(r.Reviews) > 0 || !slices.Equal(r.Remaining, r.entry.Decision.Requirements)) {
		fields.addField("still needs", r.history.FormatRemaining())
	}
	if r.Operation != nil && r.Cause != nil { // the headline is about the operation
		fields.addField("redemption", "blocked: "+r.Cause.Describe())
	}
	switch {
	case r.showsFleetUse():
		fields.addField("use", r.FormatCounts())
		for _, revocation := range r.Uses {
			fields.addField("use", revocation.format("the rest revoked"))
		}
	case len(r.Uses) > 0:
		r.addAttemptFields(fields)
	default:
		fields.addField("use", r.Use)
	}
	switch {
	case r.ActionResult == nil:
	case r.FleetUse != nil:
		fields.addField("result", r.FormatResultCounts())
	default:
		fields.addField("result", r.ActionResult.Describe())
	}
}

// addAttemptFields shows the uses of an approval of one resource, each with the failure that followed it.
func (r *decisionReport) addAttemptFields(fields table) {
	for i, use := range r.Uses {
		verb := client.UseRedeemed
		if use.Kind == certificate.RequestRevoke {
			verb = client.UseRevoked
		}
		text := use.format(string(verb))
		offset := slices.IndexFunc(r.Results, func(result resultReport) bool { return result.RedemptionIndex == use.Index })
		if offset >= 0 && i < len(r.Uses)-1 {
			text += "; " + r.Results[offset].Describe()
		}
		fields.addField("use", text)
	}
}

// formatStatus returns the headline and its description, which the history can replace.
func (r *decisionReport) formatStatus() (headline, description string) {
	headline, description = r.Outcome.String(), cmp.Or(r.denialCause, r.entry.DescribeReason())
	if r.historyReport != nil {
		headline, description = r.history.DescribeStatus()
	}
	if r.IsDryRun {
		return "DRY RUN, would be " + headline, description
	}
	return strings.ToUpper(headline), codec.EscapeText(description)
}

// listPolicyIDs returns the policies behind the status.
func (r *decisionReport) listPolicyIDs() []string {
	if r.historyReport == nil {
		return r.PolicyIDs
	}
	return r.history.ListPolicyIDs()
}

// getDeadlineLabel returns the label of ExpiresAt, or "" if nothing is left that ends then.
func (r *decisionReport) getDeadlineLabel() string {
	switch {
	case r.ExpiresAt.IsZero():
		return ""
	case r.Outcome == certificate.OutcomePending:
		return "review by"
	case r.historyReport == nil:
	case r.Operation.IsActive():
		return "in force until"
	case r.Operation == nil && r.hasAttemptsLeft():
	case r.Operation != nil, r.Use == client.UseRedeemed, r.Use == client.UseRevoked, r.FleetUse != nil && r.UnusedCount == 0:
		return ""
	}
	return "valid until"
}

func (r *historyReport) hasAttemptsLeft() bool {
	if r.FleetUse != nil {
		return slices.ContainsFunc(r.Failures, func(failure describe.Failure) bool { return failure.AttemptsLeft > 0 })
	}
	return r.ActionResult != nil && r.AttemptsLeft > 0
}

// showsFleetUse reports whether r has the history of a fleet approval, other than an operation that nobody has used.
func (r *decisionReport) showsFleetUse() bool {
	return r.historyReport != nil && r.FleetUse != nil && (r.Use != client.UseApplied || r.RevokedCount > 0)
}

// listResourceUses returns the use of each resource, or nil unless showsFleetUse.
func (r *decisionReport) listResourceUses() map[string]client.Use {
	if !r.showsFleetUse() {
		return nil
	}
	uses := map[string]client.Use{}
	for use, resources := range map[client.Use][]string{client.UseRedeemed: r.Redeemed, client.UseRevoked: r.Revoked, client.UseUnused: r.Unused} {
		for _, resource := range resources {
			uses[resource] = use
		}
	}
	for _, resource := range r.Blocked {
		uses[resource] = describe.StatusBlocked
	}
	for _, failure := range r.Failures {
		uses[failure.Resource] = client.Use(client.ResultFailed)
	}
	return uses
}

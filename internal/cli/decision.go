package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// decisionExitCodes is the help text of the commands that report a decision.
const decisionExitCodes = `

Exit codes: 0 approved or accepted, 1 error, 2 usage, 3 denied, 4 no certificate in
time (the outcome is unknown), 5 pending review.`

// decisionReport is the JSON form of an entry that holds a request.
type decisionReport struct {
	*certificate.Request
	certificate.Decision
	// ID is zero in a dry run.
	ID       certificate.RequestID `json:"id,omitzero"`
	StartsAt time.Time             `json:"not_before,omitzero"`
	// ValiditySeconds is the decision's; the request has a field of the same name.
	ValiditySeconds uint32    `json:"validity_seconds,omitzero"`
	Index           uint64    `json:"index,omitzero"`
	SignerCount     int       `json:"signer_count"`
	Time            time.Time `json:"time"`
	ExpiresAt       time.Time `json:"expires_at,omitzero"`
	IsDryRun        bool      `json:"dry_run,omitzero"`
	// Changes is the change set of a governance request, if it was fetched.
	Changes certificate.ChangeSet `json:"changes,omitzero"`
	*changeset.Diff
	*historyReport
	// Problems are the mismatches between policy and registry that the dry run of a governance request finds.
	Problems []string `json:"problems,omitzero"`
	// Notes are what a reader must know besides the outcome.
	Notes []string `json:"notes,omitzero"`

	entry *certificate.Entry
	// denialCause, unless empty, replaces the description of a reason that has several causes.
	denialCause string
}

// newDecisionReport describes entry. proof is nil for a dry run.
func newDecisionReport(entry *certificate.Entry, proof *certificate.Certificate) *decisionReport {
	report := &decisionReport{
		ID: entry.Request.ID, Request: entry.Request, Decision: entry.Decision, ValiditySeconds: entry.Decision.ValiditySeconds,
		Time: entry.Time.Time(), IsDryRun: proof == nil, entry: entry,
	}
	if proof != nil {
		report.Index, report.SignerCount = proof.Index, len(proof.QC.Signers)
	}
	if entry.IsApproval() || entry.Decision.Outcome == certificate.OutcomePending {
		report.ExpiresAt = entry.ExpiresAt().Time()
	}
	report.StartsAt = entry.Request.GetWindowStart()
	return report
}

// addErrorNote reports that a part of r is missing, unless err is nil. The decision still stands.
func (r *decisionReport) addErrorNote(err error) {
	if err != nil {
		r.Notes = append(r.Notes, "Note: "+err.Error())
	}
}

func (r *decisionReport) getExitCode() int {
	switch r.Outcome {
	case certificate.OutcomeApproved, certificate.OutcomeAccepted:
		return exitSuccess
	case certificate.OutcomePending:
		return exitPending
	}
	return exitDenied
}

// printWithExitCode prints r and returns the error that gives its exit code.
func (r *decisionReport) printWithExitCode(command *cobra.Command) error {
	if err := printResult(command, r, r.print); err != nil {
		return err
	}
	return exitWithCode(r.getExitCode())
}

func (r *decisionReport) print(output io.Writer) {
	headline, description := r.formatStatus()
	fmt.Fprintf(output, "%s: %s\n", headline, description)
	fields := newTable(output)
	addRequestFields(fields, r.Request, r.listResourceUses())
	fields.addField("policies", strings.Join(r.listPolicyIDs(), ", "))
	fields.addField("needs", certificate.FormatRequirements(r.Requirements))
	fields.addField("reviewers", strings.Join(r.Reviewers, ", "))
	if r.Attempts > 0 && r.Report != nil {
		fields.addField("attempts left", r.Attempts)
	} else if r.Attempts > 0 {
		fields.addField("attempts", r.Attempts)
	}
	for _, effect := range r.Effects {
		fields.addField("effect", effect)
	}
	if r.historyReport != nil {
		r.addHistoryFields(fields)
	}
	if r.historyReport != nil && r.FollowUp != nil {
		fields.addField("acknowledgment", r.FollowUp.Describe())
	} else if r.Acknowledgment != nil {
		fields.addField("acknowledgment", describe.NewAcknowledgment(r.entry).Describe())
	}
	if label := r.getDeadlineLabel(); label != "" {
		fields.addField(label, formatDeadline(r.ExpiresAt))
	}
	if r.RelatedIndex != 0 {
		fields.addField("related entry", r.RelatedIndex)
	}
	if !r.IsDryRun {
		fields.addField("certificate", fmt.Sprintf("log index %d, decided %s, signed by %d members", r.Index, formatTime(r.Time), r.SignerCount))
	}
	fields.flush()
	r.printDiffAndNotes(output)
}

func (r *decisionReport) printDiffAndNotes(output io.Writer) {
	if r.Diff != nil {
		fmt.Fprint(output, r.Text)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(output, codec.EscapeText(note))
	}
}

// addRequestFields shows every signed parameter of request but a payload, and each resource of a fleet with its entry in uses.
func addRequestFields(fields table, request *certificate.Request, uses map[string]client.Use) {
	fields.addField("principal", request.Principal)
	fields.addField("id", (*requestIDValue)(&request.ID))
	if request.Kind != certificate.RequestAction {
		fields.addField("kind", request.Kind)
	}
	if request.Kind.HasTarget() {
		fields.addField("target", fmt.Sprintf("%s of %s", request.Target.ID, request.Target.Principal))
	}
	if request.Kind == certificate.RequestReview {
		fields.addField("approve", request.Approve)
	}
	fields.addField("action", request.Action)
	fields.addField("resource", request.Resource)
	if request.Report != nil {
		fields.addField("result", fmt.Sprintf("%s, for the redemption at log index %d", request.Report.Describe(), request.Report.RedemptionIndex))
	}
	if request.IsFleet() {
		fields.addField("resources", request.Resources.Len())
		for resource := range request.Resources.All() {
			if use, isKnown := uses[resource]; isKnown {
				resource = fmt.Sprintf("%-8s  %s", use, resource)
			}
			fields.addField("resource", resource)
		}
	}
	if !request.Context.IsZero() {
		fields.addField("context", codec.FormatJSONForDisplay(request.Context.String()))
	}
	if request.ValiditySeconds != 0 {
		fields.addField("requested validity", time.Duration(request.ValiditySeconds)*time.Second)
	}
	if request.NotBefore != 0 {
		fields.addField("not before", formatDeadline(request.NotBefore.Time()))
	}
	if request.Urgent {
		fields.addField("urgent", true)
	}
	if request.BreakGlass {
		fields.addField("BREAK-GLASS", true)
	}
	fields.addField("justification", request.Justification)
	fields.addField("signed with", request.Assertion.Describe())
}

func formatDeadline(deadline time.Time) string {
	if remaining := time.Until(deadline); remaining > 0 {
		return fmt.Sprintf("%s (in %v)", formatTime(deadline), remaining.Round(time.Second))
	}
	return formatTime(deadline) + " (expired)"
}

func formatTargetFlags(principal string, id certificate.RequestID) string {
	return fmt.Sprintf("--principal %s --id %s", principal, id)
}

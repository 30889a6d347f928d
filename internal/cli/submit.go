package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// requestIDValue is a flag that holds a request ID.
type requestIDValue certificate.RequestID

func (v *requestIDValue) Set(text string) error {
	if err := (*certificate.RequestID)(v).UnmarshalText([]byte(text)); err != nil {
		return fmt.Errorf("%w; `bulwark new-id` prints an ID for a new request", err)
	}
	return nil
}

func (v *requestIDValue) Type() string { return "uuid" }

func (v *requestIDValue) String() string {
	if *v == (requestIDValue{}) {
		return ""
	}
	return certificate.RequestID(*v).String()
}

// targetFlags name an existing request.
type targetFlags struct {
	principal string
	id        certificate.RequestID
}

func (f *targetFlags) addTo(command *cobra.Command) {
	command.Flags().StringVar(&f.principal, "principal", "", "the `principal` who made the request (default: you)")
	command.Flags().Var((*requestIDValue)(&f.id), "id", "the ID of the request")
	requireFlags(command, "id")
}

// fetchDecision returns the current decision for the request, and its report.
func (f *targetFlags) fetchDecision(s *session) (*client.Result, *decisionReport, error) {
	f.principal = cmp.Or(f.principal, s.signer.Principal())
	ctx, cancel := s.newContext()
	defer cancel()
	result, history, err := s.client.GetWithHistory(ctx, s.signer, f.principal, f.id)
	if result == nil {
		return nil, nil, s.explainRequestError(err, f.principal, f.id)
	}
	result, report := describeResult(result, history, err)
	return result, report, nil
}

// labelFlags are the signed flags that a request of any kind may have.
type labelFlags struct {
	id            certificate.RequestID
	justification string
}

// submitFlags are the flags of a command that logs a request.
type submitFlags struct {
	sessionFlags
	outputFlag
	labelFlags
	shouldWait bool
	isDryRun   bool
	// changes are those of a governance request, and save fetching its parts to show them.
	changes certificate.ChangeSet
}

func (f *submitFlags) addTo(command *cobra.Command) {
	f.cachesMemberships = true
	f.principalUse = principalRequired
	f.sessionFlags.addTo(command)
	f.outputFlag.addTo(command)
}

func (f *labelFlags) addIDFlag(command *cobra.Command) {
	command.Flags().Var((*requestIDValue)(&f.id), "id", "UUIDv7 of this request; a retry with the same ID gets the same answer (default: a new one)")
}

func (f *labelFlags) addReasonFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.justification, "reason", "", "`text` for reviewers and auditors")
}

// addReviewFlags registers the flags of a request that may need reviewers.
func (f *submitFlags) addReviewFlags(command *cobra.Command) {
	f.addIDFlag(command)
	f.addReasonFlag(command)
	command.Flags().BoolVar(&f.shouldWait, "wait", false, waitFlagUsage)
	command.Flags().BoolVar(&f.isDryRun, "dry-run", false, "explain the decision that the request would get, and log nothing")
	command.MarkFlagsMutuallyExclusive("dry-run", "wait")
	command.MarkFlagsMutuallyExclusive("dry-run", "out")
}

// submitRequest submits request and reports its decision.
func (f *submitFlags) submitRequest(s *session, request *certificate.Request) error {
	request.ID, request.Justification = f.id, f.justification
	if f.isDryRun {
		report, err := s.runDryRun(request)
		if err != nil {
			return err
		}
		return report.printWithExitCode(s.command)
	}
	return f.runCall(s, func(ctx context.Context) (*client.Result, error) {
		return s.client.SubmitUnchecked(ctx, s.signer, *request)
	})
}

// runCall reports the decision for the request that submit logs.
func (f *submitFlags) runCall(s *session, submit func(context.Context) (*client.Result, error)) error {
	if err := f.checkOutputPath(); err != nil {
		return err
	}
	ctx, cancel := s.newContext()
	defer cancel()
	result, err := submit(ctx)
	if err != nil {
		return s.explainSubmissionError(err)
	}
	if f.shouldWait {
		if result, err = s.waitForDecision(result, f.outputFlag); err != nil {
			return err
		}
	}
	report := newDecisionReport(result.Entry, result.Certificate)
	if f.needsHistory(result) {
		result, report = s.fetchHistory(result)
	}
	report.Changes, report.Notes = f.changes, append(s.fetchDiagnostics(result.Entry), report.Notes...)
	s.explainDenial(report)
	report.addErrorNote(s.addChanges(report))
	return f.finishReport(s.command, result, report)
}

// explainDenial adds to report the cause or the next step, if its reason alone does not give them.
func (s *session) explainDenial(report *decisionReport) {
	switch {
	case report.Reason == certificate.ReasonNotReviewer:
		report.denialCause = s.describeReviewDelay()
	case report.Reason == certificate.ReasonNoPermit && report.Kind == certificate.RequestAction:
		report.Notes = append(report.Notes, "Check the spelling of the action and the resource, and the names and values of the parameters. "+
			"An administrator or an auditor can read the permits with: bulwark policy show")
	}
}

// needsHistory reports whether the history adds to result:
// the reviewers' reasons, the holder of a lease, or what has become of the request before a retry.
func (f *submitFlags) needsHistory(result *client.Result) bool {
	entry := result.Entry
	if entry.Kind == certificate.EntryDecision || entry.Decision.Reason == certificate.ReasonLeaseHeld {
		return true
	}
	// Any ID that the user supplies may be a retry. The time of its entry cannot show that, since the local clock may be slow.
	return f.id != (certificate.RequestID{}) && (entry.IsApproval() || result.IsPending())
}

// wrapApprovalCall returns the RunE function of a command whose argument is the
// certificate file of an approval.
func (f *submitFlags) wrapApprovalCall(submit func(context.Context, *session, *certificate.Certificate) (*client.Result, error)) func(*cobra.Command, []string) error {
	return f.wrapRun(func(s *session, arguments []string) error {
		approval, err := readCertificateArgument(s.command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return f.runCall(s, func(ctx context.Context) (*client.Result, error) { return submit(ctx, s, approval) })
	})
}

// fetchDiagnostics returns the error text behind a denial. The log holds only
// a reason code, so the text comes from a dry run of the same request.
func (s *session) fetchDiagnostics(entry *certificate.Entry) []string {
	switch entry.Decision.Reason {
	case certificate.ReasonPolicyError, certificate.ReasonInvalidChange, certificate.ReasonGovernanceLockout, certificate.ReasonMissingPart,
		certificate.ReasonNotAdministrator, certificate.ReasonNotReviewer:
	case certificate.ReasonNoPermit, certificate.ReasonForbidden, certificate.ReasonBreakGlassNotGranted, certificate.ReasonQuotaExhausted:
		if !entry.Request.IsFleet() && entry.Request.NotBefore == 0 { // the text names the denied resource, or what prevents the delay
			return nil
		}
	case certificate.ReasonPrincipalInactive, certificate.ReasonKeyInactive:
		if entry.Request.NotBefore == 0 { // the text names an expiry before the use window
			return nil
		}
	default:
		return nil
	}
	ctx, cancel := s.newContext()
	defer cancel()
	diagnostics, err := s.client.GetDiagnostics(ctx, s.signer, entry)
	if errors.Is(err, client.ErrUnknownOutcome) { // the decision stands without them
		return []string{"Note: cannot read the cause of the denial: " + err.Error()}
	}
	return diagnostics
}

// formatReviewCommand returns the command that shows a request to a reviewer, and approves it after a confirmation.
func formatReviewCommand(principal string, id certificate.RequestID) string {
	return "bulwark review --approve " + formatTargetFlags(principal, id) // scripts take the ID from the end of the line
}

const waitFlagUsage = "wait for the decision of a pending request: until its review deadline, or for --timeout if that is given"

// waitForDecision returns the final decision of a pending result. If the wait ends first, it returns
// the members' current answer. Without one the outcome is unknown, and it saves the pending certificate.
func (s *session) waitForDecision(pending *client.Result, output outputFlag) (*client.Result, error) {
	entry := pending.Entry
	if entry.Decision.Outcome != certificate.OutcomePending {
		return pending, nil
	}
	fmt.Fprintf(s.command.ErrOrStderr(), "Waiting for reviewers (%s) to run: %s\n",
		codec.EscapeText(certificate.FormatRequirements(entry.Decision.Requirements)), formatReviewCommand(entry.Request.Principal, pending.ID))
	timeout := s.flags.timeout
	if !s.command.Flags().Changed("timeout") {
		timeout += entry.ExpiresAt().Sub(entry.Time)
	}
	ctx, cancel := s.newContextWithTimeout(timeout)
	defer cancel()
	result, err := s.client.Wait(ctx, s.signer, entry.Request.Principal, pending.ID)
	if errors.Is(err, client.ErrRefused) && s.signer.Principal() == entry.Request.Principal {
		// The decision may have revoked the key, which can still retry its own request.
		if retried, retryErr := s.client.SubmitSigned(ctx, entry.Request); retryErr == nil && !retried.IsPending() {
			return retried, nil
		}
	}
	if err != nil && ctx.Err() != nil {
		getCtx, cancelGet := s.timedKey.newContext(context.WithoutCancel(ctx), hintTimeout) // also after a signal
		defer cancelGet()
		result, err = s.client.Get(getCtx, s.signer, entry.Request.Principal, pending.ID)
	}
	if err == nil {
		return result, nil
	}
	err = fmt.Errorf("request %s is logged, but its current outcome could not be read: %w", pending.ID, err)
	if output.outputPath != "" {
		err = errors.Join(err, saveOutput(s.command, output.outputPath, pending.Certificate.Encode()))
	}
	return nil, s.reportUnknownOutcome(err, entry.Request.Principal, pending.ID)
}

// newRetryReport returns the report of a dry run whose request is already logged.
func newRetryReport(logged *client.Result) *decisionReport {
	report := newDecisionReport(logged.Entry, nil)
	report.Notes = append(report.Notes, fmt.Sprintf("This decision is already logged at index %d.", logged.Certificate.Index))
	return report
}

func (s *session) runDryRun(request *certificate.Request) (*decisionReport, error) {
	ctx, cancel := s.newContext()
	defer cancel()
	explanation, err := s.client.DryRun(ctx, s.signer, *request)
	if err != nil {
		return nil, s.explainError(err)
	}
	if explanation.Logged != nil {
		logged, current := s.fetchHistory(explanation.Logged)
		report := newRetryReport(logged)
		report.historyReport, report.Notes = current.historyReport, append(report.Notes, current.Notes...)
		return report, nil
	}
	request.Principal = s.signer.Principal()
	entry := &certificate.Entry{Kind: certificate.EntryRequest, Time: certificate.TimestampOf(s.client.Now()), Request: request, Decision: explanation.Decision}
	report := newDecisionReport(entry, nil)
	report.Notes = append(report.Notes, explanation.Diagnostics...)
	s.explainDenial(report)
	report.Notes = append(report.Notes, "Nothing was logged or certified.")
	return report, nil
}

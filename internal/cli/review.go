package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

func newReviewCommand() *cobra.Command {
	var flags submitFlags
	var target targetFlags
	var checks changeChecks
	var isApproval, isDenial, isConfirmed bool
	var guard membershipGuardFlags
	command := &cobra.Command{
		Use:   "review --principal PRINCIPAL --id ID (--approve | --deny)",
		Short: "Approve or deny a pending request",
		Long: `Show a pending request from its verified certificate, ask for confirmation, and
sign a review of exactly those parameters. The request, and its outcome after the
review, are shown on standard error.

Exit codes: 0 the review was counted, 1 error, 2 usage, 3 it was not counted, 4 no
certificate in time.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			if isApproval == isDenial {
				return newUsageError("exactly one of --approve and --deny is required")
			}
			pending, report, err := target.fetchDecision(s)
			if err != nil {
				return err
			}
			fmt.Fprintln(s.command.ErrOrStderr(), "Before your review, the request is as follows.")
			if err := s.showForReview(report); err != nil {
				if isApproval {
					return err
				}
				// What cannot be shown must not be approved, but may be denied.
				fmt.Fprintln(s.command.ErrOrStderr(), codec.EscapeLines(err.Error()))
			}
			if isApproval && pending.IsPending() {
				if err := checks.checkApproval(s, report.Changes); err != nil {
					return fmt.Errorf("no review was signed: %w", err)
				}
			}
			if !isConfirmed {
				verb := "Deny"
				if isApproval {
					verb = "Approve"
				}
				if err := confirmReview(s.command, verb); err != nil {
					return err
				}
			}
			review := &certificate.Request{Kind: certificate.RequestReview, Target: pending.Entry.Request.AsTarget(), Approve: isApproval}
			if next := findProposedMembership(report.Changes); next != nil && isApproval && pending.IsPending() {
				return flags.approveMembership(s, review, next, &guard)
			}
			if err := flags.submitRequest(s, review); err != nil {
				return err
			}
			s.printOutcomeAfterReview(target)
			return nil
		}),
	}
	flags.addTo(command)
	flags.addReasonFlag(command)
	target.addTo(command)
	checks.addProblemsFlag(command)
	command.Flags().BoolVar(&isApproval, "approve", false, "approve the request")
	command.Flags().BoolVar(&isDenial, "deny", false, "deny the request")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	guard.addTo(command)
	requireFlags(command, "principal")
	return command
}

// showForReview prints all that a review of the reported request signs.
func (s *session) showForReview(report *decisionReport) error {
	output := &checkedWriter{writer: s.command.ErrOrStderr()}
	err := s.addChanges(report)
	if err == nil && report.Diff != nil && report.Diff.ReadErr != nil {
		err = fmt.Errorf("cannot show what the changes replace: %w", s.explainError(report.Diff.ReadErr))
	}
	report.print(output)
	fmt.Fprintln(output)
	return errors.Join(err, output.getError())
}

// printOutcomeAfterReview prints the current outcome of target. The review stands even if that cannot be read.
func (s *session) printOutcomeAfterReview(target targetFlags) {
	var outcome string
	switch result, report, err := target.fetchDecision(s); {
	case err != nil:
		outcome = "UNKNOWN; run: bulwark get " + formatTargetFlags(target.principal, target.id)
	case result.IsPending() && report.historyReport != nil && len(report.Remaining) > 0:
		outcome = "PENDING, and still needs " + report.history.FormatRemaining()
	default:
		outcome = strings.ToUpper(report.Outcome.String()) + ": " + result.Entry.DescribeReason()
	}
	fmt.Fprintln(s.command.ErrOrStderr(), "After your review, the request is", codec.EscapeText(outcome))
}

// describeReviewDelay returns why the session's key does not count for reviews yet, or "" if it counts or the members do not say.
func (s *session) describeReviewDelay() string {
	principal, err := s.getPrincipal(s.signer.Principal())
	if err != nil {
		return ""
	}
	for _, key := range principal.Keys {
		if startsAt := key.ReviewPeriod.StartsAt.Time(); key.Fingerprint == s.key.Fingerprint() && startsAt.After(s.client.Now()) {
			return "your key was enrolled by the help desk, and counts for reviews from " + formatTime(startsAt)
		}
	}
	return ""
}

// confirmReview asks whether to sign a review of the request that was shown.
func confirmReview(command *cobra.Command, verb string) error {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return newUsageError("standard input is not a terminal; check the request above and pass --yes")
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s exactly this request? [y/N] ", verb)
	answer, err := readInterruptibly(command.Context(), func() (string, error) { return bufio.NewReader(os.Stdin).ReadString('\n') })
	if answer = strings.ToLower(strings.TrimSpace(answer)); err != nil || answer != "y" && answer != "yes" {
		return errors.New("not confirmed; no review was signed")
	}
	return nil
}

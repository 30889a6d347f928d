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
sign a review of exactly those parameters. The request is shown on standard error.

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
			if err := s.showForReview(report); err != nil {
				if isApproval {
					return err
				}
				// What cannot be shown must not be approved, but may be denied.
				fmt.Fprintln(s.command.ErrOrStderr(), codec.EscapeLines(err.Error()))
			}
			if isApproval && pending.IsPending() {
				if err := checks.checkAgainstCouncil(s, report.Changes); err != nil {
					return fmt.Errorf("no review was signed: %w", err)
				}
			}
			if !isConfirmed {
				if err := confirmReview(s.command, isApproval); err != nil {
					return err
				}
			}
			review := &certificate.Request{Kind: certificate.RequestReview, Target: pending.Entry.Request.AsTarget(), Approve: isApproval}
			if next := findProposedMembership(report.Changes); next != nil && isApproval && pending.IsPending() {
				return flags.approveMembership(s, review, next, &guard)
			}
			return flags.submitRequest(s, review)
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

func confirmReview(command *cobra.Command, isApproval bool) error {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return newUsageError("standard input is not a terminal; check the request above and pass --yes")
	}
	verb := "Deny"
	if isApproval {
		verb = "Approve"
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s exactly this request? [y/N] ", verb)
	answer, err := readInterruptibly(command.Context(), func() (string, error) { return bufio.NewReader(os.Stdin).ReadString('\n') })
	if answer = strings.ToLower(strings.TrimSpace(answer)); err != nil || answer != "y" && answer != "yes" {
		return errors.New("not confirmed; no review was signed")
	}
	return nil
}

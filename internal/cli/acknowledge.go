package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
)

func newAcknowledgeCommand() *cobra.Command {
	var flags submitFlags
	var target targetFlags
	command := &cobra.Command{
		Use:   "acknowledge --principal PRINCIPAL --id ID",
		Short: "Log that you have examined another's use of break-glass",
		Long: `Acknowledge a use of break-glass, which is shown on standard error. It takes one
principal other than the requester: a holder of a role whose review was waived, an
administrator or an auditor. "pending --unacknowledged" lists those that wait.

Exit codes: 0 acknowledged, 1 error, 2 usage, 3 denied, 4 no certificate in time.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			used, report, err := target.fetchDecision(s)
			switch {
			case err != nil:
				return err
			case !used.Entry.IsApproval() || !used.Entry.Request.BreakGlass:
				return fmt.Errorf("request %s of %s was not approved by break-glass, so it needs no acknowledgment", target.id, target.principal)
			case used.Entry.Decision.Acknowledgment == nil:
				return fmt.Errorf("request %s of %s was approved before rules version %d, so it cannot be acknowledged", target.id, target.principal, certificate.Rules5)
			}
			if err := s.showForReview(report); err != nil {
				return err
			}
			return flags.submitRequest(s, &certificate.Request{Kind: certificate.RequestAcknowledge, Target: used.Entry.Request.AsTarget()})
		}),
	}
	flags.addTo(command)
	flags.addReasonFlag(command)
	target.addTo(command)
	requireFlags(command, "principal")
	return command
}

// unacknowledgedReport is a use of break-glass without its history.
type unacknowledgedReport struct {
	*decisionReport
	Acknowledgment *describe.Acknowledgment `json:"acknowledgment"`
}

func (s *session) printUnacknowledged() error {
	ctx, cancel := s.newListingContext()
	defer cancel()
	uses, displaced, err := s.client.ListUnacknowledgedAndDisplaced(ctx, s.signer)
	if err != nil {
		return s.explainError(err)
	}
	reports := []unacknowledgedReport{}
	for _, use := range uses {
		acknowledgment := describe.NewAcknowledgment(use.Entry)
		acknowledgment.Advance(s.client.Now())
		reports = append(reports, unacknowledgedReport{newDecisionReport(use.Entry, use.Certificate), acknowledgment})
	}
	result := map[string]any{"unacknowledged": reports}
	if len(displaced) > 0 {
		result["displaced"] = displaced
	}
	return printResult(s.command, result, func(output io.Writer) {
		for _, uses := range displaced {
			omitted := fmt.Sprintf("%d earlier uses by %s", uses.Count, uses.Principal)
			if uses.Count == 0 {
				omitted = "any uses by " + uses.Principal + " that were displaced before rules version 6"
			} else if uses.FirstIndex == 0 {
				omitted += ", and any that were displaced before rules version 6"
			}
			fmt.Fprintf(output, "NOT LISTED: %s; run: bulwark audit report --unacknowledged --principal %s --from %d --to %d\n",
				omitted, uses.Principal, uses.FirstIndex, uses.LastIndex+1)
		}
		if len(reports) == 0 {
			if len(displaced) == 0 {
				fmt.Fprintln(output, "No use of break-glass awaits an acknowledgment.")
			}
			return
		}
		rows := newTable(output)
		rows.addRow("PRINCIPAL", "ID", "ACTION", "RESOURCE", "USED", "ACKNOWLEDGMENT")
		for _, report := range reports {
			rows.addRow(report.Principal, report.ID, report.Action, report.DescribeResources(), formatTime(report.Time), report.Acknowledgment.Describe())
		}
		rows.flush()
	})
}

package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/changeset"
)

// maxSummaryLength bounds the text of a proposal in the table; `review` shows all of it.
const maxSummaryLength = 48

func newPendingCommand() *cobra.Command {
	var flags sessionFlags
	command := &cobra.Command{
		Use:   "pending",
		Short: "List the pending requests that you made or may review",
		Long: `List the pending requests that you made or may review, or all of them if you are
an auditor. Each is verified against its certificate.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			ctx, cancel := s.newContext()
			defer cancel()
			results, err := s.client.ListPending(ctx, s.signer)
			if err != nil {
				return s.explainError(err)
			}
			reports := make([]*decisionReport, len(results))
			for i, result := range results {
				reports[i] = newDecisionReport(result.Entry, result.Certificate)
			}
			return printResult(s.command, map[string]any{"pending": reports}, func(output io.Writer) { printPending(output, reports) })
		}),
	}
	flags.addTo(command)
	return command
}

func printPending(output io.Writer, reports []*decisionReport) {
	if len(reports) == 0 {
		fmt.Fprintln(output, "No request is pending.")
		return
	}
	rows := newTable(output)
	rows.addRow("PRINCIPAL", "ID", "ACTION", "RESOURCE", "NEEDS", "REVIEW BY")
	for _, report := range reports {
		action, subject := report.Action, report.Resource
		if report.Kind == certificate.RequestGovernance {
			action, subject = "(governance)", fmt.Sprintf("%.*s", maxSummaryLength, changeset.Summarize(report.Request))
		}
		rows.addRow(report.Principal, report.ID, action, subject, formatRequirements(report.Requirements), formatTime(report.ExpiresAt))
	}
	rows.flush()
}

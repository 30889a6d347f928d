package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/changeset"
)

// maxSummaryLength bounds the text of a proposal in the table, below which its diff follows.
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
			histories, err := s.client.ListPendingHistories(ctx, s.signer)
			if err != nil {
				return s.explainError(err)
			}
			reports := make([]*decisionReport, len(histories))
			for i, history := range histories {
				reports[i] = newHistoryReport(history)
				reports[i].addErrorNote(s.addChanges(reports[i]))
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
	rows.addRow("PRINCIPAL", "ID", "ACTION", "RESOURCE", "STILL NEEDS", "REVIEW BY", "WAITS FOR YOU")
	for _, report := range reports {
		waitsForSigner := "no"
		if report.AwaitsSigner {
			waitsForSigner = "yes"
		}
		action, subject := report.Action, report.Resource
		if report.Kind == certificate.RequestGovernance {
			action, subject = "(governance)", fmt.Sprintf("%.*s", maxSummaryLength, changeset.Summarize(report.Request))
		}
		rows.addRow(report.Principal, report.ID, action, subject, report.remainingText, formatTime(report.ExpiresAt), waitsForSigner)
	}
	rows.flush()
	for _, report := range reports {
		if report.Kind != certificate.RequestGovernance {
			continue
		}
		fmt.Fprintf(output, "\nProposal %s of %s\n", report.ID, report.Principal)
		report.printDiffAndNotes(output)
	}
}

package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// maxSummaryLength bounds the text of a governance request in the table, below which its diff follows.
const maxSummaryLength = 48

func newPendingCommand() *cobra.Command {
	var flags sessionFlags
	var listsUnacknowledged bool
	command := &cobra.Command{
		Use:   "pending",
		Short: "List the pending requests that you made or may review",
		Long: `List the pending requests that you made or may review, or all of them if you are
an auditor. Each is verified against its certificate. The table has urgent ones first.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			if listsUnacknowledged {
				return s.printUnacknowledged()
			}
			reports, err := s.listPending()
			if err != nil {
				return s.explainError(err)
			}
			for _, report := range reports {
				report.addErrorNote(s.addChanges(report))
			}
			return printResult(s.command, map[string]any{"pending": reports}, func(output io.Writer) {
				printPending(output, reports, s.explainUnawaitedReview(reports))
			})
		}),
	}
	flags.addTo(command)
	command.Flags().BoolVar(&listsUnacknowledged, "unacknowledged", false, "list instead the uses of break-glass that await an acknowledgment")
	return command
}

func (s *session) listPending() ([]*decisionReport, error) {
	ctx, cancel := s.newListingContext()
	defer cancel()
	reports := []*decisionReport{}
	histories, err := s.client.ListPendingHistories(ctx, s.signer)
	for _, history := range histories {
		reports = append(reports, newHistoryReport(history))
	}
	return reports, err
}

// explainUnawaitedReview returns the enrollment delay if it is why none of the others' requests in reports waits for the signer, and otherwise "".
func (s *session) explainUnawaitedReview(reports []*decisionReport) string {
	awaitsSigner := func(report *decisionReport) bool { return report.AwaitsSigner }
	isOfOtherPrincipal := func(report *decisionReport) bool { return report.Principal != s.signer.Principal() }
	if slices.ContainsFunc(reports, awaitsSigner) || !slices.ContainsFunc(reports, isOfOtherPrincipal) {
		return ""
	}
	return s.describeReviewDelay()
}

func compareUrgency(a, b *decisionReport) int { return describe.CompareUrgency(a.Request, b.Request) }

func printPending(output io.Writer, reports []*decisionReport, reviewDelay string) {
	if len(reports) == 0 {
		fmt.Fprintln(output, "No request is pending.")
		return
	}
	rows := newTable(output)
	rows.addRow("PRINCIPAL", "ID", "ACTION", "RESOURCE", "STILL NEEDS", "REVIEW BY", "WAITS FOR YOU")
	for _, report := range slices.SortedStableFunc(slices.Values(reports), compareUrgency) {
		remaining, waitsForSigner := report.history.FormatRemaining(), map[bool]string{true: "yes", false: "no"}[report.AwaitsSigner]
		if report.BlockingReason != 0 {
			word, _ := report.history.DescribeStatus()
			remaining = strings.TrimSpace(remaining + " (" + word + ")")
		}
		action, subject := report.Action, report.DescribeResources()
		if report.Kind == certificate.RequestGovernance {
			action, subject = "(governance)", fmt.Sprintf("%.*s", maxSummaryLength, changeset.Summarize(report.Request))
		}
		if report.Urgent {
			action += " (URGENT)"
		}
		rows.addRow(report.Principal, report.ID, action, subject, remaining, formatTime(report.ExpiresAt), waitsForSigner)
	}
	rows.flush()
	if reviewDelay != "" {
		fmt.Fprintf(output, "No request waits for you, because %s.\n", reviewDelay)
	}
	for _, report := range reports {
		if report.Kind != certificate.RequestGovernance {
			continue
		}
		fmt.Fprintf(output, "\nProposal %s of %s\n", report.ID, report.Principal)
		report.printDiffAndNotes(output)
	}
}

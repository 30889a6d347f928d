package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/describe"
)

func newAuditReportCommand() *cobra.Command {
	var flags listingFlags
	var listsUnacknowledged bool
	command := &cobra.Command{
		Use:   "report",
		Short: "List requests, each with its reviews, decision, policy, use and result",
		Long: `List the matching actions and proposals that were made in the range. Each is joined
with its reviews, its final decision, the policy that decided it, its use and its result, also
where those come after the range. After them come those that were made before
the range, and reviewed, decided or used in it. With --json, each is one line.

"bulwark policy show --at INDEX" prints the policy of a request's decision_index.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(command *cobra.Command, reader *audit.Reader) error {
			header := []any{"INDEX", "TIME", "PRINCIPAL", "ACTION", "RESOURCE", "OUTCOME", "REVIEWS", "USE", "POLICY", "DETAILS"}
			flags.filter.BreakGlass = flags.filter.BreakGlass || listsUnacknowledged
			report := reader.Report
			if flags.limit == 0 {
				report = reader.ReportAll
			}
			list := func(ctx context.Context, filter logrecord.Filter, yield func(*audit.ReportRow) bool) (audit.Coverage, error) {
				return report(ctx, filter, func(row *audit.ReportRow) bool {
					return listsUnacknowledged && !row.Acknowledgment.IsMissing() || yield(row)
				})
			}
			return printListing(command, &flags, list, header, formatReportRow)
		}),
	}
	flags.addTo(command, 0)
	command.Flags().BoolVar(&listsUnacknowledged, "unacknowledged", false, "only the uses of break-glass that no second principal has acknowledged")
	return command
}

func formatReportRow(row *audit.ReportRow, filter *logrecord.Filter) []any {
	var reviews, details []string
	for _, review := range row.Reviews {
		reviews = append(reviews, review.Principal+":"+review.Verdict)
	}
	use := cmp.Or(string(row.Use), "-")
	if len(row.Uses) == 1 && (row.Use == describe.UseRedeemed || row.Use == describe.UseRevoked) {
		use += " by " + row.Uses[0].Principal
	}
	if row.FleetUse != nil && (row.Use != describe.UseApplied || row.RevokedCount > 0) {
		use += " (" + row.FormatCounts() + ")"
	}
	switch {
	case row.ActionResult == nil || len(row.Results) == 0:
	case row.FleetUse != nil:
		use += ", " + row.FormatResultCounts()
	default:
		use += ", " + row.Describe()
	}
	if row.FleetUse != nil && row.FailedCount > 0 {
		details = append(details, "failed: "+formatFailedResources(row.ListFailed()))
	}
	if state := row.Operation.FormatState(); state != "" {
		use += ", " + state
	}
	if row.Acknowledgment.IsMissing() {
		use += ", acknowledgment " + row.Acknowledgment.Describe()
	} else if row.Acknowledgment != nil {
		use += ", acknowledged by " + row.Acknowledgment.Principal
	}
	outcome := fmt.Sprintf("%s (%s)", row.Outcome, row.Reason)
	if row.IsIncomplete {
		details = append(details, "INCOMPLETE: the later entries are deleted")
		if row.Outcome == certificate.OutcomePending {
			outcome = "unknown, last " + outcome
		}
	}
	if !row.Context.IsZero() {
		details = append(details, codec.FormatJSONForDisplay(row.Context.String()))
	}
	if row.Changes != nil {
		details = append(details, filter.FormatChanges(row.Changes, row.Outcome == certificate.OutcomeDenied && row.DecisionIndex == row.Index, maxListedChangesSize))
	}
	if row.Justification != "" {
		details = append(details, strconv.Quote(row.Justification))
	}
	subject := describe.Subject{Resource: row.Resource, Resources: row.Resources}
	return []any{
		row.Index, formatTime(row.Time), row.Principal, cmp.Or(row.Action, "("+row.Kind.String()+")"), cmp.Or(filter.FormatResources(&subject), "-"),
		outcome, cmp.Or(strings.Join(reviews, ","), "-"), use, fmt.Sprintf("%.12s", row.PolicyDigest), strings.Join(details, " "),
	}
}

// formatFailedResources keeps a row of the table short.
func formatFailedResources(resources []string) string {
	const maxListedCount = 10
	if len(resources) <= maxListedCount {
		return strings.Join(resources, ", ")
	}
	return fmt.Sprintf("%s and %d more, which --json lists", strings.Join(resources[:maxListedCount], ", "), len(resources)-maxListedCount)
}

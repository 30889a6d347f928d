package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/describe"
)

func newGetCommand() *cobra.Command {
	flags := sessionFlags{principalUse: principalRequired}
	var target targetFlags
	var output outputFlag
	var shouldWait, listsUnused, listsFailed bool
	command := &cobra.Command{
		Use:   "get --id ID",
		Short: "Fetch and verify the current decision for a request",
		Long: `Fetch and verify the current decision for a request that you made or review, or
for any request if you are an auditor. The certificate is signed by the current
membership, however old the decision is. It also shows the reviews, whether an
approval is unused, redeemed, revoked or expired, the result of its action, whether
its lease or freeze is in force, and what a proposal changes. For a fleet it shows
the use and the result of each resource.

The exit code gives the decision, so it is 0 for an approval that has been used.` + decisionExitCodes,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			if err := checkSeparateStreams(output.outputPath); err != nil {
				return err
			}
			result, report, err := target.fetchDecision(s)
			if err != nil {
				return err
			}
			if shouldWait && result.IsPending() {
				if result, err = s.waitForDecision(result, output); err != nil {
					return err
				}
				result, report = s.fetchHistory(result)
			}
			if listsUnused {
				return printFleetResources(s.command, report, "unused")
			}
			if listsFailed {
				return printFleetResources(s.command, report, "failed")
			}
			report.addErrorNote(s.addChanges(report))
			return output.finishReport(s.command, result, report)
		}),
	}
	flags.addTo(command)
	target.addTo(command)
	output.addTo(command)
	command.Flags().BoolVar(&shouldWait, "wait", false, waitFlagUsage)
	command.Flags().BoolVar(&listsUnused, "unused", false, "print only a fleet's resources that were neither redeemed nor revoked, as --resources-file reads them")
	command.Flags().BoolVar(&listsFailed, "failed", false, "print only a fleet's resources whose last attempt has failed, in the same form")
	command.MarkFlagsMutuallyExclusive("unused", "failed", "out")
	return command
}

// printFleetResources prints the resources that the flag with the given name selects. It prints
// nothing unless the whole list is known, since it becomes the input of another request.
func printFleetResources(command *cobra.Command, report *decisionReport, flagName string) error {
	switch {
	case !report.IsFleet():
		return fmt.Errorf("--%s needs a fleet request, and request %s of %s is not one", flagName, report.ID, report.Principal)
	case !report.entry.IsApproval():
		return &exitError{report.getExitCode(), fmt.Errorf("--%s needs an approval, and the outcome is %s", flagName, report.Outcome)}
	case report.historyReport == nil:
		return &exitError{exitUnknown, errors.New("the use of the resources is unknown, because too few members answered")}
	}
	resources := report.Unused
	if flagName == "failed" {
		resources = report.ListFailed()
		if report.UnreportedCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "The list omits the redeemed resources without a result: %d.\n", report.UnreportedCount)
		}
	} else if report.UnusedCount > 0 && time.Now().Before(report.ExpiresAt) {
		fmt.Fprintf(command.ErrOrStderr(), "The approval lasts until %s, so this list can still shrink.\n", formatTime(report.ExpiresAt))
	}
	return printResult(command, report, func(output io.Writer) {
		fmt.Fprint(output, describe.FormatResourceList(resources)) // the council approves only names without control or invisible characters
	})
}

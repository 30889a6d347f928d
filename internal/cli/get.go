package cli

import (
	"github.com/spf13/cobra"
)

func newGetCommand() *cobra.Command {
	var flags sessionFlags
	var target targetFlags
	var output outputFlag
	var shouldWait bool
	command := &cobra.Command{
		Use:   "get --id ID",
		Short: "Fetch and verify the current decision for a request",
		Long: `Fetch and verify the current decision for a request that you made or review, or
for any request if you are an auditor. The certificate is signed by the current
membership, however old the decision is. It also shows the reviews, whether an
approval is unused, redeemed, revoked or expired, and what a proposal changes.

The exit code gives the decision, so it is 0 for an approval that has been used.` + decisionExitCodes,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			result, report, err := target.fetchDecision(s)
			if err != nil {
				return err
			}
			if shouldWait && result.IsPending() {
				if result, err = s.waitForDecision(result); err != nil {
					return err
				}
				result, report = s.fetchHistory(result)
			}
			report.addErrorNote(s.addChanges(report))
			return output.finishReport(s.command, result, report)
		}),
	}
	flags.addTo(command)
	target.addTo(command)
	output.addTo(command)
	command.Flags().BoolVar(&shouldWait, "wait", false, waitFlagUsage)
	return command
}

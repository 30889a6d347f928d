package cli

import (
	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
)

func newCancelCommand() *cobra.Command {
	var flags submitFlags
	var target targetFlags
	command := &cobra.Command{
		Use:   "cancel --id ID",
		Short: "Withdraw your own pending request",
		Long:  "Withdraw your own pending request, which is then denied. To withdraw an approval, use \"revoke\"." + decisionExitCodes,
		Args:  cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			pending, _, err := target.fetchDecision(s)
			if err != nil {
				return err
			}
			return flags.submitRequest(s, &certificate.Request{Kind: certificate.RequestCancel, Target: pending.Entry.Request.AsTarget()})
		}),
	}
	flags.addTo(command)
	flags.addReasonFlag(command)
	target.addTo(command)
	return command
}

package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

func newRedeemCommand() *cobra.Command {
	var flags submitFlags
	var resource string
	var announcesResult bool
	command := &cobra.Command{
		Use:   "redeem CERTIFICATE",
		Short: "Use an approval once",
		Long: `Use an approval once. Any later use is denied, but a retry with the same --id gets
the same answer. To guard a command, use "exec", which never runs one twice.` + decisionExitCodes,
		Args: cobra.ExactArgs(1),
		RunE: flags.wrapApprovalCall(func(ctx context.Context, s *session, approval *certificate.Certificate) (*client.Result, error) {
			if announcesResult {
				return s.client.RedeemWithResult(ctx, s.signer, approval, resource, flags.id)
			}
			return s.client.RedeemResource(ctx, s.signer, approval, resource, flags.id)
		}),
	}
	flags.addTo(command)
	flags.addIDFlag(command)
	command.Flags().StringVar(&resource, "resource", "", "the `resource` to use it for; required for a fleet approval, which is used once for each")
	command.Flags().BoolVar(&announcesResult, "result-follows", false, "announce that the result of the action will be reported with the command \"result\"")
	return command
}

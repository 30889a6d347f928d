package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

func newRevokeCommand() *cobra.Command {
	var flags submitFlags
	var resource string
	command := &cobra.Command{
		Use:   "revoke CERTIFICATE",
		Short: "Withdraw an unused approval",
		Long: `Withdraw an unused approval, or the attempts that it has left. Its certificate still
verifies offline. "get --out" fetches the certificate of an approval.` + decisionExitCodes,
		Args: cobra.ExactArgs(1),
		RunE: flags.wrapApprovalCall(func(ctx context.Context, s *session, approval *certificate.Certificate) (*client.Result, error) {
			return s.client.RevokeResource(ctx, s.signer, approval, resource, flags.justification)
		}),
	}
	flags.addTo(command)
	flags.addReasonFlag(command)
	command.Flags().StringVar(&resource, "resource", "", "withdraw a fleet approval for only this `resource` (default: for every unused one)")
	return command
}

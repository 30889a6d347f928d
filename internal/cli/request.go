package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
)

func newRequestCommand() *cobra.Command {
	var flags submitFlags
	var contextFlags recordFlags
	var validity time.Duration
	var resourcesPath string
	request := &certificate.Request{Kind: certificate.RequestAction}
	command := &cobra.Command{
		Use:     "request --action ACTION (--resource RESOURCE | --resources-file FILE)",
		Short:   "Request a decision and verify its certificate",
		Long:    "Sign a request for an action, wait for the council's decision and verify its certificate." + decisionExitCodes,
		Example: "  bulwark request --action floodgate.open --resource floodgate/north/0001 --context percent=20 --out approval.cert",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if request.Context, err = contextFlags.parse(); err != nil {
				return err
			}
			if command.Flags().Changed("resources-file") {
				if request.Resources, err = parseTextFile(resourcesPath, parseResourceList); err != nil {
					return err
				}
			}
			if command.Flags().Changed("validity") && (validity < time.Second || validity > certificate.MaxValidity) {
				return newUsageError("--validity must be between 1s and %v, not %v", certificate.MaxValidity, validity)
			}
			request.ValiditySeconds = uint32(validity / time.Second)
			if request.BreakGlass && strings.TrimSpace(flags.justification) == "" {
				return newUsageError("--break-glass needs --reason")
			}
			return flags.wrapRun(func(s *session, _ []string) error { return flags.submitRequest(s, request) })(command, arguments)
		},
	}
	flags.addTo(command)
	flags.addReviewFlags(command)
	contextFlags.addTo(command, "context", "a parameter of the action")
	command.Flags().StringVar(&request.Action, "action", "", "the `action`, such as floodgate.open")
	command.Flags().StringVar(&request.Resource, "resource", "", "the `resource`, such as floodgate/north/0001")
	command.Flags().DurationVar(&validity, "validity", 0, "shorten the approval's use window to this (default: what the policy gives)")
	command.Flags().BoolVar(&request.Urgent, "urgent", false, "use the capacity reserved for the role "+certificate.RoleResponder)
	command.Flags().BoolVar(&request.BreakGlass, "break-glass", false, "waive reviewers where the policy grants that; needs --reason")
	command.Flags().StringVar(&resourcesPath, "resources-file", "", "request the action for every resource in this `file`, one a line, at most 2,000")
	command.MarkFlagsMutuallyExclusive("resource", "resources-file")
	command.MarkFlagsOneRequired("resource", "resources-file")
	requireFlags(command, "action")
	return command
}

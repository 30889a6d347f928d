package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/provision/roster"
)

// actionFlags describe an action, for `request` and `sign request`.
type actionFlags struct {
	request       certificate.Request
	context       recordFlags
	validity      time.Duration
	resourcesPath string
	notBefore     string
}

func (f *actionFlags) addTo(command *cobra.Command) {
	f.context.addTo(command, "context", "a parameter of the action")
	flags := command.Flags()
	flags.StringVar(&f.request.Action, "action", "", "the `action`, such as floodgate.open")
	flags.StringVar(&f.request.Resource, "resource", "", "the `resource`, such as floodgate/north/0001")
	flags.DurationVar(&f.validity, "validity", 0, "shorten the approval's use window to this (default: what the policy gives)")
	flags.StringVar(&f.notBefore, "not-before", "", "start the approval's use window at this `time` in RFC 3339, within 24 hours unless the policy allows more")
	flags.BoolVar(&f.request.Urgent, "urgent", false, "use the capacity reserved for the role "+certificate.RoleResponder)
	flags.BoolVar(&f.request.BreakGlass, "break-glass", false, "waive reviewers where the policy grants that; needs --reason")
	flags.StringVar(&f.resourcesPath, "resources-file", "", "request the action for every resource in this `file`, one a line, at most 2,000")
	command.MarkFlagsMutuallyExclusive("resource", "resources-file")
	command.MarkFlagsMutuallyExclusive("not-before", "break-glass")
	command.MarkFlagsOneRequired("resource", "resources-file")
	requireFlags(command, "action")
}

func (f *actionFlags) buildRequest(command *cobra.Command, labels labelFlags) (request certificate.Request, err error) {
	request = f.request
	request.Kind, request.ID, request.Justification = certificate.RequestAction, labels.id, labels.justification
	request.Context, err = f.context.parse()
	if err != nil {
		return request, err
	}
	if command.Flags().Changed("resources-file") {
		request.Resources, err = parseTextFile(f.resourcesPath, describe.ParseResourceList)
		if err != nil {
			return request, err
		}
	}
	if command.Flags().Changed("validity") && (f.validity < time.Second || f.validity%time.Second != 0 || f.validity > certificate.MaxValidity) {
		return request, newUsageError("--validity must be between 1s and %v in whole seconds, not %v", certificate.MaxValidity, f.validity)
	}
	request.ValiditySeconds = uint32(f.validity / time.Second)
	if f.notBefore != "" {
		request.NotBefore, err = roster.ParseTime(f.notBefore)
		if err != nil {
			return request, newUsageError("--not-before: %v", err)
		}
	}
	if request.BreakGlass && strings.TrimSpace(request.Justification) == "" {
		return request, newUsageError("--break-glass needs --reason")
	}
	return request, nil
}

func newRequestCommand() *cobra.Command {
	var flags submitFlags
	flags.cachesConfirmation = true
	var action actionFlags
	command := &cobra.Command{
		Use:     "request --action ACTION (--resource RESOURCE | --resources-file FILE)",
		Short:   "Request a decision and verify its certificate",
		Long:    "Sign a request for an action, wait for the council's decision and verify its certificate." + decisionExitCodes,
		Example: "  bulwark request --action floodgate.open --resource floodgate/north/0001 --context percent=20 --out approval.cert",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			request, err := action.buildRequest(command, flags.labelFlags)
			if err != nil {
				return err
			}
			return flags.wrapRun(func(s *session, _ []string) error { return flags.submitRequest(s, &request) })(command, arguments)
		},
	}
	flags.addTo(command)
	flags.addReviewFlags(command)
	action.addTo(command)
	return command
}

package cli

import (
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/state"
)

func newResourcesCommand() *cobra.Command {
	var flags pastStateFlags
	command := &cobra.Command{
		Use:   "resources [PREFIX]",
		Short: "List registered resources with their attributes, as an administrator or auditor",
		Long: `List the registered resources, or those whose names start with PREFIX. A request
may also name a resource that is not registered. The list is not certified: it is
the answer on which a quorum of members agrees. With --at or
--source it is rebuilt from the verified log.`,
		Args: cobra.MaximumNArgs(1),
		RunE: flags.wrapRun(func(s *session, arguments []string) error {
			ctx, cancel := s.newListingContext()
			defer cancel()
			resources, err := s.client.ListResources(ctx, s.signer, strings.Join(arguments, ""))
			if err != nil {
				return s.explainError(err)
			}
			return printResources(s.command, resources)
		}, func(command *cobra.Command, directory *state.Directory, arguments []string) error {
			resources := []client.Resource{}
			for resource := range directory.IterateResources("") {
				if strings.HasPrefix(resource.Name, strings.Join(arguments, "")) {
					resources = append(resources, client.Resource{Name: resource.Name, Attributes: resource.Attributes})
				}
			}
			return printResources(command, resources)
		}),
	}
	flags.addTo(command)
	return command
}

func printResources(command *cobra.Command, resources []client.Resource) error {
	return printResult(command, map[string]any{"resources": resources}, func(output io.Writer) {
		rows := newTable(output)
		rows.addRow("RESOURCE", "ATTRIBUTES")
		for _, resource := range resources {
			rows.addRow(resource.Name, codec.FormatJSONForDisplay(resource.Attributes.String()))
		}
		rows.flush()
	})
}

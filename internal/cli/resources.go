package cli

import (
	"io"

	"github.com/spf13/cobra"
)

func newResourcesCommand() *cobra.Command {
	var flags sessionFlags
	command := &cobra.Command{
		Use:   "resources [PREFIX]",
		Short: "List registered resources with their attributes, as an administrator or auditor",
		Long: `List the registered resources, or those whose names start with PREFIX. A request
may also name a resource that is not registered. The list is not certified: it is
the answer of f + 1 members, of which one at least is honest.`,
		Args: cobra.MaximumNArgs(1),
		RunE: flags.wrapRun(func(s *session, arguments []string) error {
			prefix := ""
			if len(arguments) > 0 {
				prefix = arguments[0]
			}
			ctx, cancel := s.newContext()
			defer cancel()
			resources, err := s.client.ListResources(ctx, s.signer, prefix)
			if err != nil {
				return s.explainError(err)
			}
			return printResult(s.command, map[string]any{"resources": resources}, func(output io.Writer) {
				rows := newTable(output)
				rows.addRow("RESOURCE", "ATTRIBUTES")
				for _, resource := range resources {
					rows.addRow(resource.Name, resource.Attributes)
				}
				rows.flush()
			})
		}),
	}
	flags.addTo(command)
	return command
}

package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

func newMemberPruneKeysCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "prune-keys --dir DIRECTORY",
		Short: "Delete a member's keys that the council has retired",
		Long: `Delete the key generations that a certified membership change has replaced. The
keys in force stay, and so do those that still await their proposal. The member may be running.
A running member erases its retired signing keys by itself, and keeps the transport keys.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := memberdir.Load(path)
			if err != nil {
				return err
			}
			council, err := loadMemberCouncil(path)
			if err != nil {
				return err
			}
			current, deleted, err := directory.PruneKeys(council)
			if err != nil {
				return err
			}
			result := map[string]any{"generation_in_force": current, "deleted_generations": append([]int{}, deleted...)}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "Key generation %d is in force in membership %d. Deleted %d retired generations.\n", current, council.Membership().Sequence(), len(deleted))
				if newest := directory.KeyGenerations[len(directory.KeyGenerations)-1].Number; newest != current {
					fmt.Fprintf(output, "Key generation %d is NOT in force: this member knows of no accepted proposal with it.\n", newest)
				}
			})
		},
	}
	addMemberDirectoryFlag(command, &path)
	addJSONFlag(command)
	return command
}

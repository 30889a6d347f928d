package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/codec"
)

func newAuditJoinCommand() *cobra.Command {
	var flags councilFlags
	command := &cobra.Command{
		Use:   "join FILE...",
		Short: "Check that the saved outputs of replay shards cover one log",
		Long: `Each FILE is the output of "bulwark audit replay --shard K/N --json". All N must be
there, and each must start at the block header and in the state at which the one before
it ends. It needs no key and no network. With a council.json, the shards must be of that council.

The outputs are not signed, so keep them where only the auditor can write.

Exit codes: 0 covered, 1 a shard is missing, overlapping, altered or failed, 2 usage,
4 the shards end before their --to.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			result, err := joinShardFiles(paths)
			if err != nil {
				return explainAuditError(err)
			}
			if flags.councilPath != "" || os.Getenv("BULWARK_COUNCIL") != "" {
				council, err := flags.readCouncilFile()
				if err != nil {
					return err
				}
				if council.ID() != result.CouncilID {
					return fmt.Errorf("the shards are of council %s, expected %s", result.CouncilID, council.ID())
				}
			}
			if result.IsStale {
				printAuditWarning(command, fmt.Errorf("the source of the last shard was stale, or of unknown age: it ends before index %d at %s, and any later entries are missing from this result",
					result.LogSize, formatTime(result.TipTime)))
			}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "%d shards cover the log of council %s without a gap.\n", result.ShardCount, result.CouncilID)
				printReplay(output, &result.ReplayResult)
			})
		},
	}
	flags.addPathFlag(command)
	command.Flags().String("key", "", "ignored: this command reads only its files") // so that one set of flags serves every audit command
	return command
}

func joinShardFiles(paths []string) (*audit.JoinResult, error) {
	outputs := make([]audit.ShardOutput, len(paths))
	for i, path := range paths {
		data, err := codec.ReadTextFile(path)
		if err != nil {
			return nil, err
		}
		outputs[i] = audit.ShardOutput{Name: path, Data: data}
	}
	return audit.JoinShards(outputs)
}

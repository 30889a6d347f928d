package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/audit"
)

func newAuditReplayCommand() *cobra.Command {
	var flags bulkAuditFlags
	var options audit.ReplayOptions
	var shard string
	command := &cobra.Command{
		Use:   "replay",
		Short: "Recompute every hash of the log, or with --full every decision",
		Long: `Download the log and recompute every hash and block header, up to a header that a
quorum certified. With --full, also verify every client signature and decide every
request again under the policy then in force.

A source that serves wrong data is reported with the index, and another is used.
With --shard K/N, N processes on any machines share the work, and "bulwark audit join"
checks their saved JSON outputs. Give them one --to if the log grows meanwhile.

Exit codes: 0 verified, 1 not verified, 2 usage, 4 no source answered, or none
reaches the --to of a shard.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(command *cobra.Command, reader *audit.Reader) error {
			if err := cmp.Or(flags.checkResumable(options.CursorPath), checkFilePath("--cursor", options.CursorPath)); err != nil {
				return err
			}
			progress := newAuditProgress(command)
			options.Range, options.OnProgress = flags.selection, progress.update
			result, err := reader.Replay(command.Context(), options)
			progress.close()
			if err != nil {
				return err
			}
			return printResult(command, result, func(output io.Writer) { printReplay(output, result) })
		}),
	}
	// Opening --source can also find damage.
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("shard") {
			var err error
			options.Shard, err = audit.ParseShard(shard)
			if err != nil {
				return newUsageError("--shard %v", err)
			}
			if options.CursorPath != "" || flags.findAge() != "" {
				return newUsageError("--shard cannot be combined with --cursor, or with an age in --since or --until")
			}
		}
		return reportReplayError(command, run(command, arguments))
	}
	flags.resume = func(command *cobra.Command, councilClient *client.Client) func() {
		return cacheMemberships(command, councilClient, options.CursorPath)
	}
	flags.addTo(command)
	command.Flags().BoolVar(&options.Full, "full", false, "also verify client signatures and decisions")
	command.Flags().StringVar(&options.CursorPath, "cursor", "", "save progress in this `file`, and resume from it")
	command.Flags().StringVar(&shard, "shard", "", "replay only part `K/N` of the range, with K from 1 to N")
	return command
}

func printReplay(output io.Writer, result *audit.ReplayResult) {
	checks := "hashes and headers"
	if result.Full {
		checks = "hashes, headers, client signatures and decisions"
	}
	fmt.Fprintf(output, "Verified the %s of %d entries from index %d, at %d entries/s.\n", checks, result.EntryCount, result.FirstIndex, result.EntriesPerSecond)
	if result.Root != (certificate.Hash{}) { // a shard may be empty
		fmt.Fprintf(output, "Root at size %d: %s\n", result.LogSize, result.Root)
	}
	if result.RetainedFromIndex > 0 {
		fmt.Fprintf(output, "The retained log starts at index %d, at %s.\n", result.RetainedFromIndex, formatTime(result.RetainedSince))
	}
	fmt.Fprintf(output, "The source is complete up to %s.\n", formatTime(result.TipTime))
}

// reportReplayError gives the index of a failure its own JSON key.
func reportReplayError(command *cobra.Command, err error) error {
	var index uint64
	if fault, ok := errors.AsType[*audit.Fault](err); ok {
		index = fault.Index
	} else if decision, ok := errors.AsType[*audit.DecisionError](err); ok {
		index = decision.Index
	} else {
		return err
	}
	return errors.Join(err, printResult(command, map[string]any{"error": err.Error(), "index": index}, func(io.Writer) {}))
}

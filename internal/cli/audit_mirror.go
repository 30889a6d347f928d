package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
)

const mirrorFollowInterval = 2 * time.Second

func newAuditMirrorCommand() *cobra.Command {
	var flags readerFlags
	var outputPath string
	var shouldFollow, checksAll, keepsIndex bool
	var suspectIndex uint64
	command := &cobra.Command{
		Use:   "mirror --out DIRECTORY",
		Short: "Keep a verified copy of the log, for audits without the council",
		Long: `Copy the log, its membership changes and its latest checkpoint to a directory, and
verify all of it. Running the command again adds what is new, and repairs the files that
are missing or have been modified. It also checks the older entries in turn, so that
updates at least once a day cover them in 30 days; --check-all checks all of them. The other
audit commands read the directory with --source, also while it is being updated.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(command *cobra.Command, reader *audit.Reader) error {
			mirror, err := reader.OpenMirror(outputPath)
			if err != nil {
				return err
			}
			defer mirror.Close()
			if checksAll {
				mirror.CheckAllFiles()
			}
			if keepsIndex {
				mirror.KeepSearchIndex()
			}
			if command.Flags().Changed("check-index") {
				mirror.CheckIndex(suspectIndex)
			}
			return repeatUpdate(command, shouldFollow, mirrorFollowInterval, mirror.Update, func(result *audit.MirrorResult) error {
				return printResult(command, result, func(output io.Writer) {
					fmt.Fprintln(output, describeMirror(outputPath, result))
				})
			})
		}),
	}
	flags.resume = func(command *cobra.Command, councilClient *client.Client) func() {
		_ = councilClient.Follow(mirror.LoadCouncil(outputPath, councilClient.Council())) // the update reports a conflict
		return func() {}
	}
	flags.addTo(command)
	command.Flags().Var((*filePathValue)(&outputPath), "out", "the `directory` of the mirror")
	command.Flags().BoolVar(&shouldFollow, "follow", false, "keep copying new entries until interrupted")
	command.Flags().BoolVar(&checksAll, "check-all", false, "first verify every stored file, and repair the damaged ones")
	command.Flags().Uint64Var(&suspectIndex, "check-index", 0, "also verify and repair the files that hold the entry at this `index`")
	command.Flags().BoolVar(&keepsIndex, "search-index", false, "also build the index with which --source answers a search by principal or resource")
	requireFlags(command, "out")
	return command
}

func describeMirror(path string, result *audit.MirrorResult) string {
	contents := fmt.Sprintf("%d entries", result.EntryCount)
	if result.RetainedFromIndex > 0 {
		contents = fmt.Sprintf("the %d entries from index %d of a log of %s", result.EntryCount-result.RetainedFromIndex, result.RetainedFromIndex, contents)
	}
	return fmt.Sprintf("%s holds %s with root %s, and is complete up to %s.", path, contents, result.Root, formatTime(result.TipTime))
}

// repeatUpdate calls update once, or with shouldFollow until the command is
// interrupted. An outage is then only a warning.
func repeatUpdate[T any](command *cobra.Command, shouldFollow bool, interval time.Duration,
	update func(context.Context, audit.ProgressFunc) (T, error), printUpdate func(T) error,
) error {
	for {
		var progress *auditProgress
		if !shouldFollow {
			progress = newAuditProgress(command)
		}
		result, err := update(command.Context(), progress.update)
		if progress.close(); err == nil {
			err = printUpdate(result)
		}
		if !shouldFollow {
			return err
		}
		if err != nil && !errors.Is(err, audit.ErrNoSource) {
			return ignoreInterrupt(command, err)
		}
		if !waitForNextPass(command, err, interval) {
			return nil
		}
	}
}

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
	"github.com/bulwark-council/bulwark/internal/codec"
)

type monitorFlags struct {
	publicAuditFlags
	statePath        string
	interval, maxAge time.Duration
}

func newAuditMonitorCommand() *cobra.Command {
	var flags monitorFlags
	command := &cobra.Command{
		Use:   "monitor --state FILE",
		Short: "Check that all members show one log, and that it only grows",
		Long: `Fetch every member's checkpoint and check that they, and the one remembered in
--state, belong to one append-only log. On a fork or a rollback, write the proof
next to the state file and exit 1. Anyone can check that proof with "audit verify".

Exit codes: 0 consistent, 1 fork, rollback or error, 2 usage, 4 no checkpoint, or
none newer than --max-age. With --interval, the last case is only a warning.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(command *cobra.Command, reader *audit.Reader, _ []string) error {
			if err := checkFilePath("--state", flags.statePath); err != nil {
				return err
			}
			for {
				err := flags.checkOnce(command, reader)
				if flags.interval <= 0 {
					return err
				}
				if err != nil && !errors.Is(err, audit.ErrNoSource) {
					return ignoreInterrupt(command, err)
				}
				if !waitForNextPass(command, err, flags.interval) {
					return nil
				}
			}
		}),
	}
	flags.resume = func(command *cobra.Command, councilClient *client.Client) func() {
		return cacheMemberships(command, councilClient, flags.statePath)
	}
	flags.addTo(command)
	command.Flags().StringVar(&flags.statePath, "state", "", "remember the newest checkpoint in this `file`")
	command.Flags().DurationVar(&flags.interval, "interval", 0, "check again at this interval, until interrupted")
	command.Flags().DurationVar(&flags.maxAge, "max-age", time.Minute, "the oldest that the newest checkpoint may be")
	requireFlags(command, "state")
	return command
}

func (f *monitorFlags) checkOnce(command *cobra.Command, reader *audit.Reader) error {
	newest, memberCount, err := reader.Monitor(command.Context(), f.statePath)
	if violation, ok := errors.AsType[*audit.Violation](err); ok {
		return f.reportViolation(command, violation)
	}
	if err != nil {
		return err
	}
	age, err := reader.MeasureAge(command.Context(), newest.Time, time.Now(), f.maxAge)
	switch {
	case command.Context().Err() != nil:
		return context.Cause(command.Context())
	case age > f.maxAge || !newest.SavedAt.IsZero() && time.Since(newest.SavedAt) > f.maxAge:
		return fmt.Errorf("%w: the newest checkpoint is from %s, so the council has halted or was restored from a backup",
			audit.ErrNoSource, formatTime(newest.Time))
	case err != nil:
		return fmt.Errorf("%w: the newest checkpoint is from %s; %w, so the council has halted", audit.ErrNoSource, formatTime(newest.Time), err)
	}
	report := map[string]any{"log_size": newest.LogSize, "root": newest.Root, "time": newest.Time, "member_count": memberCount}
	return printResult(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "%s: %d members agree on a log of %d entries with root %s\n", formatTime(newest.Time), memberCount, newest.LogSize, newest.Root)
	})
}

// reportViolation prints the proof as well as saving it, so that a full disk cannot lose it.
func (f *monitorFlags) reportViolation(command *cobra.Command, violation *audit.Violation) error {
	proof, path := codec.EncodeJSON(violation), f.statePath+"."+violation.Kind+".json"
	printErr := printResult(command, violation, func(output io.Writer) { fmt.Fprintf(output, "%s", proof) })
	if err := writeOutputFile(path, proof); err != nil {
		return errors.Join(violation, err, printErr)
	}
	return errors.Join(fmt.Errorf("%w; the proof is in %s", violation, path), printErr)
}

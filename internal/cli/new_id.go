package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
)

func newIDCommand() *cobra.Command {
	var flags councilFlags
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "new-id",
		Short: "Print a new request ID, for --id",
		Long: `Print a new request ID, which is a UUIDv7 with the council's time, or with this
machine's if no council is named or it does not answer. A script that saves the ID
before it passes it to --id can find the decision after a crash. The first use must
come within 5 minutes.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if timeout <= 0 {
				return newUsageError("--timeout must be positive, not %v", timeout)
			}
			now, err := flags.fetchCouncilTime(command.Context(), timeout)
			if err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "warning: the ID has this machine's time: %s\n", codec.EscapeLines(err.Error()))
			}
			id := certificate.NewRequestID(now)
			return printResult(command, map[string]any{"id": id}, func(output io.Writer) { fmt.Fprintln(output, id) })
		},
	}
	flags.addTo(command)
	command.Flags().DurationVar(&timeout, "timeout", hintTimeout, "how long to wait for the council's time")
	return command
}

// fetchCouncilTime returns the local time with any error, and if f names no council.
func (f *councilFlags) fetchCouncilTime(ctx context.Context, timeout time.Duration) (time.Time, error) {
	if f.councilPath == "" && os.Getenv("BULWARK_COUNCIL") == "" {
		return time.Now(), nil
	}
	if _, err := f.loadCouncilOnline(ctx, timeout); err != nil {
		return time.Now(), err
	}
	councilClient := f.newClient(client.Options{})
	defer councilClient.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := councilClient.CheckClock(ctx)
	return councilClient.Now(), err
}

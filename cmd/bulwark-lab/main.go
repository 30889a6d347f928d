// Command bulwark-lab measures a council of real processes under load and
// faults, and checks its promises. docs/lab.md is the manual.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/cli"
	"github.com/bulwark-council/bulwark/internal/cli/strictflags"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/auditor"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
)

// Exit codes other than 0.
const (
	exitFailure = 1 // a violation, or an error during the run
	exitUsage   = 2
)

func main() { os.Exit(runMain()) }

func runMain() int {
	if len(os.Args) > 1 && os.Args[1] == auditor.Command {
		return cli.Run(os.Args[2:])
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process

	hasStarted := false
	root := &cobra.Command{
		Use: "bulwark-lab", Short: "Measure a council under load and faults, and check its promises",
		SilenceErrors: true, SilenceUsage: true,
	}
	root.AddCommand(newRunCommand(), newScenarioCommand(), newInitCommand(), newMembersCommand(), newCheckCommand(), newSimulateCommand(), newSearchCommand(), newHistoryCommand(), newCatchUpCommand())
	root.AddCommand(newChildCommand(harness.AgentCommand, harness.RunAgent), newChildCommand(lab.FloodCommand, lab.RunFlood))
	strictflags.Apply(root)
	// Commands check their flags in PreRunE, so an error before RunE is a usage error.
	watchStarts(root, &hasStarted)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "bulwark-lab:", err)
	if hasStarted {
		return exitFailure
	}
	fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	return exitUsage
}

// watchStarts makes each command below parent set hasStarted when it runs.
func watchStarts(parent *cobra.Command, hasStarted *bool) {
	for _, command := range parent.Commands() {
		run := command.RunE
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			return run(command, arguments)
		}
		watchStarts(command, hasStarted)
	}
}

// newChildCommand returns a command that the lab runs in its own child processes.
func newChildCommand(name string, run func(context.Context, io.Reader, io.Writer) error) *cobra.Command {
	return &cobra.Command{
		Use: name, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return run(command.Context(), os.Stdin, os.Stdout) },
	}
}

func newLogger() *slog.Logger { return slog.New(slog.NewTextHandler(os.Stderr, nil)) }

// printSummary returns an error if there is a violation.
func printSummary(summary interface{ WriteText(io.Writer) error }, violations []string, isJSON bool) (err error) {
	if isJSON {
		err = json.NewEncoder(os.Stdout).Encode(summary)
	} else {
		err = summary.WriteText(os.Stdout)
	}
	if len(violations) > 0 {
		return errors.Join(err, fmt.Errorf("a promise is violated: %q", violations[0]))
	}
	return err
}

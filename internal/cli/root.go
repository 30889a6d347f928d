// Package cli implements the bulwark command. Each top-level command has its
// own file, and newRootCommand lists them.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/cli/strictflags"
)

// Run executes a command line, without the program name, and returns the exit
// code. The first SIGINT or SIGTERM cancels the command's context, and the
// second one ends the process.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root := newRootCommand()
	root.SetArgs(moveLeadingFlags(root, arguments))
	standardOutput := &checkedWriter{writer: os.Stdout}
	root.SetOut(standardOutput)
	strictflags.Apply(root)
	hasStarted := false
	visitCommands(root, func(command *cobra.Command) {
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				hasStarted = true
				return run(command, arguments)
			}
		}
	})
	command, err := root.ExecuteContextC(ctx)
	defer flushLog(command)
	if err != nil && !hasStarted {
		// Cobra rejected the flags or the arguments.
		err = &exitError{exitUsage, err}
	}
	// An exit code describes a result, and so must not stand for one that was lost.
	if writeErr := standardOutput.getError(); writeErr != nil && !errors.Is(err, writeErr) {
		if exit, ok := errors.AsType[*exitError](err); ok && exit.cause == nil {
			err = nil
		}
		err = errors.Join(writeErr, err)
	}
	return reportError(command, arguments, err)
}

func newRootCommand() *cobra.Command {
	root := newParentCommand("bulwark", "Approve privileged actions with a Byzantine fault-tolerant council")
	root.Example = "  bulwark demo"
	root.SilenceErrors, root.SilenceUsage = true, true
	addGroup(root, "Approvals:", newAcknowledgeCommand(), newCancelCommand(), newEnrollCommand(), newOperationsCommand(certificate.EffectFreeze), newOperationsCommand(certificate.EffectLease),
		newExecCommand(), newGetCommand(), newKeygenCommand(), newIDCommand(), newPendingCommand(),
		newNotifyCommand(), newProxyCommand(), newRedeemCommand(), newRequestCommand(), newResultCommand(),
		newReviewCommand(), newRevokeCommand(), newSignCommand(), newVerifyCommand())
	addGroup(root, "Governance:", newGovernanceCommand(), newPolicyCommand(), newPrincipalsCommand(), newResourcesCommand(), newRetentionCommand())
	addGroup(root, "Audit:", newAuditCommand(), newEvidenceCommand())
	addGroup(root, "Operations:", newConsoleCommand(), newCouncilCommand(), newDoctorCommand(), newMemberCommand(), newPortalCommand(), newStatusCommand(), newVersionCommand())
	addGroup(root, "Local test councils:", newDemoCommand(), newDevCommand(), newInitCommand())
	return root
}

// addGroup adds commands to root as the next section of its help.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParentCommand returns a command that only holds subcommands. Unlike
// cobra's default, a missing or unknown subcommand is a usage error.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		Args:                       cobra.ArbitraryArgs,
		SuggestionsMinimumDistance: 2,
		FParseErrWhitelist:         cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				fmt.Fprint(command.ErrOrStderr(), command.UsageString())
				return exitWithCode(exitUsage)
			}
			if found, _, err := command.Find(arguments[:1]); err == nil && found != command {
				return &exitError{exitUsage, fmt.Errorf(`the command %q follows an unknown flag or "--"; put flags after the command`, arguments[0])}
			}
			message := fmt.Sprintf("unknown command %q", arguments[0])
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				message += fmt.Sprintf("; did you mean %q?", suggestions[0])
			}
			return &exitError{exitUsage, errors.New(message)}
		},
	}
	parent.AddCommand(subcommands...)
	return parent
}

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, subcommand := range command.Commands() {
		visitCommands(subcommand, visit)
	}
}

// requireFlags makes cobra refuse a command line without the named flags.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err) // the flag is not defined
		}
	}
}

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/lab/scenario"
	"github.com/bulwark-council/bulwark/internal/provision"
)

func newScenarioCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "scenario", Short: "List and run the named scenarios, on one machine or on several",
		Args: cobra.NoArgs,
		// Cobra checks the arguments only of a command that runs.
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newScenarioListCommand(), newScenarioRunCommand(), newScenarioPrepareCommand(), newScenarioJoinCommand(), newScenarioReportCommand())
	return command
}

func newScenarioListCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use: "list", Short: "Print the scenarios", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if isJSON {
				return json.NewEncoder(os.Stdout).Encode(scenario.List())
			}
			table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
			for _, listed := range scenario.List() {
				load, err := listed.BuildLoad(scenario.DefaultSettings)
				if err != nil {
					return err
				}
				fmt.Fprintf(table, "%s\t%.0f s\t%s\n", listed.Name, load.Duration.Seconds(), listed.Description)
			}
			fmt.Fprintf(table, "\nAdd %s to a name for light clients instead of gateways. --json also prints the targets.\n", scenario.LightSuffix)
			return table.Flush()
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, with the phases, the fault schedule and the targets")
	return command
}

func newScenarioPrepareCommand() *cobra.Command {
	var options provision.Options
	var archivePath string
	command := &cobra.Command{
		Use: "prepare --archive FILE --hosts HOST,...", Short: "Write the council from which the runs on several machines start",
		Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			options.Directory = os.TempDir() // CreateArchive makes its own
			return options.Validate()
		},
		RunE: func(*cobra.Command, []string) error { return scenario.CreateArchive(archivePath, options) },
	}
	command.Flags().StringVar(&archivePath, "archive", "", "the new ZIP `FILE`")
	addLayoutFlags(command, &options)
	markRequired(command, "archive", "hosts")
	return command
}

func newScenarioReportCommand() *cobra.Command {
	var archivePath string
	var isJSON bool
	command := &cobra.Command{
		Use: "report --archive FILE DIR...", Short: "Merge and check the outputs of join from all machines",
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, directories []string) error {
			council, err := scenario.ReadCouncil(archivePath)
			if err != nil {
				return err
			}
			outputs, err := scenario.FindOutputs(directories)
			if err != nil {
				return err
			}
			var failures []error
			for _, output := range outputs {
				result, err := output.Merge(council.Membership())
				if err == nil {
					err = printResult(result, isJSON)
				}
				failures = append(failures, err)
			}
			return errors.Join(failures...)
		},
	}
	command.Flags().StringVar(&archivePath, "archive", "", "the `FILE` that prepare wrote")
	command.Flags().BoolVar(&isJSON, "json", false, "print one line of JSON for each run")
	markRequired(command, "archive")
	return command
}

func markRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// printResult returns an error if there is a violation or a missed target.
func printResult(result *scenario.Result, isJSON bool) error {
	return errors.Join(printSummary(result, nil, isJSON), describeFailures(result.Scenario, result.ListFailures()))
}

// describeFailures returns nil if there is no failure.
func describeFailures(name string, failures []string) error {
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("%s failed: %q", name, failures[0])
}

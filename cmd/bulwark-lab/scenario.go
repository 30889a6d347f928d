package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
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
	command.AddCommand(newScenarioListCommand(), newScenarioRunCommand(), newScenarioPrepareCommand(),
		newScenarioGenerateCommand(), newScenarioJoinCommand(), newScenarioReportCommand(), newScenarioTimesCommand())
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
	var initialLog scenario.InitialLog
	var behind lagFlags
	var archivePath string
	command := &cobra.Command{
		Use: "prepare --archive FILE --hosts HOST,...", Short: "Write the council from which the runs on several machines start",
		Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			options.Directory = os.TempDir() // CreateArchive makes its own
			if err := errors.Join(options.Validate(), behind.parse(options.MemberCount)); err != nil {
				return err
			}
			initialLog.BehindIDs, initialLog.Lag = faults.ConvertIDs(behind.memberIDs), behind.lag
			return initialLog.Validate()
		},
		RunE: func(*cobra.Command, []string) error { return scenario.CreateArchive(archivePath, options, initialLog) },
	}
	command.Flags().StringVar(&archivePath, "archive", "", "the new ZIP `FILE`")
	addLayoutFlags(command, &options)
	command.Flags().Uint64Var(&initialLog.RequestCount, "entries", 0, "start each run with a generated log of `COUNT` requests")
	behind.addTo(command)
	markRequired(command, "archive", "hosts")
	return command
}

func newScenarioGenerateCommand() *cobra.Command {
	var archivePath, dataDirectory string
	command := &cobra.Command{
		Use: "generate --archive FILE", Short: "Generate the log of prepare --entries on a machine with members, ahead of join",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := scenario.GenerateInitialLog(command.Context(), archivePath, dataDirectory, newLogger())
			if err == nil && directory == "" {
				return fmt.Errorf("%s describes no log: prepare it with --entries", archivePath)
			}
			if err == nil {
				fmt.Println("Generated", directory)
			}
			return err
		},
	}
	command.Flags().StringVar(&archivePath, "archive", "", "the `FILE` that prepare wrote")
	command.Flags().StringVar(&dataDirectory, "data", os.TempDir(), "the `DIR` that join will get as --data")
	markRequired(command, "archive")
	return command
}

func newScenarioReportCommand() *cobra.Command {
	var archivePath, dataDirectory string
	var isJSON bool
	command := &cobra.Command{
		Use: "report --archive FILE DIR...", Short: "Merge and check the outputs of join from all machines",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			return forEachOutput(archivePath, directories, func(output scenario.RunOutput, membership *certificate.Membership) error {
				result, err := output.Merge(command.Context(), membership, dataDirectory)
				if err != nil {
					return err
				}
				return printResult(result, isJSON)
			})
		},
	}
	command.Flags().StringVar(&archivePath, "archive", "", "the `FILE` that prepare wrote")
	command.Flags().StringVar(&dataDirectory, "data", "", "check every call against the log that join --keep-data left below `DIR`")
	command.Flags().BoolVar(&isJSON, "json", false, "print one line of JSON for each run")
	markRequired(command, "archive")
	return command
}

func newScenarioTimesCommand() *cobra.Command {
	var archivePath string
	var boundaries []time.Duration
	command := &cobra.Command{
		Use: "times --archive FILE DIR...", Short: "Show where the time went, from the outputs of join --profile",
		Args: cobra.MinimumNArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			if len(boundaries) == 1 || !slices.IsSorted(boundaries) {
				return fmt.Errorf("--between is %v, expected at least two offsets in increasing order", boundaries)
			}
			return nil
		},
		RunE: func(_ *cobra.Command, directories []string) error {
			return forEachOutput(archivePath, directories, func(output scenario.RunOutput, membership *certificate.Membership) error {
				return output.WriteTimes(os.Stdout, membership, boundaries)
			})
		},
	}
	command.Flags().StringVar(&archivePath, "archive", "", "the `FILE` that prepare wrote")
	command.Flags().DurationSliceVar(&boundaries, "between", nil, "show the periods between these `OFFSETS` from the start of the load, such as 5s,6s, instead of the phases")
	markRequired(command, "archive")
	return command
}

// forEachOutput calls handle for each run in directories, with the membership of the archive at archivePath. It continues after a failure, and returns all failures.
func forEachOutput(archivePath string, directories []string, handle func(scenario.RunOutput, *certificate.Membership) error) error {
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
		failures = append(failures, handle(output, council.Membership()))
	}
	return errors.Join(failures...)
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

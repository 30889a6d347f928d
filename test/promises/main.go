// Command promises records what clients send and receive while members crash or are Byzantine, and
// checks the record against the promises in docs/threat-model.md. It uses bulwark-lab to run
// members and inject faults, and adds its own checks to those of internal/lab/check.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/provision"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "promises", Short: "Check a council against its promises", SilenceUsage: true}
	root.AddCommand(newInitCommand(), newRunCommand(), newOverloadCommand(), newCheckCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newInitCommand() *cobra.Command {
	var options provision.Options
	var plan faultPlan
	command := &cobra.Command{
		Use:   "init DIR",
		Short: "Create a council and random schedules, DIR/faults.json and DIR/memberships.json",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if plan.RoundCount < 1 || plan.RoundDuration <= 0 {
				return fmt.Errorf("--rounds (%d) and --round-duration (%v) must be positive", plan.RoundCount, plan.RoundDuration)
			}
			if plan.OverloadCount < 0 || plan.OverloadCount > plan.RoundCount {
				return fmt.Errorf("--overloads is %d, expected 0 to --rounds (%d)", plan.OverloadCount, plan.RoundCount)
			}
			options.Directory = args[0]
			return initCouncil(options, plan)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.MemberCount, "members", provision.DefaultMemberCount, "number of members")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "one host for each site, or for each member (default loopback)")
	flags.Uint64Var(&plan.Seed, "seed", 1, "seed of the fault schedule")
	flags.IntVar(&plan.RoundCount, "rounds", 6, "number of rounds of faults")
	flags.IntVar(&plan.OverloadCount, "overloads", 1, "number of further rounds with an overload")
	flags.BoolVar(&plan.HasStalls, "stalls", false, "draw stalled and slow fsyncs and pauses as the other faults")
	flags.BoolVar(&plan.HasBatchFaults, "batch-faults", false, "let Byzantine members also withhold requests and flood with batches")
	flags.IntVar(&options.BasePort, "base-port", 0, "first of three ports for each member")
	flags.DurationVar(&plan.RoundDuration, "round-duration", 20*time.Second, "duration of one round")
	return command
}

func addRateFlag(command *cobra.Command, rate *float64, value float64, usage string) {
	command.Flags().Float64Var(rate, "rate", value, usage)
	command.PreRunE = func(*cobra.Command, []string) error {
		if !(*rate > 0) {
			return fmt.Errorf("--rate is %v, expected a positive number", *rate)
		}
		return nil
	}
}

const startAtUsage = "the Unix `TIME` that each host's \"bulwark-lab members\" was given"

func newRunCommand() *cobra.Command {
	var labPath, recordPath string
	var startSeconds int64
	var rate float64
	command := &cobra.Command{
		Use:   "run DIR",
		Short: "Offer load to a council that init created and record it; with --lab, also check the record",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			directory := args[0]
			recordPath = cmp.Or(recordPath, filepath.Join(directory, "record"))
			if labPath == "" {
				return recordRun(command.Context(), directory, recordPath, time.Unix(startSeconds, 0), rate)
			}
			err := recordLocalRun(command.Context(), labPath, directory, recordPath, rate, os.Stderr)
			return errors.Join(err, printReport(recordPath, getEventsPath(directory)))
		},
	}
	flags := command.Flags()
	flags.StringVar(&labPath, "lab", "", "run the members and the overloads on this machine with the bulwark-lab at `PATH`")
	flags.Int64Var(&startSeconds, "start-at", 0, startAtUsage)
	flags.StringVar(&recordPath, "record", "", "save the record in `FILE` (default DIR/record)")
	addRateFlag(command, &rate, 2000, "scenarios a second, of which most are one request")
	command.MarkFlagsOneRequired("lab", "start-at")
	command.MarkFlagsMutuallyExclusive("lab", "start-at")
	return command
}

func newOverloadCommand() *cobra.Command {
	var site string
	var startSeconds int64
	var rate float64
	command := &cobra.Command{
		Use:   "overload DIR",
		Short: "Offer this machine's part of the schedule's overloads",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return offerOverloads(command.Context(), args[0], site, time.Unix(startSeconds, 0), rate)
		},
	}
	command.Flags().StringVar(&site, "site", "", "the `NAME` of the site to try first")
	command.Flags().Int64Var(&startSeconds, "start-at", 0, startAtUsage)
	cobra.CheckErr(command.MarkFlagRequired("start-at"))
	addRateFlag(command, &rate, 10000, "requests a second during an overload")
	return command
}

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check RECORD EVENTS...",
		Short: "Check a record that run saved, with the --events file of each host's \"bulwark-lab members\"",
		Args:  cobra.MinimumNArgs(2),
		RunE:  func(_ *cobra.Command, args []string) error { return printReport(args[0], args[1:]...) },
	}
}

// printReport checks a record, prints the report, and returns an error if it has violations.
func printReport(recordPath string, eventPaths ...string) error {
	recorded, err := loadRecord(recordPath, eventPaths...)
	if err != nil {
		return err
	}
	result, err := checkRecord(recorded)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(result); err != nil || result.ViolationCount == 0 {
		return err
	}
	return fmt.Errorf("found %d violations", result.ViolationCount)
}

// Command promises records what clients send and receive while members crash or are Byzantine, and
// checks the record against the promises in docs/threat-model.md. It uses bulwark-lab to run
// members and inject faults, and adds its own checks to those of internal/lab/check.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/provision"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "promises", Short: "Check a council against its promises", SilenceUsage: true}
	root.AddCommand(newInitCommand(), newRunCommand(), newCheckCommand())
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
			options.Directory = args[0]
			return initCouncil(options, plan)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.MemberCount, "members", provision.DefaultMemberCount, "number of members")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "one host for each site (default loopback)")
	flags.Uint64Var(&plan.Seed, "seed", 1, "seed of the fault schedule")
	flags.IntVar(&plan.RoundCount, "rounds", 6, "number of rounds of faults")
	flags.DurationVar(&plan.RoundDuration, "round-duration", 20*time.Second, "duration of one round")
	return command
}

func newRunCommand() *cobra.Command {
	var labPath, recordPath string
	var startSeconds int64
	var rate float64
	command := &cobra.Command{
		Use:   "run DIR",
		Short: "Offer load to a council that init created, and check the record",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			var recorded *record
			switch {
			case !(rate > 0):
				return fmt.Errorf("--rate is %v, expected a positive number", rate)
			case labPath != "":
				recorded, err = recordLocalRun(command.Context(), labPath, args[0], rate, os.Stderr)
			default:
				recorded, err = recordRun(command.Context(), args[0], time.Unix(startSeconds, 0), rate)
			}
			if recorded == nil {
				return err
			}
			if recordPath != "" {
				err = errors.Join(err, saveRecord(recordPath, recorded))
			}
			return errors.Join(err, printReport(recorded))
		},
	}
	flags := command.Flags()
	flags.StringVar(&labPath, "lab", "", "run the members on this machine with the bulwark-lab at `PATH`")
	flags.Int64Var(&startSeconds, "start-at", 0, "the Unix `TIME` that each host's \"bulwark-lab members\" was given")
	flags.Float64Var(&rate, "rate", 2000, "scenarios a second, of which most are one request")
	flags.StringVar(&recordPath, "record", "", "save the record in `FILE`")
	command.MarkFlagsOneRequired("lab", "start-at")
	command.MarkFlagsMutuallyExclusive("lab", "start-at")
	return command
}

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check FILE",
		Short: "Check a record that run saved",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			recorded, err := loadRecord(args[0])
			if err != nil {
				return fmt.Errorf("load the record %s: %w", args[0], err)
			}
			return printReport(recorded)
		},
	}
}

// printReport checks recorded, prints the report, and returns an error if it has violations.
func printReport(recorded *record) error {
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

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/sim"
)

type simulateOptions struct {
	config          sim.Config
	seedCount       uint64
	workerCount     int
	isTrace, isJSON bool
}

func newSimulateCommand() *cobra.Command {
	var options simulateOptions
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run the deterministic simulator",
		Long: "Runs the production consensus, signer, WAL, log store and state machine over a seeded network,\n" +
			"clocks and disks, with faults and Byzantine members. Exits 1 if a run has a violation.",
		Example: "  bulwark-lab simulate --count 1000\n  bulwark-lab simulate --seed 42 --trace",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error { return options.validate() },
		RunE:    func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	flags := command.Flags()
	flags.Uint64Var(&options.config.Seed, "seed", 0, "first seed")
	flags.Uint64Var(&options.seedCount, "count", 1, "number of consecutive seeds")
	flags.IntVar(&options.config.MemberCount, "members", 0, "council size (default: 4, 7 or 31, by seed)")
	flags.IntVar(&options.workerCount, "workers", runtime.GOMAXPROCS(0), "number of runs in parallel")
	flags.BoolVar(&options.config.ExceedFaultLimit, "exceed-fault-limit", false, "run f+1 Byzantine members, which can fork the log")
	flags.BoolVar(&options.config.HasStalls, "stalls", false, "add stalled and slow fsyncs and long pauses to the faults")
	flags.BoolVar(&options.isTrace, "trace", false, "print the faults and the members' logs of one seed")
	flags.BoolVar(&options.config.TraceMessages, "trace-messages", false, "like --trace, with every message")
	flags.BoolVar(&options.isJSON, "json", false, "print the summary as JSON")
	return command
}

func (o *simulateOptions) validate() error {
	o.isTrace = o.isTrace || o.config.TraceMessages
	switch {
	case o.seedCount < 1 || o.workerCount < 1:
		return fmt.Errorf("--count is %d and --workers is %d, expected at least 1", o.seedCount, o.workerCount)
	case o.isTrace && (o.seedCount > 1 || o.isJSON):
		return errors.New("a trace needs --count 1, and cannot be combined with --json")
	}
	return checkMemberCount(o.config.MemberCount)
}

func (o *simulateOptions) run(command *cobra.Command) error {
	if o.isTrace {
		o.config.Trace = os.Stdout
	}
	debug.SetGCPercent(400) // runs allocate fast and keep little
	failedCount := 0
	summary := sim.Sweep(command.Context(), o.config, o.seedCount, o.workerCount, func(result *sim.Result) {
		if result.Violation != nil {
			failedCount++
			fmt.Fprintf(os.Stderr, "seed %d, %d members: %v\n", result.Seed, result.MemberCount, result.Violation)
		}
	})
	if !o.isJSON {
		printSimulationSummary(summary)
	} else if err := json.NewEncoder(os.Stdout).Encode(summary); err != nil {
		return err
	}
	if failedCount > 0 {
		return fmt.Errorf("%d of %d runs have a violation; replay one with --seed N --trace", failedCount, summary.RunCount)
	}
	return command.Context().Err()
}

func printSimulationSummary(summary *sim.Summary) {
	fmt.Printf("%d runs, %.0f simulated seconds; the slowest healed quorum took %.2f s, in seed %d\n",
		summary.RunCount, summary.SimulatedSeconds, summary.MaxHealingSeconds, summary.MaxHealingSeed)
	for _, memberCount := range slices.Sorted(maps.Keys(summary.RunCountByMembers)) {
		fmt.Printf("%d runs with %d members\n", summary.RunCountByMembers[memberCount], memberCount)
	}
	fmt.Printf("\n%-28s %9s %7s %11s\n", "event", "runs", "share", "total")
	for _, counter := range slices.Sorted(maps.Keys(summary.Totals)) {
		runCount := summary.RunsReaching[counter]
		fmt.Printf("%-28s %9d %6.1f%% %11d\n", counter, runCount, 100*float64(runCount)/float64(summary.RunCount), summary.Totals[counter])
	}
}

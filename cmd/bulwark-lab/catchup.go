package main

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
)

type catchUpFlags struct {
	options    lab.CatchUpOptions
	behind     lagFlags
	faultsPath string
	isJSON     bool
}

func newCatchUpCommand() *cobra.Command {
	var f catchUpFlags
	command := &cobra.Command{
		Use:   "catch-up --dir DIR --behind IDS --lag COUNT",
		Short: "Time the return of lagging members under load",
		Long: "Reset a council from `history` as --reset does, run it under load without the --behind members, start them,\n" +
			"and report the time until they vote and hold the whole log, and the latency before, during and after.",
		Example: "  bulwark-lab catch-up --dir big --behind 30 --lag 6500000",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error { return f.parse() },
		RunE:    func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.options.Directory, "dir", "", "the council directory `DIR` that history created")
	f.behind.addTo(command)
	flags.Float64Var(&f.options.Rate, "rate", 2000, "mean requests a second")
	flags.DurationVar(&f.options.Window, "window", 10*time.Second, "length of the load before the return, and after the catch-up")
	flags.StringVar(&f.faultsPath, "faults", "", "the fault schedule in `FILE`, timed from the return, with member IDs or sites as targets")
	flags.BoolVar(&f.isJSON, "json", false, "print the summary as JSON")
	return command
}

func (f *catchUpFlags) parse() (err error) {
	switch {
	case f.options.Directory == "" || len(f.behind.ids) == 0:
		return errors.New("--dir and --behind are required")
	case !(f.options.Rate > 0 && f.options.Rate <= workload.MaxRate) || f.options.Window <= 0:
		return fmt.Errorf("--rate (%v) and --window (%v) must be positive, and the rate at most %.0f", f.options.Rate, f.options.Window, workload.MaxRate)
	}
	if err := f.behind.parse(certificate.MaxMemberCount); err != nil {
		return err
	}
	f.options.Returning = f.behind.memberIDs
	f.options.Logger = newLogger()
	if f.faultsPath != "" {
		f.options.Faults, err = faults.Load(f.faultsPath)
	}
	return err
}

func (f *catchUpFlags) run(command *cobra.Command) error {
	if err := f.behind.installHistory(f.options.Directory); err != nil {
		return err
	}
	debug.SetGCPercent(lab.LoadGCPercent)
	summary, err := lab.MeasureCatchUp(command.Context(), f.options)
	if err != nil {
		return err
	}
	return printSummary(summary, summary.Violations, f.isJSON)
}

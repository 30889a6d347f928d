package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// maxClientCount keeps the connections of one process within the ephemeral ports.
const maxClientCount = 5000

type runFlags struct {
	machineFlags
	options lab.Options
	rate    float64
	isJSON  bool

	phases, wanPath, tracePath, policyPath, councilPath string
}

func newRunCommand() *cobra.Command {
	var f runFlags
	command := &cobra.Command{
		Use:   "run",
		Short: "Start a council, or use a running one; offer load, inject faults and check the result",
		Example: "  bulwark-lab run --rate 2000 --duration 30s --wan examples/national-wan.json\n" +
			"  bulwark-lab run --members 7 --faults examples/faults/leader-killed.json --json",
		Args:    cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) error { return f.parse(command) },
		RunE: func(command *cobra.Command, _ []string) (err error) {
			var summary *lab.Summary
			if f.councilPath == "" {
				summary, err = lab.Run(command.Context(), f.options)
			} else {
				summary, err = f.machine.OfferLoad(command.Context(), f.options.Load)
			}
			if err != nil {
				return err
			}
			return printSummary(summary, summary.Violations, f.isJSON)
		},
	}
	flags, options := command.Flags(), &f.options
	flags.SortFlags = false
	flags.IntVar(&options.MemberCount, "members", provision.DefaultMemberCount, "number of members; with --wan, the profile's total by default")
	flags.StringVar(&options.MemberCPUs, "member-cpus", "", "confine the members to the CPUs in `LIST`, such as 0-7, with taskset")
	flags.Float64Var(&f.rate, "rate", 2000, "mean requests a second")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "how long to offer load")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the load and of bit flips")
	flags.StringVar(&f.wanPath, "wan", "", "emulate the WAN profile in `FILE`")
	flags.StringSliceVar(&options.LeaderOrder, "leader-order", nil, "preferred `SITES` of the leader, best first, or none (default: with --wan, the best order for the profile)")
	flags.StringVar(&f.tracePath, "trace", "", "send the requests in the JSON lines of `FILE` instead of the default load")
	flags.StringVar(&f.policyPath, "policy", "", "use the Cedar policy in `FILE`")
	flags.StringVar(&options.HistoryPath, "history", "", "write one JSON line a request to `FILE` (gzip if it ends in .gz)")
	flags.BoolVar(&f.isJSON, "json", false, "print the summary as JSON")
	flags.StringVar(&f.phases, "phases", "", "repeat a `LIST` of rates, such as 2000:20s,0:5s,6000:1s, instead of --rate")
	flags.Float64Var(&options.UrgentFraction, "urgent", 0, "fraction of requests that responders send as urgent")
	flags.Float64Var(&options.RedeemFraction, "redeem", 0, "have devices redeem this `FRACTION` of the approvals, and add reviewed requests, fleets and revocations")
	flags.BoolVar(&options.ReportsResults, "results", false, "have the devices report the result of each redemption")
	flags.DurationVar(&options.MaxRedeemDelay, "redeem-delay", 0, "longest time from an approval to its use (default: a quarter of the duration, at most 1m)")
	flags.IntVar(&options.ClientCount, "clients", 0, "spread the load over `N` clients with their own connections (default: one gateway a site)")
	flags.Float64Var(&options.ColdRate, "cold-rate", 0, "further requests a second, each from a new client")
	flags.DurationVar(&options.Timeout, "timeout", 30*time.Second, "how long a client waits for one request")
	flags.IntVar(&options.RetryCount, "retries", 1000, "certified requests to repeat after the load, which must get the same entry")
	flags.StringVar(&options.Directory, "dir", "", "keep the council, with members' logs and metrics, in the new directory `DIR`")
	flags.BoolVar(&options.IsProfiling, "profile", false, "write each member's CPU profile under --dir")
	flags.StringVar(&f.councilPath, "council", "", "use the running council whose council.json is `FILE`")
	f.addTo(command)
	for _, local := range []string{"members", "member-cpus", "wan", "leader-order", "policy", "dir", "profile"} {
		command.MarkFlagsMutuallyExclusive("council", local)
	}
	command.MarkFlagsMutuallyExclusive("rate", "phases")
	return command
}

func (f *runFlags) parse(command *cobra.Command) (err error) {
	options := &f.options
	switch {
	case !(f.rate >= 0 && f.rate <= workload.MaxRate):
		return fmt.Errorf("--rate is %v, expected 0 to %.0f", f.rate, workload.MaxRate)
	case options.ClientCount < 0 || options.ClientCount > maxClientCount:
		return fmt.Errorf("--clients is %d, expected 0 to %d", options.ClientCount, maxClientCount)
	case !(options.ColdRate >= 0 && options.ColdRate <= maxClientCount):
		return fmt.Errorf("--cold-rate is %v, expected 0 to %d", options.ColdRate, maxClientCount)
	case options.Duration <= 0 || options.Timeout <= 0:
		return fmt.Errorf("--duration (%v) and --timeout (%v) must be positive", options.Duration, options.Timeout)
	case !(options.UrgentFraction >= 0 && options.UrgentFraction <= 1):
		return fmt.Errorf("--urgent is %v, expected 0 to 1", options.UrgentFraction)
	case !(options.RedeemFraction >= 0 && options.RedeemFraction <= 1):
		return fmt.Errorf("--redeem is %v, expected 0 to 1", options.RedeemFraction)
	case options.MaxRedeemDelay < 0 || options.MaxRedeemDelay > workload.MaxUseDelay:
		return fmt.Errorf("--redeem-delay is %v, expected at most %v", options.MaxRedeemDelay, workload.MaxUseDelay)
	case options.ReportsResults && options.RedeemFraction == 0:
		return errors.New("--results needs --redeem")
	case options.MaxRedeemDelay > 0 && options.RedeemFraction == 0:
		return errors.New("--redeem-delay needs --redeem")
	case options.IsProfiling && options.Directory == "":
		return errors.New("--profile needs --dir")
	case f.councilPath == "" && (f.machine.Site != "" || f.startAt != ""):
		return errors.New("--site and --start-at need --council")
	}
	if err := (&provision.Options{Directory: ".", MemberCount: options.MemberCount}).Validate(); err != nil {
		return fmt.Errorf("--members: %w", err)
	}
	if !command.Flags().Changed("members") {
		options.MemberCount = 0
	}
	if err := f.machineFlags.parse(); err != nil {
		return err
	}
	if f.councilPath != "" && slices.ContainsFunc(f.schedule, func(fault faults.Fault) bool { return fault.CapacityFactor > 0 }) {
		return errors.New("--council needs a rate for each request_flood, not capacity_factor")
	}
	f.machine.Directory = filepath.Dir(f.councilPath)
	options.Faults, options.Logger = f.schedule, f.machine.Logger
	options.Phases = []workload.Phase{{Rate: f.rate, Duration: options.Duration}}
	return f.readInputs()
}

func (f *runFlags) readInputs() error {
	options := &f.options
	var phasesError, wanError, traceError, policyError, historyError error
	if f.phases != "" {
		options.Phases, phasesError = workload.ParsePhases(f.phases)
	}
	if f.wanPath != "" {
		options.Profile, wanError = wan.LoadProfile(f.wanPath)
	}
	if slices.Equal(options.LeaderOrder, []string{"none"}) {
		options.LeaderOrder = nil
	} else if options.LeaderOrder == nil && options.Profile != nil {
		options.LeaderOrder = lab.SuggestLeaderOrder(options.Profile, options.MemberCount)
	}
	if f.tracePath != "" {
		options.Trace, traceError = workload.LoadTrace(f.tracePath)
	}
	options.Policy, policyError = readPolicy(f.policyPath)
	if options.HistoryPath != "" { // fail now, and not after the run
		_, historyError = os.Stat(filepath.Dir(options.HistoryPath))
	}
	return errors.Join(phasesError, wanError, traceError, policyError, historyError)
}

// readPolicy returns "" only for an empty path: an empty file is a policy that denies everything.
func readPolicy(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := codec.ReadTextFile(path)
	if err != nil {
		return "", err
	}
	if _, err := policy.Compile(string(text)); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return cmp.Or(string(text), "\n"), nil
}

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/scenario"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// maxRateFactor keeps the highest rate of a scenario below workload.MaxRate.
const maxRateFactor = 10

// minTimeFactor keeps the shortest phase of a scenario above a millisecond.
const minTimeFactor, maxTimeFactor = 0.01, 100

// seriesFlags are the flags that "scenario run" and "scenario join" share.
type seriesFlags struct {
	settings  scenario.Settings
	scenarios []scenario.Scenario
	isJSON    bool
}

func (f *seriesFlags) addTo(command *cobra.Command) {
	flags, defaults := command.Flags(), scenario.DefaultSettings
	flags.SortFlags = false
	flags.Uint64Var(&f.settings.Seed, "seed", defaults.Seed, "seed of the load and of bit flips")
	flags.Float64Var(&f.settings.RateFactor, "rate-factor", defaults.RateFactor, "multiply the rates of the load and of floods; the targets need 1")
	flags.Float64Var(&f.settings.TimeFactor, "time-factor", 1, "multiply the times of the load and of faults; the targets need 1")
	flags.IntVar(&f.settings.LightClientCount, "clients", defaults.LightClientCount, "number of clients of a name that ends in "+scenario.LightSuffix)
	flags.Float64Var(&f.settings.RedeemFraction, "redeem", 0, "have devices redeem this `FRACTION` of the approvals, as in run")
	flags.BoolVar(&f.isJSON, "json", false, "print one line of JSON for each run")
}

func (f *seriesFlags) parse(names []string) error {
	switch settings := f.settings; {
	case !(settings.RateFactor > 0 && settings.RateFactor <= maxRateFactor):
		return fmt.Errorf("--rate-factor is %v, expected above 0 and at most %d", settings.RateFactor, maxRateFactor)
	case !(settings.TimeFactor >= minTimeFactor && settings.TimeFactor <= maxTimeFactor):
		return fmt.Errorf("--time-factor is %v, expected %v to %d", settings.TimeFactor, minTimeFactor, maxTimeFactor)
	case !(settings.RedeemFraction >= 0 && settings.RedeemFraction <= 1):
		return fmt.Errorf("--redeem is %v, expected 0 to 1", settings.RedeemFraction)
	case settings.LightClientCount < 1 || settings.LightClientCount > maxClientCount:
		return fmt.Errorf("--clients is %d, expected 1 to %d", settings.LightClientCount, maxClientCount)
	}
	for _, name := range names {
		found, err := scenario.Find(name)
		if err != nil {
			return err
		}
		f.scenarios = append(f.scenarios, found)
	}
	return nil
}

type localFlags struct {
	seriesFlags
	options                  lab.Options
	wanPath, outputDirectory string
	showsTimes               bool
}

func newScenarioRunCommand() *cobra.Command {
	var f localFlags
	command := &cobra.Command{
		Use: "run NAME...", Short: "Run scenarios on this machine, each on a new council",
		Example: "  bulwark-lab scenario run steady leader-site-frozen leader-site-frozen-light\n" +
			"  bulwark-lab scenario run --members 7 --rate-factor 0.1 --json colluders-4k",
		Args:    cobra.MinimumNArgs(1),
		PreRunE: func(_ *cobra.Command, names []string) error { return f.parse(names) },
		RunE:    func(command *cobra.Command, _ []string) error { return f.runScenarios(command.Context()) },
	}
	f.addTo(command)
	flags := command.Flags()
	flags.IntVar(&f.settings.MemberCount, "members", scenario.DefaultSettings.MemberCount, "number of members; the targets need 31")
	flags.StringVar(&f.options.MemberCPUs, "member-cpus", "", "confine the members to the CPUs in `LIST`, such as 0-7, with taskset")
	flags.StringVar(&f.wanPath, "wan", "", "emulate the WAN profile in `FILE` instead of the national one")
	flags.StringSliceVar(&f.options.LeaderOrder, "leader-order", nil, "preferred `SITES` of the leader, best first")
	flags.StringVar(&f.outputDirectory, "out", "", "keep each run's council, with its history and the members' logs, below `DIR`")
	flags.BoolVar(&f.options.IsProfiling, "profile", false, "write each member's CPU profile and trace below --out")
	flags.BoolVar(&f.showsTimes, "times", false, "as --profile, and print where the time went in each phase")
	command.MarkFlagsMutuallyExclusive("times", "json")
	return command
}

func (f *localFlags) parse(names []string) (err error) {
	f.options.Logger = newLogger()
	f.options.IsProfiling = f.options.IsProfiling || f.showsTimes
	if f.options.IsProfiling && f.outputDirectory == "" {
		return errors.New("--profile and --times need --out")
	}
	if err := (&provision.Options{Directory: ".", MemberCount: f.settings.MemberCount}).Validate(); err != nil {
		return fmt.Errorf("--members: %w", err)
	}
	if f.wanPath != "" {
		f.options.Profile, err = wan.LoadProfile(f.wanPath)
	}
	return errors.Join(err, f.seriesFlags.parse(names))
}

// runScenarios continues after a run has failed.
func (f *localFlags) runScenarios(ctx context.Context) error {
	var failures []error
	for _, next := range f.scenarios {
		options := f.options
		if f.outputDirectory != "" {
			options.Directory = filepath.Join(f.outputDirectory, fmt.Sprintf("%d-%s", time.Now().Unix(), next.Name))
			options.HistoryPath = filepath.Join(options.Directory, "history.jsonl.gz")
		}
		result, err := next.RunLocally(ctx, f.settings, options)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", next.Name, err))
		} else {
			failures = append(failures, printResult(result, f.isJSON))
		}
		if err == nil && f.showsTimes {
			failures = append(failures, next.WriteLocalTimes(os.Stdout, result, options))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return errors.Join(failures...)
}

type joinFlags struct {
	seriesFlags
	series              scenario.Series
	startAt, site, turn string
	externalDelay       time.Duration
}

func newScenarioJoinCommand() *cobra.Command {
	var f joinFlags
	command := &cobra.Command{
		Use:   "join --archive FILE --machine INDEX --machines COUNT --start-at TIME --out DIR NAME...",
		Short: "Take one machine's part in scenarios on several machines",
		Long: "Start this on every machine with the same arguments, apart from --machine. The first machines are the hosts that\n" +
			"prepare was given, in that order. The next ones offer the load, and the last --auditors audit, each in one block of\n" +
			"consecutive machines for each site. After a machine with members has restarted, the same command resumes its run.",
		Args:    cobra.MinimumNArgs(1),
		PreRunE: func(_ *cobra.Command, names []string) error { return f.parse(names) },
		RunE: func(command *cobra.Command, _ []string) error {
			var failures []error
			err := f.series.Run(command.Context(), func(part *scenario.Part) error {
				failures = append(failures, describeFailures(part.Scenario, part.ListFailures()))
				return printPart(part, f.isJSON)
			})
			return errors.Join(append(failures, err)...)
		},
	}
	f.addTo(command)
	flags, series := command.Flags(), &f.series
	flags.StringVar(&series.ArchivePath, "archive", "", "the `FILE` that prepare wrote")
	flags.IntVar(&series.MachineIndex, "machine", 0, "this machine's `INDEX`, from 0")
	flags.IntVar(&series.MachineCount, "machines", 0, "the `COUNT` of all machines")
	flags.IntVar(&f.settings.AuditorCount, "auditors", 0, "the `COUNT` of machines, at the end, that mirror, prove and replay")
	flags.DurationVar(&f.externalDelay, "external-faults", 0, "leave partitions and power losses to you, who carry them out at most `DELAY` after their times")
	flags.StringVar(&f.site, "site", "", "refuse to run unless this machine's role is at the site `NAME`")
	flags.StringVar(&f.startAt, "start-at", "", "the `TIME` (RFC 3339 or Unix seconds) at which the first setup starts")
	flags.DurationVar(&series.SetupTime, "setup-time", 10*time.Second, "how long the members have to start, and the clients to connect")
	flags.DurationVar(&series.RecoveryTime, "recovery-time", 10*time.Second, "how long the members have to recover after the last fault")
	flags.StringVar(&f.turn, "turn", "1/1", "with `K/N`, take the K-th of N runs of each scenario, and leave the others to other builds")
	flags.StringVar(&series.Label, "label", "", "the `TEXT` that names this build in the report")
	flags.StringVar(&series.OutputDirectory, "out", "", "write the measurements, the history and the members' logs below `DIR`")
	flags.StringVar(&series.DataDirectory, "data", os.TempDir(), "keep the members' data below `DIR` during a run")
	flags.BoolVar(&series.KeepsData, "keep-data", false, "keep that data after each run, for report --data")
	flags.BoolVar(&series.IsProfiling, "profile", false, "also write each member's CPU profile, and its trace for times")
	markRequired(command, "archive", "machine", "machines", "start-at", "out")
	return command
}

func (f *joinFlags) parse(names []string) (err error) {
	series := &f.series
	var turnNumber int
	_, turnError := fmt.Sscanf(f.turn+"\n", "%d/%d\n", &turnNumber, &series.TurnCount)
	switch {
	case series.ArchivePath == "" || f.startAt == "":
		return nil // cobra checks the required flags after PreRunE
	case turnError != nil || turnNumber < 1 || turnNumber > series.TurnCount || series.TurnCount > 100:
		return fmt.Errorf("--turn is %q, expected K/N with K from 1 to N and N at most 100", f.turn)
	case series.MachineIndex < 0 || series.MachineIndex >= series.MachineCount || series.MachineCount > 100_000:
		return fmt.Errorf("--machine is %d and --machines is %d, expected an index from 0 to below a count of at most 100000", series.MachineIndex, series.MachineCount)
	case f.settings.AuditorCount < 0 || f.externalDelay < 0:
		return fmt.Errorf("--auditors (%d) and --external-faults (%v) must not be negative", f.settings.AuditorCount, f.externalDelay)
	case series.SetupTime <= 0 || series.RecoveryTime <= 0:
		return fmt.Errorf("--setup-time (%v) and --recovery-time (%v) must be positive", series.SetupTime, series.RecoveryTime)
	}
	series.Start, err = parseStartTime(f.startAt)
	if err != nil {
		return err
	}
	if err := f.seriesFlags.parse(names); err != nil {
		return err
	}
	council, err := scenario.ReadCouncil(series.ArchivePath)
	if err != nil {
		return err
	}
	roles, err := scenario.AssignRoles(council.Membership().Members(), series.MachineCount, f.settings.AuditorCount)
	if err != nil {
		return err
	}
	series.Role = roles[series.MachineIndex]
	if sites := series.Role.Share.Sites; f.site != "" && !slices.Contains(sites, f.site) {
		return fmt.Errorf("--site is %q, but machine %d of %d has its role at %q", f.site, series.MachineIndex, series.MachineCount, sites)
	}
	f.settings.MemberCount, f.settings.ExternalDelaySeconds = len(council.Membership().Members()), f.externalDelay.Seconds()
	series.Scenarios, series.Settings, series.TurnIndex, series.Logger = f.scenarios, f.settings, turnNumber-1, newLogger()
	return nil
}

// printPart prints one line, so that the outputs of many machines stay short.
func printPart(part *scenario.Part, isJSON bool) error {
	if part.Members != nil {
		part.Members.Roots, part.Members.StageSamples, part.Members.Seconds = nil, nil, nil // the file has them
	}
	if isJSON {
		return json.NewEncoder(os.Stdout).Encode(part)
	}
	_, err := fmt.Println(part.FormatLine())
	return err
}

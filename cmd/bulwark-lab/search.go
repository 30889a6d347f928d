package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/sim"
)

// workerMemorySize is the heap of one worker, beyond which the garbage collector runs more often. The largest runs keep about 1 GiB alive.
const workerMemorySize = 3 << 29

type searchOptions struct {
	config                      sim.SearchConfig
	duration                    time.Duration
	outputDirectory, replayPath string
	strategy                    *sim.Strategy
	trace                       sim.Trace
	isTrace, isJSON             bool
}

func newSearchCommand() *cobra.Command {
	var options searchOptions
	command := &cobra.Command{
		Use:   "search",
		Short: "Search the simulator for attacks that delay honest requests",
		Long: "Runs councils on a healthy network while Byzantine members and colluding principals follow generated strategies,\n" +
			"mutates the strategies with the worst waits, and shrinks those over a bound. Exits 1 if one is over a bound.",
		Example: "  bulwark-lab search --duration 10m --seed 1 --out findings\n  bulwark-lab search --replay findings/seed-1-01-one_leader.json --members 31 --trace",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error { return options.prepare() },
		RunE: func(command *cobra.Command, _ []string) error {
			debug.SetGCPercent(200) // runs allocate fast
			debug.SetMemoryLimit(int64(options.config.WorkerCount) * workerMemorySize)
			if options.strategy != nil {
				return options.replayStrategy(command.Context())
			}
			return options.runSearch(command.Context())
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.duration, "duration", time.Minute, "how long to search")
	flags.Uint64Var(&options.config.Seed, "seed", 0, "seed of the search; give each machine another")
	flags.IntVar(&options.config.WorkerCount, "workers", runtime.GOMAXPROCS(0), "number of runs in parallel, each using up to about 1.5 GiB")
	flags.IntVar(&options.config.MemberCount, "members", 0, "council size (default: a mix from 4 to 31, or the replayed strategy's)")
	flags.IntVar(&options.config.LinkMegabits, "link-megabits", 1000, "bandwidth between two sites in Mbit/s; the bounds are promised from 1000")
	flags.BoolVar(&options.config.IsStability, "stability", false, "search floods and overloads for a view change or a slow recovery, instead of attacks for a long wait")
	flags.StringVar(&options.outputDirectory, "out", "", "directory for the shrunk strategies, and the worst one of each class")
	flags.StringVar(&options.replayPath, "replay", "", "run the strategy in this file instead of searching")
	flags.BoolVar(&options.isTrace, "trace", false, "print the members' logs during --replay")
	flags.BoolVar(&options.trace.HasMessages, "trace-messages", false, "like --trace, with every message")
	flags.BoolVar(&options.isJSON, "json", false, "print the summary as JSON")
	command.MarkFlagsMutuallyExclusive("trace", "json")
	command.MarkFlagsMutuallyExclusive("trace-messages", "json")
	for _, name := range []string{"duration", "seed", "workers", "out", "link-megabits", "stability"} {
		command.MarkFlagsMutuallyExclusive("replay", name)
	}
	return command
}

func (o *searchOptions) prepare() error {
	o.isTrace = o.isTrace || o.trace.HasMessages
	switch {
	case o.duration <= 0 || o.config.WorkerCount < 1:
		return fmt.Errorf("--duration is %s and --workers is %d, expected both above 0", o.duration, o.config.WorkerCount)
	case o.config.LinkMegabits < 1 || o.config.LinkMegabits > sim.MaxLinkMegabits:
		return fmt.Errorf("--link-megabits is %d, expected 1 to %d", o.config.LinkMegabits, sim.MaxLinkMegabits)
	case o.isTrace && o.replayPath == "":
		return errors.New("--trace needs --replay")
	}
	if err := checkMemberCount(o.config.MemberCount); err != nil || o.replayPath == "" {
		return err
	}
	data, err := codec.ReadTextFile(o.replayPath)
	if err != nil {
		return err
	}
	o.strategy, err = sim.ParseStrategy(data)
	if err != nil {
		return fmt.Errorf("strategy %s: %w", o.replayPath, err)
	}
	if o.config.MemberCount != 0 {
		o.strategy.MemberCount = o.config.MemberCount
	}
	return nil
}

// checkMemberCount accepts 0, which selects the default.
func checkMemberCount(memberCount int) error {
	if memberCount != 0 && (memberCount < certificate.MinMemberCount || memberCount > sim.MaxMemberCount) {
		return fmt.Errorf("--members is %d, expected %d to %d", memberCount, certificate.MinMemberCount, sim.MaxMemberCount)
	}
	return nil
}

func formatScore(class sim.Class, score sim.Score) string {
	return fmt.Sprintf("%-20s %5.2f of its bound: %s", class, score.Ratio, score.Detail)
}

type replaySummary struct{ *sim.Outcome }

func (s replaySummary) WriteText(w io.Writer) error {
	lines := []string{fmt.Sprintf("%d requests in %.1f simulated seconds, under %d leaders", s.RequestCount, s.SimulatedSeconds, s.LeaderCount)}
	if s.IsTruncated {
		lines[0] += "; the run ended at its limit on memory"
	}
	for _, class := range s.ListClasses() {
		lines = append(lines, formatScore(class, s.Scores[class]))
	}
	_, err := fmt.Fprintln(w, strings.Join(lines, "\n"))
	return err
}

func (o *searchOptions) replayStrategy(ctx context.Context) error {
	if o.isTrace {
		o.trace.Output = os.Stdout
	}
	outcome := sim.RunStrategy(ctx, o.strategy, o.trace)
	var violations []string
	for _, class := range outcome.ListClasses() {
		if score := outcome.Scores[class]; score.Ratio > 1 {
			violations = append(violations, score.Detail)
		}
	}
	return errors.Join(printSummary(replaySummary{outcome}, violations, o.isJSON), ctx.Err())
}

type searchSummary struct {
	Seed uint64 `json:"seed"`
	// CoreHours is the CPU time of the process.
	CoreHours float64 `json:"core_hours"`
	*sim.SearchSummary
}

func (s searchSummary) WriteText(w io.Writer) error {
	lines := []string{fmt.Sprintf("%d runs, %.0f simulated seconds, %.3f core-hours; %d shrunk strategies over a bound",
		s.RunCount, s.SimulatedSeconds, s.CoreHours, len(s.Findings))}
	for _, class := range slices.Sorted(maps.Keys(s.Worst)) {
		lines = append(lines, formatFinding(s.Worst[class]))
	}
	_, err := fmt.Fprintln(w, strings.Join(lines, "\n"))
	return err
}

func formatFinding(finding *sim.Finding) string {
	encoded, _ := json.Marshal(finding.Strategy) // a Strategy always encodes
	return formatScore(finding.Class, finding.Score) + "\n  " + string(encoded)
}

func (o *searchOptions) saveStrategy(label string, finding *sim.Finding) error {
	if o.outputDirectory == "" {
		return nil
	}
	name := fmt.Sprintf("seed-%d-%s-%s.json", o.config.Seed, label, finding.Class)
	return os.WriteFile(filepath.Join(o.outputDirectory, name), finding.Strategy.Encode(), 0o600)
}

func (o *searchOptions) runSearch(ctx context.Context) error {
	if o.outputDirectory != "" {
		if err := os.MkdirAll(o.outputDirectory, 0o750); err != nil {
			return err
		}
	}
	var errs []error
	var violations []string
	o.config.Report = func(finding *sim.Finding) {
		violations = append(violations, finding.Detail)
		label := fmt.Sprintf("%02d", len(violations))
		fmt.Fprintf(os.Stderr, "finding %s, run %d: %s\n", label, finding.RunNumber, formatFinding(finding))
		errs = append(errs, o.saveStrategy(label, finding))
	}
	searchContext, cancel := context.WithTimeout(ctx, o.duration)
	defer cancel()
	summary := searchSummary{Seed: o.config.Seed, SearchSummary: sim.Search(searchContext, o.config)}
	for _, finding := range summary.Worst {
		errs = append(errs, o.saveStrategy("worst", finding))
	}
	var usage syscall.Rusage
	errs = append(errs, syscall.Getrusage(syscall.RUSAGE_SELF, &usage), ctx.Err())
	summary.CoreHours = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Hours()
	return errors.Join(append(errs, printSummary(summary, violations, o.isJSON))...)
}

package main

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/history"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// lagFlags select the members that lack the end of a generated history.
type lagFlags struct {
	ids       []uint
	lag       uint64
	memberIDs []certificate.MemberID
}

func (f *lagFlags) addTo(command *cobra.Command) {
	command.Flags().UintSliceVar(&f.ids, "behind", nil, "`IDS` of the members that lack the last --lag requests")
	command.Flags().Uint64Var(&f.lag, "lag", 0, "`COUNT` of requests that the --behind members lack")
	command.MarkFlagsRequiredTogether("behind", "lag")
}

// parse accepts the IDs below memberCount.
func (f *lagFlags) parse(memberCount int) error {
	for _, id := range f.ids {
		if id >= uint(memberCount) {
			return fmt.Errorf("--behind has %d, which is not a member ID", id)
		}
		f.memberIDs = append(f.memberIDs, certificate.MemberID(id))
	}
	return nil
}

// installHistory resets every member of the council in directory.
func (f *lagFlags) installHistory(directory string) error {
	lags := make(map[certificate.MemberID]uint64)
	for _, id := range f.memberIDs {
		lags[id] = f.lag
	}
	return history.Install(directory, lags)
}

type historyFlags struct {
	council provision.Options
	options history.Options
	lags    []uint
	behind  lagFlags
	isReset bool
}

func newHistoryCommand() *cobra.Command {
	var f historyFlags
	command := &cobra.Command{
		Use:   "history",
		Short: "Create a council whose members already have a long log",
		Long: "Create a council as `init` does, write a valid log of the default load offline, and install it in every member.\n" +
			"Members share sealed segments by hard link. --reset installs the log again, for a repeated measurement.",
		Example: "  bulwark-lab history --dir big --entries 7000000 --behind 30 --lag 6500000\n" +
			"  bulwark-lab history --dir big --reset --behind 25,26,27,28,29,30 --lag 6500000",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error { return f.parse() },
		RunE:    func(command *cobra.Command, _ []string) error { return f.run(command.Context()) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.council.Directory, "dir", "", "council directory `DIR`, which must be new unless --reset is given")
	flags.Uint64Var(&f.options.RequestCount, "entries", 0, "number of requests in the log")
	flags.Float64Var(&f.options.Rate, "rate", 300, "mean requests a second, which sets the block sizes")
	flags.Float64Var(&f.options.RedeemFraction, "redeem", 0, "`FRACTION` of the approvals that devices redeem, in entries besides --entries")
	flags.BoolVar(&f.options.HasResults, "results", false, "add the result of each redemption")
	flags.Uint32Var(&f.options.RetentionDays, "retention-days", 0, "set a retention of `DAYS`, and let the first half of the log expire in an idle period")
	flags.BoolVar(&f.options.HasSearchIndex, "search-index", false, "build and certify the search index of each segment")
	flags.Uint8Var(&f.options.SegmentBits, "segment-bits", 0, "make segments of 2^`BITS` entries in place of 2^20; only the lab's benchmarks can open such a log")
	flags.IntVar(&f.council.MemberCount, "members", provision.DefaultMemberCount, "number of members")
	flags.IntVar(&f.council.BasePort, "base-port", 0, "first port; by default a free range")
	flags.StringSliceVar(&f.council.Hosts, "hosts", nil, "one host for each site; by default loopback")
	flags.Uint64Var(&f.options.Seed, "seed", 1, "seed of the load")
	flags.IntVar(&f.options.WorkerCount, "workers", 0, "goroutines that sign and decide requests; by default one for each core")
	flags.UintSliceVar(&f.lags, "keep-lags", nil, "further values of --lag to prepare for a later --reset")
	f.behind.addTo(command)
	flags.BoolVar(&f.isReset, "reset", false, "discard every member's data and install the generated log again")
	for _, generation := range []string{"entries", "rate", "redeem", "results", "retention-days", "segment-bits", "search-index", "members", "base-port", "hosts", "seed", "workers", "keep-lags"} {
		command.MarkFlagsMutuallyExclusive("reset", generation)
	}
	return command
}

func (f *historyFlags) parse() error {
	if f.council.Directory == "" {
		return errors.New("--dir is required")
	}
	if f.isReset {
		return f.behind.parse(certificate.MaxMemberCount)
	}
	f.options.Logger, f.options.Lags = newLogger(), []uint64{f.behind.lag}
	for _, lag := range f.lags {
		f.options.Lags = append(f.options.Lags, uint64(lag))
	}
	return errors.Join(f.council.Validate(), f.options.Validate(), f.behind.parse(f.council.MemberCount))
}

func (f *historyFlags) run(ctx context.Context) error {
	if !f.isReset {
		debug.SetGCPercent(lab.LoadGCPercent)
		f.council.Time = time.Now().Add(-f.options.GetDuration())
		f.council.Changes = f.options.ListChanges()
		if _, err := lab.InitCouncil(f.council); err != nil {
			return err
		}
		if err := history.Generate(ctx, f.council.Directory, f.options); err != nil {
			return err
		}
	}
	return f.behind.installHistory(f.council.Directory)
}

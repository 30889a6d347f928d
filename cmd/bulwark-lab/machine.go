package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// machineFlags are the flags that all machines of one run are given alike, apart from --site and --member.
type machineFlags struct {
	machine             lab.Machine
	schedule            []faults.Fault
	faultsPath, startAt string
	memberIDs           []uint
}

func (f *machineFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.faultsPath, "faults", "", "the fault schedule in `FILE`")
	flags.StringVar(&f.machine.Site, "site", "", "limit this machine to the site `NAME`")
	flags.StringVar(&f.startAt, "start-at", "", "the `TIME` (RFC 3339 or Unix seconds) at which the load and the faults start")
}

// addMemberFlags adds the flags of a machine with members, after addTo.
func (f *machineFlags) addMemberFlags(command *cobra.Command) {
	command.Flags().UintSliceVar(&f.memberIDs, "member", nil, "limit this machine to the members with these `IDS`")
	command.MarkFlagsMutuallyExclusive("site", "member")
	command.Flags().StringVar(&f.machine.Directory, "dir", "", "the council directory `DIR` that init created")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
}

func (f *machineFlags) parse() (err error) {
	f.machine.Logger = newLogger()
	for _, id := range f.memberIDs {
		if id > math.MaxUint8 {
			return fmt.Errorf("--member is %d, expected at most %d", id, math.MaxUint8)
		}
		f.machine.MemberIDs = append(f.machine.MemberIDs, certificate.MemberID(id))
	}
	slices.Sort(f.machine.MemberIDs)
	f.machine.MemberIDs = slices.Compact(f.machine.MemberIDs)
	if f.startAt != "" {
		f.machine.StartAt, err = parseStartTime(f.startAt)
		if err != nil {
			return err
		}
	}
	if f.faultsPath != "" {
		f.schedule, err = faults.Load(f.faultsPath)
	}
	return err
}

func parseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	startTime, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return startTime, fmt.Errorf("--start-at %q is neither RFC 3339 nor Unix seconds", text)
	}
	return startTime, nil
}

// addLayoutFlags adds the flags that place the members of a new council.
func addLayoutFlags(command *cobra.Command, options *provision.Options) {
	flags := command.Flags()
	flags.IntVar(&options.MemberCount, "members", provision.DefaultMemberCount, "number of members")
	flags.IntVar(&options.BasePort, "base-port", 0, "first of three ports for each member")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "one host for each site, or for each member (default loopback)")
	flags.StringSliceVar(&options.LeaderOrder, "leader-order", nil, "preferred `SITES` of the leader, best first")
}

func newInitCommand() *cobra.Command {
	var options provision.Options
	var policyPath string
	command := &cobra.Command{
		Use:   "init --dir DIR",
		Short: "Create a council with the lab's 4,000 principals, for a run on several machines",
		Args:  cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) (err error) {
			options.Policy, err = readPolicy(policyPath)
			return errors.Join(err, options.Validate())
		},
		RunE: func(*cobra.Command, []string) error {
			_, err := lab.InitCouncil(options)
			if err == nil {
				fmt.Println("Created", provision.GetCouncilPath(options.Directory))
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "the new council directory `DIR`")
	addLayoutFlags(command, &options)
	flags.Uint32Var((*uint32)(&options.Rules), "rules", uint32(certificate.LatestRules), "rules `VERSION` of the genesis; members of an earlier release need theirs")
	flags.StringVar(&policyPath, "policy", "", "use the Cedar policy in `FILE`")
	return command
}

func newMembersCommand() *cobra.Command {
	var f machineFlags
	var seed uint64
	command := &cobra.Command{
		Use:     "members --dir DIR",
		Short:   "Run this machine's members, with faults by the wall clock, until SIGTERM",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error { return f.parse() },
		RunE: func(command *cobra.Command, _ []string) error {
			totals, err := f.machine.RunMembers(command.Context(), f.schedule, seed)
			if err != nil {
				return err
			}
			if len(totals.Exits) > 0 {
				err = errors.New(strings.Join(totals.Exits, "\n"))
			}
			return errors.Join(err, json.NewEncoder(os.Stdout).Encode(totals))
		},
	}
	f.addTo(command)
	f.addMemberFlags(command)
	command.Flags().Uint64Var(&seed, "seed", 1, "seed of bit flips")
	command.Flags().StringVar(&f.machine.EventsPath, "events", "", "append the real times of faults and views to `FILE`; if it has events, resume the schedule")
	return command
}

func newCheckCommand() *cobra.Command {
	var f machineFlags
	var isJSON bool
	command := &cobra.Command{
		Use:     "check --dir DIR HISTORY...",
		Short:   "Merge the histories of all load machines, and check them against this machine's stopped members",
		Args:    cobra.MinimumNArgs(1),
		PreRunE: func(*cobra.Command, []string) error { return f.parse() },
		RunE: func(command *cobra.Command, paths []string) error {
			summary, err := f.machine.CheckHistories(command.Context(), paths, f.schedule)
			if err != nil {
				return err
			}
			return printSummary(summary, summary.Violations, isJSON)
		},
	}
	f.addTo(command)
	f.addMemberFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print the summary as JSON")
	return command
}

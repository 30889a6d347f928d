package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/trustroot"
)

func newCouncilCommand() *cobra.Command {
	return newParentCommand("council", "Create, show and update the trust root",
		newCouncilShowCommand(), newCouncilUpdateCommand(), newCouncilAssembleCommand(), newCouncilSuccessorCommand())
}

type councilReport struct {
	Path               string               `json:"file"`
	Name               string               `json:"name"`
	CouncilID          certificate.Hash     `json:"council_id"`
	Predecessor        certificate.Hash     `json:"predecessor,omitzero"`
	MembershipSequence uint64               `json:"membership_sequence"`
	MembershipHash     certificate.Hash     `json:"membership_hash"`
	QuorumSize         int                  `json:"quorum_size"`
	FaultLimit         int                  `json:"fault_limit"`
	Members            []certificate.Member `json:"members"`
}

// printCouncil describes the council in the file at path, followed by advice.
func printCouncil(command *cobra.Command, path string, council *certificate.Council, advice string) error {
	genesis, membership := council.Genesis(), council.Membership()
	report := councilReport{path, genesis.Name, council.ID(), genesis.Predecessor,
		membership.Sequence(), membership.Hash(), membership.QuorumSize(), membership.FaultLimit(), membership.Members()}
	return printResult(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "Council %s\n", report.Name)
		fields := newTable(output)
		fields.addField("file", path)
		fields.addField("council ID", report.CouncilID)
		if report.Predecessor != (certificate.Hash{}) {
			fields.addField("predecessor", report.Predecessor)
		}
		fields.addField("membership", fmt.Sprintf("number %d: %d members, quorum %d, fault limit %d",
			report.MembershipSequence, len(report.Members), report.QuorumSize, report.FaultLimit))
		fields.addField("membership hash", report.MembershipHash)
		fields.flush()
		fmt.Fprintln(output, advice)
	})
}

func newCouncilShowCommand() *cobra.Command {
	var flags councilFlags
	command := &cobra.Command{
		Use:   "show",
		Short: "Show the council ID and the latest known membership, offline",
		Long: `Show the council ID, and the latest membership in council.json or in the changes that
your commands have followed. It may have been retired since, so give others its hash
only from "council update", unless the council has halted.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			pinned, err := flags.readCouncilFile()
			if err != nil {
				return err
			}
			pin := pinfile.LoadLatestPin(pinned)
			council := pin.Council
			warnOfOutdatedMembership(command, pinned, pin)
			var members strings.Builder
			for _, member := range council.Membership().Members() {
				members.WriteString("\n" + changeset.FormatMember(member))
			}
			return printCouncil(command, flags.councilPath, council, members.String())
		},
	}
	flags.addPathFlag(command)
	return command
}

// warnOfOutdatedMembership says if the file of pinned lacks a change of latest, or if that has no recent confirmation.
func warnOfOutdatedMembership(command *cobra.Command, pinned *certificate.Council, latest pinfile.Pin) {
	output, sequence := command.ErrOrStderr(), latest.Council.Membership().Sequence()
	if fileSequence := pinned.Membership().Sequence(); fileSequence < sequence {
		fmt.Fprintf(output, "warning: the file ends at membership %d, which is retired; run `bulwark council update` to add membership %d\n", fileSequence, sequence)
	}
	if latest.CheckAge(pinfile.GetRenewalAge(pinfile.DefaultMaxAge)) != nil {
		fmt.Fprintf(output, "warning: membership %d may be retired since %s; give others its hash only from `bulwark council update`\n", sequence, formatTime(latest.ConfirmedAt))
	}
}

func newCouncilUpdateCommand() *cobra.Command {
	var flags councilFlags
	var timeout time.Duration
	var trustsOneMember bool
	command := &cobra.Command{
		Use:   "update",
		Short: "Pin the latest membership in council.json",
		Long: `Fetch and verify the membership changes since the pinned membership, and rewrite
council.json. Verifiers then refuse certificates that only retired keys signed.

f + 1 members of each outgoing membership must report its change, so that one member
with leaked retired keys cannot name other members. The time of this confirmation goes
to council.json.confirmed, for --max-pin-age.

The keys of a stale council.json may have leaked, so its update needs --membership with
the hash that this command prints for an administrator. With that hash, one member
is enough to report the changes.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			pinned, err := flags.loadCouncilToFollow()
			if err != nil {
				return err
			}
			start := pinned
			if _, isKnown := pinned.FindMembership(flags.membershipHash); flags.hasMembershipHash() && !isKnown {
				start = cmp.Or(flags.fetchNamedCouncil(command.Context(), pinned, timeout), pinned)
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			latest, confirmedAt, err := fetchLatestCouncil(ctx, start, trustsOneMember, newCommandLogger(command))
			if errors.Is(err, trustroot.ErrConflictingSuccessors) {
				return err
			}
			summary := "Pinned the latest membership"
			if errors.Is(err, errCouncilHalted) || err != nil && start != pinned {
				summary, confirmedAt = "Pinned a later membership, but "+errCouncilHalted.Error(), time.Time{}
			} else if err != nil {
				return &exitError{exitUnknown, fmt.Errorf("%w\nif most of the pinned members have been replaced, copy a current council.json or use --trust-one-member", err)}
			}
			if err := flags.checkMembershipHash(latest); err != nil {
				return err
			}
			if latest, err = pinfile.Store(flags.councilPath, latest, confirmedAt); err != nil {
				return err
			}
			// A guard of release 263f522 takes the pin's age from this time. Only the file's owner can set it, and later guards do not need it.
			_ = os.Chtimes(flags.councilPath, time.Time{}, confirmedAt)
			return printCouncil(command, flags.councilPath, latest, fmt.Sprintf("%s; new changes: %d.", summary, len(latest.Transitions())-len(pinned.Transitions())))
		},
	}
	flags.addTo(command)
	command.Flags().BoolVar(&trustsOneMember, "trust-one-member", false, "accept a change that any member reports; unsafe if a quorum of retired keys has leaked")
	command.Flags().DurationVar(&timeout, "timeout", defaultTimeout, "how long to wait for the council")
	return command
}

var errCouncilHalted = errors.New("too few members have a recent block to confirm that it is the latest")

// fetchLatestCouncil polls every member of each membership from pinned on, and returns the time to record for the confirmation.
// With errCouncilHalted, it has followed at least one change.
func fetchLatestCouncil(ctx context.Context, pinned *certificate.Council, trustsOneMember bool, logger *slog.Logger) (_ *certificate.Council, confirmedAt time.Time, _ error) {
	var reports trustroot.Reports
	startedAt := time.Now()
	latest, err := trustroot.Follow(pinned, func(council *certificate.Council) (*certificate.Council, error) {
		var mutex sync.Mutex
		var clocks pinfile.MemberClocks
		hasReported := map[certificate.MemberID]bool{}
		defer func() { confirmedAt = clocks.LimitTime(startedAt, council.Membership()) }()
		poll := trustroot.Poll{
			Council: council, Members: council.Membership().Members(), Logger: logger, Reports: &reports,
			IsTrusted: func(*certificate.Transition) bool { return trustsOneMember },
			Query: func(ctx context.Context, member certificate.Member) (trustroot.Answer, error) {
				askedAt := time.Now()
				answer, err := trustroot.QueryMember(ctx, council, member, dialMember)
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil && !hasReported[member.ID] {
					hasReported[member.ID] = true
					clocks.AddReport(askedAt, answer.Time)
				}
				return answer, err
			},
		}
		pollCtx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		if council != pinned {
			poll.OnHalted = func() { cancel(errCouncilHalted) }
		}
		return poll.Run(pollCtx)
	})
	return latest, confirmedAt, err
}

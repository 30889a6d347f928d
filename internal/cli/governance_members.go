package cli

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/governance"
	"github.com/bulwark-council/bulwark/internal/provision"
)

func newPutMembersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put-members DESCRIPTOR...",
		Short: "Add members, replace them or rotate their keys",
		Long: `Each descriptor is a member.json from "member keygen" or "member rotate". It
replaces the member with its ID, or adds one.`,
		Args: cobra.MinimumNArgs(1),
	}
	return newMembershipCommand(command, func(members []certificate.Member, paths []string) ([]certificate.Member, error) {
		added, err := provision.LoadDescriptors(paths)
		for i, member := range added {
			if slices.ContainsFunc(members, func(current certificate.Member) bool {
				return current.ID == member.ID && current.SigningKey == member.SigningKey
			}) {
				fmt.Fprintf(command.ErrOrStderr(), "warning: %s has the keys that member %d already has; after `member rotate`, collect the new member.json\n", codec.EscapeText(paths[i]), member.ID)
			}
		}
		members = slices.DeleteFunc(members, func(member certificate.Member) bool {
			return slices.ContainsFunc(added, func(other certificate.Member) bool { return other.ID == member.ID })
		})
		return append(members, added...), err
	})
}

func newRemoveMembersCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove-members ID...", Short: "Remove members, which may lower the quorum", Args: cobra.MinimumNArgs(1)}
	return newMembershipCommand(command, func(members []certificate.Member, arguments []string) ([]certificate.Member, error) {
		for _, argument := range arguments {
			id, err := strconv.Atoi(argument)
			index := slices.IndexFunc(members, func(member certificate.Member) bool { return int(member.ID) == id })
			if err != nil || index < 0 {
				return nil, fmt.Errorf("%q is not the ID of a current member", argument)
			}
			members = slices.Delete(members, index, index+1)
		}
		return members, nil
	})
}

// newMembershipCommand completes command, so that it proposes the result of
// applying edit to a copy of the latest members, unless that changes nothing.
func newMembershipCommand(command *cobra.Command, edit func(members []certificate.Member, arguments []string) ([]certificate.Member, error)) *cobra.Command {
	var guard membershipGuardFlags
	guard.addTo(command)
	return newChangeCommand(command, func(s *session, arguments []string) (certificate.ChangeSet, error) {
		logged, err := s.findLoggedChanges(getRequestID(command))
		if err != nil {
			return nil, err
		}
		council, err := s.updateCouncil()
		if err != nil {
			return nil, err
		}
		buildSuccessor := func(previous *certificate.Membership) (*certificate.Membership, error) {
			members, err := edit(slices.Clone(previous.Members()), arguments)
			if err != nil {
				return nil, err
			}
			return certificate.NewMembership(previous.Sequence()+1, members)
		}
		// A retry edits the membership that the logged proposal follows. It proposes nothing, so it needs no check.
		if proposed := findProposedMembership(logged); proposed != nil {
			if next, err := buildSuccessor(findPredecessor(council, proposed)); err == nil && next.Hash() == proposed.Hash() {
				return certificate.ChangeSet{{Kind: certificate.ChangeSetMembership, Membership: next}}, nil
			}
		}
		next, err := buildSuccessor(council.Membership())
		if err == nil && slices.Equal(next.Members(), council.Membership().Members()) && logged == nil {
			return nil, nil
		}
		if err == nil {
			err = guard.checkChange(s, next)
		}
		if err != nil {
			return nil, err
		}
		printPlacementWarnings(command, next)
		return certificate.ChangeSet{{Kind: certificate.ChangeSetMembership, Membership: next}}, nil
	})
}

// findPredecessor returns the latest membership of council with a lower sequence number than next, or else the first.
func findPredecessor(council *certificate.Council, next *certificate.Membership) *certificate.Membership {
	for _, transition := range slices.Backward(council.Transitions()) {
		if transition.Next.Sequence() < next.Sequence() {
			return transition.Next
		}
	}
	return council.Genesis().Membership
}

// membershipGuardFlags are what an administrator can state about a membership change, in its proposal or its review.
type membershipGuardFlags struct {
	isForced    bool
	replacedIDs []int
}

func (f *membershipGuardFlags) addTo(command *cobra.Command) {
	command.Flags().BoolVar(&f.isForced, "force", false, "accept a membership change even if the council could halt or lose a part of its log")
	command.Flags().IntSliceVar(&f.replacedIDs, "replaced-machine", nil, "state that a clean machine has taken the address of the convicted member with this `ID` (repeatable)")
}

// checkChange applies the council's own limit first, which --force cannot override.
func (f *membershipGuardFlags) checkChange(s *session, next *certificate.Membership) error {
	if previous := findPredecessor(s.client.Council(), next); previous.Sequence()+1 == next.Sequence() {
		if err := certificate.CheckDepartures(previous, next); err != nil {
			return err
		}
	}
	if f.isForced {
		return nil
	}
	guard := governance.MembershipGuard{Client: s.client, FetchStatuses: s.fetchStatuses, RetryTimeout: min(s.flags.timeout, defaultTimeout), ReplacedIDs: f.replacedIDs}
	return guard.CheckChange(s.command.Context(), next)
}

// findProposedMembership returns the membership that changes would install, or nil.
func findProposedMembership(changes certificate.ChangeSet) (next *certificate.Membership) {
	for _, change := range changes {
		if change.Kind == certificate.ChangeSetMembership {
			next = change.Membership
		}
	}
	return next
}

// approveMembership submits review, which approves next. It repeats the proposer's check, which may be days
// old, and says whether next took effect, since the operator then deletes keys or stops a machine.
func (f *submitFlags) approveMembership(s *session, review *certificate.Request, next *certificate.Membership, guard *membershipGuardFlags) error {
	if err := guard.checkChange(s, next); err != nil {
		return fmt.Errorf("no review was signed: %w", err)
	}
	if err := f.submitRequest(s, review); err != nil {
		return err
	}
	output, target := s.command.ErrOrStderr(), targetFlags{review.Target.Principal, review.Target.ID}
	switch _, report, err := target.fetchDecision(s); {
	case err != nil:
		fmt.Fprintf(output, "Whether membership %d is in force is UNKNOWN; run: bulwark get %s\n", next.Sequence(), formatTargetFlags(target.principal, target.id))
	case report.Outcome == certificate.OutcomeAccepted:
		fmt.Fprintf(output, "Membership %d is in force.\n", next.Sequence())
	default:
		fmt.Fprintf(output, "The proposed membership is NOT in force: the proposal is %s.\n", report.Outcome)
	}
	return nil
}

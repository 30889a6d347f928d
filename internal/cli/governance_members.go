package cli

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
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
// applying edit to a copy of the latest members.
func newMembershipCommand(command *cobra.Command, edit func(members []certificate.Member, arguments []string) ([]certificate.Member, error)) *cobra.Command {
	isForced := command.Flags().Bool("force", false, "propose it even if the members that vote now are not a quorum of the new membership")
	return newChangeCommand(command, func(s *session, arguments []string) (certificate.ChangeSet, error) {
		council, err := s.updateCouncil()
		if err != nil {
			return nil, err
		}
		current := council.Membership()
		members, err := edit(slices.Clone(current.Members()), arguments)
		if err != nil {
			return nil, err
		}
		next, err := certificate.NewMembership(current.Sequence()+1, members)
		if err == nil && !*isForced {
			err = s.checkQuorumRemains(next)
		}
		if err != nil {
			return nil, err
		}
		printPlacementWarnings(command, next)
		return certificate.ChangeSet{{Kind: certificate.ChangeSetMembership, Membership: next}}, nil
	})
}

// checkQuorumRemains refuses a membership that depends on members that do not
// vote yet: if they failed to start, no quorum could undo the change. A member
// that keeps its ID and address is taken to be the same machine.
func (s *session) checkQuorumRemains(next *certificate.Membership) error {
	statuses, err := s.fetchStatuses()
	if err != nil {
		return err
	}
	votingCount := 0
	for _, status := range statuses {
		if member, ok := next.Find(status.Member.ID); ok && member.PeerAddress == status.Member.PeerAddress && status.State == client.StateVoting {
			votingCount++
		}
	}
	if votingCount < next.QuorumSize() {
		return fmt.Errorf("only %d of the %d new members are voting now and the quorum would be %d, so the council could halt; change fewer members at once, or pass --force",
			votingCount, len(next.Members()), next.QuorumSize())
	}
	return nil
}

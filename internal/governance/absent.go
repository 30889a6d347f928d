package governance

import (
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/doctor"
)

// A member that has missed membership changes follows each only if f + 1 addresses of the outgoing
// membership report it. Every machine that is replaced during its absence is one address fewer.

// CheckAbsentMembers returns an error if next would leave a member that is not voting unable to follow
// the changes that it has missed, in an outage in which the quorum of next needs that member.
func CheckAbsentMembers(council *certificate.Council, next *certificate.Membership, statuses []client.MemberStatus) error {
	current := council.Membership()
	voters := doctor.ListDependableVoters(current, statuses)
	var absentIDs []int
	for sequence, missed := range council.ListMemberships() {
		for _, status := range statuses {
			if status.State != client.StateVoting && hasAddress(next, status.Member) && findKnownSequence(council, statuses, status) == uint64(sequence) {
				absentIDs = append(absentIDs, int(status.Member.ID))
			}
		}
		remainingCount, requiredCount := countSupporters(missed, next, voters)
		previousCount, previousRequiredCount := countSupporters(missed, current, voters)
		if margin := remainingCount - requiredCount; len(absentIDs) > 0 && margin < min(0, previousCount-previousRequiredCount) {
			return fmt.Errorf("the members %v are not voting and may know no membership after %d, of which only %d voting members would stay; %d must, or the council could halt "+
				"when they return during an outage; start them first, or replace or remove them too", absentIDs, sequence, remainingCount, requiredCount)
		}
	}
	return nil
}

// countSupporters counts the voters that have their address in both missed and latest. Of
// requiredCount, f + 1 are left after as many crashes as the quorum of latest tolerates.
func countSupporters(missed, latest *certificate.Membership, voters []client.MemberStatus) (count, requiredCount int) {
	for _, voter := range voters {
		if hasAddress(missed, voter.Member) && hasAddress(latest, voter.Member) {
			count++
		}
	}
	return count, missed.FaultLimit() + 1 + len(latest.Members()) - latest.QuorumSize()
}

// findKnownSequence returns a lower bound of the latest membership that the machine of absent knows: the last that added
// it, that has its signature in a seal, or of an epoch that it reports itself or that more than f peers last heard from it.
func findKnownSequence(council *certificate.Council, statuses []client.MemberStatus, absent client.MemberStatus) (sequence uint64) {
	memberships := council.ListMemberships()
	for i, transition := range council.Transitions() {
		hasPassedSeal := func(status client.MemberStatus) bool {
			return status.AbsentPeerEpochs[absent.Member.ID] > transition.Header.Epoch
		}
		switch {
		case !hasAddress(memberships[i], absent.Member), absent.Epoch > transition.Header.Epoch, doctor.IsReportedByHonestMember(council.Membership(), statuses, hasPassedSeal):
			sequence = transition.Next.Sequence()
		case slices.Contains(transition.QC.Signers, absent.Member.ID):
			sequence = memberships[i].Sequence()
		}
	}
	return sequence
}

func hasAddress(membership *certificate.Membership, member certificate.Member) bool {
	listed, found := membership.Find(member.ID)
	return found && listed.PeerAddress == member.PeerAddress
}

package governance

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/doctor"
)

// CheckStayingMembers returns an error unless the machines that stay when next replaces current are a quorum
// of next, and more than f of them have the whole log, up to the change. New members need both from them in order to join.
func CheckStayingMembers(current, next *certificate.Membership, statuses []client.MemberStatus) error {
	var errs []error
	voters := listStaying(doctor.ListDependableVoters(current, statuses), next)
	if count := len(voters); count < next.QuorumSize() {
		errs = append(errs, fmt.Errorf("only %d of the %d new members are voting now and hold the proposed keys, and the quorum would be %d, so the council could halt for good; "+
			"restore the members that are down, or change fewer at once", count, len(next.Members()), next.QuorumSize()))
	} else if connectedCount := client.CountConnectedMembers(voters); connectedCount < next.QuorumSize() {
		errs = append(errs, fmt.Errorf("only %d of the %d voting members that stay reach each other, and the quorum would be %d, so the council could halt; "+
			"repair the links that `bulwark doctor` reports", connectedCount, count, next.QuorumSize()))
	}
	if count := len(listStaying(doctor.ListWholeLogs(current, statuses), next)); count <= next.FaultLimit() && len(listStaying(statuses, next)) < len(statuses) {
		errs = append(errs, fmt.Errorf("only %d of the members that stay have the whole log, and %d must, so entries could be lost for good; "+
			"wait until `bulwark status` shows no gaps", count, next.FaultLimit()+1))
	}
	if len(errs) == 0 { // unlike the council's own check, this one counts a machine that is replaced at its address
		return certificate.CheckDepartureCount(current, next, len(current.Members())-len(listStaying(statuses, next)))
	}
	return errors.Join(errs...)
}

// lowersFaultMargin reports whether fewer of the voting machines can fail under next than under current.
func lowersFaultMargin(current, next *certificate.Membership, statuses []client.MemberStatus) bool {
	voters := doctor.ListDependableVoters(current, statuses)
	return len(listStaying(voters, next))-next.QuorumSize() < len(voters)-current.QuorumSize()
}

// checkStayingDisks returns an error unless the staying voters whose disks answer are a quorum of next.
// A member with a stalled disk reports that it votes for some seconds more.
func checkStayingDisks(current, next *certificate.Membership, statuses []client.MemberStatus) error {
	var stalledIDs []int
	voters := listStaying(doctor.ListDependableVoters(current, statuses), next)
	for _, voter := range voters {
		if voter.DiskWait > maxDiskWait {
			stalledIDs = append(stalledIDs, int(voter.Member.ID))
		}
	}
	if len(voters)-len(stalledIDs) < next.QuorumSize() {
		return fmt.Errorf("the members %v have waited for their disks for over %s, and the quorum of %d would need them, so the council could halt", stalledIDs, maxDiskWait, next.QuorumSize())
	}
	return nil
}

func listStaying(candidates []client.MemberStatus, next *certificate.Membership) []client.MemberStatus {
	return slices.DeleteFunc(slices.Clone(candidates), func(status client.MemberStatus) bool { return !isStaying(status, next) })
}

// isStaying reports whether next names the address of the machine that gave status, and keys that it holds.
func isStaying(status client.MemberStatus, next *certificate.Membership) bool {
	proposed, _ := next.Find(status.Member.ID)
	heldKeys := append([]certificate.PublicKey{status.Member.SigningKey, status.Member.TransportKey}, status.PublicKeys...)
	return hasAddress(next, status.Member) && slices.Contains(heldKeys, proposed.SigningKey) && slices.Contains(heldKeys, proposed.TransportKey)
}

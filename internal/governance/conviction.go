package governance

import (
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/doctor"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// checkConvictedMachines returns an error if next has a new signing key at the address of a convicted member. A conviction is
// of one key, so that would clear it. A machine that is stopped, or hides its keys, cannot be told from a clean one at the same
// address, so the operator must list its member in replacedIDs. That does not help if the machine reports to hold the new key.
func checkConvictedMachines(current, next *certificate.Membership, statuses []client.MemberStatus, replacedIDs []int) error {
	for _, status := range statuses {
		convicted := status.Member
		if !doctor.IsConvicted(current, statuses, convicted.ID) {
			continue
		}
		for _, proposed := range next.Members() {
			// Only a key at its own address counts, so that the machine cannot block other changes by listing their keys.
			if hasSigningKey(current, proposed) || !provision.ShareAddress(proposed, convicted) {
				continue
			}
			if slices.Contains(status.PublicKeys, proposed.SigningKey) {
				return fmt.Errorf("member %d is convicted, and its machine holds the proposed key %s; stop it and replace it on a clean machine, or leave its descriptor out",
					convicted.ID, proposed.SigningKey)
			}
			if !slices.Contains(replacedIDs, int(convicted.ID)) {
				return fmt.Errorf("member %d is convicted, and its address %s gets new keys; pass --replaced-machine %d if they come from a clean machine, or leave its descriptor out",
					convicted.ID, convicted.PeerAddress, convicted.ID)
			}
		}
	}
	return nil
}

func hasSigningKey(membership *certificate.Membership, member certificate.Member) bool {
	listed, found := membership.Find(member.ID)
	return found && listed.SigningKey == member.SigningKey
}

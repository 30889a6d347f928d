package doctor

import (
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// CheckConvictedMachines returns an error if next has a new signing key that the machine of a convicted member reports
// to hold. A conviction is of one key, so that would clear it. A machine that is stopped, or hides its keys, cannot be
// told from a clean one at the same address, and gives a warning.
func CheckConvictedMachines(current, next *certificate.Membership, statuses []client.MemberStatus) (warnings []string, err error) {
	for _, status := range statuses {
		convicted := status.Member
		if !IsConvicted(current, statuses, convicted.ID) {
			continue
		}
		for _, proposed := range next.Members() {
			// Only a key at its own address counts, so that the machine cannot block other changes by listing their keys.
			if proposed.SigningKey == convicted.SigningKey || proposed.PeerAddress != convicted.PeerAddress {
				continue
			}
			if slices.Contains(status.PublicKeys, proposed.SigningKey) {
				return nil, fmt.Errorf("member %d is convicted, and its machine holds the proposed key %s; stop it and replace it on a clean machine, or leave its descriptor out",
					convicted.ID, proposed.SigningKey)
			}
			warnings = append(warnings, fmt.Sprintf("member %d is convicted, and its address %s gets new keys; they must come from a clean machine", convicted.ID, convicted.PeerAddress))
		}
	}
	return warnings, nil
}

package doctor

import (
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// CheckLocalCopies returns an error if a machine that leaves has entries on its disk that every staying member with the whole
// log has evicted. Their objects may have been damaged since the last scrub, and only a download, as in an eviction, shows that.
// Convicted members count on neither side.
func CheckLocalCopies(current, next *certificate.Membership, statuses []client.MemberStatus) error {
	var evictedEndIndexes []uint64
	for _, status := range ListWholeLogs(current, statuses) {
		if isStaying(status, next) && !IsConvicted(current, statuses, status.Member.ID) {
			evictedEndIndexes = append(evictedEndIndexes, status.EvictedEndIndex)
		}
	}
	if len(evictedEndIndexes) == 0 {
		return nil // CheckMembershipChange refuses that
	}
	endIndex := slices.Min(evictedEndIndexes)
	for _, status := range statuses {
		// A member at height 0 has only the genesis.
		if status.Err == nil && status.Height > 0 && status.FirstLocalIndex < endIndex && !isStaying(status, next) && !IsConvicted(current, statuses, status.Member.ID) {
			return fmt.Errorf("member %d may have entries from index %d on its disk, and the members that stay have those below %d only in an archive, so undetected damage there could lose entries for good; "+
				"restart it with the archive.json of a member that stays and wait for its evictions, which verify the archive, or stop it and keep its disk for scrub_days; "+
				"if it runs an earlier release, which does not report its evictions, upgrade it",
				status.Member.ID, status.FirstLocalIndex, endIndex)
		}
	}
	return nil
}

package client

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A partitioned member of the first release reports StateVoting with a reason, and lists no peers.
func TestPartitionCountsOnceWithoutPeerList(t *testing.T) {
	for name, test := range map[string]struct {
		livePeerCounts            []int
		quorumSize, expectedCount int
	}{
		"one partitioned member":             {[]int{2, 2, 2, 0}, 3, 3},
		"a partitioned site":                 {[]int{4, 4, 4, 4, 4, 1, 1}, 5, 5},
		"a partition and a broken link":      {[]int{4, 4, 5, 5, 5, 5, 0}, 5, 5},
		"links to the ends of a broken link": {[]int{5, 5, 5, 5, 5, 5, 2}, 5, 5},
	} {
		statuses := make([]MemberStatus, len(test.livePeerCounts))
		for i, count := range test.livePeerCounts {
			statuses[i] = (MemberStatus{State: StateVoting, LivePeerCount: count})
			if count+1 < test.quorumSize {
				statuses[i].Reason = "no quorum"
			}
		}
		markUnlistedBrokenLinks(statuses)
		ready := slices.DeleteFunc(statuses, func(status MemberStatus) bool { return !status.IsReady() })
		require.Equal(t, "connected members with "+name, CountConnectedMembers(ready), test.expectedCount)
	}
}

package cli

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/governance"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRemovalKeepsMoreThanFMembersOfEveryQuorum(t *testing.T) {
	for memberCount, minStayingCount := range map[int]int{7: 4, 10: 5, 13: 6, 31: 15} {
		current := chaintest.New(t, memberCount, []byte("genesis")).Council.Membership()
		statuses := newLinkedStatuses(current, nil)
		for stayingCount := 4; stayingCount < memberCount; stayingCount++ {
			next := require.Value(certificate.NewMembership(current.Sequence()+1, slices.Clone(current.Members()[:stayingCount])))
			if err := governance.CheckStayingMembers(current, next, statuses); (err != nil) != (stayingCount < minStayingCount) {
				t.Errorf("from %d members to %d: error %v, expected one only below %d", memberCount, stayingCount, err, minStayingCount)
			}
		}
	}
}

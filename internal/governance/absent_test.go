package governance_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/governance"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// moveMembers returns the successor of chain's membership, in which the members ids have new addresses.
func moveMembers(chain *chaintest.Chain, ids ...int) *certificate.Membership {
	current := chain.Council.Membership()
	members := slices.Clone(current.Members())
	for _, id := range ids {
		members[id].PeerAddress = fmt.Sprintf("replacement-%d-%d:7100", id, current.Sequence())
	}
	return require.Value(certificate.NewMembership(current.Sequence()+1, members))
}

// The members 0 to 4 of 7 sign each seal.
func TestCheckAbsentMembers(t *testing.T) {
	for _, test := range []struct {
		name string
		// earlierMoves holds the IDs that each past change has moved, and nextMove those of the proposed one.
		earlierMoves [][]int
		nextMove     []int
		absentID     certificate.MemberID
		// reportCount members have heard the absent one in the current epoch.
		reportCount int
		isRefused   bool
	}{
		{"first replacement", nil, []int{5}, 6, 0, false},
		{"second replacement", [][]int{{5}}, []int{4}, 6, 0, true},
		{"second replacement after a rotation", [][]int{{5}, {}}, []int{4}, 6, 0, true},
		{"the same member again", [][]int{{5}}, []int{5}, 6, 0, false},
		{"rotation after forced replacements", [][]int{{5}, {4}}, nil, 6, 0, false},
		{"the absent member is replaced too", [][]int{{5}}, []int{4, 6}, 6, 0, false},
		{"f members heard it since", [][]int{{5}}, []int{4}, 6, 2, true},
		{"f + 1 members heard it since", [][]int{{5}}, []int{4}, 6, 3, false},
		{"it signed only the same seal", [][]int{{5}}, []int{4}, 0, 0, true},
		{"it signed a later seal", [][]int{{5}, {}}, []int{4}, 0, 0, false},
		{"it joined since", [][]int{{5}, {6}}, []int{4}, 6, 0, false},
	} {
		chain := chaintest.New(t, 7, []byte("genesis"))
		for _, ids := range test.earlierMoves {
			chain.Append(time.Second)
			chain.Seal(moveMembers(chain, ids...))
		}
		var statuses []client.MemberStatus
		for i, member := range chain.Council.Membership().Members() {
			status := client.MemberStatus{Member: member, State: client.StateVoting, Epoch: chain.Tip.ChildEpoch()}
			if member.ID == test.absentID {
				status = client.MemberStatus{Member: member, State: client.StateUnreachable, Err: errors.New("refused")}
			} else if i < test.reportCount {
				status.AbsentPeerEpochs = map[certificate.MemberID]uint64{test.absentID: status.Epoch}
			}
			statuses = append(statuses, status)
		}
		if err := governance.CheckAbsentMembers(chain.Council, moveMembers(chain, test.nextMove...), statuses); (err != nil) != test.isRefused {
			t.Errorf("%s: error %v, expected a refusal: %t", test.name, err, test.isRefused)
		}
	}
}

package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/doctor"
	"github.com/bulwark-council/bulwark/internal/governance"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// missingPeers holds the peers that each member omits from its report.
type missingPeers map[certificate.MemberID][]certificate.MemberID

func newLinkedStatuses(membership *certificate.Membership, missing missingPeers) (statuses []client.MemberStatus) {
	for _, member := range membership.Members() {
		status := client.MemberStatus{Member: member, State: client.StateVoting, PeerRoundTrips: map[certificate.MemberID]time.Duration{}}
		for _, peer := range membership.Members() {
			if peer.ID != member.ID && !slices.Contains(missing[member.ID], peer.ID) {
				status.PeerRoundTrips[peer.ID] = time.Millisecond
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func TestBrokenLinksLimitFaultMarginAndReplacement(t *testing.T) {
	const replacedID = 3
	for _, test := range []struct {
		name           string
		memberCount    int
		missing        missingPeers
		expectedMargin int
		isRefused      bool
	}{
		{"intact links", 4, nil, 1, false},
		{"broken link between staying members", 4, missingPeers{0: {1}, 1: {0}}, 0, true},
		{"link broken in one direction", 4, missingPeers{1: {0}}, 0, true},
		{"broken link to the replaced member", 4, missingPeers{0: {3}, 3: {0}}, 0, false},
		{"member lists no peers", 4, missingPeers{0: {1, 2, 3}}, 1, false},
		{"broken link with a spare member", 7, missingPeers{0: {1}, 1: {0}}, 1, false},
		{"disjoint broken links", 7, missingPeers{0: {1}, 2: {4}, 5: {6}}, 1, false},
		{"f members deny their links to all others", 7, missingPeers{3: {0, 1, 2, 4, 5}, 6: {0, 1, 2, 4, 5}}, 0, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			council := chaintest.New(t, test.memberCount, []byte("genesis")).Council
			current := council.Membership()
			statuses := newLinkedStatuses(current, test.missing)
			members := slices.Clone(current.Members())
			members[replacedID].PeerAddress = "replacement:7100"
			next := require.Value(certificate.NewMembership(current.Sequence()+1, members))
			if err := governance.CheckStayingMembers(current, next, statuses); (err != nil) != test.isRefused {
				t.Errorf("error %v, expected a refusal: %t", err, test.isRefused)
			}
			summary := newStatusReport(council, statuses).describeQuorum()
			if expected := fmt.Sprintf("so %d more can stop", test.expectedMargin); !strings.HasSuffix(summary, expected) {
				t.Errorf("summary is %q, expected the suffix %q", summary, expected)
			}
			quorumFinding := doctor.CheckStatuses(current, statuses, time.Now())[0]
			require.Equal(t, "doctor warns of the quorum", quorumFinding.Level == doctor.LevelWarning, test.expectedMargin == 0)
		})
	}
}

func TestStatusReportsNoHaltWhileTheLeaderOfAQuorumCommits(t *testing.T) {
	council := chaintest.New(t, 4, []byte("genesis")).Council
	statuses := newLinkedStatuses(council.Membership(), missingPeers{1: {2}, 2: {1}})
	statuses[1].Reason, statuses[2].Reason, statuses[3].State = "no quorum", "no quorum", client.StateSyncing
	for leaderReason, expected := range map[string]string{"": "so none can stop, and requests may fail", "no recent block": "so no request can be certified"} {
		statuses[0].Reason = leaderReason
		if summary := newStatusReport(council, statuses).describeQuorum(); !strings.HasSuffix(summary, expected) {
			t.Errorf("summary is %q, expected the suffix %q", summary, expected)
		}
	}
}

func TestStatusCountsNoConvictedMemberAsSpare(t *testing.T) {
	council := chaintest.New(t, 7, []byte("genesis")).Council
	for convictedCount, expectedMargin := range []int{2, 1, 0, 0} {
		statuses := newLinkedStatuses(council.Membership(), nil)
		for i := range statuses {
			statuses[i].Convicted = []certificate.MemberID{0, 1, 2}[:convictedCount]
		}
		expected := fmt.Sprintf("7 of 7 members are voting; the quorum is 5, so %d more can stop", expectedMargin)
		require.Equal(t, "the summary", newStatusReport(council, statuses).describeQuorum(), expected)
	}
}

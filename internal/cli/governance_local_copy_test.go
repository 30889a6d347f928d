package cli

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/cli/doctor"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRemovalKeepsTheLastCopyOutsideTheArchive(t *testing.T) {
	const leavingID = 4
	current := chaintest.New(t, 5, []byte("genesis")).Council.Membership()
	next := require.Value(certificate.NewMembership(current.Sequence()+1, slices.Clone(current.Members()[:leavingID])))
	for _, test := range []struct {
		name      string
		modify    func(statuses []client.MemberStatus)
		isRefused bool
	}{
		{"last local copy", func([]client.MemberStatus) {}, true},
		{"longer retention", func(s []client.MemberStatus) { s[leavingID].FirstLocalIndex = 99 }, true},
		{"equal retention", func(s []client.MemberStatus) { s[leavingID].FirstLocalIndex = 100 }, false},
		{"staying copy", func(s []client.MemberStatus) { s[0].EvictedEndIndex = 0 }, false},
		{"staying copy with a gap", func(s []client.MemberStatus) { s[0].EvictedEndIndex, s[0].MissingEntryCount = 0, 50 }, true},
		{"empty disk", func(s []client.MemberStatus) { s[leavingID].Height = 0 }, false},
		{"stopped", func(s []client.MemberStatus) { s[leavingID].Err = errors.New("connection refused") }, false},
		{"convicted", func(s []client.MemberStatus) {
			for i := range s {
				s[i].Convicted = []certificate.MemberID{leavingID}
			}
		}, false},
	} {
		statuses := newLinkedStatuses(current, nil)
		for i := range leavingID {
			statuses[i].FirstLocalIndex, statuses[i].EvictedEndIndex = 100, 100
		}
		statuses[leavingID].Height = 200
		test.modify(statuses)
		if err := doctor.CheckLocalCopies(current, next, statuses); (err != nil) != test.isRefused {
			t.Errorf("%s: error %v, expected one: %t", test.name, err, test.isRefused)
		}
	}
}

// Its status is that of a member without evictions.
func TestRefusalAllowsForAMemberOfAnEarlierRelease(t *testing.T) {
	const leavingID = 4
	current := chaintest.New(t, 5, []byte("genesis")).Council.Membership()
	next := require.Value(certificate.NewMembership(current.Sequence()+1, slices.Clone(current.Members()[:leavingID])))
	statuses := newLinkedStatuses(current, nil)
	for i := range leavingID {
		statuses[i].FirstLocalIndex, statuses[i].EvictedEndIndex = 100, 100
	}
	statuses[leavingID].Height = 200
	if err := doctor.CheckLocalCopies(current, next, statuses); err == nil || !strings.Contains(err.Error(), "upgrade it") {
		t.Errorf("error %v, expected one that advises an upgrade", err)
	}
}

package doctor_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/doctor"
)

// newMembership has one member, on its own host, for each letter of sites.
func newMembership(t *testing.T, sites string) *certificate.Membership {
	t.Helper()
	generateKey := func() certificate.PublicKey {
		publicKey, _, _ := ed25519.GenerateKey(nil)
		return certificate.PublicKey(publicKey)
	}
	var members []certificate.Member
	for i, site := range sites {
		address := fmt.Sprintf("host-%d:7100", i)
		members = append(members, certificate.Member{
			ID: certificate.MemberID(i), Site: string(site), SigningKey: generateKey(), TransportKey: generateKey(), PeerAddress: address, APIAddress: address,
		})
	}
	membership, err := certificate.NewMembership(0, members)
	if err != nil {
		t.Fatal(err)
	}
	return membership
}

func listProblems(findings []doctor.Finding) (problems []string) {
	for _, finding := range findings {
		if finding.Level != doctor.LevelOK {
			problems = append(problems, finding.Check+" "+string(finding.Level))
		}
	}
	return problems
}

func TestCheckPlacement(t *testing.T) {
	for sites, expected := range map[string][]string{"abcd": nil, "aabc": {"placement failure"}, "aabbccd": nil, "aaabbcc": {"placement failure"}} {
		if problems := listProblems(doctor.CheckPlacement(newMembership(t, sites))); !slices.Equal(problems, expected) {
			t.Errorf("sites %s have the problems %q, expected %q", sites, problems, expected)
		}
	}
}

func TestCheckStatuses(t *testing.T) {
	membership, now := newMembership(t, "abcd"), time.Now()
	for _, test := range []struct {
		name string
		// edit changes the statuses of the first editCount members.
		editCount int
		edit      func(*client.MemberStatus)
		expected  []string
	}{
		{"healthy", 0, nil, nil},
		{"one down", 1, func(s *client.MemberStatus) { s.Err = errors.New("refused") }, []string{"quorum warning", "reachability warning"}},
		{"two observers", 2, func(s *client.MemberStatus) { s.State = client.StateObserver }, []string{"quorum warning", "quorum warning", "quorum failure"}},
		{"one is not ready", 1, func(s *client.MemberStatus) { s.Reason = "no quorum" }, []string{"quorum warning"}},
		{"split in halves", 4, func(s *client.MemberStatus) { s.Reason = "no quorum" }, []string{"quorum failure"}},
		{"one backfills", 1, func(s *client.MemberStatus) { s.MissingEntryCount = 9 }, []string{"log warning"}},
		{"two are damaged", 2, func(s *client.MemberStatus) { s.DamagedSegmentCount = 1 }, []string{"log warning", "log warning", "log failure"}},
		{"missing link", 1, func(s *client.MemberStatus) { s.LivePeerCount = 2 }, []string{"reachability warning"}},
		{"one lags", 1, func(s *client.MemberStatus) { s.BlockTime = s.BlockTime.Add(-time.Minute) }, []string{"progress warning"}},
		{"halted", 4, func(s *client.MemberStatus) { s.BlockTime = s.BlockTime.Add(-time.Minute) }, []string{"progress failure"}},
		{"halted with the log ahead", 4, func(s *client.MemberStatus) { s.BlockTime, s.BlockAge = s.BlockTime.Add(time.Hour), time.Minute }, []string{"progress failure", "clocks failure"}},
		{"one clock is wrong", 1, func(s *client.MemberStatus) { s.ClockOffset = -time.Second }, []string{"clocks failure"}},
		{"offset within the round trip", 1, func(s *client.MemberStatus) { s.ClockOffset, s.RoundTrip = time.Second, 2*time.Second }, nil},
		{"local clock is wrong", 4, func(s *client.MemberStatus) { s.ClockOffset, s.BlockTime = time.Hour, s.BlockTime.Add(time.Hour) }, []string{"clocks warning"}},
		{"f members accuse", 1, func(s *client.MemberStatus) { s.Convicted = []certificate.MemberID{3} }, nil},
		{"f + 1 members accuse", 2, func(s *client.MemberStatus) { s.Convicted = []certificate.MemberID{3} }, []string{"evidence failure"}},
	} {
		var statuses []client.MemberStatus
		for i, member := range membership.Members() {
			statuses = append(statuses, client.MemberStatus{Member: member, State: client.StateVoting, BlockTime: certificate.TimestampOf(now), LivePeerCount: 3})
			if i < test.editCount {
				test.edit(&statuses[i])
			}
		}
		if problems := listProblems(doctor.CheckStatuses(membership, statuses, now)); !slices.Equal(problems, test.expected) {
			t.Errorf("%s: problems are %q, expected %q", test.name, problems, test.expected)
		}
	}
}

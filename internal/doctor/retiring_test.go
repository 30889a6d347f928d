package doctor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/doctor"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

func TestCheckVerification(t *testing.T) {
	chain := chaintest.New(t, 4, []byte("genesis"))
	founders := chain.Council.Membership().Members()
	chain.Seal(chain.NewMembership(1, 4))
	dropOldKeys := func(s *client.MemberStatus) { s.PublicKeys = s.PublicKeys[:1] }
	setVerified := func(s *client.MemberStatus) { s.VerifiedSequence = 1 }
	for _, test := range []struct {
		name string
		// edit changes the statuses of the first editCount members.
		editCount int
		edit      func(*client.MemberStatus)
		expected  []string
	}{
		{"a rotation", 0, nil, []string{"removal warning"}},
		{"a new machine at the same address", 1, dropOldKeys, []string{"removal failure"}},
		{"f members claim the verification", 1, func(s *client.MemberStatus) { dropOldKeys(s); setVerified(s) }, []string{"removal failure"}},
		{"f + 1 members report it", 2, func(s *client.MemberStatus) { dropOldKeys(s); setVerified(s) }, nil},
		{"f members answer", 3, func(s *client.MemberStatus) { *s = client.MemberStatus{Member: s.Member} }, []string{"removal failure"}},
		{"earlier rules", 4, func(s *client.MemberStatus) { dropOldKeys(s); s.Rules = certificate.Rules4 }, []string{"removal warning"}},
	} {
		var statuses []client.MemberStatus
		for i, member := range chain.Council.Membership().Members() {
			statuses = append(statuses, client.MemberStatus{
				Member: member, Rules: certificate.Rules5, PublicKeys: []certificate.PublicKey{member.TransportKey, founders[i].TransportKey},
			})
			if i < test.editCount {
				test.edit(&statuses[i])
			}
		}
		if problems := listProblems(doctor.CheckVerification(chain.Council, statuses)); !slices.Equal(problems, test.expected) {
			t.Errorf("%s: problems are %q, expected %q", test.name, problems, test.expected)
		}
	}
}

func TestNoDiskIsReleasedWhileExpiredEntriesAreKept(t *testing.T) {
	now := time.Now()
	expiryTime := now.AddDate(0, 0, -90)
	chain := chaintest.New(t, 4, []byte("genesis"))
	founders := chain.Council.Membership().Members()
	chain.Seal(chain.NewMembership(1, 4))
	var rotated []client.MemberStatus
	for i, member := range chain.Council.Membership().Members() {
		rotated = append(rotated, client.MemberStatus{Member: member, PublicKeys: []certificate.PublicKey{member.TransportKey, founders[i].TransportKey}})
	}
	replaced := slices.Clone(rotated)
	replaced[0].PublicKeys = replaced[0].PublicKeys[:1]
	for name, test := range map[string]struct {
		retention client.Retention
		expected  []string
	}{
		"a hold before any expiry": {client.Retention{DayCount: 90, LegalHolds: []string{"case"}}, nil},
		"running deletions":        {client.Retention{DayCount: 90, ExpiryTime: expiryTime}, nil},
		"a hold":                   {client.Retention{DayCount: 90, ExpiryTime: expiryTime, LegalHolds: []string{"case"}}, []string{"removal warning"}},
		"a raised retention":       {client.Retention{DayCount: 2557, ExpiryTime: expiryTime}, []string{"removal warning"}},
	} {
		findings := []doctor.Finding{{Check: "removal", Level: doctor.LevelOK}}
		doctor.QualifyRemoval(findings, chain.Council, rotated, test.retention, now)
		if problems := listProblems(findings); len(problems) > 0 {
			t.Errorf("%s: problems after a rotation are %q, expected none", name, problems)
		}
		doctor.QualifyRemoval(findings, chain.Council, replaced, test.retention, now)
		if problems := listProblems(findings); !slices.Equal(problems, test.expected) {
			t.Errorf("%s: problems are %q, expected %q", name, problems, test.expected)
		}
	}
}

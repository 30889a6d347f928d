package doctor_test

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/doctor"
)

func TestOneMemberCannotMisreportTheRules(t *testing.T) {
	all := []certificate.MemberID{0, 1, 2, 3}
	for _, test := range []struct {
		honest       client.MemberStatus
		expectedNote string
	}{
		{client.MemberStatus{Rules: certificate.LatestRules}, ""},
		{client.MemberStatus{Rules: certificate.Rules1, Ready: all[:2]}, "members [2 3]"},
		{client.MemberStatus{Rules: certificate.Rules1, Ready: all}, "does not compile"},
	} {
		for _, byzantine := range []client.MemberStatus{{Rules: 9}, {Rules: test.honest.Rules, Ready: all}} {
			rules, note := doctor.DescribeRules(newMembership(t, "abcd"), []client.MemberStatus{byzantine, test.honest, test.honest, {}})
			if rules != test.honest.Rules || !strings.Contains(note, test.expectedNote) || (note == "") != (test.expectedNote == "") {
				t.Errorf("got version %d and %q, expected %d and %q", rules, note, test.honest.Rules, test.expectedNote)
			}
		}
	}
}

package client

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRoleGapFollowsTheExpiryOfItsLastHolder(t *testing.T) {
	const second = 1_000_000
	principals := []Principal{
		{Name: "ann", Roles: []string{"engineer", "manager"}, Period: certificate.Period{ExpiresAt: 20 * second}, Grants: []certificate.RoleGrant{
			{Role: "open", Period: certificate.Period{StartsAt: second}},
			{Role: "shift", Period: certificate.Period{ExpiresAt: 10 * second}},
			{Role: "never", Period: certificate.Period{StartsAt: 30 * second}},
		}},
		{Name: "bob", Roles: []string{"engineer"}},
	}
	var lines []string
	for _, gap := range listRoleGaps(principals, func(period certificate.Period) bool { return period.ExpiresAt != 0 }) {
		lines = append(lines, strings.TrimPrefix(gap.Describe(func(name string) string { return name }), "no principal holds the role "))
	}
	require.Equal(t, "the gaps", strings.Join(lines, "\n"), `open from 1970-01-01T00:00:20Z, when the principal ann expires
shift from 1970-01-01T00:00:10Z, when the grant of ann expires
manager from 1970-01-01T00:00:20Z, when the principal ann expires`)
}

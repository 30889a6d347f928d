package roster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision/roster"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func readRosterText(t *testing.T, text string) (*roster.Roster, error) {
	path := filepath.Join(t.TempDir(), "roster.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return roster.Read("", path)
}

func TestPeriodErrorsNameTheirCause(t *testing.T) {
	const rotaHeader = "principal,role,starts_at,expires_at\n"
	for text, expected := range map[string]string{
		"principal,roles,expires_at\nann,engineer,3/5/2027":                                      "line 2: column expires_at: \"3/5/2027\" is not a time",
		"principal,roles,expires_at\nann,engineer,2027-03-05T17:00:00":                           "with an offset",
		"principal,roles,expires_at\nann,engineer,1970-01-01T00:00:00Z":                          "after 1970",
		rotaHeader + "ann,on-call,2027-03-05T17:00:00Z,2027-03-05 17:00:00+01:00":                "must be later than the start",
		rotaHeader + "ann,on-call,,":                                                             "a grant needs starts_at or expires_at",
		rotaHeader + "ann,,2027-03-05T17:00:00Z,":                                                "column role is empty",
		rotaHeader + "ann,Admin,2027-03-05T17:00:00Z,":                                           "only in case",
		"principal,role,expires_at,site\nann,on-call,2027-03-05T17:00:00Z,north":                 "remove the column site",
		"principal,role\nann,on-call":                                                            "column roles is missing",
		"ann,on-call,2027-03-05T17:00:00Z,\n" + rotaHeader + "bob,on-call,,2027-03-05T17:00:00Z": "line 1 looks like a row",
	} {
		if _, err := readRosterText(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Read of %q returned %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestTypedPeriodColumnIsAnAttribute(t *testing.T) {
	changes := require.Value(readRosterText(t, "principal,roles,expires_at:string\nann,engineer,March")).Changes
	require.Equal(t, "count of changes", len(changes), 1)
	require.Equal(t, "attributes", changes[0].Attributes.String(), `{"expires_at":"March"}`)
}

func TestRotaReplacesGrantsFromItsFirstShiftOn(t *testing.T) {
	newGrant := func(role string, startsAt, expiresAt certificate.Timestamp) certificate.RoleGrant {
		return certificate.RoleGrant{Role: role, Period: certificate.Period{StartsAt: startsAt, ExpiresAt: expiresAt}}
	}
	formatChanges := func(changes certificate.ChangeSet) (text string) {
		for _, change := range changes {
			text += change.Name + ":"
			for _, grant := range change.Grants {
				text += fmt.Sprintf(" %s %d-%d;", grant.Role, grant.Period.StartsAt, grant.Period.ExpiresAt)
			}
		}
		return text
	}
	current := map[string][]certificate.RoleGrant{
		"ann": {newGrant("duty", 1, 5), newGrant("duty", 10, 20), newGrant("duty", 25, 0), newGrant("other", 40, 50)},
		"bob": {newGrant("duty", 20, 25), newGrant("duty", 30, 40)},
		"cy":  {newGrant("duty", 20, 30), newGrant("other", 40, 50)},
	}
	changes, others, err := roster.Rota{"ann": {newGrant("duty", 40, 45)}, "dee": {newGrant("duty", 30, 40)}}.Merge(current, 8)
	require.NoError(t, err)
	require.Equal(t, "changes", formatChanges(changes), "ann: duty 10-20; duty 25-30; duty 40-45; other 40-50;dee: duty 30-40;")
	require.Equal(t, "changes of others", formatChanges(others), "bob: duty 20-25;")
}

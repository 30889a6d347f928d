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
		rotaHeader + "ann,on-call,,":                                                             "a shift needs starts_at and expires_at",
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
	changes, others, err := roster.NewRotaRoster(roster.Rota{"ann": {newGrant("duty", 40, 45)}, "dee": {newGrant("duty", 30, 40)}}).MergeRota(current, 8)
	require.NoError(t, err)
	require.Equal(t, "changes", formatChanges(changes), "ann: duty 10-20; duty 25-30; duty 40-45; other 40-50;dee: duty 30-40;")
	require.Equal(t, "changes of others", formatChanges(others), "bob: duty 20-25;")

	// The earlier start of another file does not apply to ann.
	changes, others, err = roster.NewRotaRoster(roster.Rota{"ann": {newGrant("duty", 40, 45)}}, roster.Rota{"dee": {newGrant("duty", 10, 40)}}).MergeRota(current, 8)
	require.NoError(t, err)
	require.Equal(t, "changes of two files", formatChanges(changes), "ann: duty 10-20; duty 25-40; duty 40-45; other 40-50;dee: duty 10-40;")
	require.Equal(t, "changes of those whom a file omits", formatChanges(others), "ann: duty 40-45; other 40-50;bob:cy: other 40-50;")
}

func TestCellThatWouldNotLimitAccessIsRefused(t *testing.T) {
	const rotaHeader, start, expiry = "principal,role,starts_at,expires_at\n", "2027-03-01T08:00:00Z", "2027-03-08T08:00:00Z"
	tests := map[string]string{
		"principal,roles\nann,admin.":                                                   `line 2: column roles: role "admin." differs from the role "admin"`,
		"principal,roles\nann,on-call\nbob,on_call":                                     `line 3: column roles: role "on_call" differs from the role "on-call"`,
		rotaHeader + "ann,on-call," + start + "," + expiry + "\nbob,on-call,," + expiry: "line 3: column starts_at is empty",
		rotaHeader + "ann,on-call," + start + ",":                                       "line 2: column expires_at is empty",
		"principal,role,expires_at\nann,engineer," + expiry:                             "header on line 1: a file with the column role is a rota, which needs both",
		"principal,roles,role,expires_at\nann,engineer,on-call," + expiry:               "line 2: column role: \"on-call\" would become an attribute",
		"principal,roles,ExpiresAt\nann,engineer,Friday":                                "line 2: column expiresat: \"Friday\" would become an attribute",
	}
	for _, date := range []string{
		expiry, "2027-03-08", "2027/3/8", "3/8/2027", "3/8/27 17:00", "8. 3. 2027", "08.03.2027 17:00", "8 March 2027", "8-Mar", "08-MAR-27", "08MAR2027",
		"March 8th, 2027", "Jan 2027", "Mon, 08 Mar 2027 08:00:00 GMT", "20270308T080000Z",
	} {
		tests["principal;roles;Last day\nann;engineer;"+date] = fmt.Sprintf("line 2: column last_day: %q", date)
	}
	for text, expected := range tests {
		if _, err := readRosterText(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Read of %q returned %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestAttributeThatIsNoBoundIsAccepted(t *testing.T) {
	for _, text := range []string{
		"principal,roles,hired:string\nann,engineer,2020-03-01",
		"principal,roles,role\nann,engineer,Technician",
		"principal,roles,expires_at\nann,engineer,2027-03-05T17:00:00+0100",
		"principal,roles,full_name,phone,room,address\nann,engineer,Jan May,555-010-2027,B 1-2-3,12 Market Street",
		"resource,inspected\npump/1,2020-03-01",
	} {
		if _, err := readRosterText(t, text); err != nil {
			t.Errorf("Read of %q returned %v, expected no error", text, err)
		}
	}
}

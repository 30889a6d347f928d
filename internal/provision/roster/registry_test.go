package roster_test

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision/roster"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	shiftHeader  = "principal,role,starts_at,expires_at\n"
	pastShift    = ",on-call,2027-02-01T00:00:00Z,2027-02-08T00:00:00Z\n"
	currentShift = ",on-call,2027-03-01T00:00:00Z,2027-03-08T00:00:00Z\n"
	laterShift   = ",on-call,2027-04-01T00:00:00Z,2027-04-08T00:00:00Z\n"
)

// newRegistry returns the state on 5 March 2027.
func newRegistry() *roster.Registry {
	parseDay := func(day string) certificate.Timestamp { return require.Value(roster.ParseTime(day + "T00:00:00Z")) }
	registry := &roster.Registry{Principals: map[string]client.Principal{}, ResourceNames: []string{"breaker/north/7", "tank/a", "tank/A"}, Time: parseDay("2027-03-05")}
	for _, principal := range []client.Principal{
		{Name: "ann", Grants: []certificate.RoleGrant{{Role: "on-call", Period: certificate.Period{StartsAt: parseDay("2027-03-01"), ExpiresAt: parseDay("2027-03-08")}}}},
		{Name: "bob"},
		{Name: "00123"},
		{Name: "chief", Roles: []string{"duty"}},
		{Name: "leaver", Status: client.PrincipalRevoked},
		{Name: "absent", Status: client.PrincipalSuspended},
		{Name: "contractor", Period: certificate.Period{ExpiresAt: parseDay("2027-04-03")}},
		{Name: "joiner", Period: certificate.Period{StartsAt: parseDay("2027-04-01")}},
	} {
		registry.Principals[principal.Name] = principal
	}
	return registry
}

func TestRowWithoutItsApparentEffectIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"principal,roles\nbob,engineer\nAnn,engineer":                             `line 3: "Ann" differs from "ann" in the registry`,
		"principal,roles\nzoe,engineer\nZOE,engineer":                             `line 3: "ZOE" differs from "zoe" in `,
		"principal,roles\nann.,engineer":                                          `line 2: "ann." differs from "ann"`,
		"resource,site\nbreaker/north/007,north":                                  `line 2: "breaker/north/007" differs from "breaker/north/7"`,
		"principal,roles\n123,engineer":                                           `line 2: "123" differs from "00123"`,
		"principal,roles\n1.23457E+11,engineer":                                   "line 2: principal \"1.23457E+11\" looks like a number",
		"principal,roles\nLeaver,engineer":                                        `line 2: "Leaver" differs from "leaver"`,
		"resource,site\nbreaker/North/7,north":                                    `line 2: "breaker/North/7" differs from "breaker/north/7"`,
		"resource,site\nBreaker/south/1,south":                                    `line 2: "Breaker" differs from "breaker"`,
		"principal,roles,starts_at\ncontractor,engineer,":                         "add the column expires_at",
		"principal,roles,expires_at\njoiner,engineer,":                            "add the column starts_at",
		shiftHeader + "BOB" + laterShift:                                          `line 2: "BOB" differs from "bob"`,
		shiftHeader + "nobody" + laterShift:                                       `line 2: principal "nobody" is not registered`,
		shiftHeader + "bob" + currentShift + "leaver" + laterShift:                `line 3: principal "leaver" is revoked`,
		shiftHeader + "chief" + strings.Replace(laterShift, "on-call", "duty", 1): `line 2: principal "chief" has the role "duty" permanently`,

		"principal,roles\nann,engineer\nzoe,engineer\nleaver,engineer":           "",
		"principal,roles,starts_at,expires_at\ncontractor,engineer,,":            "",
		"resource,site\ntank/a,x\ntank/A,x\ntank/A/1,x\nbreaker/east,x":          "",
		shiftHeader + "chief" + strings.Replace(pastShift, "on-call", "duty", 1): "permanently",
		shiftHeader + "leaver" + pastShift + "chief" + laterShift:                "",
	} {
		err := require.Value(readRosterText(t, text)).Check(newRegistry())
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("Check of %q returned %v, expected %q", text, err, expected)
		}
	}
}

func TestLeaverBesideAMoverIsRefused(t *testing.T) {
	text := shiftHeader + strings.ReplaceAll("chief"+pastShift+"bob"+laterShift, "on-call", "duty")
	err := require.Value(readRosterText(t, text)).Check(newRegistry())
	require.Equal(t, "whether the leaver's row is refused", err != nil && strings.Contains(err.Error(), "permanently"), true)
}

// These are the rows of TestLeaverBesideAMoverIsRefused, as the rota of a principal who has since been promoted.
func TestRotaWithAPastShiftOfAPermanentHolderIsImported(t *testing.T) {
	text := shiftHeader + strings.ReplaceAll("chief"+pastShift+"bob"+laterShift, "on-call", "duty")
	require.ExpectFailure(t, "permanently", require.Value(readRosterText(t, text)).Check(newRegistry()))
}

func TestRotaWarnsOfEffectsThatItsRowsDoNotShow(t *testing.T) {
	for rows, expected := range map[string]string{
		"absent" + laterShift:                                     "would lack a holder",
		"contractor" + laterShift:                                 "would lack a holder",
		"joiner" + currentShift:                                   "would lack a holder",
		"ann" + laterShift + "bob" + currentShift:                 "line 3 on, which ends the current shift of: ann",
		"bob" + strings.Replace(laterShift, "on-call", "duty", 1): `have the role "duty" permanently: chief`,

		"ann" + currentShift + "joiner" + laterShift + "contractor" + currentShift: "",
		"ann" + laterShift: "",
	} {
		warnings := strings.Join(require.Value(readRosterText(t, shiftHeader+rows)).ListRotaWarnings(newRegistry()), "\n")
		if (warnings == "") != (expected == "") || !strings.Contains(warnings, expected) {
			t.Errorf("the rows %q have the warnings %q, expected %q", rows, warnings, expected)
		}
	}
}

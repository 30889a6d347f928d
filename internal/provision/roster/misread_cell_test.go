package roster_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func checkErrorText(t *testing.T, text string, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("the file %q has the error %v, expected %q", text, err, expected)
	}
}

func TestNewResourceThatStandsForSeveralIsRefused(t *testing.T) {
	registry := newRegistry()
	registry.ResourceNames = append(registry.ResourceNames, "tank/bay 1, left")
	for name, expected := range map[string]string{
		"breaker/clinic/*": "line 2", "breaker/*/1": "line 2", "breaker/c/[1-4]": "line 2", `breaker\north\0007`: "line 2",
		"breaker/c/1, breaker/c/2": "line 2", "breaker/c/1;2": "line 2",
		"breaker/main breaker/2": "", "plc/Valve[3]": "", "opc/ns=2;s=Pump1": "", `account/CORP\svc`: "", "tank/bay 1, left": "", "tank/bay 1, left/valve": "",
	} {
		text := "resource,critical:bool\n\"" + name + "\",true"
		checkErrorText(t, text, require.Value(readRosterText(t, text)).Check(registry), expected)
	}
}

func TestRowBetweenStrayQuotesIsRefused(t *testing.T) {
	const header = "resource,critical:bool,note\n"
	for text, expected := range map[string]string{
		header + "pump/1,true,\"\npump/2,true,\"":                                      `line 2: cell 3 has line breaks, and seems to hold the row of "pump/2"`,
		header + "pump/1,true,\"old\npump/2,true,x\npump/3,true,duct 8\"":              `the row of "pump/2"`,
		"resource,critical:bool,site,note\npump/1,true,a,\"old\npump/2,true,12\"":      `the row of "pump/2"`,
		"principal, roles, note\nann, engineer, \"\nbob, , \"":                         `the row of "bob"`,
		header + "pump/1,true,\"\ndam,true,\"":                                         `the row of "dam"`,
		"resource,feed\npump/1,\"north/a\npump/2,north/b\"":                            `the row of "pump/2"`,
		"resource,address\nsite/north,\"12 Mill Road\nSpringfield, IL 62701\"":         "",
		"resource,feeds:list\npump/1,\"pump/2,pump/3\npump/4,pump/5\"":                 "",
		"note,resource\n\"Old, noisy.\nCall the depot.\",pump/1":                       "",
		"principal,roles,address\nann,engineer,\"12 Mill Road\nSpringfield, IL, USA\"": "",
		"note,resource\n\"old,pump/1\nduct 8\",pump/2":                                 `the row of "pump/1"`,
		"principal;roles;site\nann;engineer;\"\nbob;;\"":                               `the row of "bob"`,
		header + "pump/1,true,\"first line, long\nsecond line\"":                       "",
		"principal,roles,site\nann,\"engineer\nmanager\",\"north\nsouth, 2\"":          "",
	} {
		_, err := readRosterText(t, text)
		checkErrorText(t, text, err, expected)
	}
}

func TestPartialOrForeignDateOfAPrincipalIsRefused(t *testing.T) {
	for _, cell := range []string{"Mar-27", "03/2027", "2027-03", "Mar 5", "5 mars 2027", "2027年3月5日", "Fri Mar  5 17:00:00 UTC 2027"} {
		text := "principal,roles,end\nann,engineer," + cell
		_, err := readRosterText(t, text)
		checkErrorText(t, text, err, "would become an attribute")
	}
}

func TestRoleThatDiffersFromARegisteredOneOnlyInSpellingIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"principal,roles\nbob,Duty": `line 2: role "Duty" differs from the role "duty"`,
		shiftHeader + "bob" + strings.Replace(laterShift, "on-call", "on_call", 1): `role "on_call" differs from the role "on-call"`,
		"principal,roles\nbob,duty":             "",
		"principal,roles\nbob,Duty\nchief,Duty": "", // it replaces the registered spelling
	} {
		checkErrorText(t, text, require.Value(readRosterText(t, text)).Check(newRegistry()), expected)
	}
}

func TestBoundInUnixSecondsIsRefused(t *testing.T) {
	const text = "principal,roles,expires_at:int\nann,engineer,1800000000"
	_, err := readRosterText(t, text)
	checkErrorText(t, text, err, "would become an attribute")
}

// Each file has the form of a valid one, with a note of two lines or a name with a space.
func TestEveryMisreadCellIsRefused(t *testing.T) {
	for _, text := range []string{"principal,roles,site,note\nann,engineer,a,\"old\nbob,,24\"", "resource,critical:bool\nbreaker/c/1 breaker/c/2,true"} {
		parsed, err := readRosterText(t, text)
		var wrongAnswer error
		if err == nil && parsed.Check(newRegistry()) == nil {
			wrongAnswer = errors.New("the import accepts the file")
		}
		require.ExpectFailure(t, "accepts the file", wrongAnswer)
	}
}

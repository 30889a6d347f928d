package policy

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestUnknownAnnotationIsRefusedOnlyInANewPolicy(t *testing.T) {
	for name, isMisspelled := range map[string]bool{
		"reviewesr": true, "reviewre": true, "Reviewrs": true, "qouta": true, "validty": true, "break_glas": true, "review_perod": true, "leese": true, "freze": true,
		"owner": false, "release": false, "ticket": false, "reviewed_by": false, "needs_signoff": false, "notes": false,
	} {
		text := fmt.Sprintf(`@%s("x") permit (principal, action, resource);`, name)
		if _, err := Compile(text); err == nil || !strings.Contains(err.Error(), "@note_"+name) {
			t.Errorf("Compile returned %v for @%s, expected an error that offers a note", err, name)
		}
		require.Equal(t, "the refusal of @"+name+" under rules version 4", require.Value(CompileUnder(certificate.Rules4, text)).CheckInstallable() != nil, isMisspelled)
		inForce := require.Value(CompileUnder(certificate.LatestRules, text))
		for _, warnings := range [][]string{inForce.Warnings(), require.Value(Compare("", text)).Warnings} {
			if len(warnings) != 1 || !strings.Contains(warnings[0], "@"+name) {
				t.Errorf("the warnings for @%s are %q, expected one that names it", name, warnings)
			}
		}
	}
}

func TestNoteIsNeitherRefusedNorWarnedOf(t *testing.T) {
	const text = `@note("a") @note_owner("grid") @description("b") forbid (principal, action, resource);`
	require.Equal(t, "warning count", len(require.Value(Compile(text)).Warnings())+len(require.Value(Compare("", text)).Warnings), 0)
}

func TestComparisonCallsNoObligationIneffective(t *testing.T) {
	const text = `@attempts("100") @passkeys("true") @max_delay("15d") @validity("1h") permit (principal, action, resource);`
	require.Equal(t, "the warnings", strings.Join(require.Value(Compare("", text)).Warnings, "; "), "")
}

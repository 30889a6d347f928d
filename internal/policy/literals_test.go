package policy

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestInvalidExtensionLiteralIsRefusedOnlyInANewPolicy(t *testing.T) {
	for invalid, valid := range map[string]string{
		`datetime("2020-01-03T00:00:00+01:00")`: `datetime("2020-01-03T00:00:00+0100")`,
		`datetime("2020-02-30")`:                `datetime("2020-02-29")`,
		`datetime(20200103)`:                    `datetime(context.start)`,
		`duration("+1h")`:                       `duration("1h")`,
		`decimal("5")`:                          `decimal("5.0")`,
		`ip("10.0.0.0/255.0.0.0")`:              `ip("10.0.0.0/8")`,
	} {
		// No request reaches the literal yet.
		const template = `@id("later") forbid (principal, action, resource) when { false && [LITERAL].isEmpty() };`
		text := strings.Replace(template, "LITERAL", invalid, 1)
		if _, err := Compile(text); err == nil || !strings.Contains(err.Error(), `"later": `+invalid+" is invalid") {
			t.Errorf("Compile returned %v for %s, expected an error that names it", err, invalid)
		}
		require.Value(CompileUnder(certificate.LatestRules, text))
		require.NoError(t, require.Value(CompileUnder(certificate.Rules4, text)).CheckInstallable())
		require.Value(Compile(strings.Replace(template, "LITERAL", valid, 1)))
	}
}

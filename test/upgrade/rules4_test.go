//go:build unix

package upgrade

import (
	"os"

	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// rules4Policies stay in force during the upgrade, although the current program would install only the last.
const rules4Policies = `
@needs_signoff("manager") permit (principal in Role::"engineer", action == Action::"siren.test", resource);
permit (principal, action == Action::"siren.silence", resource) when { datetime("2026-13-01") < datetime("2027-01-01") };
forbid (principal, action == Action::"siren.test", resource) when { context.unit == 7 };
`

// appendPolicies has the administrators add policies to the policy in force.
func appendPolicies(c commandLine, policies string) {
	policyPath := c.getPath("appended.cedar")
	policyText := counciltest.RunCommand(c.t, c.executable, exitSuccess, c.addSessionFlags("auditor-0", "policy", "show")...)
	require.NoError(c.t, os.WriteFile(policyPath, append(policyText, policies...), 0o600))
	c.approveGovernance(c.proposeChange("set-policy", policyPath), exitSuccess)
}

// writeRules4Decisions has the fourth release log decisions that rules version 5 would make differently.
func writeRules4Decisions(released commandLine) {
	appendPolicies(released, rules4Policies)
	requestSirenTest(released, exitDenied, `7`)
	requestSirenTest(released, exitSuccess, `"07"`)
}

// requestSirenTest requests siren.test with the JSON value unit.
func requestSirenTest(c commandLine, expectedExitCode int, unit string) report {
	c.t.Helper()
	return c.runAs("eng-0000", expectedExitCode, "request", "--action", "siren.test", "--resource", "siren/north/0001", "--context-json", `{"unit": `+unit+`}`)
}

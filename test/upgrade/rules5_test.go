//go:build unix

package upgrade

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const rules5Policies = `
@attempts("5") permit (principal in Role::"engineer", action == Action::"siren.test", resource);
@attempts("1") permit (principal in Role::"engineer", action == Action::"siren.test", resource) when { context.unit == 7 };
`

// writeRules5Decisions has the fifth release log decisions that rules version 6 would make differently.
func writeRules5Decisions(released commandLine) {
	appendPolicies(released, rules5Policies)
	requestSirenTest(released, exitSuccess, `"07"`)

	released.approveGovernance(released.proposeChange("put-resource", "siren/north", "--attribute", "zone=north"), exitSuccess)
	released.approveGovernance(released.proposeChange("put-resource", "siren/north/0002", "--attribute", "zone=south", "--override-inherited", "zone"), exitSuccess)

	formatTime := func(delay time.Duration) string { return time.Now().Add(delay).Format(time.RFC3339) }
	id := released.runAs("eng-0002", exitPending, "request", "--action", "firmware.push", "--resource", "rtu/south/0001", "--not-before", formatTime(2*time.Hour)).ID
	released.approveGovernance(released.proposeChange("set-period", "eng-0002", "--expires-at", formatTime(time.Hour)), exitSuccess)
	released.approveRequest("eng-0001", "eng-0002", id)
	released.approveRequest("eng-0000", "eng-0002", id)
	released.requireReason(released.runAs("eng-0002", exitSuccess, "get", "--id", id), certificate.ReasonReviewed)
}

// checkRules6Decisions requires that a released program understands the denials that rules version 6 adds.
func checkRules6Decisions(released commandLine) {
	released.t.Helper()
	id := released.runAs("admin-0", exitDenied, "governance", "put-resource", "siren/north/0003", "--attribute", "zone=south", "--override-inherited", "zone").ID
	released.requireReason(released.runAs("admin-0", exitDenied, "get", "--id", id), certificate.ReasonInvalidChange)
}

//go:build unix

package upgrade

import (
	"github.com/bulwark-council/bulwark/certificate"
)

const (
	misspelledAnnotation = "@validty"
	// rules3Policies stay in force during the upgrade, although version 4 would not install them.
	rules3Policies = `
` + misspelledAnnotation + `("1m") permit (principal in Role::"engineer", action == Action::"siren.test", resource);
forbid (principal, action == Action::"approval.redeem", resource in Resource::"rtu/nuclear") when { Request::"current".break_glass };
`
)

// writeRules3Decisions has the third release log decisions that rules version 4 would make differently.
func writeRules3Decisions(released commandLine) {
	appendPolicies(released, rules3Policies)
	redeemBreakGlass(released, exitSuccess)
	released.requireReason(redeemFreeze(released, exitDenied), certificate.ReasonLeaseHeld)
	released.requireReason(revokeUsedFleet(released), certificate.ReasonApprovalRevoked)

	// The reviews become enough without a decision, and a denial then approves the request.
	id := released.runAs("eng-0000", exitPending, "request", "--action", "firmware.push", "--resource", "rtu/north/0002").ID
	released.approveRequest("eng-0001", "eng-0000", id)
	released.runAs("admin-0", exitSuccess, "governance", "suspend", "eng-0001")
	released.approveRequest("eng-0002", "eng-0000", id)
	released.approveGovernance(released.proposeChange("resume", "eng-0001"), exitSuccess)
	released.runAs("eng-0001", exitDenied, "review", "--principal", "eng-0000", "--id", id, "--deny", "--yes")
	released.requireReason(released.runAs("eng-0000", exitSuccess, "get", "--id", id), certificate.ReasonReviewed)
}

// checkRules4Decisions repeats requests of writeRules3Decisions after the switch.
func checkRules4Decisions(released commandLine) {
	released.t.Helper()
	released.requireReason(redeemBreakGlass(released, exitDenied), certificate.ReasonForbidden)
	redeemFreeze(released, exitSuccess)
	released.requireReason(revokeUsedFleet(released), certificate.ReasonAlreadyRedeemed)

	id := released.runAs("eng-0000", exitPending, "request", "--action", "firmware.push", "--resource", "rtu/north/0002").ID
	released.approveRequest("eng-0001", "eng-0000", id)
	released.runAs("eng-0001", exitSuccess, "review", "--principal", "eng-0000", "--id", id, "--deny", "--yes")
	released.requireReason(released.runAs("eng-0000", exitDenied, "get", "--id", id), certificate.ReasonReviewerDenied)
}

func redeemBreakGlass(c commandLine, expectedExitCode int) report {
	path := c.getPath("break-glass.cert")
	c.runAs("responder-0", exitSuccess, "request", "--action", "firmware.push", "--resource", "rtu/nuclear/0001", "--break-glass", "--reason", "fire", "--out", path)
	return c.runAs("device-0", expectedExitCode, "redeem", path)
}

// redeemFreeze redeems the approval of a freeze on a resource that another principal has leased.
func redeemFreeze(c commandLine, expectedExitCode int) report {
	path := c.getPath("freeze.cert")
	c.runAs("manager-0", exitSuccess, "request", "--action", "freeze.start", "--resource", leasedResource, "--out", path)
	return c.runAs("device-0", expectedExitCode, "redeem", path)
}

// revokeUsedFleet revokes a fleet whose first resource is revoked, and whose second is redeemed.
func revokeUsedFleet(c commandLine) report {
	const first, second = "pump/west/0001", "pump/west/0002"
	path := c.getPath("pumps.cert")
	c.requestFleet(exitSuccess, "pump.start", "pumps.cert", first, second)
	c.runAs("eng-0000", exitSuccess, "revoke", "--resource", first, path)
	c.runAs("device-0", exitSuccess, "redeem", "--resource", second, path)
	return c.runAs("eng-0000", exitDenied, "revoke", path)
}

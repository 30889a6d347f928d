package state

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
)

func TestUseHasTheBreakGlassAttributeOfItsApproval(t *testing.T) {
	const text = `permit (principal, action, resource);
@break_glass("true") permit (principal, action == Action::"x", resource);
forbid (principal, action in Action::"approval", resource) when { Request::"current".break_glass };`
	for rules, expected := range map[certificate.RulesVersion]certificate.Reason{certificate.Rules2: permitted, certificate.LatestRules: certificate.ReasonForbidden} {
		for _, kind := range []certificate.RequestKind{certificate.RequestRedeem, certificate.RequestRevoke} {
			h, single, fleet := newHarnessWithRules(t, rules, setPolicy(text)), newAction("x", gate), newFleet("x", gate)
			h.submit("device", h.newUse(kind, h.submit("dee", single, permitted)), permitted)
			single.BreakGlass, single.Justification, fleet.BreakGlass, fleet.Justification = true, "fire", true, "fire"
			h.submit("device", h.newUse(kind, h.submit("dee", single, certificate.ReasonBreakGlass)), expected)
			h.submit("device", newFleetUse(kind, h.submit("dee", fleet, certificate.ReasonBreakGlass), gate), expected)
		}
	}
}

func TestLeaseBlocksNoRedemptionOfAnExemptOperation(t *testing.T) {
	const leaseHeld = certificate.ReasonLeaseHeld
	text := reservationPolicy + `@lease("break") permit (principal, action == Action::"break", resource);`
	for action, expected := range map[string]certificate.Reason{"freeze": permitted, "unfreeze": permitted, "break": permitted, "release": leaseHeld, "other": leaseHeld} {
		for rules, expected := range map[certificate.RulesVersion]certificate.Reason{certificate.Rules2: leaseHeld, certificate.LatestRules: expected} {
			t.Run(fmt.Sprintf("%s under rules %d", action, rules), func(t *testing.T) {
				h := newHarnessWithRules(t, rules, setPolicy(text))
				single, fleet := h.submit("ann", newAction(action, "pump"), permitted), h.submit("ann", newFleet(action, "pump", "valve"), permitted)
				h.submit("bob", newAction("lease", "pump/1"), permitted)
				h.restoreCurrent()
				h.voter = h.restore()
				h.redeemChecked(single, "", expected)
				h.redeemChecked(fleet, "pump", expected)
			})
		}
	}
}

func TestFleetIsBlockedOnceEveryUnusedResourceIsLeased(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", newFleet("pump.start", "pump/a/1", "pump/a/2"), permitted)
	h.submit("bob", newAction("lease.acquire", "pump/a/1"), permitted)
	h.redeemChecked(approval, "pump/a/2", permitted)
	if denial, _ := h.leader.Directory().CheckRedeemable(approval.Entry, approval.index, ""); denial.Reason != certificate.ReasonLeaseHeld {
		t.Errorf("CheckRedeemable returned %s, expected lease_held", denial.Reason)
	}
}

func TestBreakIsLeaseExemptIfAReleaseSharesItsScope(t *testing.T) {
	h := newHarness(t, setPolicy(reservationPolicy+`
@lease("break") permit (principal, action == Action::"end", resource) when { principal == Principal::"boss" };
@lease("release") permit (principal, action == Action::"end", resource) unless { principal == Principal::"boss" };
forbid (principal, action == Action::"end", resource) when { resource.frozen };`))
	breakApproval, releaseApproval := h.submit("boss", newAction("end", "pump"), permitted), h.submit("ann", newAction("end", "pump"), permitted)
	h.submit("bob", newAction("lease", "pump/1"), permitted)
	h.submit("bob", newAction("freeze", "pump"), permitted)
	h.redeemChecked(releaseApproval, "", certificate.ReasonLeaseHeld)
	h.redeemChecked(breakApproval, "", permitted)
}

func TestPolicyReadsTheRolesOfAnApprovalsRequester(t *testing.T) {
	const text = `permit (principal, action, resource);
forbid (principal, action in Action::"approval", resource) when { Request::"current".requester in Role::"manager" };`
	for rules, expected := range map[certificate.RulesVersion]certificate.Reason{certificate.Rules3: permitted, certificate.LatestRules: certificate.ReasonForbidden} {
		h := newHarnessWithRules(t, rules, setPolicy(text))
		for requester, expected := range map[string]certificate.Reason{"ann": permitted, "boss": expected} {
			single, fleet := h.submit(requester, openGate, permitted), h.submit(requester, newFleet("push", "pump", "valve"), permitted)
			h.submit("device", h.newUse(certificate.RequestRedeem, single), expected)
			h.submit("device", newFleetUse(certificate.RequestRedeem, fleet, "pump"), expected)
			h.submit("bob", newFleetUse(certificate.RequestRevoke, fleet, ""), expected)
		}
	}
}

package state

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

func TestPolicySeesTheResourceCountOfEveryStep(t *testing.T) {
	const text = `@reviewers("1 engineer") permit (principal, action == Action::"pump.start", resource) when { Request::"current".resource_count <= 4 };
permit (principal, action in Action::"approval", resource);
forbid (principal, action == Action::"approval.review", resource) when { Request::"current".resource_count == 4 };
forbid (principal, action == Action::"approval.redeem", resource) when { Request::"current".resource_count == 3 };
forbid (principal, action == Action::"approval.revoke", resource) when { Request::"current".resource_count == 3 };`
	h, units := newHarness(t, setPolicy(text)), listUnits(5)
	propose := func(count int, expected certificate.Reason) *result {
		return h.submit("ann", newFleet("pump.start", units[:count]...), expected)
	}
	propose(5, certificate.ReasonNoPermit)
	h.submit("bob", newReview(propose(4, reviewRequired), true), certificate.ReasonForbidden)
	for count, expected := range map[int]certificate.Reason{3: certificate.ReasonForbidden, 2: permitted} {
		approval := h.review("bob", propose(count, reviewRequired), true, reviewed)
		h.redeemResource(approval, units[0], expected)
		h.submit("boss", newFleetUse(certificate.RequestRevoke, approval, ""), expected)
	}
}

func TestResourceCountExistsFromRules3(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules2, setPolicy(`permit (principal, action, resource)
when { Request::"current" has resource_count && Request::"current".resource_count == 1 };`))
	h.submit("ann", openGate, certificate.ReasonNoPermit)
	h.switchRules()
	h.submit("ann", openGate, permitted)
}

func TestExamplePolicyBoundsTheBreakGlassOfOneResponder(t *testing.T) {
	h, units := newHarness(t), listUnits(certificate.MaxFleetSize)
	breakGlass := func(resources []string, expected certificate.Reason) {
		t.Helper()
		request := newFleet("firmware.push", resources...)
		request.BreakGlass, request.Justification = true, "flood"
		h.submit("dee", request, expected)
	}
	breakGlass(units, certificate.ReasonBreakGlassNotGranted)
	for start := 0; start < 100; start += 10 {
		breakGlass(units[start:start+10], certificate.ReasonBreakGlass)
	}
	breakGlass(units[100:101], certificate.ReasonQuotaExhausted)
	h.commit(24 * time.Hour)
	breakGlass(units[100:101], certificate.ReasonBreakGlass)
}

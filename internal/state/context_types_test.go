package state

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
)

func TestStringEvadesAForbidOnAnIntegerOnlyBeforeRules5(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules4, setPolicy(`permit (principal, action, resource);
		forbid (principal, action == Action::"slot.erase", resource) when { context.slot == 7 };`))
	eraseSlot := func(slot any, expected certificate.Reason) {
		t.Helper()
		h.submit("ann", newContextAction("slot.erase", "rtu/north/0001", map[string]any{"slot": slot}), expected)
	}
	eraseSlot("07", certificate.ReasonPermitted)
	h.switchToLatestRules()
	eraseSlot("07", certificate.ReasonPolicyError)
	eraseSlot(7, certificate.ReasonForbidden)
	eraseSlot(8, certificate.ReasonPermitted)
}

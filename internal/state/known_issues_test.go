package state

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func checkReason(actual *result, expected certificate.Reason) error {
	if actual.Decision.Reason != expected {
		return fmt.Errorf("the reason is %s, expected %s", actual.Decision.Reason, expected)
	}
	return nil
}

func TestFleetFromRules2NeedsAReviewerWhoHasLostTheRole(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules2)
	approval := h.approveFirmware(newFleet(pushFirmware.Action, pushFirmware.Resource))
	h.switchToLatestRules()
	h.applyChanges(putPrincipal("bob"), changeKeys(certificate.ChangeSuspend, "bob"))
	redemption := h.commit(blockInterval, h.sign("device", newFleetUse(certificate.RequestRedeem, approval, pushFirmware.Resource)))[0]
	require.ExpectFailure(t, "the reason is permitted", checkReason(redemption, requesterInactive))
}

func TestUnreviewedFleetFromRules3OutlivesAnUnrelatedSuspension(t *testing.T) {
	const text = reservationPolicy + `
@reviewers("1 engineer") permit (principal, action == Action::"push", resource) when { context.percent > %d };
forbid (principal, action == Action::"push", resource) when { resource.frozen };`
	for name, trigger := range map[string]func(*harness){
		"stricter policy": func(h *harness) { h.applyChanges(setPolicy(fmt.Sprintf(text, 10))) },
		"freeze":          func(h *harness) { h.submit("boss", newAction("freeze", "pump"), permitted) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithRules(t, certificate.Rules3, setPolicy(fmt.Sprintf(text, 50)))
			approval := h.submit("ann", newFleet("push", "pump/1", "pump/2"), permitted)
			h.switchToLatestRules()
			h.suspend("bob")
			h.redeemChecked(approval, "pump/1", permitted)
			trigger(h)
			redemption := h.commit(blockInterval, h.sign("device", newFleetUse(certificate.RequestRedeem, approval, "pump/2")))[0]
			require.ExpectFailure(t, "the reason is requester_inactive", checkReason(redemption, permitted))
		})
	}
}

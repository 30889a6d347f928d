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

func TestRequestCompletedDuringAFreezeIsDecidedAfterIt(t *testing.T) {
	h := newHarness(t)
	h.approveDuringSuspension(pushFirmware)
	h.submit("boss", newAction("freeze.start", pushFirmware.Resource), permitted)
	h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
	h.requireDecisions()
	h.submit("boss", newAction("freeze.end", pushFirmware.Resource), permitted)
	decisions := append(h.commit(blockInterval), h.commit(certificate.MaxReviewPeriod)...)
	require.ExpectFailure(t, "the reason is review_expired", checkReason(decisions[0], reviewed))
}

func TestFleetFromRules2NeedsAReviewerWhoHasLostTheRole(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules2)
	approval := h.approveFirmware(newFleet(pushFirmware.Action, pushFirmware.Resource))
	h.switchToLatestRules()
	h.applyChanges(putPrincipal("bob"), changeKeys(certificate.ChangeSuspend, "bob"))
	redemption := h.commit(blockInterval, h.sign("device", newFleetUse(certificate.RequestRedeem, approval, pushFirmware.Resource)))[0]
	require.ExpectFailure(t, "the reason is permitted", checkReason(redemption, requesterInactive))
}

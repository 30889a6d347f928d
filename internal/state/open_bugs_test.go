package state

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// checkReason returns an error unless request gets the reason expected.
func (h *harness) checkReason(principal string, request certificate.Request, expected certificate.Reason) error {
	if actual := h.commit(blockInterval, h.sign(principal, request))[0].Decision.Reason; actual != expected {
		return fmt.Errorf("the reason is %s, expected %s", actual, expected)
	}
	return nil
}

func TestLeaseEndsByTheWallClocksAfterASuspensionOfAllHosts(t *testing.T) {
	h := newHarness(t, setPolicy(periodPolicy+`@lease("acquire") @validity("10m") permit (principal, action == Action::"lease.acquire", resource);`))
	h.submit("bob", newAction("lease.acquire", gate), permitted)
	h.logTimeLag(4, time.Hour)
	require.ExpectFailure(t, "the reason is lease_held", h.checkReason("ann", newAction("open", gate), permitted))
}

func TestLaterWindowKeepsItsLengthDuringATimeLag(t *testing.T) {
	h := newHarness(t, setPolicy(periodPolicy))
	h.logTimeLag(3, 30*time.Minute)
	request := newDelayedAction("open", h.now().Add(2*time.Hour))
	request.ValiditySeconds = 30 * 60
	require.ExpectFailure(t, "the reason is policy_error", h.checkReason("ann", request, permitted))
}

func TestLargeFleetIsAcknowledgedIfCostlyForbidsApplyToEveryone(t *testing.T) {
	forbid := `forbid (principal, action == Action::"approval.review", resource) when { resource.path == (if principal has maintains then principal.maintains else "") };`
	h := newHarness(t, setPolicy(acknowledgmentPolicy+strings.Repeat(forbid, 6)))
	used := h.submit("dee", markBreakGlass(newFleet("push", listUnits(2000)...)), certificate.ReasonBreakGlass)
	require.ExpectFailure(t, "the reason is policy_error", h.checkReason("admin-0", newAcknowledgment(used), permitted))
}

// The right spelling, breaker.open, is in no policy.
func TestForbidOnAMisspelledActionIsNotInstalled(t *testing.T) {
	const permit = `permit (principal, action in Action::"breaker", resource);`
	h := newHarness(t, setPolicy(permit))
	var err error
	if h.checkAtAdmission(h.sign("admin-0", newGovernanceRequest(setPolicy(permit+`forbid (principal, action == Action::"breaker.opn", resource);`)))) == nil {
		err = errors.New("the check passes")
	}
	require.ExpectFailure(t, "the check passes", err)
}

// The council cannot tell this from the enrollment of an engineer who has lost every key.
func TestTwoHelpdeskKeysCannotActAsAnEngineer(t *testing.T) {
	h := newHelpdeskHarness(t, certificate.LatestRules)
	h.review("desk-1", h.proposeEnrollment("bob", "attacker"), true, certificate.ReasonReviewed)
	var err error
	if h.commit(blockInterval, h.signWith(deriveSigner("attacker"), "bob", newAction("firmware.push", "rtu/north/0001")))[0].Decision.Outcome != certificate.OutcomeDenied {
		err = errors.New("the enrolled key makes a request as bob")
	}
	require.ExpectFailure(t, "a request as bob", err)
}

// The portal chooses the ID, and with it the time, of what a passkey signs.
func TestPortalCannotUseATouchAnHourLater(t *testing.T) {
	h, request := newSigningKeyHarness(t), newAction("open", gate)
	request.Principal, request.ID = "ann", h.newID(time.Hour)
	require.NoError(t, request.Sign(h.chain.Council.ID(), newPasskey("ann", northPortal)))
	h.commit(time.Hour)
	var err error
	if results := h.commit(blockInterval, require.Value(NewRequestInput(request.Encode()))); len(results) > 0 && results[0].Decision.Outcome != certificate.OutcomeDenied {
		err = errors.New("the request is valid an hour after the touch")
	}
	require.ExpectFailure(t, "an hour after the touch", err)
}

// Of four members, one is down and the faulty one does not log the step.
func TestApprovalEndsByTheWallClocksIfFaultyMembersHideATimeStep(t *testing.T) {
	h := newHarness(t, setPolicy(attemptPolicy))
	approval := h.submit("ann", newAction("once", "rtu/1"), permitted)
	h.logTimeLag(2, 30*time.Minute)
	require.ExpectFailure(t, "the reason is permitted", h.checkReason("device", h.newUse(certificate.RequestRedeem, approval), approvalExpired))
}

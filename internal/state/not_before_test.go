package state

import (
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const delayPolicy = `
@id("open") @validity("10m") permit (principal, action == Action::"open", resource);
@id("push") @validity("10m") @max_delay("7d") @reviewers("1 engineer") permit (principal, action == Action::"push", resource);
@id("spill") @quota("3 per 1h") permit (principal, action == Action::"spill", resource);
@id("lease") @lease("acquire") permit (principal, action == Action::"lease", resource);
@id("night") permit (principal, action == Action::"night", resource) when { Request::"current".time.toTime() < duration("4h") };
@id("redeem") permit (principal, action == Action::"approval.redeem", resource);
`

func newDelayedAction(action string, notBefore certificate.Timestamp) certificate.Request {
	request := newAction(action, gate)
	request.NotBefore = notBefore
	return request
}

func TestUseWindowStartsAtNotBefore(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(delayPolicy))
	start := h.now().Add(time.Hour)
	first, second := h.submit("ann", newDelayedAction("open", start), certificate.ReasonPermitted), h.submit("ann", newDelayedAction("open", start), certificate.ReasonPermitted)
	if window := first.ExpiresAt().Sub(start); window > 10*time.Minute || window <= 10*time.Minute-time.Second {
		t.Errorf("the use window lasts %s, expected at most a second less than 10m", window)
	}
	early := h.submitAt(start-1, "device", h.newUse(certificate.RequestRedeem, first), certificate.ReasonForbidden)
	require.Equal(t, "description", early.DescribeReason(), "the approval's use window has not started")
	h.submitAt(start, "device", h.newUse(certificate.RequestRedeem, first), certificate.ReasonPermitted)
	h.submitAt(second.ExpiresAt(), "device", h.newUse(certificate.RequestRedeem, second), certificate.ReasonApprovalExpired)

	revoked := h.submit("ann", newDelayedAction("open", h.now().Add(time.Hour)), certificate.ReasonPermitted)
	h.submit("ann", h.newUse(certificate.RequestRevoke, revoked), certificate.ReasonPermitted)
}

func TestFutureIDDoesNotExtendTheMaxDelay(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(`@max_delay("1m") permit (principal, action, resource);`))
	signFuture := func() *Input {
		request := newDelayedAction("open", h.now().Add(5*time.Minute))
		request.ID = h.newID(270 * time.Second)
		return h.sign("ann", request)
	}
	h.submitInput(signFuture(), certificate.ReasonNoPermit)

	// A member that has evaluated the request early must decide as the others do.
	early := signFuture()
	h.leader.Verify(&Verification{Groups: [][]*Input{{early}}})
	h.commit(4 * time.Minute)
	h.submitInput(early, certificate.ReasonPermitted)
}

func TestReviewedFleetStartsAtNotBefore(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(delayPolicy))
	request := newDelayedAction("push", h.now().Add(6*day))
	request.Resource, request.Resources = "", require.Value(certificate.NewResourceSet([]string{"rtu/1", "rtu/2"}))
	approval := h.review("bob", h.submit("ann", request, certificate.ReasonReviewRequired), true, certificate.ReasonReviewed)
	redemption := *require.Value(certificate.NewUseRequest(certificate.RequestRedeem, h.chain.Prove(approval.index), "rtu/1"))
	h.submit("device", redemption, certificate.ReasonForbidden)
	h.submitAt(request.NotBefore, "device", redemption, certificate.ReasonPermitted)
}

func TestPermitsLimitTheDelay(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(delayPolicy))
	for action, delay := range map[string]time.Duration{"open": day + time.Second, "push": 7*day + time.Second, "spill": time.Second, "lease": -time.Second} {
		denial := h.submit("ann", newDelayedAction(action, h.now().Add(delay)), certificate.ReasonNoPermit)
		require.Equal(t, "policy IDs", strings.Join(denial.Decision.PolicyIDs, " "), action)
	}
}

func TestPolicyReadsTheStartOfTheUseWindow(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(delayPolicy))
	midnight := certificate.TimestampOf(h.now().Time().Truncate(day).Add(day))
	h.submitAt(midnight, "ann", newDelayedAction("night", midnight.Add(5*time.Hour)), certificate.ReasonNoPermit)
	h.submitAt(midnight.Add(12*time.Hour), "ann", newDelayedAction("night", midnight.Add(day)), certificate.ReasonPermitted)
	h.submit("ann", newDelayedAction("night", midnight), certificate.ReasonNoPermit) // a start in the past is no way back
}

func TestLaterUseWindowNeedsTheRolesOfBothTimes(t *testing.T) {
	t.Parallel()
	const rotaPolicy = `
permit (principal in Role::"on-call", action == Action::"open", resource);
permit (principal, action == Action::"close", resource);
forbid (principal in Role::"on-leave", action == Action::"close", resource);
permit (principal, action == Action::"push", resource);
@reviewers("1 engineer") permit (principal in Role::"on-leave", action == Action::"push", resource);`
	for _, isFleet := range []bool{false, true} {
		h := newHarness(t, setPolicy(rotaPolicy))
		shift, laterShift := h.newPeriod(0, time.Hour), h.newPeriod(2*time.Hour, 3*time.Hour)
		h.applyChanges(setGrants("ann", "on-call", shift, laterShift), setGrants("bob", "on-call", laterShift), setGrants("dee", "on-leave", laterShift))
		submit := func(principal, action string, start certificate.Timestamp, expected certificate.Reason) *result {
			t.Helper()
			request := newAction(action, gate)
			if isFleet {
				request = newFleet(action, gate)
			}
			request.NotBefore = start
			return h.submit(principal, request, expected)
		}
		submit("ann", "open", shift.ExpiresAt-1, permitted)
		submit("ann", "open", shift.ExpiresAt, certificate.ReasonNoPermit)
		submit("ann", "open", laterShift.StartsAt, permitted)
		submit("ann", "close", shift.ExpiresAt, permitted)
		submit("bob", "open", laterShift.StartsAt, certificate.ReasonNoPermit)
		submit("dee", "close", laterShift.StartsAt-1, permitted)
		submit("dee", "close", laterShift.StartsAt, certificate.ReasonForbidden)
		h.review("bob", submit("dee", "push", laterShift.StartsAt, reviewRequired), true, reviewed)
	}
}

func TestSecondEvaluationOfALaterUseWindowIsCharged(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(delayPolicy))
	shift := h.newPeriod(0, time.Hour)
	h.applyChanges(setGrants("ann", "on-call", shift))
	estimate := func(start certificate.Timestamp) time.Duration {
		directory := h.leader.Directory()
		principal, _ := directory.FindPrincipal("ann")
		return directory.estimateEvaluation(directory.newActionRequest(principal, h.sign("ann", newDelayedAction("night", start)).Request()))
	}
	if once, twice := estimate(shift.ExpiresAt-1), estimate(shift.ExpiresAt); twice <= once {
		t.Errorf("two evaluations are estimated at %s, expected more than the %s of one", twice, once)
	}
}

func TestSignerMustOutlastTheStartOfTheUseWindow(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(delayPolicy))
	period := h.newPeriod(0, time.Hour)
	h.applyChanges(setPeriod("ann", period), setKeyPeriod("bob", "bob", period))
	for principal, reason := range map[string]certificate.Reason{"ann": certificate.ReasonPrincipalInactive, "bob": certificate.ReasonKeyInactive} {
		h.submit(principal, newDelayedAction("open", period.ExpiresAt-1), permitted)
		h.submit(principal, newDelayedAction("open", period.ExpiresAt), reason)
	}
}

func TestEarlierRulesRefuseNotBefore(t *testing.T) {
	t.Parallel()
	h := newHarnessWithRules(t, certificate.Rules4)
	input := h.sign("ann", newDelayedAction("floodgate.open", h.now().Add(time.Hour)))
	if _, err := h.leader.Check(input, h.now()); err == nil || len(h.commit(blockInterval, input)) > 0 {
		t.Errorf("Check returned %v, expected a refusal and no entry", err)
	}
}

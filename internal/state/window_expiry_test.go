package state

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestNoReviewApprovesAWindowAfterTheRequestersExpiry(t *testing.T) {
	for reason, expire := range map[certificate.Reason]func(certificate.Period) certificate.Change{
		certificate.ReasonPrincipalInactive: func(period certificate.Period) certificate.Change { return setPeriod("ann", period) },
		certificate.ReasonKeyInactive:       func(period certificate.Period) certificate.Change { return setKeyPeriod("ann", "ann", period) },
	} {
		t.Run(reason.String(), func(t *testing.T) {
			runUnderRules5And6(t, certificate.ChangeSet{setPolicy(periodPolicy)}, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
				fleet := newFleet("close", "a", "b")
				fleet.NotBefore = h.now().Add(2 * time.Hour)
				reviewedFleet, rechecked := h.submit("ann", fleet, reviewRequired), h.submit("ann", newDelayedAction("close", fleet.NotBefore), reviewRequired)
				h.review("boss", reviewedFleet, true, 0)
				h.review("boss", rechecked, true, 0)
				h.applyChanges(expire(h.newPeriod(0, time.Hour)))
				require.Equal(h.t.(*testing.T), "the blocking reason", h.getBlockingReason(rechecked), choose(0, reason))
				h.review("lead", reviewedFleet, true, choose(reviewed, reason))

				h.applyChanges(setPolicy(`@reviewers("1 manager") permit (principal, action, resource);`))
				h.commit(recheckInterval)
				require.Equal(h.t.(*testing.T), "the blocking reason after a recheck", h.getBlockingReason(rechecked), choose(certificate.ReasonNotPending, reason))
			})
		})
	}
}

// No device could redeem an approval whose reviewer has expired.
func TestApprovalOfAReviewerWhoExpiresBeforeTheWindowDoesNotCount(t *testing.T) {
	runUnderRules5And6(t, certificate.ChangeSet{setPolicy(periodPolicy)}, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
		request := newDelayedAction("close", h.now().Add(2*time.Hour))
		earlier, later := h.submit("ann", request, reviewRequired), h.submit("ann", request, reviewRequired)
		h.review("boss", earlier, true, 0)
		h.applyChanges(setPeriod("boss", h.newPeriod(0, time.Hour)))
		h.review("lead", earlier, true, choose(reviewed, 0))
		h.submit("boss", newReview(later, true), choose(permitted, certificate.ReasonNotReviewer))
		h.review("boss", later, false, certificate.ReasonReviewerDenied)
	})
}

func TestApprovalDoesNotCountWhileAnotherKeyOfItsReviewerWouldExpireBeforeTheWindow(t *testing.T) {
	h := newHarness(t, setPolicy(periodPolicy), changeKeys(certificate.ChangeAddKeys, "boss", "old"))
	request := newDelayedAction("close", h.now().Add(2*time.Hour))
	earlier, later := h.submit("ann", request, reviewRequired), h.submit("ann", request, reviewRequired)
	h.review("boss", earlier, true, 0)
	h.applyChanges(setKeyPeriod("boss", "old", h.newPeriod(0, time.Hour)))
	h.review("lead", earlier, true, 0)
	h.submit("boss", newReview(later, true), certificate.ReasonNotReviewer)
	h.commit(time.Hour)
	h.review("boss", later, true, 0)
	approval := h.review("lead", later, true, reviewed)
	h.commit(time.Hour)
	h.submit("device", h.newUse(certificate.RequestRedeem, approval), permitted)
}

func TestLaterWindowIsDeniedIfATimeLagOrLeadLeavesNothingOfIt(t *testing.T) {
	for _, sign := range []time.Duration{1, -1} {
		h := newHarness(t, setPolicy(periodPolicy))
		h.logTimeLag(3, sign*30*time.Minute)
		start := h.now().Add(2 * time.Hour)
		request := newDelayedAction("open", start)
		approval := h.submit("ann", request, permitted)
		request.ValiditySeconds = 30 * 60
		h.submit("ann", request, certificate.ReasonPolicyError)
		h.commit(start.Sub(h.now()) + max(0, -sign*30*time.Minute))
		h.submit("device", h.newUse(certificate.RequestRedeem, approval), permitted)
	}
}

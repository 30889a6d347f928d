package state

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const approvalExpired = certificate.ReasonApprovalExpired

func TestTimeStepOfAQuorumEndsEarlierApprovals(t *testing.T) {
	runUnderRules5And6(t, certificate.ChangeSet{setPolicy(attemptPolicy)}, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
		approve := func(action string) *result { return h.submit("ann", newAction(action, "rtu/1"), permitted) }
		beforeQuorum, single, revoked, afterRepair, long := approve("once"), approve("once"), approve("once"), approve("once"), approve("push")
		fleet := h.submit("ann", newFleet("once", "rtu/0", "rtu/1"), permitted)
		shortPush := newAction("push", "rtu/1")
		shortPush.ValiditySeconds = 600
		failed := h.submit("ann", shortPush, permitted)
		h.reportFailure(failed, h.startAttempt(failed, "", permitted), 2)

		h.logTimeLag(2, 30*time.Minute)
		h.startAttempt(beforeQuorum, "", permitted)
		h.logTimeLag(3, 30*time.Minute)
		h.restoreCurrent()
		cause, _, _ := h.leader.Directory().ExplainBlockedUse(single.Entry, single.index)
		require.Equal(h.t.(*testing.T), "the reported cause", cause.Reason, choose(0, approvalExpired))
		h.submit("device", h.newUse(certificate.RequestRedeem, single), choose(permitted, approvalExpired))
		h.startAttempt(fleet, "rtu/1", choose(permitted, approvalExpired))
		h.startAttempt(failed, "", choose(permitted, approvalExpired))
		h.startAttempt(long, "", permitted)
		h.startAttempt(approve("once"), "", permitted)
		h.revoke(revoked, "", permitted)

		h.logTimeLag(3, 0)
		h.startAttempt(afterRepair, "", permitted)
		h.startAttempt(revoked, "", certificate.ReasonApprovalRevoked)
	})
}

func TestApprovalIsAgedOnlyByTheStepsAfterIt(t *testing.T) {
	for _, firstOffset := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		h := newHarness(t, setPolicy(attemptPolicy))
		h.logTimeLag(3, firstOffset)
		approvals := listNumbered(3, func(int) *result { return h.submit("ann", newAction("once", "rtu/1"), permitted) })
		offset := firstOffset
		for range 2 * maxTimeStepCount {
			offset += 15 * time.Second
			h.logTimeLag(3, offset)
		}
		h.restoreCurrent()
		h.startAttempt(approvals[0], "", permitted)
		h.logTimeLag(3, offset+10*time.Minute)
		h.startAttempt(approvals[1], "", approvalExpired)
		h.logTimeLag(3, offset)
		h.startAttempt(approvals[2], "", permitted)
	}
}

func TestShrinkingLeadIsNoTimeStep(t *testing.T) {
	h := newHarness(t, setPolicy(attemptPolicy))
	approval := h.submit("ann", newAction("once", "rtu/1"), permitted)
	for lead := 10 * time.Minute; lead >= 0; lead -= 10 * time.Second {
		h.logTimeLag(3, -lead)
	}
	h.startAttempt(approval, "", permitted)
}

func TestTimeStepEndsALaterWindowByTheWallClocks(t *testing.T) {
	h := newHarness(t, setPolicy(periodPolicy))
	h.logTimeLag(3, 30*time.Minute)
	approval := h.submit("ann", newDelayedAction("open", h.now().Add(time.Hour)), permitted)
	h.commit(91 * time.Minute)
	h.submit("device", h.newUse(certificate.RequestRedeem, approval), approvalExpired)
}

func TestTimeStepOfAQuorumEndsEarlierReviewPeriods(t *testing.T) {
	const reviewExpired = certificate.ReasonReviewExpired
	runUnderRules5And6(t, certificate.ChangeSet{setPolicy(periodPolicy)}, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
		request := func() *result { return h.submit("ann", newAction("close", gate), reviewRequired) }
		action, rechecked, denied := request(), request(), request()
		h.review("boss", rechecked, true, 0)
		proposal := h.submit("admin-0", newGovernanceRequest(putPrincipal("eve")), reviewRequired)
		h.logTimeLag(3, 8*day)
		h.submit("boss", newReview(action, true), choose(permitted, reviewExpired))
		h.submit("admin-1", newReview(proposal, true), choose(permitted, reviewExpired))
		h.review("boss", denied, false, certificate.ReasonReviewerDenied)
		h.review("boss", request(), true, 0)

		h.applyChanges(setPolicy(`@reviewers("1 manager") permit (principal, action, resource);`))
		h.commit(recheckInterval)
		require.Equal(h.t.(*testing.T), "the blocking reason", h.getBlockingReason(rechecked), choose(certificate.ReasonNotPending, reviewExpired))
		h.logTimeLag(3, 0)
		h.commit(2 * recheckInterval)
		require.Equal(h.t.(*testing.T), "the blocking reason after the repair", h.getBlockingReason(rechecked), certificate.ReasonNotPending)
	})
}

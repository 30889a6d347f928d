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

// The state at the switch is the same as if the fleet had needed no review, because there had been no freeze.
func TestFleetFromRules2NeedsTheReviewerOfAFreezeThatEndedBeforeTheSwitch(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules2, requireReviewWhen("resource.frozen"))
	h.submit("boss", newAction("freeze.start", "pump"), permitted)
	approval := h.approvePumpFleet()
	h.submit("boss", newAction("freeze.end", "pump"), permitted)
	h.switchToLatestRules()
	h.suspend("bob")
	redemption := h.commit(blockInterval, h.sign("device", newFleetUse(certificate.RequestRedeem, approval, "pump/1")))[0]
	require.ExpectFailure(t, "the reason is permitted", checkReason(redemption, requesterInactive))
}

// The state at the switch is the same as if bob had reviewed the fleet under Rules2 and the stricter policy.
func TestUnreviewedFleetFromRules3OutlivesAStricterPolicyBeforeTheSwitch(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules3, requireReviewAbove(50))
	approval := h.submit("ann", newFleet("push", "pump/1"), permitted)
	h.applyChanges(requireReviewAbove(10))
	h.switchToLatestRules()
	h.suspend("bob")
	redemption := h.commit(blockInterval, h.sign("device", newFleetUse(certificate.RequestRedeem, approval, "pump/1")))[0]
	require.ExpectFailure(t, "the reason is requester_inactive", checkReason(redemption, permitted))
}

// If the requirements depend on a condition, only an evaluation tells whether a fleet has enough reviews, and no input pays for it.
func TestReviewedFleetsDoNotDelayThePeriodicRecheck(t *testing.T) {
	require.ExpectFailure(t, "the request is pending 1m after the freeze", checkRecheckBesideFleets(t, newFleet("open", gate)))
}

// The state at the switch and the approval's entry are the same whoever gave the surplus review.
func TestApprovalFromRules3NeedsItsSurplusApprover(t *testing.T) {
	approveAndSwitch := func(surplusApprover string) (*harness, *result) {
		h, pending := newSurplusHarness(t, certificate.Rules3, pushFirmware, 1)
		h.review(surplusApprover, pending, true, 0)
		approval := h.review("boss", pending, true, reviewed)
		h.switchToLatestRules()
		return h, approval
	}
	h, approval := approveAndSwitch("bob")
	other, _ := approveAndSwitch("cy")
	h.requireSameState(other.leader)
	require.Equal(t, "the approval's entry", string(h.chain.Entries[approval.index]), string(other.chain.Entries[approval.index]))
	h.suspend("bob")
	results := h.commit(blockInterval, h.sign("device", h.newUse(certificate.RequestRedeem, approval)))
	require.ExpectFailure(t, "the reason is permitted", checkReason(results[len(results)-1], requesterInactive))
}

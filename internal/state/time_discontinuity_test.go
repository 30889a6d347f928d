package state

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (h *harness) newDiscontinuity(id certificate.MemberID, logSize uint64) *Input {
	statement, _ := h.leader.Directory().FindDueDiscontinuity(id, logSize)
	return NewStatementInput(h.chain.Sign(id, statement))
}

func TestTimeDiscontinuityEndsEarlierApprovalsAndKeepsRestrictions(t *testing.T) {
	h := newHarness(t)
	used, single := h.submit("ann", newAction("pump.start", "pump/a/1"), permitted), h.submit("ann", newAction("pump.start", "pump/a/1"), permitted)
	fleet := h.submit("ann", newFleet("pump.start", "pump/a/1", "pump/a/2"), permitted)
	h.submit("bob", newAction("lease.acquire", "pump/b/1"), permitted)
	logSize := h.chain.Tip.LogSize
	h.commit(blockInterval, h.newDiscontinuity(0, logSize))
	h.redeemChecked(used, "", permitted) // f statements end nothing
	later := h.submit("ann", newAction("pump.start", "pump/a/1"), permitted)

	// The second statement reaches further, as that of a faulty member may.
	h.commit(blockInterval, h.newDiscontinuity(1, h.chain.Tip.LogSize))
	require.Equal(t, "discontinuity index", h.leader.Directory().GetDiscontinuityIndex(), logSize)
	h.restoreCurrent()
	h.redeemChecked(single, "", certificate.ReasonApprovalExpired)
	h.redeemChecked(fleet, "pump/a/2", certificate.ReasonApprovalExpired)
	h.redeemChecked(used, "", certificate.ReasonAlreadyRedeemed)
	cause, _, _ := h.leader.Directory().ExplainBlockedUse(single.Entry, single.index)
	require.Equal(t, "blocking reason", cause.Reason, certificate.ReasonApprovalExpired)
	h.redeemChecked(later, "", permitted)
	h.submit("ann", newAction("pump.start", "pump/b/1"), certificate.ReasonLeaseHeld)
}

func TestFaultyMemberGainsNothingByDiscontinuityStatements(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", newAction("pump.start", "pump/a/1"), permitted)
	h.requireRefusal(h.newDiscontinuity(0, h.chain.Tip.LogSize+1), ErrObsolete)
	first, withheld := h.newDiscontinuity(0, h.chain.Tip.LogSize), h.newDiscontinuity(2, h.chain.Tip.LogSize)
	h.commit(blockInterval, first)
	h.requireRefusal(h.newDiscontinuity(0, h.chain.Tip.LogSize), ErrObsolete)
	h.commit(minDiscontinuityGap)
	h.requireRefusal(first, ErrObsolete)
	h.commit(blockInterval, h.newDiscontinuity(0, h.chain.Tip.LogSize))

	// The statements of an earlier membership do not add to those of the next.
	h.applyChanges(h.newMembershipChange())
	h.commit(blockInterval)
	h.requireRefusal(withheld, ErrObsolete)
	h.commit(blockInterval, h.newDiscontinuity(1, h.chain.Tip.LogSize))
	if denial, isDenied := h.leader.Directory().CheckRedeemable(approval.Entry, approval.index, ""); isDenied {
		t.Errorf("the approval is denied with %s, expected it to be usable", denial.Reason)
	}
}

func TestRules4LogsNoTimeDiscontinuity(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules4)
	h.requireRefusal(h.newDiscontinuity(0, h.chain.Tip.LogSize), ErrObsolete)
}

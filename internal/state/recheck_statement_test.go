package state

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (h *harness) newRecheck(id certificate.MemberID, target *result) *Input {
	return NewStatementInput(h.chain.Sign(id, h.leader.Directory().MakeRecheckStatement(id, &Pending{Index: target.index})))
}

// listDecidable returns the indexes of the pending entries for which a member would ask for a recheck.
func (h *harness) listDecidable() (indexes []uint64) {
	for _, pending := range h.voter.Directory().ListPending() {
		if h.voter.Directory().IsDecidable(pending) {
			indexes = append(indexes, pending.Index)
		}
	}
	return indexes
}

func TestReviewedFleetsDoNotDelayThePeriodicRecheck(t *testing.T) {
	h, pending := newFrozenRequestHarness(t, newFleet("open", gate))
	for range 32 {
		h.addPartlyReviewedFleet()
	}
	h.commit(recheckInterval)
	require.Equal(t, "the number of decidable requests during the freeze", len(h.listDecidable()), 0)
	h.submit("boss", newAction("freeze.end", gate), permitted)
	h.commit(recheckInterval)
	if decidable := h.listDecidable(); !slices.Equal(decidable, []uint64{pending.index}) {
		t.Fatalf("the decidable requests are %v, expected only %d, which the periodic pass has not reached", decidable, pending.index)
	}
	recheck := h.newRecheck(2, pending)
	require.Equal(t, "the cost", h.leader.GetCost(recheck), MaxInputCost)
	h.requireReason(h.commit(blockInterval, recheck)[0].final, reviewed)
	h.restoreCurrent()
}

func TestFaultyMemberGainsNothingByRecheckStatements(t *testing.T) {
	h, pending := newFrozenRequestHarness(t, newFleet("open", gate))
	unreviewed, proposal := h.submit("ann", newAction("open", gate), reviewRequired), h.submit("admin-0", newGovernanceRequest(setThreshold(3)), reviewRequired)
	for _, target := range []*result{unreviewed, proposal, {index: 1 << 40}} {
		h.requireRefusal(h.newRecheck(0, target), ErrObsolete)
	}
	forged := h.chain.Sign(1, h.newRecheck(0, pending).statement.Statement)
	forged.Signer = 0
	h.requireRefusal(NewStatementInput(forged), ErrBadSignature)

	first := h.newRecheck(0, pending)
	require.Equal(t, "the entry count of a recheck during the freeze", len(h.commit(blockInterval, first)), 1)
	h.requireRefusal(h.newRecheck(0, pending), ErrObsolete)
	require.Equal(t, "the entry count of another member's recheck", len(h.commit(blockInterval, h.newRecheck(1, pending))), 1)
	h.commit(minRecheckStatementGap)
	h.requireRefusal(first, ErrObsolete)

	// A denial in the same block comes first, wherever the statement is.
	h.submit("boss", newAction("freeze.end", gate), permitted)
	results := h.commit(blockInterval, h.newRecheck(0, pending), h.sign("cy", newReview(pending, false)))
	require.Equal(t, "the entry count", len(results), 3)
	h.requireReason(results[2], certificate.ReasonReviewerDenied)
}

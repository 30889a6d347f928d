package state

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// newRollbackEvidence returns a commit vote at height, and a later view change without a lock.
func (h *harness) newRollbackEvidence(id certificate.MemberID, height uint64) *certificate.Evidence {
	evidence := h.newEvidence(id, height)
	evidence.First = h.chain.Sign(id, certificate.Statement{Kind: certificate.KindCommit, Epoch: 1, Height: height})
	evidence.Second = h.chain.Sign(id, certificate.Statement{Kind: certificate.KindViewChange, Epoch: 1, View: 1})
	return evidence
}

func TestRollbackEvidenceLeavesRoomForAConviction(t *testing.T) {
	h := newHarness(t)
	rollback, doubleVote := h.newRollbackEvidence(1, 1), h.newEvidence(1, 1)
	require.Equal(t, "entry count", len(h.commit(blockInterval, NewEvidenceInput(rollback))), 1)
	require.Equal(t, "IsConvicted after a rollback", h.leader.IsConvicted(rollback.Key), false)
	require.Equal(t, "logged evidence", *h.replayer.FindRollbackEvidence(rollback.Key), *rollback)
	h.requireRefusal(NewEvidenceInput(h.newRollbackEvidence(1, 2)), ErrObsolete)

	require.Equal(t, "entry count", len(h.commit(blockInterval, NewEvidenceInput(doubleVote))), 1)
	require.Equal(t, "IsConvicted after a double vote", h.replayer.IsConvicted(rollback.Key), true)

	h.commit(blockInterval, NewEvidenceInput(h.newEvidence(2, 1)))
	h.submit("ann", certificate.Request{Kind: certificate.RequestEvidence, Payload: h.newRollbackEvidence(2, 1).Encode()}, certificate.ReasonAlreadyConvicted)
}

func TestRules4LogsOneEvidenceEntryOfAnyKindForEachKey(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules4)
	h.commit(blockInterval, NewEvidenceInput(h.newRollbackEvidence(1, 1)))
	h.requireRefusal(NewEvidenceInput(h.newEvidence(1, 1)), ErrObsolete)
	h.submit("ann", certificate.Request{Kind: certificate.RequestEvidence, Payload: h.newEvidence(1, 1).Encode()}, certificate.ReasonAlreadyConvicted)
}

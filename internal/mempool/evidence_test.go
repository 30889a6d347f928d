package mempool

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOwnCopyOfEvidenceDoesNotOvertakeItsRequest(t *testing.T) {
	h := newHarness(t)
	member, _ := h.council.Council.Membership().Find(3)
	signVote := func(hash byte) certificate.SignedStatement {
		return h.council.Sign(member.ID, certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: 1, Hash: certificate.Hash{hash}})
	}
	evidence := &certificate.Evidence{Key: member.SigningKey, First: signVote(1), Second: signVote(2)}
	request := h.council.SignRequest(0, h.councilTime, &certificate.Request{Kind: certificate.RequestEvidence, Payload: evidence.Encode()})
	require.NoError(t, h.Submit(request, forbidsInline))
	require.NoError(t, h.Submit(state.NewEvidenceInput(evidence), forbidsInline))
	require.Equal(t, "the inputs beside the request", h.Len(), 1)

	h.RefuseAll(ErrOverloaded)
	require.NoError(t, h.Submit(state.NewEvidenceInput(evidence), allowsInline))
	require.Equal(t, "the batched inputs without the request", len(h.takeBatch()), 1)
}

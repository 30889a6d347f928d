package mempool

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

func (h *harness) newEvidence() *certificate.Evidence {
	member, _ := h.council.Council.Membership().Find(3)
	signVote := func(hash byte) certificate.SignedStatement {
		return h.council.Sign(member.ID, certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: 1, Hash: certificate.Hash{hash}})
	}
	return &certificate.Evidence{Key: member.SigningKey, First: signVote(1), Second: signVote(2)}
}

// evidenceCounter is a Host that counts the calls of ObserveEvidence.
type evidenceCounter struct {
	Host
	count int
}

func (c *evidenceCounter) ObserveEvidence(*certificate.Evidence) { c.count++ }

func TestEvidenceIsAdmittedAndObservedInAnOverload(t *testing.T) {
	h := newHarness(t)
	counter := &evidenceCounter{Host: h}
	h.host = counter
	var err error
	for index := 0; !errors.Is(err, ErrOverloaded); index++ {
		err = h.Submit(h.newRequest(statetest.RequestSpec{PrincipalIndex: index % 200, PaddingSize: 30_000}), forbidsInline)
	}
	evidence := state.NewEvidenceInput(h.newEvidence())
	require.NoError(t, h.Submit(evidence, allowsInline))
	require.Equal(t, "the observed evidence", counter.count, 1)
	isBatched := slices.ContainsFunc(h.takeBatch(), func(encoded []byte) bool { return bytes.Equal(encoded, evidence.Bytes()) })
	require.Equal(t, "whether the first batch has the evidence", isBatched, true)
}

func TestOwnCopyOfEvidenceDoesNotOvertakeItsRequest(t *testing.T) {
	h := newHarness(t)
	evidence := h.newEvidence()
	request := h.council.SignRequest(0, h.councilTime, &certificate.Request{Kind: certificate.RequestEvidence, Payload: evidence.Encode()})
	require.NoError(t, h.Submit(request, forbidsInline))
	require.NoError(t, h.Submit(state.NewEvidenceInput(evidence), forbidsInline))
	require.Equal(t, "the inputs beside the request", h.Len(), 1)

	h.RefuseAll(ErrOverloaded)
	require.NoError(t, h.Submit(state.NewEvidenceInput(evidence), allowsInline))
	require.Equal(t, "the batched inputs without the request", len(h.takeBatch()), 1)
}

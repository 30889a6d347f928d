package state

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// attachStaleProof returns a copy of use with the proof of a membership that never existed. Any member can make one, since no signature covers a proof.
func (h *harness) attachStaleProof(use *Input, approval *result) *Input {
	proof := *h.chain.Prove(approval.index)
	proof.Header.MembershipHash[0] ^= 1
	return require.Value(use.WithProof(proof.Encode()))
}

func TestStaleCopyDoesNotKeepAUseOutOfTheBlock(t *testing.T) {
	for _, kind := range []certificate.RequestKind{certificate.RequestRedeem, certificate.RequestRevoke} {
		h := newHarness(t)
		approval := h.submit("ann", openGate, permitted)
		use := h.sign("ann", h.newCitingUse(kind, approval))
		if _, keys := h.commitDraft(h.makeDraft(parseSource(h.attachStaleProof(use, approval)), parseSource(use))); !keys[use.Key()] {
			t.Errorf("the block lacks the %s request, expected its genuine copy", kind)
		}
	}
}

// Their IDs are earlier, so they come first among the principal's inputs.
func TestStaleCopiesUseNoTurnOfTheirPrincipal(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", openGate, permitted)
	var stale []*Input
	for range MaxBlockCost {
		stale = append(stale, h.attachStaleProof(h.signCitation(approval), approval))
	}
	h.commitDraft(h.makeDraft())
	use := h.signCitation(approval)
	built, verifiedCount := buildDraft(h.leader, nil, h.makeDraft(parseSource(stale...), parseSource(use)))
	if !built.Layer.Holds(use.Key()) || verifiedCount != 1 {
		t.Errorf("Holds = %t after %d verified inputs, expected true after 1", built.Layer.Holds(use.Key()), verifiedCount)
	}
}

func TestBlockTakesTheCopyWithTheShortestProof(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", openGate, permitted)
	use := h.signCitation(approval)
	built, keys := h.commitDraft(h.makeDraft(parseSource(h.attachProof(use, approval)), parseSource(use)))
	require.Equal(t, "the use is ordered", keys[use.Key()], true)
	require.Equal(t, "the block's cost", built.Layer.Cost(), 1)
}

func TestRequestsFromBeforeAnActivationUseNoTurnOfTheirPrincipal(t *testing.T) {
	h := newHarness(t)
	proposal := h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeAddKeys, "bob", "bob-2")), reviewRequired)
	var refused []*Input
	for range MaxBlockCost / 2 {
		refused = append(refused, h.signWith(deriveSigner("bob-2"), "bob", openGate))
	}
	h.commit(2*ActivationTolerance, h.sign("admin-1", newReview(proposal, true)))
	h.requireRefusal(refused[0], ErrIDBeforeActivation)
	request := h.signWith(deriveSigner("bob-2"), "bob", openGate)
	_, keys := h.commitDraft(h.makeDraft(parseSource(refused...), parseSource(request)))
	require.Equal(t, "the new request is ordered", keys[request.Key()], true)
}

func TestBlockLeavesOutTheProofOfARecentApproval(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", openGate, permitted)
	use := h.signCitation(approval)
	built, keys := h.commitDraft(h.makeDraft(parseSource(h.attachProof(use, approval))))
	require.Equal(t, "the use is ordered", keys[use.Key()], true)
	require.Equal(t, "the block's entries and cost", [2]int{len(built.Entries), built.Layer.Cost()}, [2]int{1, 1})
}

func TestUseThatNeedsAProofIsOrderedOnlyWithoutPadding(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", openGate, permitted)
	h.commit(time.Hour)
	use, padded := h.signCitation(approval), *h.chain.Prove(approval.index)
	padded.Transitions = slices.Repeat([]certificate.Transition{{CertifiedHeader: padded.CertifiedHeader, Next: h.chain.NewMembership(1, 128)}}, 2)
	source := parseSource(require.Value(use.WithProof(padded.Encode())))
	_, keys := h.commitDraft(h.makeDraft(source))
	require.Equal(t, "the padded copy is ordered", keys[use.Key()], false)
	require.Equal(t, "IsMalformed", source[0].IsMalformed, true)
	built, keys := h.commitDraft(h.makeDraft(parseSource(h.attachProof(use, approval))))
	require.Equal(t, "the plain copy is ordered after its proof", keys[use.Key()] && len(built.Entries) == 2, true)
}

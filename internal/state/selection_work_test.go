package state

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// signAlteredUse returns a redemption whose certificate has an invalid QC.
func (h *harness) signAlteredUse(approval *result) *Input {
	proof := *h.chain.Prove(approval.index)
	proof.QC.Signatures = slices.Clone(proof.QC.Signatures)
	proof.QC.Signatures[0][0] ^= 1
	return h.sign("device", *require.Value(certificate.NewApprovalRequest(certificate.RequestRedeem, &proof)))
}

// Each block whose cut names the batch reaches the forgery again.
func TestSelectionsVerifyNoForgeryAgain(t *testing.T) {
	for name, forge := range map[string]func(h *harness) *Input{
		"request": func(h *harness) *Input { return forgeInput(h.sign("ann", openGate)) },
		"rejoin": func(h *harness) *Input {
			rejoin := *h.newRejoin(1, 1).rejoin
			rejoin.Signature[0] ^= 1
			return NewRejoinInput(rejoin)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			checkCount := 0
			machine := require.Value(New(h.chain.Council, h.genesisEntries, Options{Verify: func(checks []certificate.SignatureCheck) []bool {
				checkCount += len(checks)
				return certificate.VerifyBatch(checks)
			}}))
			draft := h.makeDraft(parseSource(forge(h)))
			for range 3 {
				built, _ := buildDraft(machine, nil, draft)
				require.Equal(t, "the ordered inputs", len(built.Layer.Ordered()), 0)
			}
			require.Equal(t, "the verified signatures", checkCount, 1)
		})
	}
}

// The cached failure must not make a block depend on whether a member has seen the input before its approval was in the state.
func TestInvalidQCIsVerifiedOnceAndIgnoredWhileItsApprovalIsRecent(t *testing.T) {
	h := newHarness(t)
	before := h.leader.Directory()
	use := h.signAlteredUse(h.submit("ann", openGate, permitted))
	require.Equal(t, "IsForged before the approval", IsForged(before.authenticateInput(use)), true)
	use.approval.certificate.QC.Signatures[0][0] ^= 1 // a second verification would now succeed
	require.Equal(t, "IsForged in a second call", IsForged(before.authenticateInput(use)), true)
	require.NoError(t, h.leader.Directory().authenticateInput(use))
}

func TestUnorderableInputsCostEachBlockFewChecks(t *testing.T) {
	const batchCount, batchSize = 6, MaxBlockCost
	makeFutureRequest := func(h *harness, principal string) *Input {
		request := openGate
		request.ID = h.newID(2 * certificate.RequestWindow)
		return h.signWith(deriveSigner("ann"), principal, request)
	}
	for name, makeInput := range map[string]func(h *harness, index int) *Input{
		"future IDs of one name":   func(h *harness, _ int) *Input { return makeFutureRequest(h, "mallory") },
		"future IDs of many names": func(h *harness, index int) *Input { return makeFutureRequest(h, fmt.Sprint("invented-", index)) },
		"obsolete rejoins": func(_ *harness, index int) *Input {
			return NewRejoinInput(certificate.SignedStatement{Statement: certificate.Statement{Kind: certificate.KindRejoin, Epoch: uint64(9 + index)}})
		},
		"expired IDs behind a future one": func(h *harness, index int) *Input {
			request := openGate
			request.ID = h.newID(-2 * certificate.RequestWindow)
			if index == 0 {
				request.ID, request.Urgent = h.newID(2*certificate.RequestWindow), true
			}
			return h.sign("ann", request)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			var inputs []*Input
			for index := range batchSize {
				inputs = append(inputs, makeInput(h, index))
			}
			sources := make([]Source, sharedRunCount/minSourceRunCount)
			for range batchCount {
				sources[0] = append(sources[0], parseSource(inputs...)...)
			}
			request := h.sign("bob", openGate)
			sources[1] = parseSource(request)
			built, keys := h.commitDraft(h.makeDraft(sources...))
			require.Equal(t, "the other source's request is ordered", keys[request.Key()], true)
			require.Equal(t, "HasBacklog", built.HasBacklog, false)
			if checkCount := h.leader.Select(nil, h.makeDraft(sources...)).work.CheckCount; checkCount > 2*minSourceRunCount {
				t.Errorf("the next block makes %d checks, expected at most %d", checkCount, 2*minSourceRunCount)
			}
		})
	}
}

func TestUnorderableRequestsOfOnePrincipalHideNoOtherOfTheirSource(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", openGate, permitted)
	inputs := []*Input{h.sign("ann", openGate), h.signWith(deriveSigner("bob"), "bob", openGate)}
	var stale []*Input
	for range 2 * maxSkipCount {
		stale = append(stale, h.attachStaleProof(h.signCitation(approval), approval))
	}
	built, _ := h.commitDraft(h.makeDraft(append(parseSource(stale...), parseSource(inputs...)...)))
	require.Equal(t, "the ordered inputs", len(built.Layer.Ordered()), len(inputs))
}

// One member has committed the parent, and so forgets its inputs, while the other only skips them. Both must reach maxSkipCount at the same input.
func TestLimitOnSkipsDoesNotDependOnTheCommittedHeight(t *testing.T) {
	h := newHarness(t)
	approval := h.submit("ann", openGate, permitted)
	makeRun := func(pattern string) (inputs []*Input) {
		for _, kind := range pattern {
			if kind == 'v' {
				inputs = append(inputs, h.signCitation(approval))
				continue
			}
			for range maxSkipCount * 3 / 4 {
				inputs = append(inputs, h.attachStaleProof(h.signCitation(approval), approval))
			}
		}
		return inputs
	}
	// In the order of their IDs, v is a valid request and s many stale ones.
	start, middle, end := makeRun("vv"), makeRun("vsv"), makeRun("sv")
	parent, _ := buildDraft(h.voter, nil, h.makeDraft(parseSource(start[1])))
	committed, _ := buildDraft(h.leader, nil, h.makeDraft(parseSource(start[1])))
	h.leader.Commit(committed.Layer)
	makeDraft := func() *Draft {
		draft := h.makeDraft(append(parseSource(slices.Concat(start, end)...), parseSource(middle...)...))
		draft.Height++
		draft.Block.Time, draft.Block.FirstIndex = draft.Block.Time.Add(blockInterval), draft.Block.FirstIndex+uint64(len(parent.Entries))
		return draft
	}
	ahead, _ := buildDraft(h.leader, nil, makeDraft())
	behind, _ := buildDraft(h.voter, parent.Layer, makeDraft())
	require.Equal(t, "the ordered inputs, of four valid ones", len(ahead.Layer.Ordered()), 3)
	require.Equal(t, "the blocks are equal", slices.EqualFunc(ahead.Entries, behind.Entries, bytes.Equal), true)
}

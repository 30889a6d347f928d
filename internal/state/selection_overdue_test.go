package state

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (h *harness) makeOverdueDraft(height uint64, overdue *Input, sources ...Source) *Draft {
	draft := h.makeDraft(sources...)
	draft.Height, draft.Overdue = height, parseSource(overdue)[0]
	return draft
}

func TestOverdueInputGoesAheadOfAFullBlock(t *testing.T) {
	const userCount = MaxBlockCost + 10
	h := newSelectionHarness(t, userCount)
	var older []*Input
	for index := range userCount {
		older = append(older, h.signActions(getUserName(index), 1, 0)...)
	}
	overdue := h.signActions(getUserName(0), 1, 0)[0]
	built, _ := h.commitDraft(h.makeOverdueDraft(1, overdue, parseSource(older...)))
	require.Equal(t, "the first input", built.Layer.Ordered()[0].Key, overdue.Key())
	require.Equal(t, "the block's cost", built.Layer.Cost(), MaxBlockCost)
}

// The costly input of another principal keeps every second draw, and the floods get no more than without an overdue input.
func TestCostlyOverdueInputTakesOnlyEverySecondDraw(t *testing.T) {
	h := newSelectionHarness(t, floodCount+2)
	for height := uint64(1); height <= 2*CostlyOverdueInterval; height++ {
		overdue, large := h.signActions(getUserName(floodCount), 1, 30<<10)[0], h.signActions(getUserName(floodCount+1), 1, 30<<10)[0]
		built, keys := h.commitDraft(h.makeOverdueDraft(height, overdue, parseSource(append(h.signFloods(40), large)...)))
		require.Equal(t, "the overdue input is ordered", keys[overdue.Key()], height%CostlyOverdueInterval == 0)
		isDrawn := built.Layer.Ordered()[0].Key == large.Key() || built.Layer.Ordered()[1].Key == large.Key()
		require.Equal(t, "the large input is drawn", isDrawn, height%CostlyOverdueInterval == largeTurnInterval)
	}
}

func TestOverdueCopyDoesNotKeepOutTheBatchedOne(t *testing.T) {
	h := newSelectionHarness(t, 1)
	for name, makeCopy := range map[string]func(*Input) *Input{"genuine": func(input *Input) *Input { return input }, "forged": forgeInput} {
		for _, paddingSize := range []int{0, 30 << 10} {
			input := h.signActions(getUserName(0), 1, paddingSize)[0]
			built, keys := h.commitDraft(h.makeOverdueDraft(1, makeCopy(input), parseSource(input)))
			require.Equal(t, "the request is ordered once beside a "+name+" copy", keys[input.Key()] && len(built.Layer.Ordered()) == 1, true)
		}
	}
}

// Members would replace a correct leader for an input that passes CheckOverdue, and that its blocks leave out.
func TestCheckOverdueAgreesWithTheBlock(t *testing.T) {
	useOldApproval := func(h *harness) (*Input, *result) {
		approval := h.submit("ann", openGate, permitted)
		h.commit(time.Hour)
		return h.signCitation(approval), approval
	}
	signAt := func(offset time.Duration) func(*harness) *Input {
		return func(h *harness) *Input {
			request := openGate
			request.ID = h.newID(offset)
			return h.sign("ann", request)
		}
	}
	for name, test := range map[string]struct {
		makeInput func(*harness) *Input
		isValid   bool
	}{
		"action":            {signAt(0), true},
		"expired":           {signAt(-certificate.RequestWindow - time.Second), false},
		"future":            {signAt(certificate.RequestWindow + time.Minute), false},
		"forged":            {func(h *harness) *Input { return forgeInput(h.sign("ann", openGate)) }, false},
		"unknown principal": {func(h *harness) *Input { return h.sign("nobody", openGate) }, false},
		"ordered": {func(h *harness) *Input {
			input := h.sign("ann", openGate)
			h.commit(blockInterval, input)
			return input
		}, false},
		"rejoin":                {func(h *harness) *Input { return h.newRejoin(1, 1) }, true},
		"evidence":              {func(h *harness) *Input { return NewEvidenceInput(h.newEvidence(1, 1)) }, true},
		"use without its proof": {func(h *harness) *Input { use, _ := useOldApproval(h); return use }, false},
		"use with its proof":    {func(h *harness) *Input { return h.attachProof(useOldApproval(h)) }, true},
		"use with a padded proof": {func(h *harness) *Input {
			use, approval := useOldApproval(h)
			padded := *h.chain.Prove(approval.index)
			padded.Transitions = slices.Repeat([]certificate.Transition{{CertifiedHeader: padded.CertifiedHeader, Next: h.chain.NewMembership(1, 4)}}, 2)
			return require.Value(use.WithProof(padded.Encode()))
		}, false},
		"use with an unneeded proof": {func(h *harness) *Input {
			approval := h.submit("ann", openGate, permitted)
			return h.attachProof(h.signCitation(approval), approval)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			input := test.makeInput(h)
			checked, cost := h.leader.CheckOverdue(parseSource(input)[0])
			require.Equal(t, "the input passes CheckOverdue", checked != nil, test.isValid)
			height := uint64(1)
			if IsCostlyOverdue(cost) {
				height = CostlyOverdueInterval
			}
			built, keys := h.commitDraft(h.makeOverdueDraft(height, input))
			require.Equal(t, "the input is ordered", keys[input.Key()], test.isValid)
			require.Equal(t, "the block's cost", built.Layer.Cost(), cost)
		})
	}
}

// A block with that request would be valid under these rules, and its denial would use up the ID.
func TestOverdueInputOfARevokedKeyIsLeftOutUnderRules3(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules3, changeKeys(certificate.ChangeRevoke, "ann", "ann"))
	_, keys := h.commitDraft(h.makeOverdueDraft(1, h.sign("ann", openGate)))
	require.Equal(t, "the number of ordered inputs", len(keys), 0)
}

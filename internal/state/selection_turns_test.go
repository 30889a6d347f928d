package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// signCostlyFloods returns count requests of each flood. They are cheaper than those of signLargeAction, and so go first outside a turn.
func (h *harness) signCostlyFloods(count int) (inputs []*Input) {
	for index := range floodCount {
		inputs = append(inputs, h.signActions(getUserName(index), count, 20_000)...)
	}
	return inputs
}

func (h *harness) signLargeAction() *Input {
	return h.signActions(getUserName(floodCount), 1, 30_000)[0]
}

// Each request follows the commit of the previous one, so its principal has had the latest turn.
func TestLargeInputGetsATurnBesideFloods(t *testing.T) {
	const maxBlockCount = (floodCount + 1) * largeTurnInterval
	h := newSelectionHarness(t, floodCount+1)
	floods := parseSource(h.signCostlyFloods(5 * maxBlockCount)...)
	for round := range 5 {
		large, isOrdered := h.signLargeAction(), false
		source := parseSource(large)
		for i := 0; i < maxBlockCount && !isOrdered; i++ {
			built, _ := h.commitDraft(h.makeDraft(floods, source))
			require.Equal(t, "HasBacklog", built.HasBacklog, true)
			isOrdered = built.Layer.Ordered()[0].Key == large.Key()
		}
		require.Equal(t, fmt.Sprintf("request %d is ordered within %d blocks", round, maxBlockCount), isOrdered, true)
		require.Equal(t, "the height modulo largeTurnInterval", h.chain.Tip.Height%largeTurnInterval, 0)
	}
}

// The leader has built the blocks, the voter has executed them, and the restored machine has replayed only those after a snapshot.
func TestTurnsFollowFromTheLogAlone(t *testing.T) {
	h := newSelectionHarness(t, floodCount+1)
	floods := h.signCostlyFloods(2)
	for _, input := range floods[:floodCount] {
		h.commit(blockInterval, input)
	}
	h.commit(snapshotPeriod)
	h.commit(snapshotPeriod, h.signActions(getUserName(0), 1, 0)...)
	for range 2 * largeTurnInterval {
		floods = h.signCostlyFloods(1)
		draft := func() *Draft { return h.makeDraft(parseSource(floods...)) }
		var blocks [][][]byte
		for _, machine := range []*Machine{h.voter, h.restore()} {
			require.Equal(t, "the ages", fmt.Sprint(machine.Directory().turnHistory.getAges()), fmt.Sprint(h.leader.Directory().turnHistory.getAges()))
			built, _ := buildDraft(machine, nil, draft())
			blocks = append(blocks, built.Entries)
		}
		expected, _ := h.commitDraft(draft())
		for _, entries := range blocks {
			require.Equal(t, "the blocks are equal", slices.EqualFunc(entries, expected.Entries, bytes.Equal), true)
		}
	}
	require.Equal(t, "the history has several principals", len(h.leader.Directory().turnHistory.getAges()) > 1, true)
}

// A Byzantine origin replays requests that their principal has signed by mistake. Their IDs are earlier than that of its next request.
func TestRefusedRequestsUseNoTurnOfTheirPrincipal(t *testing.T) {
	tooCostly := setPolicy("permit (principal, action, resource) when {" + strings.Repeat("(", 60) + "context" + strings.Repeat(" has a.b)", 60) + "};")
	for name, request := range map[string]certificate.Request{
		"fleet with a non-canonical name": newFleet("open", append(listUnits(100), "rtu/../1")...),
		"too costly proposal":             newGovernanceRequest(tooCostly),
	} {
		t.Run(name, func(t *testing.T) {
			h := newSelectionHarness(t, floodCount)
			refused := []*Input{h.sign("admin-0", request), h.sign("admin-0", request)}
			_, err := h.leader.Check(refused[0], h.now())
			require.Equal(t, "an honest origin refuses the request", err != nil, true)
			h.commitDraft(h.makeDraft())
			later := h.sign("admin-0", openGate)
			_, keys := h.commitDraft(h.makeDraft(parseSource(refused...), parseSource(append(h.signFloods(40), later)...)))
			require.Equal(t, "the later request is ordered", keys[later.Key()], true)
		})
	}
}

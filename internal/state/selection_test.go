package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func getUserName(index int) string { return fmt.Sprint("user-", index) }

// newSelectionHarness permits every action to userCount principals.
func newSelectionHarness(t testing.TB, userCount int) *harness {
	changes := certificate.ChangeSet{setPolicy(`@id("all") permit (principal, action, resource);`)}
	for index := range userCount {
		changes = append(changes, putPrincipal(getUserName(index)))
	}
	return newHarness(t, changes...)
}

func (h *harness) signActions(name string, count, paddingSize int) (inputs []*Input) {
	for range count {
		inputs = append(inputs, h.sign(name, newContextAction("open", "gate/1", map[string]any{"padding": strings.Repeat("x", paddingSize)})))
	}
	return inputs
}

func (h *harness) signFloods(count int) (inputs []*Input) {
	for index := range floodCount {
		inputs = append(inputs, h.signActions(getUserName(index), count, 0)...)
	}
	return inputs
}

// parseSource returns inputs as a member gets them, with nothing verified.
func parseSource(inputs ...*Input) Source {
	encoded := make([][]byte, len(inputs))
	for i, input := range inputs {
		encoded[i] = input.Bytes()
	}
	candidates, _ := ParseCandidates(encoded)
	return Source{candidates}
}

func forgeInput(input *Input) *Input {
	request := *input.Request()
	request.Signature[0] ^= 1
	return require.Value(NewRequestInput(request.Encode()))
}

// buildDraft also returns the number of inputs that had to be verified first.
func buildDraft(machine *Machine, parent *Layer, draft *Draft) (built *BuiltBlock, verifiedCount int) {
	for {
		selection := machine.Select(parent, draft)
		if selection.Required.IsEmpty() {
			return require.Value(machine.BuildSelection(selection)), verifiedCount
		}
		verifiedCount += len(slices.Concat(selection.Required.Groups...))
		machine.Verify(&selection.Required)
	}
}

func (h *harness) makeDraft(sources ...Source) *Draft {
	return &Draft{Height: h.chain.Tip.Height + 1, Block: h.getNextContext(blockInterval), Sources: sources}
}

// commitDraft has the harness's other machines execute and replay the block, so it must be valid by the log's own rules.
func (h *harness) commitDraft(draft *Draft) (built *BuiltBlock, keys map[certificate.RequestKey]bool) {
	built, _ = buildDraft(h.leader, nil, draft)
	keys = map[certificate.RequestKey]bool{}
	for _, ordered := range built.Layer.Ordered() {
		keys[ordered.Key] = true
	}
	h.voter.Commit(require.Value(h.voter.Execute(nil, draft.Block, h.voter.Preverify(built.Entries))))
	h.leader.Commit(built.Layer)
	h.appendBlock(built.Layer, built.Entries)
	return built, keys
}

func TestFloodsNeitherDelayOtherPrincipalsNorFillABlock(t *testing.T) {
	h := newSelectionHarness(t, floodCount+1)
	floods := h.signFloods(200)
	honest := h.signActions(getUserName(floodCount), baseCharge, 0)
	built, keys := h.commitDraft(h.makeDraft(parseSource(slices.Concat(floods[:1000], honest)...), parseSource(floods[1000:]...)))
	if slices.ContainsFunc(honest, func(input *Input) bool { return !keys[input.Key()] }) {
		t.Error("the block lacks a request of the principal within baseCharge")
	}
	require.Equal(t, "the block's cost", built.Layer.Cost(), (floodCount+2)*baseCharge)
	require.Equal(t, "HasBacklog", built.HasBacklog, true)
	require.Equal(t, "IsFull", built.IsFull, false)
}

func TestManyPrincipalsFillABlockWithUrgentAndOldRequestsFirst(t *testing.T) {
	const userCount = MaxBlockCost + 10
	h := newSelectionHarness(t, userCount)
	var inputs []*Input
	for index := range userCount {
		inputs = append(inputs, h.signActions(getUserName(index), 1, 0)...)
	}
	upload := h.sign("admin-0", certificate.Request{Kind: certificate.RequestUpload, Payload: []byte{1}})
	built, keys := h.commitDraft(h.makeDraft(parseSource(inputs[500:]...), parseSource(append(inputs[:500:500], upload)...)))
	require.Equal(t, "IsFull and HasBacklog", built.IsFull && built.HasBacklog, true)
	require.Equal(t, "the reserved request is ordered", keys[upload.Key()], true)
	require.Equal(t, "the oldest request is ordered", keys[inputs[0].Key()], true)
	require.Equal(t, "the newest request is ordered", keys[inputs[userCount-1].Key()], false)
}

// In an incident, about as many principals as there are floods can each have a request for a fleet waiting.
func TestCostlyFirstInputsGoBeforeTheExcessOfFloods(t *testing.T) {
	h := newSelectionHarness(t, 2*floodCount)
	var costly []*Input
	for index := range floodCount {
		costly = append(costly, h.signActions(getUserName(floodCount+index), 1, 30_000)...)
	}
	draft := h.makeDraft(parseSource(h.signFloods(200)...), parseSource(costly...))
	draft.Height = largeTurnInterval + 1
	_, keys := h.commitDraft(draft)
	if orderedCount := len(slices.DeleteFunc(costly, func(input *Input) bool { return !keys[input.Key()] })); orderedCount < 4 {
		t.Errorf("the block has %d of the costly requests, expected at least 4", orderedCount)
	}
}

// A forgery has the key of the victim's request, and others have the names of many principals.
func TestForgeriesTakeNoTurnAndCostBoundedVerification(t *testing.T) {
	const userCount = 300
	h := newSelectionHarness(t, userCount)
	var forged []*Input
	for index := range userCount {
		for _, input := range h.signActions(getUserName(index), 10, 0) {
			forged = append(forged, forgeInput(input))
		}
	}
	genuine := h.signActions(getUserName(0), 1, 0)[0]
	sources := []Source{parseSource(append(forged, forgeInput(genuine))...), parseSource(forgeInput(genuine)), parseSource(genuine)}
	built, verifiedCount := buildDraft(h.leader, nil, h.makeDraft(sources...))
	if verifiedCount > MaxBlockCost+2 || built.HasBacklog {
		t.Errorf("the block needed %d verifications with HasBacklog %t, expected those of one block and no backlog", verifiedCount, built.HasBacklog)
	}
	if len(built.Entries) != 1 || !bytes.Contains(built.Entries[0], genuine.Bytes()) {
		t.Fatalf("the block has %d entries, expected only the genuine request", len(built.Entries))
	}
	_, verifiedCount = buildDraft(h.leader, nil, h.makeDraft(sources...))
	require.Equal(t, "the verifications for a second block", verifiedCount, 0)
}

func TestReplaysAndASuspendedKeyUseNoTurnOfTheirPrincipal(t *testing.T) {
	h := newSelectionHarness(t, 0)
	h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "ann", "ann-2")), permitted)
	replayed := h.signActions("ann", 200, 0)
	h.commit(blockInterval, replayed...)
	for range 200 {
		replayed = append(replayed, h.signWith(deriveSigner("ann-2"), "ann", newAction("open", "gate/1")))
	}
	next := h.signActions("ann", 1, 0)[0]
	built, keys := h.commitDraft(h.makeDraft(parseSource(replayed...), parseSource(next)))
	if !keys[next.Key()] || len(keys) != 1 || built.HasBacklog {
		t.Errorf("the block orders %d inputs with HasBacklog %t, expected only the new request", len(keys), built.HasBacklog)
	}
}

// A batch stays in the cuts after its block, and may outlive that block.
func TestOrderedBatchIsSkippedOnlyOnTheChainThatOrdersIt(t *testing.T) {
	h := newSelectionHarness(t, 0)
	source := parseSource(h.signActions("ann", 3, 0)...)
	buildChild := func(parent *Layer, offset int) *BuiltBlock {
		draft := h.makeDraft(source)
		draft.Block.Time += certificate.Timestamp(offset)
		if parent != nil {
			draft.Block.FirstIndex = parent.directory.logSize
		}
		built, _ := buildDraft(h.leader, parent, draft)
		return built
	}
	first := buildChild(nil, 0)
	second := buildChild(first.Layer, 1)
	require.Equal(t, "the entries of the first block and its child", [2]int{len(first.Entries), len(second.Entries)}, [2]int{3, 0})
	require.Equal(t, "the batch is skipped on that chain", source[0].isOrderedUpTo(second.Layer), true)
	require.Equal(t, "the entries of a sibling of the first block", len(buildChild(nil, 2).Entries), 3)
	h.leader.Commit(first.Layer)
	require.Equal(t, "the entries after the commit", len(buildChild(second.Layer, 3).Entries), 0)
}

func TestDraftDefersRejoinsAndRedemptions(t *testing.T) {
	h := newSelectionHarness(t, 0)
	approval := h.submit("ann", newAction("open", "gate/1"), permitted)
	draft := h.makeDraft(parseSource(h.newRejoin(1, 1), h.sign("ann", h.newUse(certificate.RequestRedeem, approval))))
	draft.DefersRejoins, draft.DefersRedemptions = true, true
	selection := h.leader.Select(nil, draft)
	if len(selection.queues) != 0 || !selection.HasDeferredRejoin || !selection.HasDeferredRedemption {
		t.Fatalf("the selection is %+v, expected two deferred inputs and no other", selection)
	}
	draft.DefersRejoins, draft.DefersRedemptions = false, false
	built, _ := h.commitDraft(draft)
	require.Equal(t, "HasRejoin and HasRedemption", built.Layer.HasRejoin() && built.Layer.HasRedemption(), true)
}

// One member keeps its candidates, verifies ahead and commits each block. The other parses them anew and commits none.
func TestBlockDependsOnlyOnItsParentAndDraft(t *testing.T) {
	const userCount = 40
	h := newSelectionHarness(t, userCount)
	random := rand.New(rand.NewPCG(1, 2))
	batches := make([][]*Input, 6)
	for range 3000 {
		index := random.IntN(1 + random.IntN(userCount))
		input := h.signActions(getUserName(index), 1, []int{0, 0, 0, 0, 900, 9000}[random.IntN(6)])[0]
		for range 1 + random.IntN(2) {
			origin := random.IntN(len(batches))
			if origin < 2 && random.IntN(100) == 0 {
				batches[origin] = append(batches[origin], forgeInput(input))
			} else {
				batches[origin] = append(batches[origin], input)
			}
		}
	}
	parseSources := func() (sources []Source) {
		for _, batch := range batches {
			sources = append(sources, parseSource(batch...))
		}
		return sources
	}
	kept, lagging := parseSources(), h.newMachine()
	var parent *Layer
	for range 12 {
		expected, _ := buildDraft(lagging, parent, h.makeDraft(parseSources()...))
		draft := h.makeDraft(kept...)
		h.leader.Verify(&h.leader.Select(nil, draft).Next)
		built, keys := h.commitDraft(draft)
		if len(keys) == 0 || !slices.EqualFunc(built.Entries, expected.Entries, bytes.Equal) {
			t.Fatalf("at height %d the members built blocks of %d and %d entries that differ or are empty", draft.Height, len(built.Entries), len(expected.Entries))
		}
		parent = expected.Layer
	}
}

func TestBuildSelectionRefusesABlockThatCannotFollowItsParent(t *testing.T) {
	h := newSelectionHarness(t, 0)
	draft := h.makeDraft()
	draft.Block.Time = h.now()
	if _, err := h.leader.BuildSelection(h.leader.Select(nil, draft)); err == nil {
		t.Error("BuildSelection accepted a time that does not increase")
	}
}

// makeUnknownSources returns what ten Byzantine origins can list: full manifests in which every request names another principal.
func makeUnknownSources(h *harness) (sources []Source) {
	const batchCount = 6
	request := *h.signActions(getUserName(0), 1, 0)[0].Request()
	for origin := range floodCount {
		var source Source
		for batch := range batchCount {
			inputs := make([]*Input, MaxBlockCost)
			for i := range inputs {
				request.Principal = fmt.Sprint("nobody-", origin, "-", batch, "-", i)
				inputs[i] = require.Value(NewRequestInput(request.Encode()))
			}
			source = append(source, parseSource(inputs...)...)
		}
		sources = append(sources, source)
	}
	return sources
}

func BenchmarkSelectionBesideUnknownPrincipals(b *testing.B) {
	h := newSelectionHarness(b, 1)
	draft := h.makeDraft(makeUnknownSources(h)...)
	buildDraft(h.leader, nil, draft)
	for b.Loop() {
		buildDraft(h.leader, nil, draft)
	}
}

func TestInventedPrincipalsCostABlockBoundedWork(t *testing.T) {
	h := newSelectionHarness(t, 1)
	genuine := h.signActions(getUserName(0), 1, 0)[0]
	draft := h.makeDraft(append(makeUnknownSources(h), parseSource(genuine))...)
	if built, _ := buildDraft(h.leader, nil, draft); len(built.Entries) != 1 || built.HasBacklog {
		t.Fatalf("the block has %d entries with HasBacklog %t, expected only the genuine request", len(built.Entries), built.HasBacklog)
	}
	// Each run that a selection opens needs a queue.
	if count := testing.AllocsPerRun(1, func() { h.leader.Select(nil, draft) }); count > 5*sharedRunCount {
		t.Errorf("a selection beside 61,440 invented principals made %.0f allocations, expected at most %d", count, 5*sharedRunCount)
	}
}

func TestRunsBeyondASourcesLimitAreABacklogAndDelayNoReservedRequest(t *testing.T) {
	const userCount = minSourceRunCount + 10
	h := newSelectionHarness(t, userCount)
	var inputs []*Input
	for index := range userCount {
		inputs = append(inputs, h.signActions(getUserName(index), 1, 0)...)
	}
	upload := h.sign("admin-0", certificate.Request{Kind: certificate.RequestUpload, Payload: []byte{1}})
	sources := append(make([]Source, sharedRunCount/minSourceRunCount), slices.Concat(parseSource(inputs...), parseSource(upload)))
	built, keys := h.commitDraft(h.makeDraft(sources...))
	if len(keys) != minSourceRunCount+1 || !keys[upload.Key()] || !built.HasBacklog {
		t.Errorf("the first block has %d inputs with HasBacklog %t, expected %d with the upload, and a backlog", len(keys), built.HasBacklog, minSourceRunCount+1)
	}
	built, keys = h.commitDraft(h.makeDraft(sources...))
	if len(keys) != 10 || built.HasBacklog {
		t.Errorf("the second block has %d inputs with HasBacklog %t, expected the other 10", len(keys), built.HasBacklog)
	}
}

func TestStaleCitationDropsNoOtherInputOfItsSource(t *testing.T) {
	h := newHarness(t)
	entry := require.Value(certificate.ParseEntry(h.chain.Entries[h.submit("ann", openGate, permitted).index]))
	citation := certificate.Citation{Index: 1 << 40, Entry: entry.Encode()}
	stale := h.sign("device", certificate.Request{Kind: certificate.RequestRedeem, Target: entry.Request.AsTarget(), Certificate: citation.Encode()})
	others := []*Input{h.sign("ann", openGate), h.sign("ann", openGate)}
	if _, keys := h.commitDraft(h.makeDraft(parseSource(append(others, stale)...))); len(keys) != len(others) || keys[stale.Key()] {
		t.Errorf("the block has %d inputs, expected the %d beside the stale citation", len(keys), len(others))
	}
}

func TestBusyPrincipalGetsItsRateBesideFloodsInSlowBlocks(t *testing.T) {
	for interval, expectedCount := range map[time.Duration]int{120 * time.Millisecond: MinPrincipalRate * 120 / 1000, time.Second: maxTimedCharge} {
		h := newSelectionHarness(t, floodCount+1)
		floods, busy := h.signFloods(100), h.signActions(getUserName(floodCount), 100, 0)
		draft := h.makeDraft(parseSource(floods...), parseSource(busy...))
		draft.Block.Time = h.chain.Tip.Time.Add(interval)
		built, keys := h.commitDraft(draft)
		orderedCount := len(slices.DeleteFunc(busy, func(input *Input) bool { return !keys[input.Key()] }))
		require.Equal(t, fmt.Sprint("its requests in a block after ", interval), orderedCount, expectedCount)
		require.Equal(t, "IsFull", built.IsFull, false)
	}
}

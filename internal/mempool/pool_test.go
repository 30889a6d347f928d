package mempool

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	inlineTimeout = 80 * time.Millisecond
	// These are values of Submit's inlineRate.
	allowsInline, forbidsInline = 4000, 0
)

// harness is a Pool with its Host.
type harness struct {
	*Pool
	t           *testing.T
	council     *statetest.Council
	now         time.Duration
	councilTime certificate.Timestamp
	height      uint64
	refusals    []error
}

func newHarness(t *testing.T) *harness {
	t.Parallel()
	h := &harness{t: t, council: statetest.New(t, 4, 201, certificate.LatestRules), now: time.Second, councilTime: chaintest.GenesisTime + 1}
	h.Pool = New(h.council.NewMachine(), h)
	return h
}

func (h *harness) ReadOrderingClocks() (time.Duration, certificate.Timestamp) {
	return h.now, h.councilTime
}

func (h *harness) Refuse(_ *state.Input, err error)    { h.refusals = append(h.refusals, err) }
func (*harness) ObserveEvidence(*certificate.Evidence) {}
func (*harness) ObserveWait(bool, time.Duration)       {}

func (h *harness) newRequest(spec statetest.RequestSpec) *state.Input {
	spec.Time = h.councilTime
	return h.council.NewRequest(spec)
}

func (h *harness) submitMany(count int, spec statetest.RequestSpec, inlineRate float64) (inputs []*state.Input) {
	h.t.Helper()
	for range count {
		inputs = append(inputs, h.newRequest(spec))
		require.NoError(h.t, h.Submit(inputs[len(inputs)-1], inlineRate))
	}
	return inputs
}

// takeBatch returns the inputs of the next batch, which the next cut names.
func (h *harness) takeBatch() wire.Inputs {
	batch := h.TakeBatch(inlineTimeout/2, func(inputs wire.Inputs) *wire.Batch { return wire.NewBatch(wire.ViewID{}, 0, inputs) })
	if batch == nil {
		return nil
	}
	h.MarkNamed([]wire.BatchID{batch.GetID()}, h.height+1)
	return batch.Inputs
}

func listOrdered(inputs []*state.Input) (ordered []state.Ordered) {
	for _, input := range inputs {
		ordered = append(ordered, state.Ordered{Key: input.Key(), Principal: input.Principal(), Size: len(input.Bytes())})
	}
	return ordered
}

func (h *harness) commit(inputs ...*state.Input) {
	h.height++
	h.MarkBuilt(listOrdered(inputs), h.height)
	h.MarkCommitted(listOrdered(inputs), h.height)
}

func holdsInput(inputs wire.Inputs, input *state.Input) bool {
	return slices.ContainsFunc(inputs, func(encoded []byte) bool { return slices.Equal(encoded, input.Bytes()) })
}

func TestInputGoesInlineOnceAndIsBatchedUnlessABlockOrdersIt(t *testing.T) {
	h := newHarness(t)
	inputs := h.submitMany(2, statetest.RequestSpec{}, allowsInline)
	require.Equal(t, "the inline inputs", len(h.TakeInline()), 2)
	require.Equal(t, "the inline inputs of a second call", len(h.TakeInline()), 0)
	h.MarkBuilt(listOrdered(inputs[:1]), 1)
	h.ExpireInline(inlineTimeout)
	require.Equal(t, "the batched inputs before the timeout", len(h.takeBatch()), 0)
	h.now += inlineTimeout
	h.ExpireInline(inlineTimeout)
	if batch := h.takeBatch(); len(batch) != 1 || !holdsInput(batch, inputs[1]) {
		t.Fatalf("the batch has %d inputs, expected only the one that no block orders", len(batch))
	}

	require.Equal(t, "the inputs for a new leader", len(h.StartView(false)), 2)
	require.Equal(t, "the inputs for a third leader", len(h.StartView(false)), 0)
	require.Equal(t, "the newly batched inputs once the block is orphaned", len(h.takeBatch()), 1)
	require.Equal(t, "the batches that the new view must name", len(h.ListBatches()), 2)
	h.commit(inputs...)
	require.Equal(t, "the inputs and batches after the commit", h.Len()+len(h.ListBatches())+h.size+h.unbuiltInlineSize, 0)
}

func TestBatchTakesAlongTheInlineInputsThatAreNearlyLate(t *testing.T) {
	h := newHarness(t)
	h.submitMany(1, statetest.RequestSpec{}, allowsInline)
	h.TakeInline()
	h.now += inlineTimeout / 2
	require.Equal(t, "the batched inputs while no other waits", len(h.takeBatch()), 0)
	h.submitMany(1, statetest.RequestSpec{PrincipalIndex: 1}, forbidsInline)
	require.Equal(t, "the batched inputs beside another", len(h.takeBatch()), 2)
}

func TestPrincipalWithABacklogLeavesTheInlineRoomToOthers(t *testing.T) {
	h := newHarness(t)
	flood := h.submitMany(wire.MaxInlineSize+baseSize+1, statetest.RequestSpec{}, allowsInline)
	require.Equal(t, "the inline inputs", len(h.TakeInline()), wire.MaxInlineSize)
	h.commit(flood[:wire.MaxInlineSize]...)
	h.submitMany(1, statetest.RequestSpec{}, allowsInline)
	other := h.submitMany(1, statetest.RequestSpec{PrincipalIndex: 1}, allowsInline)[0]
	if inline := h.TakeInline(); len(inline) != 1 || !holdsInput(inline, other) {
		t.Errorf("%d inputs go inline, expected only that of the other principal", len(inline))
	}
}

func TestFloodsLeaveRoomInTheManifest(t *testing.T) {
	h := newHarness(t)
	for index := range 10 {
		h.submitMany(50, statetest.RequestSpec{PrincipalIndex: index, PaddingSize: 6000}, forbidsInline)
		h.principals[fmt.Sprint("eng-", index)].committedHere.rate = 10_000
	}
	for h.takeBatch() != nil {
	}
	require.Equal(t, "HasQueue", h.HasQueue(), true)
	other := h.submitMany(1, statetest.RequestSpec{PrincipalIndex: 10}, forbidsInline)[0]
	urgent := h.submitMany(1, statetest.RequestSpec{IsUrgent: true}, forbidsInline)[0]
	if batch := h.takeBatch(); len(batch) != 2 || !holdsInput(batch[:1], urgent) || !holdsInput(batch, other) {
		t.Errorf("the batch has %d inputs, expected the flooding principal's urgent one and then the other principal's", len(batch))
	}
}

func TestOldestBatchMakesRoomOnceItHasHadABlock(t *testing.T) {
	h := newHarness(t)
	var inputs []*state.Input
	for range wire.MaxBatchCount + 1 {
		h.now++
		inputs = append(inputs, h.submitMany(1, statetest.RequestSpec{}, forbidsInline)...)
		h.takeBatch()
	}
	require.Equal(t, "HasQueue before a commit", h.HasQueue(), true)
	h.commit()
	if batch := h.takeBatch(); len(batch) != 2 || !holdsInput(batch[:1], inputs[0]) || len(h.ListBatches()) != wire.MaxBatchCount {
		t.Errorf("the batch has %d inputs, expected the oldest batch's and the new one", len(batch))
	}
}

func TestBurstFillsBatchesUntilBlocksPassOverIt(t *testing.T) {
	h := newHarness(t)
	inputs := h.submitMany(2*wire.MaxBatchSize+1, statetest.RequestSpec{}, forbidsInline)
	require.Equal(t, "the first batch of a lone principal", len(h.takeBatch()), wire.MaxBatchSize)
	h.now += time.Minute
	require.Equal(t, "the batch after a stall", len(h.takeBatch()), wire.MaxBatchSize)
	for range overdueBlockCount {
		h.commit()
	}
	other := h.submitMany(1, statetest.RequestSpec{PrincipalIndex: 1}, forbidsInline)[0]
	if batch := h.takeBatch(); len(batch) != 1 || !holdsInput(batch, other) {
		t.Errorf("the batch has %d inputs, expected only that of the other principal", len(batch))
	}
	h.commit(inputs[:2*wire.MaxBatchSize]...)
	require.Equal(t, "the batch once the blocks have caught up", len(h.takeBatch()), 1)
	require.Equal(t, "the refusals", len(h.refusals), 0)
}

func TestTenFloodsStartWithSmallWindows(t *testing.T) {
	h := newHarness(t)
	for index := range 10 {
		h.submitMany(4*baseSize, statetest.RequestSpec{PrincipalIndex: index}, forbidsInline)
	}
	require.Equal(t, "the batch", len(h.takeBatch()), 10*baseSize)
}

func TestFullBlocksLimitTheBatchesAndThenThePool(t *testing.T) {
	h := newHarness(t)
	h.MarkFull()
	for index := range 5 * minWindow {
		h.submitMany(1, statetest.RequestSpec{PrincipalIndex: index % 200}, forbidsInline)
	}
	require.Equal(t, "the batch", len(h.takeBatch()), minWindow)
	h.commit()
	require.Equal(t, "the early refusals", len(h.refusals), 0)
	h.now += windowTime
	h.commit()
	require.Equal(t, "the inputs that remain", h.Len(), 4*minWindow)
	require.Equal(t, "the result of a further request", h.Submit(h.newRequest(statetest.RequestSpec{PrincipalIndex: 200}), allowsInline), ErrOverloaded)
	h.submitMany(1, statetest.RequestSpec{IsUrgent: true}, allowsInline)
	h.now += throttleDuration
	h.submitMany(1, statetest.RequestSpec{PrincipalIndex: 200}, allowsInline)
}

func TestFloodsInAStallLeaveMemoryForOthers(t *testing.T) {
	h := newHarness(t)
	for index := range 10 {
		for h.Submit(h.newRequest(statetest.RequestSpec{PrincipalIndex: index, PaddingSize: 30_000}), forbidsInline) == nil {
		}
	}
	if h.size > maxPoolSize*6/10 {
		t.Fatalf("the floods hold %d units, expected at most 60%% of %d", h.size, maxPoolSize)
	}
	h.submitMany(maxPrincipalSize, statetest.RequestSpec{PrincipalIndex: 10}, forbidsInline)
}

func TestInputThatTheStateNoLongerAllowsIsRefused(t *testing.T) {
	for name, notice := range map[string]func(*harness){
		"after its block": func(h *harness) { h.commit() },
		"after a seal":    func(h *harness) { h.StartView(true) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.submitMany(1, statetest.RequestSpec{}, forbidsInline)
			h.takeBatch()
			h.councilTime = h.councilTime.Add(2 * certificate.RequestWindow)
			notice(h)
			if len(h.refusals) != 1 || !errors.Is(h.refusals[0], state.ErrExpired) || h.Len() != 0 {
				t.Errorf("the refusals are %v, expected one for the expiry", h.refusals)
			}
		})
	}
}

package mempool

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

func TestAccountingHoldsAfterRandomOperations(t *testing.T) {
	for seed := range 20 {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			h, random := newHarness(t), rand.New(rand.NewPCG(uint64(seed), 0))
			var inputs []*state.Input
			for range 200 {
				inputs = append(inputs, h.newRequest(statetest.RequestSpec{
					PrincipalIndex: random.IntN(1 + seed), PaddingSize: 28_000 >> random.IntN(8), IsUrgent: random.IntN(4) == 0,
				}))
			}
			pickInputs := func() []*state.Input { return inputs[random.IntN(len(inputs)-20):][:1+random.IntN(20)] }
			submitInputs := func() {
				for _, input := range pickInputs() {
					_ = h.Submit(input, float64(random.IntN(2)*allowsInline)) // a refusal must leave no trace either
				}
			}
			operations := []func(){
				submitInputs, submitInputs, submitInputs, h.MarkFull, h.DropIdlePrincipals,
				func() { h.TakeInline() },
				func() { h.ExpireInline(inlineTimeout) },
				func() { h.takeBatch() },
				func() { h.MarkBuilt(listOrdered(pickInputs()), h.height+1) },
				func() { h.commit(pickInputs()...) },
				func() { h.commit() },
				func() { h.MarkCongested(time.Second) },
				func() { h.StartView(random.IntN(2) == 0) },
				func() { h.now += time.Duration(random.IntN(5)) * inlineTimeout },
			}
			for range 1000 {
				operations[random.IntN(len(operations))]()
				h.requireConsistentSums()
			}
			h.commit(inputs...)
			h.requireConsistentSums()
			require.Equal(t, "the inputs and batches after the last commit", h.Len()+len(h.ListBatches()), 0)
		})
	}
}

// principalSums is the fields of a principal that follow from its items.
type principalSums struct{ size, inlineSize, batchedSize, overdueSize, charge, reservedCharge int }

func addIf(sum *int, value int, condition bool) {
	if condition {
		*sum += value
	}
}

// requireConsistentSums compares the pool's sums with its items.
func (h *harness) requireConsistentSums() {
	h.t.Helper()
	var size, unbuiltInlineSize, lightTotal int
	sumsByPrincipal, liveCounts := map[*principal]principalSums{}, map[*batch]int{}
	for held := range h.iterateItems {
		require.Equal(h.t, "the principal of an item", held.principal, h.principals[held.input.Author()])
		sums := sumsByPrincipal[held.principal]
		sums.size += held.size
		sums.charge += held.charge
		addIf(&sums.inlineSize, held.size, held.isInline)
		addIf(&sums.batchedSize, held.size, held.batch != nil)
		addIf(&sums.overdueSize, held.size, held.isOverdue)
		addIf(&sums.reservedCharge, held.charge, held.isReserved)
		addIf(&unbuiltInlineSize, held.size, held.isInline && !held.isBuilt)
		sumsByPrincipal[held.principal] = sums
		size += held.size
		liveCounts[held.batch]++
	}
	for _, author := range h.principals {
		actual := principalSums{author.size, author.inlineSize, author.batchedSize, author.overdueSize, author.charge, author.reservedCharge}
		require.Equal(h.t, "the sums of a principal", actual, sumsByPrincipal[author])
		lightTotal += min(author.batchedSize, lightSize)
	}
	for _, live := range h.batches {
		require.Equal(h.t, "liveCount", live.liveCount, liveCounts[live])
	}
	require.Equal(h.t, "the item count", h.order.Len(), h.Len())
	require.Equal(h.t, "size", h.size, size)
	require.Equal(h.t, "unbuiltInlineSize", h.unbuiltInlineSize, unbuiltInlineSize)
	require.Equal(h.t, "lightTotal", h.lightTotal, lightTotal)
}

package mempool

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

// singleInputBlock is a Block.
type singleInputBlock certificate.RequestKey

func (b singleInputBlock) Holds(key certificate.RequestKey) bool {
	return key == certificate.RequestKey(b)
}

func TestCopyOfABuiltInputIsSpreadOnlyIfItsBlockIsLost(t *testing.T) {
	for name, testCase := range map[string]struct {
		endBlock     func(*harness, *state.Input)
		batchedCount int
	}{
		"the block is committed":     {func(h *harness, input *state.Input) { h.commit(input) }, 0},
		"another block is committed": {func(h *harness, _ *state.Input) { h.commit() }, 1},
		"the view ends":              {func(h *harness, _ *state.Input) { h.StartView(false) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			input := h.newRequest(statetest.RequestSpec{})
			h.AddBlock(singleInputBlock(input.Key()), 2)
			require.NoError(t, h.Submit(input, allowsInline))
			h.commit()
			require.Equal(t, "the inputs sent before the block's end", len(h.TakeInline())+len(h.takeBatch()), 0)
			h.requireConsistentSums()
			testCase.endBlock(h, input)
			require.Equal(t, "the batched inputs", len(h.takeBatch()), testCase.batchedCount)
			require.Equal(t, "the held inputs", h.Len(), testCase.batchedCount)
			require.Equal(t, "the uncommitted blocks", len(h.uncommitted), 0)
			h.requireConsistentSums()
		})
	}
}

package mempool

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// No limit is a multiple of the inputs' cost.
func TestLastInputMayExceedTheLimitsButNotMaxBlockCost(t *testing.T) {
	const cost, paddingSize = 3, 2 * unitSize
	h := startLeader(t)
	for index := range principalCount {
		h.receiveAll(1, wire.ForwardToLeader, h.makeRequests(quota/cost, requestSpec{PrincipalIndex: index, PaddingSize: paddingSize})...)
	}
	for _, test := range [][3]int{{100, 1000, 34}, {1000, 100, 34}, {2 * state.MaxBlockCost, 2 * state.MaxBlockCost, state.MaxBlockCost / cost}} {
		selection := h.TakeBlock(BlockLimits{Cost: test[0], MaxCost: test[1], Interval: time.Second})
		require.Equal(t, "the input count and the cost", [2]int{len(selection.Inputs), selection.cost}, [2]int{test[2], test[2] * cost})
	}
}

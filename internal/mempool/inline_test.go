package mempool

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

// The rate is that of a leader that sends each cut to 20 members. It allows the honest load of 4,800 units a second.
func TestTenFloodsDoNotCloseTheInlinePathToAnIncident(t *testing.T) {
	const inlineRate = 5400
	for name, test := range map[string]struct{ lightCount, expectedInlineCount int }{"an incident": {480, 1}, "more than the rate": {560, 0}} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.measureRates(traffic{offeredCounts: []int{3, 3, 3, 3, 3, 3, 3, 3, 3, 3}, originCount: 20, lightCount: test.lightCount}, false)
			h.submitMany(1, statetest.RequestSpec{PrincipalIndex: heavyCount}, inlineRate)
			require.Equal(t, "the total rate exceeds inlineRate", h.shares.total.rate > inlineRate, true)
			require.Equal(t, "the inline inputs", len(h.TakeInline()), test.expectedInlineCount)
		})
	}
}

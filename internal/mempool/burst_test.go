package mempool

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The first burst of a flood arrives before its principal is known to be over its share.
func TestFirstBurstGetsNoMoreThanAKnownFlood(t *testing.T) {
	h := startHarness(t)
	burst := h.makeRequests(2*maxLocalCost/largeCost, requestSpec{PaddingSize: largePadding})
	require.Equal(t, "the admitted cost", h.submitAll(burst...)*largeCost, 3328)
}

func TestReserveOfPrincipalsWithinTheirSharesIsLimited(t *testing.T) {
	const principalCount = 40
	h, admittedCost := startHarness(t), 0
	for range 4 { // within one second's share
		for index := range principalCount {
			admittedCost += largeCost * h.submitAll(h.makeRequests(1, requestSpec{PrincipalIndex: index, PaddingSize: largePadding})...)
		}
	}
	require.Equal(t, "the admitted cost", admittedCost, maxLocalCost+reservedLocalCost+principalCount*baseLocalCost)
}

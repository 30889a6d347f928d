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

// The principal sends less than a second of its share, so only the refusal can mark it.
func TestShedPrincipalCountsAsOverItsShare(t *testing.T) {
	h := startHarness(t)
	h.commitFor(expiryWait * lateTimeout)
	h.submitAll(h.makeRequests(loneWindowCost/largeCost+1, requestSpec{PrincipalIndex: 1, PaddingSize: largePadding})...)
	inputs := h.makeRequests(quota, requestSpec{})
	h.submitAll(inputs...)
	h.commitFor(lateTimeout)
	h.serveQuota()
	author := h.getPrincipal(inputs[0].Principal())
	require.Equal(t, "isOverShare before the refusal", author.isOverShare, false)
	require.Equal(t, "the error", h.Submit(h.makeRequests(1, requestSpec{})[0]), ErrBacklog)
	h.updateFloods(h.now + overShareDuration - 1)
	require.Equal(t, "isOverShare within overShareDuration", author.isOverShare, true)
	h.updateFloods(h.now + overShareDuration)
	require.Equal(t, "isOverShare after overShareDuration", author.isOverShare, false)
}

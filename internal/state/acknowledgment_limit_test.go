package state

import (
	"errors"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestUseOfBreakGlassStaysListedBehindAnyNumberOfLaterOnes(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(acknowledgmentPolicy))
	request := markBreakGlass(newAction("push", "rtu/1"))
	h.submit("dee", request, certificate.ReasonBreakGlass)
	oldestIndex := h.leader.Directory().ListUnacknowledged(0)[0].Index
	for range unacknowledgedLimits[smallUses].principalCount / 64 {
		var inputs []*Input
		for range 64 {
			inputs = append(inputs, h.sign("dee", request))
		}
		h.commit(blockInterval, inputs...)
	}
	var err error
	if !slices.ContainsFunc(h.leader.Directory().ListUnacknowledged(0), func(use BreakGlassUse) bool { return use.Index == oldestIndex }) {
		err = errors.New("the oldest use is no longer listed")
	}
	require.ExpectFailure(t, "no longer listed", err)
}

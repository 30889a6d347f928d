package mempool

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

func TestOldestInputMayBeBuiltButMustBeOrderable(t *testing.T) {
	h := newHarness(t)
	first := h.submitMany(1, statetest.RequestSpec{}, allowsInline)[0]
	h.now, h.councilTime = h.now+time.Second, h.councilTime.Add(time.Minute)
	second := h.submitMany(1, statetest.RequestSpec{}, allowsInline)[0]
	require.Equal(t, "the input that has waited for 2 s", h.FindOldest(2*time.Second), nil)

	h.MarkBuilt(listOrdered([]*state.Input{first}), 1)
	require.Equal(t, "the input that has waited for 1 s", h.FindOldest(time.Second), first)

	h.now, h.councilTime = h.now+time.Second, h.councilTime.Add(certificate.RequestWindow-time.Second)
	require.Equal(t, "the oldest input after the expiry of the first", h.FindOldest(time.Second), second)
}

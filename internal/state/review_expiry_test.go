package state

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A block logs at most maxExpiryCount expiries, and those of ann come last.
func TestExpiredRequestsUseNoneOfTheirOwnersBudget(t *testing.T) {
	runUnderRules5And6(t, certificate.ChangeSet{setPolicy(periodPolicy)}, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
		for _, name := range []string{"bob", "ann"} {
			h.commit(time.Second, listNumbered(pendingBudgets[actionPool].principalCount, func(int) *Input { return h.sign(name, newAction("close", gate)) })...)
		}
		h.submit("ann", newAction("close", gate), certificate.ReasonCapacityExceeded)
		request := newAction("close", gate)
		request.ID = h.newID(day + time.Second)
		logged := h.commit(day+time.Second, h.sign("ann", request))
		h.requireReason(logged[len(logged)-1], choose(certificate.ReasonCapacityExceeded, reviewRequired))
	})
}

func TestDueExpiriesAreABacklog(t *testing.T) {
	h := newHarness(t, setPolicy(periodPolicy))
	h.commit(time.Second, listNumbered(maxExpiryCount+1, func(int) *Input { return h.sign("ann", newAction("close", gate)) })...)
	for _, expected := range []bool{true, false} {
		built, _ := h.commitDraft(&Draft{Height: h.chain.Tip.Height + 1, Block: h.getNextContext(day)})
		require.Equal(t, "HasBacklog", built.HasBacklog, expected)
	}
}

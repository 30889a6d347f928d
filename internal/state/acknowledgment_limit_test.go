package state

import (
	"errors"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// displaceUses commits a use of break-glass, and enough later ones to displace it and 64 more. It returns the first.
func (h *harness) displaceUses() *result {
	request := markBreakGlass(newAction("push", "rtu/1"))
	oldest := h.submit("dee", request, certificate.ReasonBreakGlass)
	for range unacknowledgedLimits[smallUses].principalCount/64 + 1 {
		var inputs []*Input
		for range 64 {
			inputs = append(inputs, h.sign("dee", request))
		}
		h.commit(blockInterval, inputs...)
	}
	return oldest
}

func TestDisplacedUsesOfBreakGlassStayCountedForTheirPeriod(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(acknowledgmentPolicy))
	oldest := h.displaceUses()
	h.restoreCurrent()
	listed := h.leader.Directory().ListDisplacedUses()
	require.Equal(t, "the number of principals", len(listed), 1)
	require.Equal(t, "the displaced uses", listed[0], DisplacedUses{"dee", 65, oldest.index, listed[0].LastIndex})
	require.Equal(t, "whether the range has them all", listed[0].LastIndex >= oldest.index+64, true)
	h.commit(certificate.AcknowledgmentPeriod)
	require.Equal(t, "the number of principals after the period", len(h.leader.Directory().ListDisplacedUses()), 0)
}

func TestEarlierRulesCountNoDisplacedUses(t *testing.T) {
	t.Parallel()
	h := newHarnessWithRules(t, certificate.Rules5, setPolicy(acknowledgmentPolicy))
	h.displaceUses()
	require.Equal(t, "the number of principals", len(h.leader.Directory().ListDisplacedUses()), 0)
}

func TestListingSaysThatEarlierRulesMayHaveDisplacedUses(t *testing.T) {
	t.Parallel()
	h := newHarnessWithRules(t, certificate.Rules5, setPolicy(acknowledgmentPolicy))
	oldest := h.displaceUses()
	h.switchToLatestRules()
	for _, expectedCount := range []uint64{0, 1} {
		listed := h.leader.Directory().ListDisplacedUses()
		require.Equal(t, "the number of principals", len(listed), 1)
		require.Equal(t, "the displaced uses", listed[0], DisplacedUses{"dee", expectedCount, 0, max(listed[0].LastIndex, oldest.index+64)})
		h.submit("dee", markBreakGlass(newAction("push", "rtu/1")), certificate.ReasonBreakGlass)
	}
	h.commit(certificate.AcknowledgmentPeriod)
	require.Equal(t, "the number of principals after the period", len(h.leader.Directory().ListDisplacedUses()), 0)
}

func TestUseOfBreakGlassCanBeAcknowledgedBehindAnyNumberOfLaterOnes(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(acknowledgmentPolicy))
	var err error
	if decided := h.commit(blockInterval, h.sign("boss", newAcknowledgment(h.displaceUses())))[0]; decided.Decision.Outcome != certificate.OutcomeAccepted {
		err = errors.New(decided.Decision.Reason.String())
	}
	require.ExpectFailure(t, "nothing_to_acknowledge", err)
}

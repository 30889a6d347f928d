package state

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRules5HasNoWaivers(t *testing.T) {
	t.Parallel()
	h := newHarnessWithRules(t, certificate.Rules5)
	for _, waiver := range []certificate.Change{newOverrideWaiver("critical"), {Kind: certificate.ChangeIgnoreProblems}} {
		h.submit("admin-0", newGovernanceRequest(newResourceChange("pump", `{}`), waiver), certificate.ReasonInvalidChange)
	}
}

func TestRules5CountsTheDelayFromAFutureID(t *testing.T) {
	t.Parallel()
	h := newHarnessWithRules(t, certificate.Rules5, setPolicy(`@max_delay("1m") permit (principal, action, resource);`))
	request := newDelayedAction("open", h.now().Add(5*time.Minute))
	request.ID = h.newID(270 * time.Second)
	h.submitInput(h.sign("ann", request), permitted)
}

func TestRules5LogsNoTimeLead(t *testing.T) {
	t.Parallel()
	directory := newHarnessWithRules(t, certificate.Rules5).leader.Directory()
	_, isDue := directory.FindDueTimeLag(0, -time.Hour)
	require.Equal(t, "whether a lead is due", isDue, false)
	_, mayLog := directory.newTimeLagStatement(0, -1)
	require.Equal(t, "whether a lead is valid", mayLog, false)
}

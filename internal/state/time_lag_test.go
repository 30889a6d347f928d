package state

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (h *harness) newTimeLag(id certificate.MemberID, duration time.Duration) *Input {
	statement, _ := h.leader.Directory().FindDueTimeLag(id, duration)
	return NewStatementInput(h.chain.Sign(id, statement))
}

func TestTimeLagOfOverFMembersEndsATimeWindow(t *testing.T) {
	h := newHarness(t)
	h.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `permit (principal, action == Action::"pump.stop", resource);
		permit (principal, action == Action::"pump.start", resource)
		when { Request::"current".time < datetime("` + h.now().Add(10*time.Minute).Time().UTC().Format(time.RFC3339) + `") };`})
	start := newAction("pump.start", "pump/a/1")
	h.commit(blockInterval, h.newTimeLag(0, 24*time.Hour))
	h.submit("ann", start, permitted) // f statements change nothing

	h.commit(blockInterval, h.newTimeLag(1, time.Hour))
	require.Equal(t, "time lag", h.leader.Directory().GetTimeLag(), time.Hour)
	h.restoreCurrent()
	h.submit("ann", start, certificate.ReasonPolicyError)
	h.submit("ann", newFleet("pump.start", "pump/a/1", "pump/a/2"), certificate.ReasonPolicyError)
	h.submit("ann", newAction("pump.stop", "pump/a/1"), permitted)

	// The time source of member 1 is repaired.
	h.commit(minTimeLagGap)
	h.commit(blockInterval, h.newTimeLag(1, time.Second))
	h.submit("ann", start, permitted)
}

func TestTimeLeadOfOverFMembersDelaysEveryStart(t *testing.T) {
	h := newHarness(t)
	start := h.now().Add(time.Minute)
	grant := certificate.RoleGrant{Role: "engineer", Period: certificate.Period{StartsAt: start}}
	h.applyChanges(setPeriod("bob", grant.Period), setKeyPeriod("cy", "cy", grant.Period),
		certificate.Change{Kind: certificate.ChangeSetGrants, Name: "boss", Grants: []certificate.RoleGrant{grant}},
		setPolicy(periodPolicy+`permit (principal, action == Action::"pump.start", resource)
			when { Request::"current".time >= datetime("`+start.Time().UTC().Format("2006-01-02T15:04:05.000Z")+`") };`))
	delayed := h.submit("ann", newDelayedAction("open", start), permitted)
	h.commit(time.Minute, h.newTimeLag(0, -24*time.Hour))
	h.submit("bob", newAction("open", gate), permitted) // f statements change nothing

	h.commit(blockInterval, h.newTimeLag(1, -10*time.Minute))
	h.restoreCurrent()
	require.Equal(t, "time lag", h.leader.Directory().GetTimeLag(), 0)
	require.Equal(t, "time lead", h.leader.Directory().GetTimeLead(), 10*time.Minute)
	h.submit("bob", newAction("open", gate), certificate.ReasonPrincipalInactive)
	h.submit("boss", newAction("open", gate), certificate.ReasonNoPermit)
	h.submit("ann", newAction("pump.start", gate), certificate.ReasonPolicyError)
	h.submit("device", h.newUse(certificate.RequestRedeem, delayed), certificate.ReasonForbidden)
	cy, _ := h.leader.Directory().FindPrincipal("cy")
	require.Equal(t, "the status of the key", cy.Keys[0].Status, StatusNotStarted)

	h.commit(10 * time.Minute)
	for _, name := range []string{"bob", "boss", "cy"} {
		h.submit(name, newAction("open", gate), permitted)
	}
	h.submit("ann", newAction("pump.start", gate), permitted)
	h.submit("device", h.newUse(certificate.RequestRedeem, delayed), permitted)
}

func TestTimeLagStatementIsLoggedOnceAndAtALimitedRate(t *testing.T) {
	h := newHarness(t)
	first := h.newTimeLag(0, time.Hour)
	h.commit(blockInterval, first)
	h.requireRefusal(h.newTimeLag(0, 0), ErrObsolete)
	h.commit(minTimeLagGap)
	if _, isDue := h.leader.Directory().FindDueTimeLag(0, time.Hour+timeLagTolerance); isDue {
		t.Error("a statement is due for a change within timeLagTolerance")
	}
	h.commit(blockInterval, h.newTimeLag(0, 0))
	h.commit(minTimeLagGap)
	h.requireRefusal(first, ErrObsolete)

	excessive, _ := h.leader.Directory().FindDueTimeLag(0, time.Hour)
	excessive.Height = 1 << 63
	h.requireRefusal(NewStatementInput(h.chain.Sign(0, excessive)), ErrObsolete)
}

func TestRules4LogsNoTimeLag(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules4)
	h.requireRefusal(h.newTimeLag(0, time.Hour), ErrObsolete)
}

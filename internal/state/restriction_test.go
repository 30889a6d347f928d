package state

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func withMode(request certificate.Request, mode any) certificate.Request {
	request.Context = require.Value(certificate.NewContext(map[string]any{"mode": mode}))
	return request
}

// Each narrow permit is stricter than the broad one by a single annotation, or by the lack of one.
func TestValueOfAnotherTypeEvadesNoNarrowPermit(t *testing.T) {
	for _, annotation := range []string{`@passkeys("2 per portal") @attempts("1")`, `@max_delay("1h")`, `@passkeys("1 per portal")`, ``} {
		t.Run(annotation, func(t *testing.T) {
			text := `@passkeys("2 per portal") @attempts("5") @max_delay("7d") permit (principal, action in Action::"valve", resource);
				permit (principal, action == Action::"pump", resource);
				permit (principal, action == Action::"pump", resource) when { context.mode == 2 };` +
				annotation + ` permit (principal, action == Action::"valve.move", resource) when { context.mode == 2 };`
			runUnderRules5And6(t, certificate.ChangeSet{setPolicy(text)}, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
				for _, request := range []certificate.Request{newAction("valve.move", gate), newFleet("valve.move", "a", "b"), newDelayedAction("valve.move", h.now().Add(time.Minute))} {
					h.submit("ann", withMode(request, 2), permitted)
					h.submit("ann", withMode(request, "02"), choose(permitted, certificate.ReasonPolicyError))
				}
				h.submit("ann", withMode(newAction("pump", gate), "02"), permitted) // no permit with @passkeys covers it
			})
		})
	}
}

const uncertainRolePolicy = periodPolicy + `
forbid (principal in Role::"on-leave", action in [Action::"open", Action::"approval.redeem", Action::"approval.review"], resource);
forbid (principal, action == Action::"approval.redeem", resource) when { Request::"current".requester in Role::"on-leave" };
permit (principal, action == Action::"test", resource);
@reviewers("1 manager") permit (principal in Role::"trainee", action == Action::"test", resource);
permit (principal, action == Action::"count", resource);
@id("counted") @quota("1 per 1h") permit (principal in Role::"trainee", action == Action::"count", resource);`

// Each grant contains exactly one of the two candidates for the true time.
func TestTimeLagOrLeadLiftsNoRestrictionOfAGrantedRole(t *testing.T) {
	const offset, half = 10 * time.Minute, 5 * time.Minute
	for name, test := range map[string]struct{ lag, start, expiry time.Duration }{
		"lag, block time": {offset, 0, half}, "lag, wall clocks": {offset, half, time.Hour},
		"lead, block time": {-offset, -half, time.Hour}, "lead, wall clocks": {-offset, -time.Hour, -half},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, setPolicy(uncertainRolePolicy), putPrincipal("device-2", "device"))
			own, other := h.submit("bob", newAction("open", gate), permitted), h.submit("ann", newAction("open", gate), permitted)
			pending := h.submit("ann", newAction("close", gate), reviewRequired)
			period := h.newPeriod(test.start, test.expiry)
			h.applyChanges(setGrants("bob", "on-leave", period), setGrants("boss", "on-leave", period), setGrants("device-2", "on-leave", period), setGrants("cy", "trainee", period))
			h.logTimeLag(2, test.lag)
			h.restoreCurrent()
			const forbidden = certificate.ReasonForbidden
			h.submit("bob", newAction("open", gate), forbidden)
			h.submit("bob", newFleet("open", "a", "b"), forbidden)
			h.submit("bob", newDelayedAction("open", h.now().Add(2*time.Hour)), forbidden)
			h.submit("boss", newReview(pending, true), forbidden)
			h.submit("device-2", h.newUse(certificate.RequestRedeem, other), forbidden)
			h.submit("device", h.newUse(certificate.RequestRedeem, own), forbidden)
			h.submit("cy", newAction("test", gate), reviewRequired)
			h.submit("cy", newAction("count", gate), certificate.ReasonPolicyError)
			h.commit(2 * time.Hour)
			h.submit("bob", newAction("open", gate), permitted)
			h.submit("cy", newAction("test", gate), permitted)
		})
	}
}

func TestRoleLastsThroughTheBoundOfAdjacentGrants(t *testing.T) {
	runUnderRules5And6(t, certificate.ChangeSet{setPolicy(periodPolicy)}, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
		first := h.newPeriod(0, 5*time.Minute)
		second := certificate.Period{StartsAt: first.ExpiresAt, ExpiresAt: first.ExpiresAt.Add(time.Hour)}
		h.applyChanges(setGrants("boss", "engineer", first, second))
		for now, expected := range map[certificate.Timestamp]bool{second.StartsAt: true, second.ExpiresAt - 1: true, second.ExpiresAt: false} {
			reader, _, _ := h.leader.Directory().FindReader(deriveKeys("boss")[0], now)
			require.Equal(h.t.(*testing.T), "whether the reader has the role", reader.HasRole("engineer"), expected)
		}
		h.logTimeLag(2, 10*time.Minute)
		h.submit("boss", newAction("open", gate), choose(certificate.ReasonNoPermit, permitted))
		h.submit("boss", newDelayedAction("open", h.now().Add(time.Minute)), choose(certificate.ReasonNoPermit, permitted))
		h.switchToLatestRules()
		h.submit("boss", newAction("open", gate), permitted)
		h.commit(55 * time.Minute)
		h.submit("boss", newAction("open", gate), certificate.ReasonNoPermit)
	})
}

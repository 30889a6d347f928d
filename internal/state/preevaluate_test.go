package state

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const preevaluatedPolicy = `
@validity("1m") @freeze("start") permit (principal, action == Action::"freeze", resource);
permit (principal, action == Action::"open", resource) unless { resource.frozen };`

// The harness also executes each block without any cached result, and compares the entries.
func TestPreevaluatedResultIsUsedOnlyWhileItHolds(t *testing.T) {
	freeze := func(h *harness) { h.submit("ann", newAction("freeze", "gate"), permitted) }
	wait := func(h *harness) { h.commit(61 * time.Second) }
	for name, test := range map[string]struct {
		before, after func(*harness)
		isCached      bool
		expected      certificate.Reason
	}{
		"no change":  {after: wait, isCached: true, expected: permitted},
		"new freeze": {after: freeze, isCached: true, expected: certificate.ReasonNoPermit},
		"old freeze": {before: freeze, after: wait, expected: permitted},
		"new policy": {after: func(h *harness) { h.applyChanges(setPolicy("")) }, isCached: true, expected: certificate.ReasonNoPermit},
		"time": {before: func(h *harness) {
			deadline := h.now().Add(time.Minute).Time().UTC().Format("2006-01-02T15:04:05Z")
			h.applyChanges(setPolicy(`permit (principal, action, resource) when { {r: Request::"current"}.r["time"] < datetime("` + deadline + `") };`))
		}, after: wait, expected: certificate.ReasonNoPermit},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, setPolicy(preevaluatedPolicy))
			if test.before != nil {
				test.before(h)
			}
			input := h.sign("ann", newAction("open", "gate/1"))
			h.leader.Verify(&Verification{Groups: [][]*Input{{input}}})
			if isCached := h.leader.Directory().findPreevaluated(input) != nil; isCached != test.isCached {
				t.Errorf("isCached = %t, expected %t", isCached, test.isCached)
			}
			test.after(h)
			h.submitInput(input, test.expected)
		})
	}
}

// Verify caches the signer, the requester's status, the cited fleet, the estimate and the policy's result of a use.
func TestVerifiedUseFollowsLaterChanges(t *testing.T) {
	const usePolicy = `@validity("1m") permit (principal, action == Action::"open", resource);
		permit (principal, action == Action::"approval.redeem", resource) unless { resource.frozen };`
	suspend := func(name string) func(*harness) {
		return func(h *harness) {
			h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, name)), permitted)
		}
	}
	uses := map[string]func(*harness) *Input{
		"single": func(h *harness) *Input {
			return h.signCitation(h.submit("ann", newAction("open", "gate/1"), permitted))
		},
		"fleet": func(h *harness) *Input {
			return h.sign("device", newFleetUse(certificate.RequestRedeem, h.submit("ann", newFleet("open", "gate/1", "gate/2"), permitted), "gate/2"))
		},
	}
	for name, test := range map[string]struct {
		change   func(*harness)
		expected certificate.Reason
	}{
		"no change":           {func(h *harness) { h.commit(time.Second) }, permitted},
		"freeze":              {func(h *harness) { h.submit("ann", newAction("freeze", "gate"), permitted) }, certificate.ReasonNoPermit},
		"policy":              {func(h *harness) { h.applyChanges(setPolicy("")) }, certificate.ReasonNoPermit},
		"suspended requester": {suspend("ann"), certificate.ReasonRequesterInactive},
		"suspended device":    {suspend("device"), certificate.ReasonPrincipalInactive},
	} {
		for form, signUse := range uses {
			t.Run(name+"/"+form, func(t *testing.T) {
				h := newHarness(t, setPolicy(preevaluatedPolicy+usePolicy))
				input := signUse(h)
				h.leader.Verify(&Verification{Groups: [][]*Input{{input}}})
				if h.leader.Directory().findPreevaluated(input) == nil {
					t.Fatal("Verify has cached no result")
				}
				test.change(h)
				h.submitInput(input, test.expected)
			})
		}
	}
	t.Run("expired fleet", func(t *testing.T) {
		h := newHarness(t, setPolicy(usePolicy))
		input := uses["fleet"](h)
		h.leader.Verify(&Verification{Groups: [][]*Input{{input}}})
		h.commit(61 * time.Second)
		h.submitInput(input, certificate.ReasonApprovalExpired)
	})
}

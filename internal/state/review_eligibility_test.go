package state

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (h *harness) canReview(name string, target *result) bool {
	directory := h.leader.Directory()
	principal, _ := directory.FindPrincipal(name)
	pending, _ := directory.FindPending(target.Request.Principal, target.Request.ID)
	return directory.CanReview(principal, pending)
}

func TestFreezeDoesNotChangeTheEligibleRoles(t *testing.T) {
	const text = reservationPolicy + `
@reviewers("2 %s") permit (principal, action == Action::"push", resource == Resource::"valve");
@reviewers("1 device") permit (principal, action == Action::"push", resource) when { context.percent > 50 };
forbid (principal, action == Action::"push", resource) when { resource.frozen };`
	for frozenResource, request := range map[string]certificate.Request{"valve": newAction("push", "valve"), "pump": newFleet("push", "pump", "valve")} {
		t.Run(frozenResource, func(t *testing.T) {
			h := newHarness(t, setPolicy(fmt.Sprintf(text, "engineer")))
			pending := h.submit("ann", request, reviewRequired)
			h.applyChanges(setPolicy(fmt.Sprintf(text, "manager")))
			h.review("boss", pending, true, 0)
			if h.canReview("bob", pending) {
				t.Error("CanReview returned true for a removed role")
			}
			h.submit("lead", newAction("freeze", frozenResource), permitted)
			for name, expected := range map[string]bool{"lead": true, "bob": false, "device": false} {
				if actual := h.canReview(name, pending); actual != expected {
					t.Errorf("CanReview returned %t for %s, expected %t", actual, name, expected)
				}
			}
			if uncounted := h.getProgress(pending).UncountedReviewers; len(uncounted) > 0 {
				t.Errorf("the uncounted reviewers are %q, expected none", uncounted)
			}
			h.submit("bob", newReview(pending, false), certificate.ReasonNotReviewer)
			h.submit("device", newReview(pending, false), certificate.ReasonNotReviewer)
			h.review("boss", pending, false, certificate.ReasonReviewerDenied)
		})
	}
}

func TestFleetCountsApproversWhoseForbidsAreCostly(t *testing.T) {
	const text = `@reviewers("3 engineer") permit (principal, action, resource);
forbid (principal, action == Action::"approval.review", resource) when { principal has units && principal.units.contains(resource.path) };`
	changes := []certificate.Change{setPolicy(text)}
	var units []any
	for i := range 100 {
		units = append(units, fmt.Sprintf("rtu/west/%04d", i))
	}
	for _, name := range []string{"eve", "fay", "gil"} {
		change := putPrincipal(name, "engineer")
		change.Attributes = require.Value(certificate.NewContext(map[string]any{"units": units}))
		changes = append(changes, change)
	}
	h := newHarness(t, changes...)
	pending := h.submit("ann", newFleet("push", listUnits(600)...), reviewRequired)
	h.review("eve", pending, true, 0)
	h.review("fay", pending, true, 0)
	h.review("gil", pending, true, reviewed)
}

func TestProgressPredictsTheDenialOfTheLastReview(t *testing.T) {
	const text = `@id("quota") @quota("2 per 1h") permit (principal, action, resource);
@reviewers("1 engineer") permit (principal, action == Action::"push", resource);`
	h := newHarness(t, setPolicy(text))
	pending := map[*result]certificate.Reason{
		h.submit("ann", newAction("push", "pump"), reviewRequired):         certificate.ReasonQuotaExhausted,
		h.submit("ann", newFleet("push", "pump", "valve"), reviewRequired): certificate.ReasonQuotaExhausted,
		h.propose(setThreshold(3)):                                         certificate.ReasonGovernanceLockout,
		h.propose(putPrincipal("admin-2", "auditor")):                      certificate.ReasonInvalidChange,
	}
	for target := range pending {
		if reason := h.getProgress(target).BlockingReason; reason != 0 {
			t.Errorf("entry %d has the blocking reason %s, expected none", target.index, reason)
		}
	}
	h.submit("ann", newFleet("other", "pump", "valve"), permitted)
	h.applyChanges(changeKeys(certificate.ChangeRevoke, "admin-2"), putPrincipal("admin-1", "admin", "engineer"))
	for target, expected := range pending {
		if reason := h.getProgress(target).BlockingReason; reason != expected {
			t.Errorf("entry %d has the blocking reason %s, expected %s", target.index, reason, expected)
		}
		h.review("admin-1", target, true, expected)
	}
}

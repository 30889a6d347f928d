package state

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
)

func (h *harness) switchToLatestRules() {
	for h.leader.Directory().Rules() < certificate.LatestRules {
		h.switchRules()
	}
	h.restoreCurrent()
	h.voter = h.restore()
}

func TestFleetFromRules2NeedsItsPossibleReviewersActive(t *testing.T) {
	h, units := newHarnessWithRules(t, certificate.Rules2), listUnits(3)
	approval, unreviewed := h.approveFirmware(newFleet(pushFirmware.Action, units...)), h.submit("ann", newFleet("pump.start", "pump/1"), permitted)
	h.suspend("cy")
	h.switchToLatestRules()
	h.redeemChecked(approval, units[0], requesterInactive)
	h.applyChanges(changeKeys(certificate.ChangeResume, "cy"), changeKeys(certificate.ChangeRevoke, "boss"), changeKeys(certificate.ChangeRevoke, "ann", "ann-2"))
	h.redeemChecked(approval, units[0], permitted)
	h.suspend("bob")
	h.redeemChecked(approval, units[1], requesterInactive)
	if denial, _ := h.leader.Directory().CheckRedeemable(approval.Entry, approval.index, ""); denial.Reason != requesterInactive {
		t.Errorf("CheckRedeemable returned %s for the whole fleet, expected %s", denial.Reason, requesterInactive)
	}
	h.submit("lead", newAction("freeze.start", "rtu"), permitted)
	h.redeemChecked(approval, units[1], requesterInactive)
	h.redeemChecked(unreviewed, "pump/1", permitted)
}

func TestKeyRevokedUnderRules2EndsTheApprovalsThatItReviewed(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules2)
	approval := h.approveFirmware(pushFirmware)
	h.applyChanges(newRotation("bob", "bob", "bob-2")...)
	h.switchToLatestRules()
	h.redeemChecked(approval, "", requesterInactive)

	pending := h.submit("ann", pushFirmware, reviewRequired)
	h.submitInput(h.signWith(deriveSigner("bob-2"), "bob", newReview(pending, true)), permitted)
	h.redeemChecked(h.review("cy", pending, true, reviewed), "", permitted)
}

func TestApprovalsFromRules3OutliveUnrelatedDeactivations(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules3, changeKeys(certificate.ChangeAddKeys, "bob", "bob-2"))
	h.suspend("bob", "bob-2")
	single, fleet := h.approveFirmware(pushFirmware), h.approveFirmware(newFleet(pushFirmware.Action, pushFirmware.Resource))
	h.switchToLatestRules()
	h.suspend("dee")
	h.redeemChecked(single, "", permitted)
	h.redeemChecked(fleet, pushFirmware.Resource, permitted)
}

func TestPendingRevocationOfASuspendedKeyIsRecorded(t *testing.T) {
	for rules := certificate.Rules2; rules <= certificate.LatestRules; rules++ {
		h := newHarnessWithRules(t, rules)
		h.suspend("bob", "bob")
		h.propose(newRotation("bob", "bob", "bob-2")...)
		h.applyChanges(changeKeys(certificate.ChangeResume, "bob", "bob"))
		h.switchToLatestRules()
		h.submit("bob", openGate, permitted)
		h.suspend("bob")
		h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
		h.submit("bob", openGate, certificate.ReasonKeyInactive)
	}
}

// requireReviewAbove asks for a review of the action "push" above percent, and forbids it during a freeze.
func requireReviewAbove(percent int) certificate.Change {
	return setPolicy(reservationPolicy + fmt.Sprintf(`
@reviewers("1 engineer") permit (principal, action == Action::"push", resource) when { context.percent > %d };
forbid (principal, action == Action::"push", resource) when { resource.frozen };`, percent))
}

func TestFleetFromRules2NeedsAReviewerWhoHasLostTheRole(t *testing.T) {
	for name, change := range map[string]certificate.Change{"role removed": putPrincipal("bob"), "relaxed policy": requireReviewAbove(50)} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithRules(t, certificate.Rules2, requireReviewAbove(10))
			approval := h.review("bob", h.submit("ann", newFleet("push", "pump/1"), reviewRequired), true, reviewed)
			h.switchToLatestRules()
			h.applyChanges(change, changeKeys(certificate.ChangeSuspend, "bob"))
			h.redeemChecked(approval, "pump/1", requesterInactive)
			if h.commit(certificate.MaxValidity); h.leader.Directory().switchRecords.countRows() > 0 {
				t.Error("the switch record outlives the fleet")
			}
		})
	}
}

func TestUnreviewedFleetFromRules3OutlivesAnUnrelatedSuspension(t *testing.T) {
	for name, trigger := range map[string]func(*harness){
		"stricter policy": func(h *harness) { h.applyChanges(requireReviewAbove(10)) },
		"freeze":          func(h *harness) { h.submit("boss", newAction("freeze", "pump"), permitted) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithRules(t, certificate.Rules3, requireReviewAbove(50))
			approval := h.submit("ann", newFleet("push", "pump/1", "pump/2"), permitted)
			h.switchToLatestRules()
			h.suspend("bob")
			h.redeemChecked(approval, "pump/1", permitted)
			trigger(h)
			h.redeemChecked(approval, "pump/2", permitted)
		})
	}
}

package state

import (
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

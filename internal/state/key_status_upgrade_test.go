package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (h *harness) switchToLatestRules() { h.switchToRules(certificate.LatestRules) }

func (h *harness) switchToRules(rules certificate.RulesVersion) {
	for h.leader.Directory().Rules() < rules {
		h.switchRules()
	}
	h.restoreCurrent()
	h.voter = h.restore()
}

func TestFleetFromRules2NeedsItsPossibleReviewersActive(t *testing.T) {
	runWithEachUpgrade(t, func(t *testing.T, upgrade func(*harness)) {
		h, units := newHarnessWithRules(t, certificate.Rules2), listUnits(3)
		approval, unreviewed := h.approveFirmware(newFleet(pushFirmware.Action, units...)), h.submit("ann", newFleet("pump.start", "pump/1"), permitted)
		h.suspend("cy")
		upgrade(h)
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
	})
}

func TestKeyRevokedUnderRules2EndsTheApprovalsThatItReviewed(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules2)
	approval := h.approveFirmware(pushFirmware)
	h.applyChanges(newRotation("bob", "bob", "bob-2")...)
	h.switchAndProve()
	h.redeemChecked(approval, "", requesterInactive)

	pending := h.submit("ann", pushFirmware, reviewRequired)
	h.submitInput(h.signWith(deriveSigner("bob-2"), "bob", newReview(pending, true)), permitted)
	h.redeemChecked(h.review("cy", pending, true, reviewed), "", permitted)
}

func TestApprovalsFromRules3OutliveUnrelatedDeactivations(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules3, changeKeys(certificate.ChangeAddKeys, "bob", "bob-2"))
	h.suspend("bob", "bob-2")
	single, fleet := h.approveFirmware(pushFirmware), h.approveFirmware(newFleet(pushFirmware.Action, pushFirmware.Resource))
	h.switchAndProve()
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
	runWithEachUpgrade(t, func(t *testing.T, upgrade func(*harness)) {
		for name, change := range map[string]certificate.Change{"role removed": putPrincipal("bob"), "relaxed policy": requireReviewAbove(50)} {
			t.Run(name, func(t *testing.T) {
				h := newHarnessWithRules(t, certificate.Rules2, requireReviewAbove(10))
				approval := h.review("bob", h.submit("ann", newFleet("push", "pump/1"), reviewRequired), true, reviewed)
				upgrade(h)
				h.applyChanges(change, changeKeys(certificate.ChangeSuspend, "bob"))
				h.redeemChecked(approval, "pump/1", requesterInactive)
				if h.commit(certificate.MaxValidity); h.leader.Directory().switchRecords.countRows() > 0 {
					t.Error("the switch record outlives the fleet")
				}
			})
		}
	})
}

func TestUnreviewedFleetFromRules3OutlivesAnUnrelatedSuspension(t *testing.T) {
	runWithEachUpgrade(t, func(t *testing.T, upgrade func(*harness)) {
		for name, trigger := range map[string]func(*harness){
			"stricter policy": func(h *harness) { h.applyChanges(requireReviewAbove(10)) },
			"freeze":          func(h *harness) { h.submit("boss", newAction("freeze", "pump"), permitted) },
		} {
			t.Run(name, func(t *testing.T) {
				h := newHarnessWithRules(t, certificate.Rules3, requireReviewAbove(50))
				approval := h.submit("ann", newFleet("push", "pump/1", "pump/2"), permitted)
				upgrade(h)
				h.suspend("bob")
				h.redeemChecked(approval, "pump/1", permitted)
				trigger(h)
				h.redeemChecked(approval, "pump/2", permitted)
			})
		}
	})
}

// requireReviewWhen asks for a review of an engineer's action "push" if condition holds.
func requireReviewWhen(condition string) certificate.Change {
	return setPolicy(fmt.Sprintf(`@validity("720h") permit (principal, action, resource);
@freeze("start") permit (principal, action == Action::"freeze.start", resource);
@freeze("end") permit (principal, action == Action::"freeze.end", resource);
@reviewers("1 engineer") permit (principal in Role::"engineer", action == Action::"push", resource) when { %s };`, condition))
}

func markPumpsCritical(isCritical bool) certificate.Change {
	return certificate.Change{Kind: certificate.ChangePutResource, Name: "pump", Attributes: require.Value(certificate.NewContext(map[string]any{"is_critical": isCritical}))}
}

func (h *harness) approvePumpFleet() *result {
	h.t.Helper()
	return h.review("bob", h.submit("ann", newFleet("push", "pump/1"), reviewRequired), true, reviewed)
}

func TestNoChangeHidesTheReviewerOfAFleetFromRules2(t *testing.T) {
	runWithEachUpgrade(t, func(t *testing.T, upgrade func(*harness)) {
		for changeName, change := range map[string]certificate.Change{
			"reviewer's role": putPrincipal("bob"), "requester's role": putPrincipal("ann", "manager"),
			"policy": requireReviewWhen("false"), "attribute": markPumpsCritical(false),
		} {
			for orderName, changeAndSwitch := range map[string]func(*harness){
				"after the switch":  func(h *harness) { upgrade(h); h.applyChanges(change) },
				"before the switch": func(h *harness) { h.applyChanges(change); upgrade(h) },
				"long before the switch": func(h *harness) {
					h.applyChanges(change)
					h.commit(governanceReviewPeriod)
					upgrade(h)
				},
			} {
				t.Run(changeName+" "+orderName, func(t *testing.T) {
					h := newHarnessWithRules(t, certificate.Rules2, requireReviewWhen("resource.is_critical"), markPumpsCritical(true))
					approval := h.approvePumpFleet()
					changeAndSwitch(h)
					h.suspend("bob")
					h.redeemChecked(approval, "pump/1", requesterInactive)
					h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
					h.redeemChecked(approval, "pump/1", permitted)
				})
			}
		}
	})
}

func TestFreezeAtTheSwitchNamesTheReviewersOfAFleetFromRules2(t *testing.T) {
	runWithEachUpgrade(t, func(t *testing.T, upgrade func(*harness)) {
		h := newHarnessWithRules(t, certificate.Rules2, requireReviewWhen("resource.frozen"))
		h.submit("boss", newAction("freeze.start", "pump"), permitted)
		approval := h.approvePumpFleet()
		upgrade(h)
		h.submit("boss", newAction("freeze.end", "pump"), permitted)
		h.suspend("bob")
		h.redeemChecked(approval, "pump/1", requesterInactive)
	})
}

func TestUnreviewedFleetFromRules3OutlivesLaterAndUnrelatedChanges(t *testing.T) {
	runWithEachUpgrade(t, func(t *testing.T, upgrade func(*harness)) {
		h := newHarnessWithRules(t, certificate.Rules3, requireReviewWhen("false"))
		h.applyChanges(requireReviewWhen("resource.frozen || resource.is_critical"), markPumpsCritical(false), putPrincipal("ann", "engineer", "manager"))
		approval := h.submit("ann", newFleet("push", "pump/1"), permitted)
		h.applyChanges(putPrincipal("bob", "engineer", "manager"), certificate.Change{Kind: certificate.ChangePutResource, Name: "valve"})
		h.commit(governanceReviewPeriod - time.Hour)
		upgrade(h)
		h.suspend("bob")
		h.submit("boss", newAction("freeze.start", "pump"), permitted)
		h.applyChanges(markPumpsCritical(true), putPrincipal("ann", "engineer"))
		h.commit(governanceReviewPeriod)
		h.restoreCurrent()
		h.voter = h.restore()
		h.redeemChecked(approval, "pump/1", permitted)
	})
}

func TestFleetFromRules2NeedsTheReviewersOfAllItsResources(t *testing.T) {
	runWithEachUpgrade(t, func(t *testing.T, upgrade func(*harness)) {
		for _, isCriticalAtSwitch := range []bool{true, false} {
			valve := markPumpsCritical(false)
			valve.Name = "valve"
			h := newHarnessWithRules(t, certificate.Rules2, requireReviewWhen("resource.is_critical"), markPumpsCritical(true), valve)
			approval := h.review("bob", h.submit("ann", newFleet("push", "pump/1", "valve/1"), reviewRequired), true, reviewed)
			if !isCriticalAtSwitch {
				h.applyChanges(markPumpsCritical(false))
			}
			upgrade(h)
			h.suspend("bob")
			h.redeemChecked(approval, "valve/1", requesterInactive)
			h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
			h.redeemChecked(approval, "valve/1", permitted)
		}
	})
}

func TestPermitForAnotherRoleDoesNotBlockAnUnreviewedFleetFromRules3(t *testing.T) {
	runWithEachUpgrade(t, func(t *testing.T, upgrade func(*harness)) {
		h := newHarnessWithRules(t, certificate.Rules3, setPolicy(`@validity("720h") permit (principal, action, resource);
@reviewers("1 engineer") permit (principal in Role::"contractor", action == Action::"push", resource);`))
		approval := h.submit("ann", newFleet("push", "pump/1", "valve/1"), permitted)
		h.applyChanges(markPumpsCritical(true))
		upgrade(h)
		h.suspend("bob")
		h.redeemChecked(approval, "pump/1", permitted)
	})
}

// runWithEachUpgrade runs test with the reviewers that Rules4 infers, which a replay must reproduce, and with those that Rules5 proves.
func runWithEachUpgrade(t *testing.T, test func(t *testing.T, upgrade func(*harness))) {
	t.Run("inferred", func(t *testing.T) { test(t, func(h *harness) { h.switchToRules(certificate.Rules4) }) })
	t.Run("proven", func(t *testing.T) { test(t, func(h *harness) { h.switchAndProve() }) })
}

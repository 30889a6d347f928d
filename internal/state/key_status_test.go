package state

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const requesterInactive = certificate.ReasonRequesterInactive

func newRotation(name, oldKey, newKey string) certificate.ChangeSet {
	return certificate.ChangeSet{changeKeys(certificate.ChangeAddKeys, name, newKey), changeKeys(certificate.ChangeRevoke, name, oldKey)}
}

func (h *harness) propose(changes ...certificate.Change) *result {
	h.t.Helper()
	return h.submit("admin-0", newGovernanceRequest(changes...), reviewRequired)
}

func (h *harness) suspend(name string, keyNames ...string) {
	h.t.Helper()
	h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, name, keyNames...)), permitted)
}

// approveFirmware returns the approval of ann's request, which bob and cy review.
func (h *harness) approveFirmware(request certificate.Request) *result {
	h.t.Helper()
	pending := h.submit("ann", request, reviewRequired)
	h.review("bob", pending, true, 0)
	return h.review("cy", pending, true, reviewed)
}

// redeemChecked redeems approval for resource, and requires CheckRedeemable to predict the decision.
func (h *harness) redeemChecked(approval *result, resource string, expected certificate.Reason) *result {
	h.t.Helper()
	h.commit(blockInterval)
	predicted, isDenied := h.leader.Directory().CheckRedeemable(approval.Entry, approval.index, resource)
	request := newFleetUse(certificate.RequestRedeem, approval, resource)
	if !approval.Request.IsFleet() {
		request = h.newUse(certificate.RequestRedeem, approval)
	}
	actual := h.submit("device", request, expected)
	if isDenied != (expected != permitted) || isDenied && (predicted.Reason != expected || !slices.Equal(predicted.Reviewers, actual.Decision.Reviewers)) {
		h.t.Fatalf("CheckRedeemable returned %+v and %t, but the decision is %+v", predicted, isDenied, actual.Decision)
	}
	return actual
}

func TestResumptionNeverReactivatesAKeyWhoseRevocationIsPending(t *testing.T) {
	// s suspends, r and u propose the rotation and the resumption, and U approves the resumption.
	for _, order := range []string{"sruU", "surU", "rsuU", "rusU"} {
		for rules, expected := range map[certificate.RulesVersion]certificate.Reason{certificate.Rules2: permitted, certificate.Rules3: certificate.ReasonKeyInactive} {
			t.Run(fmt.Sprintf("%s under rules %d", order, rules), func(t *testing.T) {
				h := newHarnessWithRules(t, rules)
				var rotation, resumption *result
				for _, step := range order {
					switch step {
					case 's':
						h.suspend("ann")
						if resumption != nil {
							h.review("admin-1", resumption, true, staleChange)
							resumption = h.propose(changeKeys(certificate.ChangeResume, "ann"))
						}
					case 'r':
						rotation = h.propose(newRotation("ann", "ann", "ann-3")...)
					case 'u':
						resumption = h.propose(changeKeys(certificate.ChangeResume, "ann"))
					case 'U':
						h.review("admin-1", resumption, true, reviewed)
					}
					h.restoreCurrent()
				}
				h.submit("ann", openGate, expected)
				h.submitInput(h.signWith(deriveSigner("ann-2"), "ann", openGate), permitted)
				h.review("admin-1", rotation, true, reviewed)
				if _, err := h.leader.Check(h.sign("ann", openGate), h.now()); !errors.Is(err, ErrInactiveKey) {
					t.Errorf("Check returned %v for the revoked key, expected ErrInactiveKey", err)
				}
				h.requireReason(h.commit(blockInterval, h.sign("ann", openGate))[0], certificate.ReasonKeyInactive)
				h.submitInput(h.signWith(deriveSigner("ann-3"), "ann", openGate), permitted)
			})
		}
	}
}

func TestOnlyAPendingRevocationOfASuspendedPrincipalSuspendsTheKey(t *testing.T) {
	h := newHarness(t)
	cancel := func(proposal *result) {
		h.submit("admin-0", certificate.Request{Kind: certificate.RequestCancel, Target: proposal.Request.AsTarget()}, permitted)
	}
	rotation := h.propose(newRotation("bob", "bob", "bob-2")...)
	h.submit("bob", openGate, permitted)
	cancel(rotation)
	h.suspend("bob")
	h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
	h.submit("bob", openGate, permitted)

	h.suspend("bob")
	cancel(h.propose(newRotation("bob", "bob", "bob-2")...))
	h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
	h.submit("bob", openGate, certificate.ReasonKeyInactive)
	h.applyChanges(changeKeys(certificate.ChangeResume, "bob", "bob"))
	h.submit("bob", openGate, permitted)
}

func TestRedemptionNeedsActiveReviewers(t *testing.T) {
	resource := pushFirmware.Resource
	for name, request := range map[string]certificate.Request{"one resource": pushFirmware, "fleet": newFleet(pushFirmware.Action, resource, resource+"0")} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, changeKeys(certificate.ChangeAddKeys, "bob", "bob-2"))
			requireBlocked := func(approval *result) {
				t.Helper()
				h.restoreCurrent()
				if actual := h.redeemChecked(approval, resource, requesterInactive).Decision.Reviewers; !slices.Equal(actual, []string{"bob"}) {
					t.Fatalf("the denial names the reviewers %q, expected bob", actual)
				}
			}
			for _, keyNames := range [][]string{nil, {"bob"}} {
				approval := h.approveFirmware(request)
				h.suspend("bob", keyNames...)
				requireBlocked(approval)
				h.applyChanges(changeKeys(certificate.ChangeResume, "bob", keyNames...))
				h.redeemChecked(approval, resource, permitted)
			}

			// Neither another principal nor a key that was inactive before the approval matters.
			h.suspend("bob", "bob-2")
			approval := h.approveFirmware(request)
			h.applyChanges(changeKeys(certificate.ChangeRevoke, "bob", "bob-2"), changeKeys(certificate.ChangeRevoke, "dee"))
			h.redeemChecked(approval, resource, permitted)

			// The procedure for a stolen key does not restore what that key reviewed.
			approval = h.approveFirmware(request)
			h.suspend("bob")
			h.applyChanges(newRotation("bob", "bob", "bob-3")...)
			h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
			requireBlocked(approval)
		})
	}
}

func TestReviewersOfAnApprovalFromRules2CountFromTheSwitch(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules2)
	first, second := h.approveFirmware(pushFirmware), h.approveFirmware(pushFirmware)
	h.suspend("bob")
	h.redeemChecked(first, "", permitted)
	h.switchRules()
	h.redeemChecked(second, "", requesterInactive)
}

func TestCheckRedeemablePredictsEveryDenial(t *testing.T) {
	for _, request := range []certificate.Request{openGate, newFleet(openGate.Action, gate, gate+"0")} {
		h := newHarness(t)
		used, revoked, unused := h.submit("ann", request, permitted), h.submit("ann", request, permitted), h.submit("ann", request, permitted)
		h.redeemChecked(used, gate, permitted)
		h.redeemChecked(used, gate, certificate.ReasonAlreadyRedeemed)
		revocation := newFleetUse(certificate.RequestRevoke, revoked, "")
		if request.IsFleet() {
			h.redeemChecked(unused, gate+"1", certificate.ReasonResourceNotApproved)
		} else {
			revocation = h.newUse(certificate.RequestRevoke, revoked)
		}
		h.submit("ann", revocation, permitted)
		h.redeemChecked(revoked, gate, certificate.ReasonApprovalRevoked)
		h.submit("bob", newAction("lease.acquire", gate), permitted)
		h.redeemChecked(unused, gate, certificate.ReasonLeaseHeld)
		if denial, isDenied := h.leader.Directory().CheckRedeemable(unused.Entry, unused.index, ""); isDenied == request.IsFleet() {
			t.Errorf("with one resource leased, CheckRedeemable returned %s for the whole approval; fleet=%t", denial.Reason, request.IsFleet())
		}
		h.suspend("ann")
		h.redeemChecked(unused, gate, requesterInactive)
		h.commit(time.Hour)
		h.redeemChecked(unused, gate, certificate.ReasonApprovalExpired)
	}
}

func TestCancellingOneOfTwoRevocationsKeepsTheOtherInEffect(t *testing.T) {
	for cancelledIndex := range 2 {
		h := newHarness(t)
		var rotations []*result
		for range 2 {
			rotations = append(rotations, h.propose(newRotation("bob", "bob", "bob-2")...))
		}
		h.submit("admin-0", certificate.Request{Kind: certificate.RequestCancel, Target: rotations[cancelledIndex].Request.AsTarget()}, permitted)
		h.restoreCurrent()
		h.suspend("bob")
		h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
		h.submit("bob", openGate, certificate.ReasonKeyInactive)
	}
}

func TestLargeChangeSetThatSuspendsManyKeysMakesProposalsStale(t *testing.T) {
	var principals, suspensions, revocations []certificate.Change
	for i := range maxMarkedChangeCount + 1 {
		name := fmt.Sprint("p", i)
		principals, suspensions = append(principals, putPrincipal(name)), append(suspensions, changeKeys(certificate.ChangeSuspend, name))
		revocations = append(revocations, changeKeys(certificate.ChangeRevoke, name, name))
	}
	h := newHarness(t, principals...)
	h.propose(revocations...)
	older := h.propose(putPrincipal("bob", "manager"))
	h.applyChanges(append(suspensions, putPrincipal("bob"))...)
	h.review("admin-1", older, true, certificate.ReasonStaleProposal)
}

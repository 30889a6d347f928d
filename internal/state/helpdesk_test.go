package state

import (
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func newHelpdeskHarness(t *testing.T, rules certificate.RulesVersion) *harness {
	return newHarnessWithRules(t, rules, putPrincipal("desk-0", certificate.RoleHelpdesk), putPrincipal("desk-1", certificate.RoleHelpdesk), putPrincipal("desk-2", certificate.RoleHelpdesk))
}

func (h *harness) proposeEnrollment(owner, keyName string) *result {
	h.t.Helper()
	return h.submit("desk-0", newGovernanceRequest(changeKeys(certificate.ChangeAddKeys, owner, keyName)), certificate.ReasonReviewRequired)
}

func newRoleChange(name string, roles ...string) certificate.Change {
	return certificate.Change{Kind: certificate.ChangePutPrincipal, Name: name, Roles: roles}
}

func TestEnrolledKeyRequestsAtOnceAndReviewsAfterTheDelay(t *testing.T) {
	h := newHelpdeskHarness(t, certificate.Rules5)
	h.applyChanges(certificate.Change{Kind: certificate.ChangeSetEnrollmentDelay, Value: 600})
	enrollment := h.proposeEnrollment("bob", "bob-2")
	h.submit("desk-0", newReview(enrollment, true), certificate.ReasonSelfReview)
	h.submit("bob", newReview(enrollment, true), certificate.ReasonNotReviewer)
	h.requireRestorableState()
	h.review("desk-1", enrollment, true, certificate.ReasonReviewed)
	h.requireRestorableState()

	key, push := deriveSigner("bob-2"), newAction("firmware.push", "rtu/north/0001")
	h.submitInput(h.signWith(key, "bob", push), certificate.ReasonReviewRequired)
	pending := h.submit("ann", push, certificate.ReasonReviewRequired)
	h.commit(590*time.Second - 2*snapshotPeriod)
	h.submitInput(h.signWith(key, "bob", newReview(pending, true)), certificate.ReasonNotReviewer)
	h.submitInput(h.signWith(key, "bob", newReview(pending, false)), certificate.ReasonNotReviewer)
	h.commit(10 * time.Second)
	h.submitInput(h.signWith(key, "bob", newReview(pending, true)), certificate.ReasonPermitted)
}

func TestEnrolledKeySuspendsNoOtherKeyBeforeTheDelay(t *testing.T) {
	h := newHelpdeskHarness(t, certificate.Rules5)
	suspend := func(keyName string, expected certificate.Reason, suspendedKeyNames ...string) {
		t.Helper()
		h.submitInput(h.signWith(deriveSigner(keyName), "bob", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "bob", suspendedKeyNames...))), expected)
	}
	enroll := func(keyName string) {
		h.review("desk-1", h.proposeEnrollment("bob", keyName), true, certificate.ReasonReviewed)
	}
	for _, keyName := range []string{"bob-2", "bob-3", "bob-4"} {
		enroll(keyName)
	}
	suspend("bob-2", certificate.ReasonNotAdministrator, "bob")
	suspend("bob-2", certificate.ReasonNotAdministrator, "bob-2", "bob")
	suspend("bob", certificate.ReasonPermitted, "bob-2")
	suspend("bob-3", certificate.ReasonPermitted, "bob-3")
	h.commit(defaultEnrollmentDelay)
	suspend("bob-4", certificate.ReasonPermitted, "bob")
	enroll("bob-5")
	suspend("bob-5", certificate.ReasonPermitted)
}

func TestHelpdeskChangesNothingButTheKeysOfOrdinaryPrincipals(t *testing.T) {
	h := newHelpdeskHarness(t, certificate.Rules5)
	later := certificate.Period{StartsAt: h.now().Add(day)}
	h.applyChanges(putPrincipal("audra", certificate.RoleAuditor), putPrincipal("rex", certificate.RoleResponder), putPrincipal("gil"),
		certificate.Change{Kind: certificate.ChangeSetGrants, Name: "gil", Grants: []certificate.RoleGrant{{Role: certificate.RoleAdministrator, Period: later}}})
	enrollment := changeKeys(certificate.ChangeAddKeys, "bob", "new")
	outOfScope := []certificate.Change{
		setPolicy(""), putPrincipal("zoe"), newRoleChange("bob", "manager"), changeKeys(certificate.ChangeRevoke, "bob"), changeKeys(certificate.ChangeSuspend, "bob"),
		changeKeys(certificate.ChangeResume, "bob", "bob"), changeKeys(certificate.ChangeAddKeys, "nobody", "other"), changeKeys(certificate.ChangeAddKeys, "bob", "bob"),
		changeKeys(certificate.ChangeSetKeyPeriod, "bob", "bob"), changeKeys(certificate.ChangeSetReviewStart, "bob", "new"),
		{Kind: certificate.ChangeSetKeyClass, Name: "bob", Keys: deriveKeys("new"), KeyClass: certificate.KeyClassHardware},
		{Kind: certificate.ChangeSetEnrollmentDelay, Value: 1}, {Kind: certificate.ChangePlaceHold, LegalHold: "a"}, {Kind: certificate.ChangePutResource, Name: "a"},
	}
	for _, name := range []string{"admin-0", "audra", "rex", "gil", "desk-1", "desk-0"} {
		outOfScope = append(outOfScope, changeKeys(certificate.ChangeAddKeys, name, "other"), changeKeys(certificate.ChangeRevoke, name, name))
	}
	for _, change := range outOfScope {
		h.submit("desk-0", newGovernanceRequest(change), certificate.ReasonNotAdministrator)
		h.submit("desk-0", newGovernanceRequest(enrollment, change), certificate.ReasonNotAdministrator)
	}
	h.submit("desk-0", certificate.Request{Kind: certificate.RequestUpload, Payload: []byte{1}}, certificate.ReasonNotAdministrator)
	h.submit("ann", newGovernanceRequest(enrollment), certificate.ReasonNotAdministrator)
	h.submit("desk-1", newReview(h.submit("admin-0", newGovernanceRequest(enrollment), certificate.ReasonReviewRequired), true), certificate.ReasonNotReviewer)

	expiry := changeKeys(certificate.ChangeSetKeyPeriod, "bob", "new")
	expiry.Period.ExpiresAt = later.StartsAt
	rotation := newGovernanceRequest(enrollment, expiry, changeKeys(certificate.ChangeRevoke, "bob", "bob"))
	h.review("desk-1", h.submit("desk-0", rotation, certificate.ReasonReviewRequired), true, certificate.ReasonReviewed)
	require.Equal(t, "the old key's status", h.leader.Directory().registry.getKeyStatus("bob", deriveKeys("bob")[0].ID()), StatusRevoked)
}

func TestHelpdeskHasItsOwnThreshold(t *testing.T) {
	h := newHelpdeskHarness(t, certificate.Rules5)
	setThreshold := func(value uint32) certificate.Change {
		return certificate.Change{Kind: certificate.ChangeSetHelpdeskThreshold, Value: value}
	}
	h.submit("admin-0", newGovernanceRequest(setThreshold(1)), certificate.ReasonInvalidChange)
	enrollment := h.proposeEnrollment("bob", "bob-2")
	h.applyChanges(setThreshold(3))
	h.requireRestorableState()
	h.review("desk-1", enrollment, true, 0)
	h.review("desk-2", enrollment, true, certificate.ReasonReviewed)
	h.review("desk-2", h.proposeEnrollment("bob", "bob-3"), false, certificate.ReasonReviewerDenied)

	enrollment = h.proposeEnrollment("bob", "bob-4")
	h.applyChanges(setThreshold(0))
	h.review("desk-1", enrollment, true, certificate.ReasonNotAdministrator)
}

func TestEnrolledKeyNeverGainsABuiltInRoleUnconfirmed(t *testing.T) {
	h := newHelpdeskHarness(t, certificate.Rules5)
	promotion := newRoleChange("bob", certificate.RoleAdministrator)
	earlierPromotion := h.submit("admin-0", newGovernanceRequest(promotion), certificate.ReasonReviewRequired)
	h.review("desk-1", h.proposeEnrollment("bob", "bob-2"), true, certificate.ReasonReviewed)
	h.review("admin-1", earlierPromotion, true, certificate.ReasonInvalidChange)
	h.commit(2 * day)
	grant := certificate.RoleGrant{Role: certificate.RoleAuditor, Period: certificate.Period{StartsAt: h.now().Add(day)}}
	for _, change := range []certificate.Change{promotion, {Kind: certificate.ChangeSetGrants, Name: "bob", Grants: []certificate.RoleGrant{grant}}} {
		h.submit("admin-0", newGovernanceRequest(change), certificate.ReasonInvalidChange)
	}

	earlierEnrollment := h.proposeEnrollment("bob", "bob-3")
	h.applyChanges(changeKeys(certificate.ChangeSetReviewStart, "bob", "bob-2"), promotion)
	h.review("desk-1", earlierEnrollment, true, certificate.ReasonNotAdministrator)
}

func TestRoleNamedHelpdeskGainsNoPowerAtTheSwitch(t *testing.T) {
	h := newHelpdeskHarness(t, certificate.Rules4)
	request := newGovernanceRequest(changeKeys(certificate.ChangeAddKeys, "bob", "bob-2"))
	h.submit("desk-0", request, certificate.ReasonNotAdministrator)
	h.submit("ann", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "ann")), certificate.ReasonNotAdministrator)
	h.switchRules()
	h.submit("desk-0", request, certificate.ReasonNotAdministrator)
	h.requireRestorableState()
	h.applyChanges(certificate.Change{Kind: certificate.ChangeSetHelpdeskThreshold, Value: 2})
	h.submit("desk-0", request, certificate.ReasonReviewRequired)

	h = newHarnessWithRules(t, certificate.Rules4)
	h.switchRules()
	require.Equal(t, "the threshold of a council that did not use the role", h.leader.Directory().HelpdeskThreshold(), 2)
}

func TestAnyoneSuspendsItselfAndNobodyElse(t *testing.T) {
	h := newHarness(t)
	ownKey, self := changeKeys(certificate.ChangeSuspend, "ann", "ann-2"), changeKeys(certificate.ChangeSuspend, "ann")
	for _, changes := range []certificate.ChangeSet{
		{changeKeys(certificate.ChangeSuspend, "bob")}, {self, changeKeys(certificate.ChangeSuspend, "bob")}, {changeKeys(certificate.ChangeRevoke, "ann")},
		{setPolicy(strings.Repeat(" ", certificate.MaxDelegatedChangeSize))},
	} {
		h.submit("ann", newGovernanceRequest(changes...), certificate.ReasonNotAdministrator)
	}
	h.submit("ann", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "ann", "bob")), certificate.ReasonInvalidChange)
	h.submit("ann", newGovernanceRequest(ownKey), certificate.ReasonPermitted)
	h.submit("ann", newGovernanceRequest(ownKey), certificate.ReasonNotAdministrator)
	h.submit("ann", newGovernanceRequest(changeKeys(certificate.ChangeResume, "ann", "ann-2")), certificate.ReasonNotAdministrator)
	h.submit("ann", newGovernanceRequest(self), certificate.ReasonPermitted)
	h.submit("ann", newAction("pump.start", "pump/east/1"), certificate.ReasonPrincipalInactive)
	h.requireRestorableState()
}

// requireRestorableState waits for a snapshot, and requires that it gives the leader's state.
func (h *harness) requireRestorableState() {
	h.t.Helper()
	h.commit(snapshotPeriod)
	h.commit(snapshotPeriod)
	h.requireSameState(h.restore())
}

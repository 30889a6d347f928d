package state

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

func (h *harness) getKeyStatus(name, keyName string) Status {
	return h.leader.Directory().registry.getKeyStatus(name, deriveKeys(keyName)[0].ID())
}

func (h *harness) requireKeyStatus(name, keyName string, expected Status) {
	h.t.Helper()
	if actual := h.getKeyStatus(name, keyName); actual != expected {
		h.t.Fatalf("the key %s is %s, expected %s", keyName, actual, expected)
	}
}

// chooseStatus is the choose of runUnderRules5And6 for the status of a key.
func (h *harness) chooseStatus(rules5, rules6 Status) Status {
	if h.leader.Directory().Rules() == certificate.Rules5 {
		return rules5
	}
	return rules6
}

func TestStolenKeyCannotKeepItsOwnerFromSuspendingIt(t *testing.T) {
	passkey := newPasskey("admin-0", northPortal)
	changes := certificate.ChangeSet{changeKeys(certificate.ChangeAddKeys, "admin-1", "stolen"), addAuthenticators("admin-0", passkey)}
	runUnderRules5And6(t, changes, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
		costly, expected := certificate.Request{Kind: certificate.RequestGovernance, Parts: make([]certificate.Hash, certificate.MaxPartCount)}, choose(certificate.ReasonCapacityExceeded, permitted)
		h.submitInput(h.signWith(deriveSigner("ann-2"), "ann", costly), certificate.ReasonNotAdministrator)
		h.submit("ann", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "ann", "ann-2")), expected)

		h.submitInput(h.signWith(deriveSigner("stolen"), "admin-1", costly), certificate.ReasonMissingPart)
		h.submitInput(h.signWith(deriveSigner("stolen"), "admin-1", costly), certificate.ReasonCapacityExceeded)
		h.submit("admin-1", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "admin-1", "stolen")), expected)

		h.submitAtPortal(northPortal, "admin-0", costly, certificate.ReasonNotAdministrator)
		h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "bob")), expected)
	})
}

func TestPasskeyCannotReplaceTheApprovalOfAnotherKind(t *testing.T) {
	changes := certificate.ChangeSet{setPolicy(signingKeyPolicy), addAuthenticators("bob", newPasskey("bob", northPortal))}
	runUnderRules5And6(t, changes, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
		pending := h.submit("ann", newAction("open", gate), reviewRequired)
		h.review("bob", pending, true, 0)
		h.submitAtPortal(northPortal, "bob", newReview(pending, true), choose(permitted, certificate.ReasonAlreadyReviewed))
		h.submitAtPortal(northPortal, "bob", newReview(pending, false), choose(permitted, certificate.ReasonNotReviewer))
	})
}

func TestCancelledRevocationsSuspendNoKey(t *testing.T) {
	for _, cancelledCount := range []int{1, 2} {
		runUnderRules5And6(t, nil, func(h *harness, _ func(_, _ certificate.Reason) certificate.Reason) {
			revocation := newGovernanceRequest(changeKeys(certificate.ChangeRevoke, "ann", "ann-2"))
			proposals := []*result{h.submit("admin-0", revocation, reviewRequired), h.submit("admin-0", revocation, reviewRequired)}
			for _, proposal := range proposals[2-cancelledCount:] {
				h.submit("admin-0", certificate.Request{Kind: certificate.RequestCancel, Target: proposal.Request.AsTarget()}, permitted)
			}
			h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "ann")), permitted)
			h.applyChanges(changeKeys(certificate.ChangeResume, "ann"))
			if cancelledCount == 1 {
				h.requireKeyStatus("ann", "ann-2", StatusSuspended)
			} else {
				h.requireKeyStatus("ann", "ann-2", h.chooseStatus(StatusSuspended, StatusActive))
			}
		})
	}
}

func TestRevocationBeyondTheRowsOfItsKeyStillSuspendsIt(t *testing.T) {
	h := newHarness(t)
	proposals := listNumbered(maxRevocationRowCount+1, func(int) *result {
		return h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeRevoke, "ann", "ann-2")), reviewRequired)
	})
	for _, proposal := range proposals[:maxRevocationRowCount] {
		h.submit("admin-0", certificate.Request{Kind: certificate.RequestCancel, Target: proposal.Request.AsTarget()}, permitted)
	}
	h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "ann")), permitted)
	h.requireKeyStatus("ann", "ann-2", StatusSuspended)
}

func TestNewPeriodRestoresNoKeyWhoseRevocationIsPending(t *testing.T) {
	for name, setTerm := range map[string]func(certificate.Period) certificate.Change{
		"principal": func(period certificate.Period) certificate.Change { return setPeriod("ann", period) },
		"key":       func(period certificate.Period) certificate.Change { return setKeyPeriod("ann", "ann-2", period) },
	} {
		t.Run(name, func(t *testing.T) {
			runUnderRules5And6(t, nil, func(h *harness, _ func(_, _ certificate.Reason) certificate.Reason) {
				h.applyChanges(setTerm(h.newPeriod(0, time.Hour)))
				h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeRevoke, "ann", "ann-2")), reviewRequired)
				h.applyChanges(setTerm(h.newPeriod(0, time.Minute)))
				h.requireKeyStatus("ann", "ann-2", StatusActive) // the key could sign before that change too
				h.commit(time.Minute)
				h.applyChanges(setTerm(certificate.Period{}))
				h.requireKeyStatus("ann", "ann-2", h.chooseStatus(StatusActive, StatusSuspended))
				h.requireKeyStatus("ann", "ann", StatusActive)
			})
		})
	}
}

func TestStartOfAPeriodRestoresNoKeyWhoseRevocationIsPending(t *testing.T) {
	runUnderRules5And6(t, nil, func(h *harness, _ func(_, _ certificate.Reason) certificate.Reason) {
		period := h.newPeriod(time.Minute, 0)
		h.applyChanges(setPeriod("bob", period), setKeyPeriod("ann", "ann-2", period))
		h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeRevoke, "bob", "bob"), changeKeys(certificate.ChangeRevoke, "ann", "ann", "ann-2")), reviewRequired)
		h.commit(time.Minute)
		h.requireKeyStatus("bob", "bob", h.chooseStatus(StatusActive, StatusSuspended))
		h.requireKeyStatus("ann", "ann-2", h.chooseStatus(StatusActive, StatusSuspended))
		h.requireKeyStatus("ann", "ann", StatusActive)
	})
}

func TestProposalOfAnExpiredAdministratorStaysPending(t *testing.T) {
	runUnderRules5And6(t, certificate.ChangeSet{putPrincipal("admin-3", "admin")}, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
		h.applyChanges(setPeriod("admin-3", h.newPeriod(0, time.Minute)))
		proposal := h.submit("admin-3", newGovernanceRequest(changeKeys(certificate.ChangeRevoke, "bob")), reviewRequired)
		h.commit(time.Minute)
		h.review("admin-1", proposal, true, choose(certificate.ReasonPrincipalInactive, 0))
		h.applyChanges(setPeriod("admin-3", certificate.Period{}))
		h.commit(blockInterval)
		h.submit("bob", newAction("floodgate.open", gate), choose(permitted, certificate.ReasonPrincipalInactive))
	})
}

func TestEndedGrantDoesNotLimitTheHelpdesk(t *testing.T) {
	changes := certificate.ChangeSet{putPrincipal("desk-0", certificate.RoleHelpdesk), putPrincipal("desk-1", certificate.RoleHelpdesk)}
	runUnderRules5And6(t, changes, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
		h.review("desk-1", h.proposeEnrollment("cy", "cy-2"), true, reviewed)
		shift := h.newPeriod(time.Minute, 2*time.Minute)
		h.applyChanges(setGrants("bob", certificate.RoleResponder, shift))
		enrollment := newGovernanceRequest(changeKeys(certificate.ChangeAddKeys, "bob", "bob-2"))
		for range 2 { // before and during the shift
			h.submit("desk-0", enrollment, certificate.ReasonNotAdministrator)
			h.submit("admin-0", newGovernanceRequest(setGrants("cy", certificate.RoleResponder, shift)), certificate.ReasonInvalidChange)
			h.commit(time.Minute)
		}
		h.submit("desk-0", enrollment, choose(certificate.ReasonNotAdministrator, reviewRequired))
		h.submit("admin-0", newGovernanceRequest(setGrants("cy", certificate.RoleResponder, shift)), choose(certificate.ReasonInvalidChange, reviewRequired))
	})
}

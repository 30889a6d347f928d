package state

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

var reviewedRequests = map[string]certificate.Request{"one resource": pushFirmware, "fleet": newFleet(pushFirmware.Action, listUnits(2)...)}

func requireReviewers(reviewers string) certificate.Change {
	return setPolicy(fmt.Sprintf(`@reviewers(%q) permit (principal, action, resource);`, reviewers))
}

// requireDecisions commits a block without inputs, and requires its entries to have the expected reasons.
func (h *harness) requireDecisions(expected ...certificate.Reason) {
	h.t.Helper()
	h.requireDecisionsAfter(blockInterval, expected...)
}

func (h *harness) requireDecisionsAfter(interval time.Duration, expected ...certificate.Reason) {
	h.t.Helper()
	var actual []certificate.Reason
	for _, decided := range h.commit(interval) {
		actual = append(actual, decided.Decision.Reason)
	}
	if !slices.Equal(actual, expected) {
		h.t.Fatalf("a block without inputs has the decisions %v, expected %v", actual, expected)
	}
}

// approveDuringSuspension leaves request pending with the approvals of bob, who is suspended, and of cy.
func (h *harness) approveDuringSuspension(request certificate.Request) *result {
	h.t.Helper()
	pending := h.submit("ann", request, reviewRequired)
	h.review("bob", pending, true, 0)
	h.suspend("bob")
	h.review("cy", pending, true, 0)
	return pending
}

func (h *harness) getProgress(target *result) Progress {
	pending, _ := h.leader.Directory().FindPending(target.Request.Principal, target.Request.ID)
	return h.leader.Directory().GetProgress(pending)
}

func TestDenialWithdrawsAnApprovalThatHasBecomeEnough(t *testing.T) {
	for _, request := range reviewedRequests {
		for rules, expected := range map[certificate.RulesVersion]certificate.Reason{certificate.Rules2: reviewed, certificate.LatestRules: certificate.ReasonReviewerDenied} {
			h := newHarnessWithRules(t, rules)
			pending := h.approveDuringSuspension(request)
			h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
			h.requireReason(h.commit(blockInterval, h.sign("bob", newReview(pending, false)))[0].final, expected)
		}
	}
}

func TestDenialNeverAcceptsAProposal(t *testing.T) {
	for _, denier := range []string{"admin-1", "admin-2"} {
		h := newHarness(t, setThreshold(3))
		proposal, relaxation := h.propose(putPrincipal("cy", "admin")), h.propose(setThreshold(2))
		h.review("admin-1", proposal, true, 0)
		h.review("admin-1", relaxation, true, 0)
		results := h.commit(blockInterval, h.sign("admin-2", newReview(relaxation, true)), h.sign(denier, newReview(proposal, false)))
		if final := results[2].final; final != nil {
			t.Fatalf("the denial of %s decided the proposal as %s", denier, final.Decision.Outcome)
		}
		if h.requireReason(results[2], permitted); denier == "admin-1" {
			h.requireDecisions()
			h.review("admin-2", proposal, false, certificate.ReasonReviewerDenied)
		}
	}
}

func TestMemberRefusesADenialThatWouldApproveUnderRules3(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules3)
	pending := h.approveDuringSuspension(pushFirmware)
	h.submit("cy", newReview(pending, false), certificate.ReasonAlreadyReviewed)
	h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
	if _, err := h.leader.Check(h.sign("bob", newReview(pending, false)), h.now()); !errors.Is(err, ErrUnsafeDenial) {
		t.Errorf("Check returned %v, expected ErrUnsafeDenial", err)
	} else if !strings.Contains(err.Error(), "before the switch to version 4, which may approve it") {
		t.Errorf("the refusal %q does not say that the switch may approve the request", err)
	}
	if built, _ := buildDraft(h.leader, nil, h.makeDraft(parseSource(h.sign("bob", newReview(pending, false))))); len(built.Layer.Ordered()) > 0 {
		t.Error("a block ordered the denial from a Byzantine origin's batch")
	}
	h.review("dee", pending, false, certificate.ReasonReviewerDenied)
}

func TestOnlyTheRolesOfThePolicyInForceReview(t *testing.T) {
	for _, request := range reviewedRequests {
		h := newHarness(t)
		pending := h.submit("ann", request, reviewRequired)
		h.applyChanges(requireReviewers("1 manager"))
		h.submit("bob", newReview(pending, false), certificate.ReasonNotReviewer)
		h.review("boss", pending, true, reviewed)

		h = newHarnessWithRules(t, certificate.Rules3)
		pending = h.submit("ann", request, reviewRequired)
		h.applyChanges(requireReviewers("1 manager"))
		h.review("bob", pending, false, certificate.ReasonReviewerDenied)
	}
}

func TestSuspendingTheProposerIsNoVeto(t *testing.T) {
	for _, keyNames := range [][]string{nil, {"admin-0"}} {
		for _, approve := range []bool{false, true} {
			h := newHarness(t, putPrincipal("admin-3", "admin"))
			proposal := h.propose(changeKeys(certificate.ChangeRevoke, "admin-3"))
			h.submit("admin-3", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "admin-0", keyNames...)), permitted)
			h.review("admin-3", proposal, approve, 0)
			h.review("admin-1", proposal, true, 0)
			h.review("admin-2", h.submit("admin-1", newGovernanceRequest(changeKeys(certificate.ChangeResume, "admin-0", keyNames...)), reviewRequired), true, reviewed)
			h.requireDecisions(reviewed)
		}
	}
}

func TestProposalOfAnInactiveProposerCanStillBeDenied(t *testing.T) {
	h := newHarness(t, putPrincipal("admin-3", "admin"))
	first, second := h.propose(putPrincipal("cy", "admin")), h.propose(putPrincipal("bob", "admin"))
	h.submit("admin-3", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "admin-0")), permitted)
	h.review("admin-1", first, false, 0)
	h.review("admin-2", first, false, certificate.ReasonReviewerDenied)
	h.review("admin-2", h.submit("admin-1", newGovernanceRequest(newRotation("admin-0", "admin-0", "admin-0-new")...), reviewRequired), true, reviewed)
	h.review("admin-1", second, true, certificate.ReasonPrincipalInactive)
}

func TestProgressFollowsThePolicyAndKeysInForce(t *testing.T) {
	for name, request := range reviewedRequests {
		h := newHarness(t)
		pending := h.submit("ann", request, reviewRequired)
		checkProgress := func(expected string) {
			t.Helper()
			progress := h.getProgress(pending)
			if actual := fmt.Sprint(progress.Remaining, progress.UncountedReviewers, progress.BlockingReason != 0); actual != expected {
				t.Errorf("%s: the progress is %s, expected %s", name, actual, expected)
			}
		}
		h.applyChanges(requireReviewers("1 engineer"))
		checkProgress("[{engineer 1}] [] false")
		h.applyChanges(requireReviewers("2 engineer, 1 manager"))
		h.review("bob", pending, true, 0)
		h.review("cy", pending, true, 0)
		checkProgress("[{manager 1}] [] false")
		h.applyChanges(append(newRotation("bob", "bob", "bob-2"), putPrincipal("cy"))...)
		checkProgress("[{engineer 2} {manager 1}] [bob cy] false")
		h.applyChanges(setPolicy(""))
		checkProgress("[] [bob cy] true")
		h.review("dee", pending, true, h.getProgress(pending).BlockingReason)
	}
}

func TestRoleMatchingKeepsTheReviewersThatAreNeeded(t *testing.T) {
	roles := []string{"a", "b", "c"}
	rapid.Check(t, func(t *rapid.T) {
		var requirements []certificate.Requirement
		for _, role := range roles {
			requirements = append(requirements, certificate.Requirement{Role: role, Count: rapid.Uint8Max(2).Draw(t, "count")})
		}
		var candidates []*Principal
		matching := newRoleMatching(requirements)
		for _, held := range rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom(roles), 0, 3), 0, 8).Draw(t, "roles") {
			candidate := &Principal{Principal: &policy.Principal{Roles: held}}
			candidates = append(candidates, candidate)
			if extended, ok := matching.withReviewer(candidate); ok {
				matching = extended
			}
		}
		_, expected := assignReviewers(requirements, candidates)
		if _, actual := assignReviewers(requirements, matching.listReviewers()); actual != expected {
			t.Fatalf("the selected reviewers are enough: %t, expected %t", actual, expected)
		}
	})
}

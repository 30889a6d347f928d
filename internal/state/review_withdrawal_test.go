package state

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestApproverWhoMayNotReviewCanWithdraw(t *testing.T) {
	for name, test := range map[string]struct {
		change certificate.Change
		denial certificate.Reason
	}{
		"forbid":       {setPolicy(reviewedPermit + `forbid (principal, action == Action::"approval.review", resource);`), certificate.ReasonForbidden},
		"policy error": {setPolicy(reviewedPermit + `forbid (principal, action == Action::"approval.review", resource) when { principal.missing };`), certificate.ReasonPolicyError},
		"removed role": {requireReviewers("1 manager"), certificate.ReasonNotReviewer},
		"lost role":    {putPrincipal("bob", "device"), certificate.ReasonNotReviewer},
	} {
		for requestName, request := range reviewedRequests {
			t.Run(name+"/"+requestName, func(t *testing.T) {
				h := newHarness(t, setPolicy(reviewedPermit))
				approved, unreviewed := h.submit("ann", request, reviewRequired), h.submit("ann", request, reviewRequired)
				h.review("bob", approved, true, 0)
				h.applyChanges(test.change)
				h.submit("bob", newReview(unreviewed, false), test.denial)
				directory := h.leader.Directory()
				bob, _ := directory.FindPrincipal("bob")
				require.Equal(t, "CanReviewEntry", directory.CanReviewEntry(bob, approved.Entry), name == "removed role")
				require.Equal(t, "CanWithdrawFromEntry without an approval", directory.CanWithdrawFromEntry(bob, unreviewed.Entry), false)
				require.Equal(t, "CanWithdrawFromEntry", directory.CanWithdrawFromEntry(bob, approved.Entry), true)
				require.Equal(t, "CanReview", h.canReview("bob", approved), true)
				h.review("bob", approved, false, certificate.ReasonReviewerDenied)
			})
		}
	}
}

func TestWithdrawalOfAFormerAdministratorOutlastsTheReturnOfTheRole(t *testing.T) {
	for rules, expected := range map[certificate.RulesVersion]certificate.Reason{certificate.Rules3: certificate.ReasonNotReviewer, certificate.Rules4: permitted} {
		h := newHarnessWithRules(t, rules, putPrincipal("bob", "admin"), setThreshold(3))
		setRole := func(role string) {
			change := h.propose(putPrincipal("bob", role))
			h.review("admin-1", change, true, 0)
			h.review("admin-2", change, true, reviewed)
		}
		proposal := h.propose(putPrincipal("cy", "manager"))
		h.review("bob", proposal, true, 0)
		setRole("engineer")
		bob, _ := h.leader.Directory().FindPrincipal("bob")
		require.Equal(t, "CanWithdrawFromEntry", h.leader.Directory().CanWithdrawFromEntry(bob, proposal.Entry), expected == permitted)
		h.submit("bob", newReview(proposal, false), expected)
		h.review("admin-1", proposal, true, 0)
		setRole("admin")
		h.requireDecisions()
	}
}

func TestWithdrawalIsNotChargedForThePolicy(t *testing.T) {
	for name, request := range reviewedRequests {
		h := newHarness(t)
		pending := h.submit("ann", request, reviewRequired)
		h.review("bob", pending, true, 0)
		directory := h.leader.Directory()
		bob, _ := directory.FindPrincipal("bob")
		cancellation := certificate.Request{Kind: certificate.RequestCancel, Target: pending.Request.AsTarget()}
		require.Equal(t, "the work for "+name, directory.estimateDecision(bob, h.sign("bob", newReview(pending, false))), directory.estimateDecision(bob, h.sign("bob", cancellation))+reviewWork)
	}
}

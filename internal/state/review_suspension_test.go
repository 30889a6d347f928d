package state

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestApprovalWithoutRequirementsNamesItsApprover(t *testing.T) {
	for name, request := range reviewedRequests {
		h := newHarness(t)
		h.review("bob", h.submit("ann", request, reviewRequired), true, 0)
		h.applyChanges(setPolicy(`permit (principal, action, resource);`))
		require.Equal(t, "the reviewers for "+name, fmt.Sprint(h.commit(blockInterval)[0].Decision.Reviewers), "[bob]")
	}
}

// newSurplusHarness returns a harness in which a manager's review completes pending, which engineerCount
// engineers have approved. A forbid, whose cost grows with context.items, excludes contractors from reviews.
func newSurplusHarness(t *testing.T, rules certificate.RulesVersion, request certificate.Request, engineerCount int) (h *harness, pending *result) {
	engineers := listNumbered(engineerCount, func(i int) certificate.Change { return putPrincipal(fmt.Sprintf("eng-%02d", i), "engineer") })
	h = newHarnessWithRules(t, rules, append([]certificate.Change{setPolicy(`@reviewers("1 engineer, 1 manager") permit (principal, action, resource);
forbid (principal, action == Action::"approval.review", resource)
when { principal in Role::"contractor" || context has items && context.items.contains(-1) };`)}, engineers...)...)
	pending = h.submit("ann", request, reviewRequired)
	for _, engineer := range engineers {
		h.review(engineer.Name, pending, true, 0)
	}
	return h, pending
}

func TestApprovalNamesItsSurplusApprover(t *testing.T) {
	for name, request := range reviewedRequests {
		h, pending := newSurplusHarness(t, certificate.Rules4, request, 2)
		approval := h.review("boss", pending, true, reviewed)
		require.Equal(t, "the reviewers for "+name, fmt.Sprint(approval.Decision.Reviewers), "[boss eng-00 eng-01]")
		for _, approver := range approval.Decision.Reviewers {
			h.suspend(approver)
			h.redeemChecked(approval, listUnits(1)[0], requesterInactive)
			h.applyChanges(changeKeys(certificate.ChangeResume, approver))
		}
		h.redeemChecked(approval, listUnits(1)[0], permitted)
	}
}

func TestApprovalUnderRules3OmitsItsSurplusApprover(t *testing.T) {
	h, pending := newSurplusHarness(t, certificate.Rules3, pushFirmware, 2)
	require.Equal(t, "the reviewers", fmt.Sprint(h.review("boss", pending, true, reviewed).Decision.Reviewers), "[boss eng-00]")
}

func TestApprovalOmitsApproversWhoseReviewsDoNotCount(t *testing.T) {
	for name, request := range reviewedRequests {
		h, pending := newSurplusHarness(t, certificate.Rules4, request, 5)
		h.suspend("eng-01")
		h.applyChanges(putPrincipal("eng-02", "device"), putPrincipal("eng-03", "contractor", "engineer"))
		require.Equal(t, "the reviewers for "+name, fmt.Sprint(h.review("boss", pending, true, reviewed).Decision.Reviewers), "[boss eng-00 eng-04]")
	}
}

func TestApprovalNamesOnlyApproversWhoPassCostlyForbids(t *testing.T) {
	const engineerCount = 12
	request := newAction("push", gate)
	request.Context = require.Value(certificate.NewContext(map[string]any{"items": listIntegers(400)}))
	h, pending := newSurplusHarness(t, certificate.Rules4, request, engineerCount)
	h.applyChanges(putPrincipal("eng-10", "contractor", "engineer"))
	approval := h.review("boss", pending, true, reviewed)
	require.Equal(t, "the reviewer count", len(approval.Decision.Reviewers), engineerCount)
	h.suspend("eng-10")
	h.redeemChecked(approval, "", permitted)
}

func TestReviewIsChargedForTheForbidsOfSurplusApprovers(t *testing.T) {
	request := newAction("push", gate)
	request.Context = require.Value(certificate.NewContext(map[string]any{"items": listIntegers(100)}))
	getLastReviewCost := func(engineerCount int) int {
		h, pending := newSurplusHarness(t, certificate.Rules4, request, engineerCount)
		return h.leader.GetCost(h.sign("boss", newReview(pending, true)))
	}
	if baseCost, cost := getLastReviewCost(1), getLastReviewCost(10); cost < 3*baseCost {
		t.Errorf("a review costs %d units after 10 approvals, expected at least three times the %d after one", cost, baseCost)
	}
}

func TestRedemptionNeedsApproversBeyondMaxReviewerCount(t *testing.T) {
	const engineerCount = certificate.MaxReviewerCount + 2
	for name, request := range reviewedRequests {
		h, pending := newSurplusHarness(t, certificate.Rules4, request, engineerCount)
		approval := h.review("boss", pending, true, reviewed)
		require.Equal(t, "the first reviewer for "+name, approval.Decision.Reviewers[0], "boss")
		h.commit(snapshotPeriod)
		h.commit(snapshotPeriod)
		h.voter = h.restore()
		for i := range engineerCount {
			approver := fmt.Sprintf("eng-%02d", engineerCount-1-i)
			h.suspend(approver)
			inactive := h.redeemChecked(approval, listUnits(1)[0], requesterInactive).Decision.Reviewers
			require.Equal(t, "the inactive reviewer count after the suspension of "+approver, len(inactive), min(i+1, certificate.MaxReviewerCount))
		}
		h.commit(approval.ExpiresAt().Sub(h.now()))
		require.Equal(t, "the row count after the expiry", h.leader.Directory().unnamedApprovers.countRows(), 0)
	}
}

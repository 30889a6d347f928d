package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const acknowledgmentPolicy = `
@reviewers("1 manager") permit (principal, action == Action::"push", resource in Resource::"rtu");
@break_glass("true") @review_period("2h") permit (principal in Role::"responder", action, resource);
`

const nothingToAcknowledge = certificate.ReasonNothingToAcknowledge

func markBreakGlass(request certificate.Request) certificate.Request {
	request.BreakGlass, request.Justification = true, "flood"
	return request
}

func newAcknowledgment(used *result) certificate.Request {
	return certificate.Request{Kind: certificate.RequestAcknowledge, Target: used.Request.AsTarget()}
}

func TestOneOtherEligiblePrincipalAcknowledgesBreakGlass(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(acknowledgmentPolicy), putPrincipal("both", "responder", "manager", "admin"), putPrincipal("audit", "auditor"))
	for _, request := range []certificate.Request{newAction("push", "rtu/1"), newFleet("push", "pump/1", "rtu/1")} {
		for _, acknowledger := range []string{"boss", "admin-0", "audit"} {
			used := h.submit("both", markBreakGlass(request), certificate.ReasonBreakGlass)
			require.Equal(t, "the deadline", used.GetAcknowledgmentDeadline(), used.Time.Add(2*time.Hour))
			h.restoreCurrent()
			h.leader = h.restore()
			h.submit("both", newAcknowledgment(used), certificate.ReasonSelfReview)
			for _, other := range []string{"device", "ann", "dee"} {
				h.submit(other, newAcknowledgment(used), certificate.ReasonNotReviewer)
			}
			altered := newAcknowledgment(used)
			altered.Target.Digest[0]++
			h.submit(acknowledger, altered, certificate.ReasonDigestMismatch)
			require.Equal(t, "the number of listed uses", len(h.leader.Directory().ListUnacknowledged(used.index)), 1)
			require.Equal(t, "the related index", h.submit(acknowledger, newAcknowledgment(used), permitted).Decision.RelatedIndex, used.index)
			h.submit("lead", newAcknowledgment(used), nothingToAcknowledge)
			require.Equal(t, "the number of listed uses", len(h.leader.Directory().ListUnacknowledged(0)), 0)
		}
	}
	h.submit("boss", newAcknowledgment(h.submit("ann", markBreakGlass(newAction("push", "rtu/1")), certificate.ReasonBreakGlassNotGranted)), nothingToAcknowledge)
	h.submit("boss", newAcknowledgment(h.submit("dee", markBreakGlass(newAction("push", "pump/1")), certificate.ReasonBreakGlass)), certificate.ReasonNotReviewer)
}

func TestAcknowledgmentObeysTheForbidsOnReviews(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(acknowledgmentPolicy+`
@id("separation") forbid (principal, action == Action::"approval.review", resource == Resource::"rtu/2")
when { principal.name != "lead" && Request::"current".requester.name == "dee" && context.percent == 20 };`))
	for _, request := range []certificate.Request{newAction("push", "rtu/2"), newFleet("push", "rtu/1", "rtu/2")} {
		request.Context = newAction("", "").Context
		used := h.submit("dee", markBreakGlass(request), certificate.ReasonBreakGlass)
		h.restoreCurrent()
		h.voter = h.restore()
		for _, excluded := range []string{"boss", "admin-0"} {
			denial := h.submit(excluded, newAcknowledgment(used), certificate.ReasonForbidden).Decision
			require.Equal(t, "the policy and the related index", fmt.Sprint(denial.PolicyIDs, denial.RelatedIndex), fmt.Sprint([]string{"separation"}, used.index))
		}
		h.submit("lead", newAcknowledgment(used), permitted)
	}
	h.submit("boss", newAcknowledgment(h.submit("dee", markBreakGlass(newAction("push", "rtu/1")), certificate.ReasonBreakGlass)), permitted)
}

func TestOverdueUseCanBeAcknowledgedUntilThePeriodEnds(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(acknowledgmentPolicy))
	uses := h.commit(blockInterval, h.sign("dee", markBreakGlass(newAction("push", "rtu/1"))), h.sign("dee", markBreakGlass(newAction("push", "rtu/1"))))
	h.applyChanges(h.newMembershipChange())
	end := uses[0].Time.Add(certificate.AcknowledgmentPeriod)
	h.submitAt(end-1, "boss", newAcknowledgment(uses[0]), permitted)
	h.submitAt(end, "boss", newAcknowledgment(uses[1]), nothingToAcknowledge)
	require.Equal(t, "the row count", h.leader.Directory().unacknowledged[smallUses].countRows(), 0)
}

func TestFloodOfBreakGlassDisplacesOnlyItsOwnUses(t *testing.T) {
	t.Parallel()
	for size, padding := range [...]int{smallUses: 0, largeUses: maxSmallUseSize} {
		h := newHarness(t, setPolicy(acknowledgmentPolicy), putPrincipal("de", "responder"))
		request, limit := markBreakGlass(newAction("push", "rtu/1")), unacknowledgedLimits[size].principalCount
		request.Context = require.Value(certificate.NewContext(map[string]any{"padding": strings.Repeat("x", padding)}))
		other, oldest := h.submit("de", request, certificate.ReasonBreakGlass), h.submit("dee", request, certificate.ReasonBreakGlass)
		var flood []*result
		for len(flood) < limit {
			var inputs []*Input
			for range 64 {
				inputs = append(inputs, h.sign("dee", request))
			}
			flood = append(flood, h.commit(blockInterval, inputs...)...)
		}
		if slices.ContainsFunc(flood, func(used *result) bool { return !used.IsApproval() }) {
			t.Error("a full table denied break-glass")
		}
		h.restoreCurrent()
		require.Equal(t, "the row count", h.leader.Directory().unacknowledged[size].countRows(), limit+1)
		h.submit("boss", newAcknowledgment(oldest), nothingToAcknowledge)
		h.submit("boss", newAcknowledgment(flood[0]), permitted)
		h.submit("boss", newAcknowledgment(other), permitted)
	}
}

func TestEarlierRulesNeedNoAcknowledgment(t *testing.T) {
	t.Parallel()
	h := newHarnessWithRules(t, certificate.Rules4, setPolicy(acknowledgmentPolicy))
	used := h.submit("dee", markBreakGlass(newAction("push", "rtu/1")), certificate.ReasonBreakGlass)
	input := h.sign("boss", newAcknowledgment(used))
	if _, err := h.leader.Check(input, h.now()); err == nil || len(h.commit(blockInterval, input)) > 0 || used.Decision.Acknowledgment != nil {
		t.Errorf("Check returned %v and the term is %v, expected a refusal, no entry and no term", err, used.Decision.Acknowledgment)
	}
}

func TestLargeFleetIsAcknowledgedByAPrincipalToWhomNoCostlyForbidApplies(t *testing.T) {
	units := listUnits(2000)
	forbids := strings.Repeat(`forbid (principal, action == Action::"approval.review", resource) when { principal has maintains && principal.maintains.contains(resource.path) };`, 6) +
		`forbid (principal == Principal::"admin-1", action == Action::"approval.review", resource == Resource::"` + units[1000] + `");`
	maintainer := putPrincipal("maintainer", "auditor")
	maintainer.Attributes = require.Value(certificate.NewContext(map[string]any{"maintains": []any{units[1000]}}))
	changes := certificate.ChangeSet{setPolicy(acknowledgmentPolicy + forbids), maintainer}
	runUnderRules5And6(t, changes, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
		const policyError = certificate.ReasonPolicyError
		for _, acknowledger := range []string{"admin-0", "boss"} {
			used := h.submit("dee", markBreakGlass(newFleet("push", units...)), certificate.ReasonBreakGlass)
			directory := h.leader.Directory()
			reviewer, _ := directory.FindPrincipal("boss")
			if actual := directory.CanReadBreakGlassUse(reviewer, used.Entry); actual != (directory.Rules() >= certificate.Rules6) {
				h.t.Fatalf("under rules version %d, a waived reviewer can read the use: %t", directory.Rules(), actual)
			}
			h.submit("maintainer", newAcknowledgment(used), policyError)
			h.submit("admin-1", newAcknowledgment(used), choose(policyError, certificate.ReasonForbidden))
			h.submit(acknowledger, newAcknowledgment(used), choose(policyError, permitted))
		}
	})
}

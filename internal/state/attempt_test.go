package state

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const attemptPolicy = `
@id("once") permit (principal, action == Action::"once", resource);
@id("push") @attempts("3") @validity("1h") permit (principal, action == Action::"push", resource);
@id("reviewed") @attempts("2") @reviewers("1 engineer") permit (principal, action == Action::"reviewed", resource);
@id("redeem") permit (principal, action == Action::"approval.redeem", resource);
`

const (
	alreadyRedeemed = certificate.ReasonAlreadyRedeemed
	noOpenAttempt   = certificate.ReasonNoOpenAttempt
)

// newAttempt returns a redemption by citation that announces a result.
func (h *harness) newAttempt(approval *result, resource string) certificate.Request {
	request := require.Value(certificate.NewCitingUseRequest(certificate.RequestRedeem, h.chain.Prove(approval.index), resource))
	request.Justification = certificate.ResultAnnouncement
	return *request
}

func (h *harness) startAttempt(approval *result, resource string, expected certificate.Reason) *result {
	h.t.Helper()
	return h.submit("device", h.newAttempt(approval, resource), expected)
}

func newResult(approval, redemption *result, hasSucceeded bool) certificate.Request {
	report := certificate.ResultReport{RedemptionIndex: redemption.index, HasSucceeded: hasSucceeded, ExitCode: 7}
	return *require.Value(certificate.NewResultRequest(approval.Request, redemption.Request.Resource, report))
}

func (h *harness) reportFailure(approval, redemption *result, expectedAttemptsLeft uint8) {
	h.t.Helper()
	decision := h.submit("device", newResult(approval, redemption, false), permitted).Decision
	if decision.Attempts != expectedAttemptsLeft || decision.RelatedIndex != approval.index {
		h.t.Fatalf("the failure leaves %d attempts of entry %d, expected %d of entry %d", decision.Attempts, decision.RelatedIndex, expectedAttemptsLeft, approval.index)
	}
}

func (h *harness) revoke(approval *result, resource string, expected certificate.Reason) {
	h.t.Helper()
	h.submit("ann", *require.Value(certificate.NewUseRequest(certificate.RequestRevoke, h.chain.Prove(approval.index), resource)), expected)
}

// runForBothForms runs test for an approval of one resource, and for one resource of a fleet.
func runForBothForms(t *testing.T, test func(h *harness, approve func(action string) *result, resource string)) {
	t.Helper()
	t.Parallel()
	t.Run("single", func(t *testing.T) {
		h := newHarness(t, setPolicy(attemptPolicy))
		test(h, func(action string) *result { return h.submit("ann", newAction(action, "rtu/1"), permitted) }, "")
	})
	t.Run("fleet", func(t *testing.T) {
		h := newHarness(t, setPolicy(attemptPolicy))
		test(h, func(action string) *result { return h.submit("ann", newFleet(action, "rtu/0", "rtu/1"), permitted) }, "rtu/1")
	})
}

func TestEachFailureAllowsOneMoreAttemptUpToTheLimit(t *testing.T) {
	runForBothForms(t, func(h *harness, approve func(string) *result, resource string) {
		approval := approve("push")
		for _, attemptsLeft := range []uint8{2, 1, 0} {
			h.restoreCurrent()
			h.leader = h.restore()
			redemption := h.startAttempt(approval, resource, permitted)
			h.startAttempt(approval, resource, alreadyRedeemed) // a missing result allows nothing
			h.restoreCurrent()
			h.voter = h.restore()
			h.reportFailure(approval, redemption, attemptsLeft)
			h.submit("device", newResult(approval, redemption, false), noOpenAttempt)
		}
		h.startAttempt(approval, resource, alreadyRedeemed)
	})
}

func TestOnlyTheFailureOfTheLastAttemptAllowsAnother(t *testing.T) {
	runForBothForms(t, func(h *harness, approve func(string) *result, resource string) {
		single := approve("once")
		h.reportFailure(single, h.startAttempt(single, resource, permitted), 0)
		h.startAttempt(single, resource, alreadyRedeemed)

		approval := approve("push")
		first := h.startAttempt(approval, resource, permitted)
		h.reportFailure(approval, first, 2)
		second := h.startAttempt(approval, resource, permitted)
		h.submit("device", newResult(approval, first, false), noOpenAttempt)
		h.startAttempt(approval, resource, alreadyRedeemed)
		h.submit("device", newResult(approval, second, true), permitted)
		h.submit("device", newResult(approval, second, false), noOpenAttempt)
		h.startAttempt(approval, resource, alreadyRedeemed)
		h.revoke(approval, resource, alreadyRedeemed)

		// A redemption of a released program announces no result, and so is the last.
		approval = approve("push")
		h.reportFailure(approval, h.startAttempt(approval, resource, permitted), 2)
		silent := h.submit("device", *require.Value(certificate.NewUseRequest(certificate.RequestRedeem, h.chain.Prove(approval.index), resource)), permitted)
		h.submit("device", newResult(approval, silent, false), noOpenAttempt)
		h.startAttempt(approval, resource, alreadyRedeemed)
	})
}

func TestOnlyTheRedeemerReportsTheAttempt(t *testing.T) {
	runForBothForms(t, func(h *harness, approve func(string) *result, resource string) {
		approval, other := approve("push"), approve("push")
		h.reportFailure(approval, h.startAttempt(approval, resource, permitted), 2)
		redemption := h.submit("bob", h.newAttempt(approval, resource), permitted)
		for _, principal := range []string{"device", "ann", "admin-0"} {
			h.submit(principal, newResult(approval, redemption, false), certificate.ReasonNotRedeemer)
		}
		for _, change := range []func(*certificate.Request){
			func(r *certificate.Request) { r.Target = other.Request.AsTarget() },
			func(r *certificate.Request) { r.Target.ID = other.Request.ID },
			func(r *certificate.Request) { r.Target.Principal = "cy" },
			func(r *certificate.Request) { r.Action = "once" },
			func(r *certificate.Request) { r.Resource = "rtu/0" },
			func(r *certificate.Request) { r.Report.IsBreakGlass = true },
		} {
			forged := newResult(approval, redemption, false)
			change(&forged)
			h.submit("bob", forged, certificate.ReasonNotRedeemer)
		}
		h.startAttempt(approval, resource, alreadyRedeemed)
		h.submit("bob", newResult(approval, redemption, false), permitted)
		h.startAttempt(approval, resource, permitted)
	})
}

func TestRevocationEndsTheFurtherAttempts(t *testing.T) {
	runForBothForms(t, func(h *harness, approve func(string) *result, resource string) {
		for _, revoked := range []string{resource, ""} {
			failed, running := approve("push"), approve("push")
			h.reportFailure(failed, h.startAttempt(failed, resource, permitted), 2)
			redemption := h.startAttempt(running, resource, permitted)
			for _, approval := range []*result{failed, running} {
				if resource != "" { // no resource is unused
					h.submit("device", newResult(approval, h.startAttempt(approval, "rtu/0", permitted), true), permitted)
				}
				h.revoke(approval, revoked, permitted)
				h.revoke(approval, revoked, certificate.ReasonApprovalRevoked)
			}
			h.reportFailure(running, redemption, 0)
			h.startAttempt(failed, resource, certificate.ReasonApprovalRevoked)
			if h.commit(blockInterval, h.sign("device", h.newAttempt(running, resource)))[0].Decision.Outcome != certificate.OutcomeDenied {
				h.t.Fatalf("a revoked approval was redeemed after a failure")
			}
		}
	})
}

func TestRevocationAfterARedemptionSaysThatItEndsOnlyAttempts(t *testing.T) {
	runForBothForms(t, func(h *harness, approve func(string) *result, resource string) {
		unused, failed, running := approve("push"), approve("push"), approve("push")
		h.reportFailure(failed, h.startAttempt(failed, resource, permitted), 2)
		h.startAttempt(running, resource, permitted)
		for approval, expectedCount := range map[*result]uint8{unused: 0, failed: 2, running: 2} {
			revocation := h.submit("ann", *require.Value(certificate.NewUseRequest(certificate.RequestRevoke, h.chain.Prove(approval.index), resource)), permitted)
			if description := revocation.DescribeReason(); revocation.Decision.Attempts != expectedCount || strings.Contains(description, "already redeemed") != (expectedCount > 0) {
				h.t.Fatalf("the revocation ends %d attempts and is described as %q, expected %d", revocation.Decision.Attempts, description, expectedCount)
			}
		}
	})
}

func TestResultIsTakenAfterTheExpiryUntilItsPeriodEnds(t *testing.T) {
	runForBothForms(t, func(h *harness, approve func(string) *result, resource string) {
		approval, late := approve("push"), approve("push")
		redemption, lateRedemption := h.startAttempt(approval, resource, permitted), h.startAttempt(late, resource, permitted)
		h.commit(certificate.ResultPeriod - time.Second)
		h.reportFailure(approval, redemption, 0)
		h.submitAt(lateRedemption.ExpiresAt(), "device", newResult(late, lateRedemption, true), noOpenAttempt)
		if rowCount := h.leader.Directory().openAttempts.countRows(); rowCount != 0 {
			h.t.Fatalf("%d open attempts remain, expected 0", rowCount)
		}
	})
}

func TestFurtherAttemptIsCheckedLikeTheFirst(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(attemptPolicy))
	approval := h.review("bob", h.submit("ann", newAction("reviewed", "rtu/1"), certificate.ReasonReviewRequired), true, certificate.ReasonReviewed)
	redemption := h.startAttempt(approval, "", permitted)
	h.applyChanges(h.newMembershipChange())
	h.applyChanges(setPolicy(`@attempts("9") permit (principal, action, resource);`)) // the approval keeps its own limit
	h.reportFailure(approval, redemption, 1)
	h.submit("admin-0", newGovernanceRequest(certificate.Change{Kind: certificate.ChangeSuspend, Name: "bob"}), permitted)
	h.startAttempt(approval, "", certificate.ReasonRequesterInactive)

	failed, running := h.submit("ann", newAction("push", "rtu/1"), permitted), h.submit("ann", newAction("push", "rtu/1"), permitted)
	h.reportFailure(failed, h.startAttempt(failed, "", permitted), 8)
	redemption = h.startAttempt(running, "", permitted)
	h.commit(blockInterval, h.newDiscontinuity(0, h.chain.Tip.LogSize), h.newDiscontinuity(1, h.chain.Tip.LogSize))
	h.startAttempt(failed, "", certificate.ReasonApprovalExpired)
	h.reportFailure(running, redemption, 0)
}

func TestPermitsCombineTheirAttempts(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setPolicy(`
@attempts("5") permit (principal, action, resource in Resource::"rtu");
@attempts("2") permit (principal, action == Action::"lower", resource);
@attempts("1") permit (principal, action == Action::"single", resource);
permit (principal, action == Action::"plain", resource);
@id("quota") @quota("9 per 1h") permit (principal, action == Action::"quota", resource);
@reviewers("1 engineer") permit (principal, action == Action::"reviewed", resource);
`))
	for action, expected := range map[string]uint8{"other": 5, "lower": 2, "single": 0, "plain": 5, "quota": 0} {
		require.Equal(t, "the attempts of "+action, h.submit("ann", newAction(action, "rtu/1"), permitted).Decision.Attempts, expected)
	}
	reviewed := h.review("bob", h.submit("ann", newAction("reviewed", "rtu/1"), certificate.ReasonReviewRequired), true, certificate.ReasonReviewed)
	require.Equal(t, "the attempts under a permit with reviewers", reviewed.Decision.Attempts, 0)
	require.Equal(t, "the attempts of a mixed fleet", h.submit("ann", newFleet("plain", "pump/1", "rtu/1"), permitted).Decision.Attempts, 0)
	for _, value := range []string{"0", "101", "three", "", "+3"} {
		h.submit("admin-0", newGovernanceRequest(setPolicy(`@attempts("`+value+`") permit (principal, action, resource);`)), certificate.ReasonInvalidChange)
	}
}

func TestEarlierRulesTakeNoResult(t *testing.T) {
	t.Parallel()
	h := newHarnessWithRules(t, certificate.Rules4, setPolicy(attemptPolicy))
	approval := h.submit("ann", newAction("push", "rtu/1"), permitted)
	request := h.newUse(certificate.RequestRedeem, approval)
	request.Justification = certificate.ResultAnnouncement
	redemption := h.submit("device", request, permitted)
	if approval.Decision.Attempts != 0 || redemption.AwaitsResult() {
		t.Errorf("the approval has %d attempts, and AwaitsResult is %t", approval.Decision.Attempts, redemption.AwaitsResult())
	}
	input := h.sign("device", newResult(approval, redemption, false))
	if _, err := h.leader.Check(input, h.now()); err == nil || len(h.commit(blockInterval, input)) > 0 {
		t.Errorf("Check returned %v, expected a refusal and no entry", err)
	}
}

func TestFullTableDropsTheOldestOpenAttempt(t *testing.T) {
	t.Parallel()
	var attempts openAttempts
	for index := range uint64(maxOpenAttemptCount) {
		attempts.add(openAttempt{redemptionIndex: index, deadline: 1})
	}
	next := attempts
	next.share()
	next.add(openAttempt{redemptionIndex: maxOpenAttemptCount, deadline: 1})
	_, isKeptByParent := attempts.find(0, 0)
	_, isKept := next.find(0, 0)
	if !isKeptByParent || isKept || next.countRows() != maxOpenAttemptCount {
		t.Errorf("the oldest row is in the parent: %t, in the child: %t; the child has %d rows", isKeptByParent, isKept, next.countRows())
	}
}

// TestAttemptsFollowAModel also requires the status that readers derive from the log to agree with the state.
func TestAttemptsFollowAModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(random *rapid.T) {
		h := newHarness(t, setPolicy(attemptPolicy))
		h.t = random
		request, resources := newAction("push", "rtu/1"), []string{""}
		if rapid.Bool().Draw(random, "is fleet") {
			request, resources = newFleet("push", "rtu/1", "rtu/2"), []string{"rtu/1", "rtu/2"}
		}
		approval := h.submit("ann", request, permitted)
		status := describe.NewApprovalStatus(approval.Entry, nil)
		type model struct {
			redemptionCount   int
			isUsed, isRevoked bool
			open              *result
		}
		models := map[string]*model{"": {}, "rtu/1": {}, "rtu/2": {}}
		var redemptions []*result
		for range rapid.IntRange(1, 16).Draw(random, "step count") {
			resource := rapid.SampledFrom(resources).Draw(random, "resource")
			current, step := models[resource], rapid.IntRange(0, 9).Draw(random, "step")
			var entry *result
			var isExpected bool
			switch {
			case step == 0:
				resource = rapid.SampledFrom([]string{resource, ""}).Draw(random, "revoked resource")
				entry = h.commit(blockInterval, h.sign("ann", *require.Value(certificate.NewUseRequest(certificate.RequestRevoke, h.chain.Prove(approval.index), resource))))[0]
				for _, name := range resources {
					if covered := models[name]; resource == "" || resource == name {
						isExpected = isExpected || !covered.isRevoked && (!covered.isUsed || covered.open != nil && covered.redemptionCount < 3)
						covered.isRevoked = true
					}
				}
			case step <= 4 || len(redemptions) == 0:
				entry = h.commit(blockInterval, h.sign("device", h.newAttempt(approval, resource)))[0]
				if isExpected = !current.isUsed && !current.isRevoked; isExpected {
					current.redemptionCount++
					current.isUsed, current.open, redemptions = true, entry, append(redemptions, entry)
				}
			default:
				redemption := rapid.SampledFrom(redemptions[max(0, len(redemptions)-3):]).Draw(random, "redemption")
				entry = h.commit(blockInterval, h.sign("device", newResult(approval, redemption, step == 9)))[0]
				current = models[redemption.Request.Resource]
				if isExpected = current.open == redemption; isExpected {
					current.open, current.isUsed = nil, step == 9 || current.redemptionCount == 3
				}
			}
			if isAccepted := entry.Decision.Outcome == certificate.OutcomeAccepted; isAccepted != isExpected {
				random.Fatalf("the %s request is %s (%s)", entry.Request.Kind, entry.Decision.Outcome, entry.Decision.Reason)
			} else if isAccepted {
				status.Apply(entry.Entry)
			}
			isRedeemable := false
			for _, name := range resources {
				_, isDenied := h.leader.Directory().CheckRedeemable(approval.Entry, approval.index, name)
				isRedeemable = isRedeemable || !isDenied
			}
			if status.IsOpen() != isRedeemable {
				random.Fatalf("IsOpen is %t, and the state allows a redemption: %t", status.IsOpen(), isRedeemable)
			}
		}
	})
}

package state

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const reviewedPermit = `@reviewers("2 engineer") permit (principal, action == Action::"firmware.push", resource);`

func putEngineer(name, region string) certificate.Change {
	change := putPrincipal(name, "engineer")
	change.Attributes = require.Value(certificate.NewContext(map[string]any{"region": region}))
	return change
}

func TestForbidLimitsReviewers(t *testing.T) {
	const forbidReview = `forbid (principal, action == Action::"approval.review", resource) `
	for rule, expected := range map[string]certificate.Reason{
		`forbid (principal == Principal::"bob", action == Action::"approval.review", resource);`:                  certificate.ReasonForbidden,
		`forbid (principal, action in [Action::"pump", Action::"approval"], resource in Resource::"rtu");`:        certificate.ReasonForbidden,
		`forbid (principal, action, resource) when { action == Action::"approval.review" };`:                      certificate.ReasonForbidden,
		forbidReview + `unless { principal.region == Request::"current".requester.region };`:                      certificate.ReasonForbidden,
		forbidReview + `when { Request::"current".requester in Role::"engineer" && context.percent == 20 };`:      certificate.ReasonForbidden,
		forbidReview + `when { Request::"current".justification like "CHG-*" };`:                                  certificate.ReasonForbidden,
		forbidReview + `when { Request::"current".approved_action == "firmware.push" };`:                          certificate.ReasonForbidden,
		forbidReview + `unless { principal.is_trained };`:                                                         certificate.ReasonPolicyError,
		forbidReview + `unless { principal.region == "south" && Request::"current".requester.name == "ann" };`:    permitted,
		`forbid (principal == Principal::"bob", action, resource);`:                                               permitted,
		`forbid (principal, action == Action::"approval.redeem", resource);`:                                      permitted,
		`permit (principal, action == Action::"approval.review", resource) when { principal.missing_attribute };`: permitted,
	} {
		for rules, expected := range map[certificate.RulesVersion]certificate.Reason{certificate.Rules1: permitted, certificate.Rules2: expected} {
			t.Run(rule, func(t *testing.T) {
				h := newHarnessWithRules(t, rules, setPolicy(reviewedPermit+rule), putEngineer("ann", "north"), putEngineer("bob", "south"))
				request := pushFirmware
				request.Justification = "CHG-1"
				// A denial is a review too, and would end the request.
				review := h.submit("bob", newReview(h.submit("ann", request, reviewRequired), false), expected)
				if (review.final != nil) != (expected == permitted) {
					t.Errorf("under rules %d the review is %s, and the request has the final decision %+v", rules, expected, review.final)
				}
			})
		}
	}
}

func TestEarlierReviewOfAForbiddenReviewerDoesNotCount(t *testing.T) {
	h := newHarness(t, setPolicy(reviewedPermit))
	pending := h.submit("ann", pushFirmware, reviewRequired)
	h.review("bob", pending, true, 0)
	h.applyChanges(setPolicy(reviewedPermit + `forbid (principal == Principal::"bob", action == Action::"approval.review", resource);`))
	h.review("cy", pending, true, 0)
	h.review("dee", pending, true, reviewed)
}

func TestPolicyCannotForbidTheReviewOfItsReplacement(t *testing.T) {
	newHarness(t, setPolicy(`forbid (principal, action == Action::"approval.review", resource);`)).applyChanges(setPolicy(""))
}

package policy

import (
	"slices"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"

	"github.com/bulwark-council/bulwark/certificate"
)

// ActionReview is the action under which forbids limit the reviewers of a pending action.
const ActionReview = "approval.review"

// HasReviewRules reports whether any forbid applies to reviews.
func (s *Set) HasReviewRules() bool { return len(s.reviewForbids) > 0 }

// EvaluateReview decides request, whose Requester is set and whose Principal is
// the reviewer. A review needs no permit, since @reviewers grants it.
func (s *Set) EvaluateReview(request Request) Result {
	return permitUnlessForbidden(s.Evaluate(request))
}

func permitUnlessForbidden(result Result) Result {
	if result.Reason == certificate.ReasonNoPermit {
		return Result{IsAllowed: true, Reason: certificate.ReasonPermitted}
	}
	return result
}

// limitsReviews reports whether policy names ActionReview: in its scope, alone
// or by its group, or else in a condition. A forbid on every action is written
// for requesters, and does not.
func limitsReviews(policy *ast.Policy) (isNamed bool) {
	review := newUID(actionType, ActionReview)
	containsReview := func(group types.EntityUID) bool {
		return group == review || listAncestors(review, actionSeparator).Contains(group)
	}
	switch action := policy.Action.(type) {
	case ast.ScopeTypeEq:
		return action.Entity == review
	case ast.ScopeTypeIn:
		return containsReview(action.Entity)
	case ast.ScopeTypeInSet:
		return slices.ContainsFunc(action.Entities, containsReview)
	}
	inspectConditions(policy, func(node ast.IsNode) bool {
		literal, isLiteral := node.(ast.NodeValue)
		isNamed = isNamed || isLiteral && review.Equal(literal.Value)
		return !isNamed
	})
	return isNamed
}

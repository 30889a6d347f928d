package state

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// Review is a counted review.
type Review struct {
	Principal string
	KeyID     certificate.KeyID
	Approve   bool
	// IsUserVerified is that of the signature's assertion.
	IsUserVerified bool
}

// Pending is a request that waits for reviewers.
type Pending struct {
	// Index and Time are those of the pending entry.
	Index          uint64
	Time, Deadline certificate.Timestamp
	Request        *certificate.Request
	// Changes is the encoded change set of a governance request.
	Changes []byte
	// Requirements are those of the pending entry. The decision uses the policy in force then.
	Requirements []certificate.Requirement
	Reviews      []Review

	input *Input
}

// makePendingKey puts a principal's requests next to each other; no name has a space.
func makePendingKey(principal string, id certificate.RequestID) string {
	return principal + " " + string(id[:])
}

func (p *Pending) getSize() int { return p.input.getStoredSize() + len(p.Changes) }

func (p *Pending) isAction() bool { return p.Request.Kind == certificate.RequestAction }

// decidePending completes decision as pending if the request fits in the budgets.
func (e *executor) decidePending(input *Input, changeSize int, decision certificate.Decision) certificate.Decision {
	if !e.hasCapacityForPending(input, changeSize) {
		return deny(certificate.ReasonCapacityExceeded)
	}
	decision.Outcome, decision.Reason = certificate.OutcomePending, certificate.ReasonReviewRequired
	return decision
}

func (e *executor) applyPending(input *Input, decision *certificate.Decision) (err error) {
	pending := &Pending{Index: e.logSize, Time: e.time, Deadline: addSeconds(e.time, decision.ValiditySeconds), Requirements: decision.Requirements}
	if input.request.Kind != certificate.RequestGovernance {
		return e.addPending(pending, input.encoded)
	}
	pending.Changes, err = e.takeChanges(&input.request)
	if err != nil {
		return err
	}
	if err := e.addPending(pending, input.encoded); err != nil {
		return err
	}
	return e.applyPendingGovernance(pending)
}

// addPending copies request, which would otherwise keep its whole block in memory.
func (d *Directory) addPending(pending *Pending, request []byte) (err error) {
	pending.input, err = NewRequestInput(bytes.Clone(request))
	if err != nil {
		return err
	}
	pending.Request = &pending.input.request
	d.putPending(pending)
	d.pendingSizes[getPendingPool(pending.Request)] += pending.getSize()
	return nil
}

func (d *Directory) putPending(pending *Pending) {
	d.pending.put(makePendingKey(pending.Request.Principal, pending.Request.ID), pending, pending.Deadline)
	d.pendingByIndex.Set(pending.Index, pending)
}

// removePending also finds a request that is past its deadline. It returns nil if there is none.
func (e *executor) removePending(request *certificate.Request) *Pending {
	key := makePendingKey(request.Principal, request.ID)
	found, ok := e.pending.get(key, 0)
	if !ok {
		return nil
	}
	e.pending.remove(key)
	e.pendingByIndex.Delete(found.value.Index)
	if !found.value.isAction() {
		e.removeChecks(found.value)
	}
	e.pendingSizes[getPendingPool(found.value.Request)] -= found.value.getSize()
	return found.value
}

func (p *Principal) meetsRequirement(requirement certificate.Requirement) bool {
	return p.HasRole(requirement.Role)
}

// mayRequireRole reports whether the scopes of the policy allow that pending needs a role of principal.
func (d *Directory) mayRequireRole(principal *Principal, pending *Pending) bool {
	if pending.Request.IsFleet() {
		return d.Rules() >= certificate.Rules4 && d.Policy().MayRequireForAction(pending.Request.Action, principal.meetsRequirement)
	}
	return pending.isAction() && d.Policy().MayRequire(d.newActionRequest(d.getRequester(pending), pending.Request), principal.meetsRequirement)
}

// isPossibleReviewer is a necessary condition of isEligibleReviewer that evaluates no policy.
func (d *Directory) isPossibleReviewer(principal *Principal, pending *Pending) bool {
	return principal.Name != pending.Request.Principal &&
		(slices.ContainsFunc(pending.Requirements, principal.meetsRequirement) || d.mayRequireRole(principal, pending))
}

// isEligibleReviewer reports whether principal has a role to review pending. It calls evaluate only if that depends on the policy.
func (d *Directory) isEligibleReviewer(principal *Principal, pending *Pending, evaluate func(*Pending) *verdict) bool {
	if !d.isPossibleReviewer(principal, pending) {
		return false
	}
	if (d.Rules() < certificate.Rules4 || !pending.isAction()) && slices.ContainsFunc(pending.Requirements, principal.meetsRequirement) {
		return true
	}
	return slices.ContainsFunc(d.listEligibleRoles(pending, evaluate(pending)), principal.meetsRequirement)
}

// listEligibleRoles returns the reviewers that result asks for or, if it asks for none, those of the
// entry of the pending action. From Rules4 a forbid, as during a freeze, does not change them.
func (d *Directory) listEligibleRoles(pending *Pending, result *verdict) []certificate.Requirement {
	required := result.Requirements
	if d.Rules() >= certificate.Rules4 {
		required = result.GetPermitRequirements()
	}
	if len(required) == 0 {
		return pending.Requirements
	}
	return required
}

func (d *Directory) getRequester(pending *Pending) *Principal {
	requester, _ := d.FindPrincipal(pending.Request.Principal) // a principal is never removed
	return requester
}

// evaluatePending evaluates a pending action under the policy in force.
func (d *Directory) evaluatePending(pending *Pending) *verdict {
	return new(d.evaluateAction(d.getRequester(pending), pending.input))
}

// evaluatePendingOnce lets a review and the decision that follows it share one evaluation.
func (e *executor) evaluatePendingOnce(pending *Pending) *verdict {
	if e.evaluatedInput != pending.input {
		e.evaluatedInput, e.evaluated = pending.input, e.evaluatePending(pending)
	}
	return e.evaluated
}

func (e *executor) decideReviewOrCancel(principal *Principal, request *certificate.Request) certificate.Decision {
	pending, ok := e.FindPending(request.Target.Principal, request.Target.ID)
	if !ok {
		return deny(certificate.ReasonNotPending)
	}
	isCancel, isRequester := request.Kind == certificate.RequestCancel, principal.Name == pending.Request.Principal
	var denial certificate.Reason
	switch {
	case pending.Request.Digest() != request.Target.Digest:
		denial = certificate.ReasonDigestMismatch
	case isCancel && isRequester && e.mayWithdraw(request, pending.Request.KeyID):
	case isCancel:
		denial = certificate.ReasonNotRequester
	case isRequester:
		denial = certificate.ReasonSelfReview
	case !e.hasKeyPassedReviewDelay(principal, request):
		denial = certificate.ReasonNotReviewer
	case e.isWithdrawal(principal, pending, request):
		if approval, _ := pending.findReview(principal.Name); !e.mayWithdraw(request, approval.KeyID) {
			denial = certificate.ReasonNotReviewer
		}
	case !e.isEligibleReviewer(principal, pending, e.evaluatePendingOnce):
		denial = certificate.ReasonNotReviewer
	case request.Approve && e.isPastDeadlineByWallClocks(pending):
		denial = certificate.ReasonReviewExpired
	case request.Approve && !e.outlastsWindowStart(principal, request, pending):
		denial = certificate.ReasonNotReviewer
	case !e.mayCountPasskeyReview(pending, request):
		denial = certificate.ReasonNotReviewer
	case e.hasValidReview(principal, pending) && !e.changesKeyOfApproval(principal, pending, request):
		denial = certificate.ReasonAlreadyReviewed
	default:
		if result := e.evaluateReview(principal, pending.withReview(newReviewRecord(request))); !result.IsAllowed {
			decision := e.denyByPolicy(&result)
			decision.RelatedIndex = pending.Index
			return decision
		}
	}
	if denial != 0 {
		return denyBecauseOf(denial, pending.Index)
	}
	return accept(pending.Index)
}

// hasReviewRules reports whether the policy limits the reviewers of pending. It
// cannot limit those of a governance request, or a policy could block its own replacement.
func (d *Directory) hasReviewRules(pending *Pending) bool {
	return d.Rules() >= certificate.Rules2 && pending.isAction() && d.Policy().HasReviewRules()
}

func (d *Directory) newReviewRequest(reviewer *Principal, pending *Pending) policy.Request {
	requester, _ := d.FindPrincipal(pending.Request.Principal) // a principal is never removed
	return policy.Request{
		Principal: reviewer.Principal, Action: policy.ActionReview, Resource: pending.Request.Resource, Context: pending.Request.Context,
		Time: d.time, TimeLag: d.timeLag.duration, TimeLead: d.timeLead, FleetSize: pending.Request.Resources.Len(), Approved: pending.Request, Requester: requester.Principal, Environment: d,
		Key: reviewer.describeReviewKey(pending),
	}
}

func (d *Directory) evaluateReview(reviewer *Principal, pending *Pending) policy.Result {
	if !d.hasReviewRules(pending) {
		return policy.Result{IsAllowed: true}
	}
	if pending.Request.IsFleet() {
		return d.groupPendingResources(pending).Evaluate(d.newReviewRequest(reviewer, pending), nil)
	}
	return d.Policy().EvaluateReview(d.newReviewRequest(reviewer, pending))
}

// passesReviewRules is evaluateReview, and is also false if the evaluation would exceed the limit of a review.
func (d *Directory) passesReviewRules(principal *Principal, pending *Pending) bool {
	if !d.hasReviewRules(pending) {
		return true
	}
	limit := getReviewWorkLimit(pending)
	return d.estimateReviewRules(principal, pending, limit) <= limit && d.evaluateReview(principal, pending).IsAllowed
}

func (d *Directory) hasValidReview(principal *Principal, pending *Pending) bool {
	return slices.Contains(d.listReviewers(pending, true), principal) || slices.Contains(d.listReviewers(pending, false), principal)
}

// isWithdrawal reports whether review is a denial that replaces the approval of principal.
func (d *Directory) isWithdrawal(principal *Principal, pending *Pending, review *certificate.Request) bool {
	return !review.Approve && d.canWithdraw(principal, pending)
}

// canWithdraw reports whether principal has approved pending and may replace that, as from Rules4. It depends
// on no role or policy, because an approval that does not count now may count at a later recheck.
func (d *Directory) canWithdraw(principal *Principal, pending *Pending) bool {
	return d.Rules() >= certificate.Rules4 &&
		slices.ContainsFunc(pending.Reviews, func(review Review) bool { return review.Approve && review.Principal == principal.Name })
}

// applyReview replaces the principal's earlier review, which is withdrawn, or whose key is no longer active or of another class.
func (e *executor) applyReview(request *certificate.Request) error {
	previous, ok := e.FindPending(request.Target.Principal, request.Target.ID)
	if !ok {
		return errors.New("the reviewed request is not pending")
	}
	e.layer.hasRedemption = e.layer.hasRedemption || NeedsKnownTime(request)
	e.putPending(previous.withReview(newReviewRecord(request)))
	return nil
}

// listReviewers returns those who approved, or else denied, with a key that is still active.
func (d *Directory) listReviewers(pending *Pending, approve bool) (reviewers []*Principal) {
	for _, review := range pending.Reviews {
		if principal, denial := d.checkReviewSigner(pending, review); denial == 0 && review.Approve == approve {
			reviewers = append(reviewers, principal)
		}
	}
	return reviewers
}

// checkReviewSigner returns the reviewer, and the reason for which its status keeps review of pending from counting, or 0.
func (d *Directory) checkReviewSigner(pending *Pending, review Review) (*Principal, certificate.Reason) {
	if !review.Approve {
		return d.checkSigner(review.Principal, review.KeyID)
	}
	approver, denial := d.checkPendingSigner(pending, review.Principal, review.KeyID)
	if denial == 0 && d.findKeyThatExpiresBeforeWindow(approver, pending.Request) != nil {
		denial = certificate.ReasonKeyInactive
	}
	return approver, denial
}

// listApprovers returns those whose approval counts under the policy in force.
func (d *Directory) listApprovers(pending *Pending) []*Principal {
	return slices.DeleteFunc(d.listReviewers(pending, true), func(reviewer *Principal) bool {
		if d.Rules() >= certificate.Rules4 {
			return !d.passesReviewRules(reviewer, pending)
		}
		return !d.evaluateReview(reviewer, pending).IsAllowed
	})
}

// selectApprovers returns approvers of a pending action who fill as much of requirements as all of them do.
//
// From Rules4 it evaluates the forbids on reviews only for an approver who would fill one more role, so that
// surplus approvals cannot make the next review too costly. Forbidden approvers could still add work without
// a bound, so it stops once theirs exceeds a limit, and starts with the latest reviews, which passed those forbids most recently.
func (d *Directory) selectApprovers(pending *Pending, requirements []certificate.Requirement) []*Principal {
	if d.Rules() < certificate.Rules4 || !d.hasReviewRules(pending) {
		return d.listApprovers(pending)
	}
	selected, limit, forbiddenWork := newRoleMatching(requirements), getReviewWorkLimit(pending), time.Duration(0)
	for _, approver := range slices.Backward(d.listReviewers(pending, true)) {
		extended, ok := selected.withReviewer(approver)
		if !ok {
			continue
		}
		if d.passesReviewRules(approver, pending) {
			selected = extended
		} else if forbiddenWork += min(d.estimateReviewRules(approver, pending, limit), limit); forbiddenWork > limit {
			break
		}
	}
	return selected.listReviewers()
}

// findDecidingApprovers returns the approvers on whom an approval of the pending action under result depends, or false if they are too few.
func (d *Directory) findDecidingApprovers(pending *Pending, result *verdict) ([]*Principal, bool) {
	// A policy that drops its @reviewers by mistake must not approve the backlog.
	if d.Rules() >= certificate.Rules4 && result.IsAllowed && len(result.Requirements) == 0 {
		eligible := d.listEligibleRoles(pending, result)
		approvers := slices.DeleteFunc(d.selectApprovers(pending, eligible), func(approver *Principal) bool {
			return !slices.ContainsFunc(eligible, approver.meetsRequirement)
		})
		return approvers, len(approvers) > 0
	}
	// Each review is charged for one evaluation of its forbids, so only the last one may evaluate them for the others.
	if _, ok := assignReviewers(result.Requirements, d.listReviewers(pending, true)); !ok {
		return nil, false
	}
	return assignReviewers(result.Requirements, d.selectApprovers(pending, result.Requirements))
}

// addFollowingDecision adds the final decision, if any, that a review or a cancellation causes.
func (e *executor) addFollowingDecision(request *certificate.Request, decision *certificate.Decision) {
	// A repeated review counts for nothing, but a policy change may have made the earlier ones enough.
	isEffective := decision.Outcome == certificate.OutcomeAccepted || decision.Reason == certificate.ReasonAlreadyReviewed
	if !isEffective || request.Kind != certificate.RequestReview && request.Kind != certificate.RequestCancel {
		return
	}
	pending, _ := e.FindPending(request.Target.Principal, request.Target.ID)
	if request.Kind == certificate.RequestCancel {
		e.addFinalDecision(pending, deny(certificate.ReasonCancelled))
	} else if final, ok := e.decideReviewed(pending, request.Approve || e.Rules() < certificate.Rules4); ok {
		e.addFinalDecision(pending, final)
	}
}

func (e *executor) addFinalDecision(pending *Pending, decision certificate.Decision) {
	decision.RelatedIndex = pending.Index
	e.addRequestEntry(certificate.EntryDecision, pending.input, &decision)
}

// decideReviewed decides pending under the policy and keys in force, if its reviews are enough.
// If mayApprove is false, its approvals are not considered.
func (e *executor) decideReviewed(pending *Pending, mayApprove bool) (decision certificate.Decision, isFinal bool) {
	if e.awaitsResumption(pending) {
		return e.decideReviewedGovernance(e.getRequester(pending), pending, false)
	}
	requester, denial := e.checkPendingSigner(pending, pending.Request.Principal, pending.Request.KeyID)
	if denial != 0 {
		return deny(denial), true
	}
	if !pending.isAction() {
		return e.decideReviewedGovernance(requester, pending, mayApprove)
	}
	if deniers := e.listReviewers(pending, false); len(deniers) > 0 {
		return denyByReviewers(deniers), true
	}
	if !mayApprove {
		return decision, false
	}
	result := e.evaluatePendingOnce(pending)
	pending = e.limitPasskeyApprovals(pending, result.PasskeyLimit)
	reviewers, ok := e.findDecidingApprovers(pending, result)
	if !ok {
		return decision, false
	}
	decision = e.concludeAction(pending.Request, result)
	if decision.Outcome == certificate.OutcomeApproved {
		reviewers = e.appendSurplusApprovers(reviewers, pending, result)
		if len(result.Requirements) > 0 {
			decision.Reason = certificate.ReasonReviewed
		}
	}
	decision.Reviewers = listNames(reviewers)
	return decision, true
}

func denyByReviewers(deniers []*Principal) certificate.Decision {
	return certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonReviewerDenied, Reviewers: listNames(deniers)}
}

func listNames(principals []*Principal) (names []string) {
	for _, principal := range principals {
		names = append(names, principal.Name)
	}
	slices.Sort(names)
	return names[:min(len(names), certificate.MaxReviewerCount)]
}

package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

func deny(reason certificate.Reason) certificate.Decision {
	return certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: reason}
}

// denyBecauseOf denies a request that conflicts with the entry at index.
func denyBecauseOf(reason certificate.Reason, index uint64) certificate.Decision {
	return certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: reason, RelatedIndex: index}
}

func denyByQuota(policyID string) certificate.Decision {
	return certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonQuotaExhausted, PolicyIDs: []string{policyID}}
}

func accept(relatedIndex uint64) certificate.Decision {
	return certificate.Decision{Outcome: certificate.OutcomeAccepted, Reason: certificate.ReasonPermitted, RelatedIndex: relatedIndex}
}

func addSeconds(start certificate.Timestamp, seconds uint32) certificate.Timestamp {
	return start.Add(time.Duration(seconds) * time.Second)
}

// decideRequest decides an authentic request that is ordered for the first time.
func (e *executor) decideRequest(input *Input) certificate.Decision {
	request := &input.request
	principal, denial := e.checkInputSigner(input)
	if denial == 0 && request.Assertion.IsFromPasskey() {
		denial = e.checkPasskeyKind(request.Kind)
	}
	if denial != 0 {
		return deny(denial)
	}
	switch request.Kind {
	case certificate.RequestAction:
		return e.decideAction(principal, input)
	case certificate.RequestReview, certificate.RequestCancel:
		return e.decideReviewOrCancel(principal, request)
	case certificate.RequestRedeem, certificate.RequestRevoke:
		return e.decideUse(principal, input)
	case certificate.RequestResult:
		return e.decideResult(request)
	case certificate.RequestAcknowledge:
		return e.decideAcknowledgment(principal, request)
	case certificate.RequestEvidence:
		if index, ok := e.members.findEarlierEvidence(input.evidence, e.Rules()); ok {
			return denyBecauseOf(certificate.ReasonAlreadyConvicted, index)
		}
		return accept(0)
	}
	if !principal.HasRole(certificate.RoleAdministrator) {
		return e.decideDelegatedRequest(principal, input)
	}
	if request.Kind == certificate.RequestUpload {
		return e.decideUpload(request)
	}
	return e.decideGovernance(input)
}

// verdict is the policy's result for an action, with the effects on each resource if it is a fleet.
type verdict struct {
	policy.Result
	fleet *fleetEffects
}

func (d *Directory) evaluateAction(principal *Principal, input *Input) verdict {
	if input.request.IsFleet() {
		return d.evaluateFleet(principal, input)
	}
	if result := d.findPreevaluated(input); result != nil {
		return verdict{Result: *result}
	}
	return verdict{Result: d.registry.policy.Evaluate(d.newActionRequest(principal, &input.request))}
}

func (d *Directory) newActionRequest(principal *Principal, request *certificate.Request) policy.Request {
	evaluated := policy.Request{
		Principal: principal.Principal, Action: request.Action, Resource: request.Resource, Context: request.Context,
		Time: d.time, TimeLag: d.timeLag.duration, TimeLead: d.timeLead, BreakGlass: request.BreakGlass, FleetSize: request.Resources.Len(), Environment: d,
		Key: principal.describeSignature(request),
	}
	if request.NotBefore != 0 {
		return d.delayRequest(evaluated, principal, request)
	}
	return evaluated
}

func (e *executor) decideAction(principal *Principal, input *Input) certificate.Decision {
	if denial := e.checkSignerAtWindowStart(principal, input.request.KeyID, &input.request); denial != 0 {
		return deny(denial)
	}
	result := e.evaluateAction(principal, input)
	if len(result.Requirements) == 0 {
		return e.concludeAction(&input.request, &result)
	}
	return e.decidePending(input, 0, certificate.Decision{
		ValiditySeconds: result.ReviewSeconds, PolicyIDs: result.PolicyIDs, Requirements: result.Requirements,
	})
}

func (e *executor) denyByPolicy(result *policy.Result) certificate.Decision {
	e.details = append(e.details, result.Errors...)
	return certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: result.Reason, PolicyIDs: result.PolicyIDs}
}

// concludeAction gives the final decision of an action that waits for no more reviewers.
func (e *executor) concludeAction(request *certificate.Request, result *verdict) certificate.Decision {
	if !result.IsAllowed {
		return e.denyByPolicy(&result.Result)
	}
	decision := certificate.Decision{
		Outcome: certificate.OutcomeApproved, Reason: result.Reason, PolicyIDs: result.PolicyIDs, Attempts: result.Attempts,
		ValiditySeconds: e.addWaitSeconds(request, policy.MinSeconds(result.ValiditySeconds, request.ValiditySeconds)),
	}
	if e.hasEmptyWindow(request, decision.ValiditySeconds) {
		return certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonPolicyError, PolicyIDs: result.PolicyIDs}
	}
	if e.needsAcknowledgment(request) {
		decision.Acknowledgment = newAcknowledgmentTerm(result)
	}
	if result.fleet != nil {
		return e.concludeFleet(request, result.fleet, decision)
	}
	if index, ok := e.findLeaseConflict(request.Principal, request.Resource, result.Operation); ok {
		return denyBecauseOf(certificate.ReasonLeaseHeld, index)
	}
	for _, quota := range result.Quotas {
		if len(e.listQuotaUses(quota.Key)) >= quota.Limit {
			return denyByQuota(quota.PolicyID)
		}
		decision.Effects = append(decision.Effects, certificate.Effect{Kind: certificate.EffectQuota, Key: quota.Key, Seconds: quota.Seconds})
	}
	if result.Operation != 0 {
		effect := newOperationEffect(result.Operation, request.Resource, decision.ValiditySeconds)
		// Seconds marks a break, because released programs refuse an entry with an unknown kind of effect.
		if result.Operation == policy.BreakLease && e.Rules() >= certificate.Rules4 {
			effect.Seconds = decision.ValiditySeconds
		}
		decision.Effects = append(decision.Effects, effect)
	}
	for _, effect := range decision.Effects {
		if !e.hasCapacityForEffect(request.Principal, effect.Kind, effect.Key) {
			return deny(certificate.ReasonCapacityExceeded)
		}
	}
	return decision
}

// Explanation is the result of a dry run.
type Explanation struct {
	Decision certificate.Decision
	// Details holds the error texts behind a denial, which are never logged.
	Details []string
}

// Explain returns the decision that request would get at the time now. It logs
// nothing, and checks neither the signature nor the ID. A zero KeyID stands for
// any active key of the principal.
func (d *Directory) Explain(request *certificate.Request, now certificate.Timestamp) (Explanation, error) {
	signed := *request
	if principal, ok := d.FindPrincipal(request.Principal); ok && signed.KeyID == 0 && len(principal.Keys) > 0 {
		active := slices.IndexFunc(principal.Keys, func(key Key) bool { return key.Status == StatusActive })
		signed.KeyID = principal.Keys[max(active, 0)].ID
	}
	if _, key, err := d.findSigner(&signed); err == nil {
		signed.Assertion = certificate.NewPlaceholderAssertion(key.PublicKey)
	}
	if err := signed.Validate(); err != nil {
		return Explanation{}, err
	}
	input, err := NewRequestInput(signed.Encode())
	if err != nil {
		return Explanation{}, err
	}
	if _, _, err := d.findSigner(&signed); err != nil {
		return Explanation{}, err
	}
	metering, err := d.meterInput(input)
	if err != nil {
		return Explanation{}, err
	}
	if err := d.checkRequestNames(&signed); err != nil {
		return Explanation{}, err
	}
	e := newExecutor(d, BlockContext{Epoch: d.epoch, Time: max(now, d.time), FirstIndex: d.logSize}, nil)
	if err := e.authenticateAttachment(input); err != nil {
		return Explanation{}, err
	}
	decision := e.decideMetered(input, metering)
	decision.PolicyDigest = d.registry.policy.Digest()
	if decision.Reason == certificate.ReasonNoPermit && len(e.details) == 0 && !signed.IsFleet() {
		e.details = append(e.details, d.describeEntities(&signed))
	}
	return Explanation{decision, e.details}, nil
}

func (d *Directory) describeEntities(request *certificate.Request) string {
	principal, _ := d.FindPrincipal(request.Principal)
	if request.Kind != certificate.RequestAction {
		return fmt.Sprintf("no permit matches Principal::%q with the roles %q and Action::\"approval.%s\"", principal.Name, principal.Roles, request.Kind)
	}
	return fmt.Sprintf("no permit matches Principal::%q with the roles %q, Action::%q, Resource::%q and the context %s",
		principal.Name, principal.Roles, request.Action, request.Resource, request.Context)
}

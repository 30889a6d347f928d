package state

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

const (
	// maxUseCount bounds the uses that the policy permits.
	maxUseCount = 1 << 22
	// sharedUseCount is the shared pool for requesters who revoke their own
	// approvals, which needs no permit.
	sharedUseCount = maxUseCount / 2
)

// use records the redemption or revocation of an approval. Approvals themselves
// are not in the state: a request that cites one carries its certificate.
type use struct {
	isRevoked bool
	index     uint64
}

func makeUseKey(request *certificate.Request) string {
	key := request.Target.Key()
	return string(key[:])
}

func isOwnRevocation(request *certificate.Request) bool {
	return request.Kind == certificate.RequestRevoke && request.Principal == request.Target.Principal
}

func (d *Directory) hasCapacityForUse(request *certificate.Request) bool {
	if isOwnRevocation(request) {
		return d.uses.hasCapacityFor(makeUseKey(request), request.Principal, sharedUseCount)
	}
	return d.uses.countRows() < maxUseCount
}

func (d *Directory) newUseRequest(principal *Principal, input *Input) policy.Request {
	action, approved := policy.ActionRevoke, input.approval.entry.Request
	if input.request.Kind == certificate.RequestRedeem {
		action = policy.ActionRedeem
	}
	return policy.Request{
		Principal: principal.Principal, Action: action, Resource: approved.Resource, Context: approved.Context,
		Time: d.time, Approved: approved, Environment: d,
	}
}

// decideUse decides a redemption or a revocation. It checks the right to do so
// first, so that only those who have it learn whether the approval is used.
func (e *executor) decideUse(principal *Principal, input *Input) certificate.Decision {
	request, approved := &input.request, input.approval.entry.Request
	isRedemption := request.Kind == certificate.RequestRedeem
	decision := accept(input.approval.certificate.Index)
	if !isOwnRevocation(request) {
		result := e.registry.policy.Evaluate(e.newUseRequest(principal, input))
		if !result.IsAllowed {
			return e.denyByPolicy(&result)
		}
		decision.PolicyIDs = result.PolicyIDs
	}
	if e.time >= input.approval.entry.ExpiresAt() {
		return denyBecauseOf(certificate.ReasonApprovalExpired, decision.RelatedIndex)
	}
	if earlier, ok := e.uses.get(makeUseKey(request), e.time); ok {
		if earlier.value.isRevoked {
			return denyBecauseOf(certificate.ReasonApprovalRevoked, earlier.value.index)
		}
		return denyBecauseOf(certificate.ReasonAlreadyRedeemed, earlier.value.index)
	}
	if !e.hasCapacityForUse(request) {
		return deny(certificate.ReasonCapacityExceeded)
	}
	if !isRedemption {
		return decision
	}
	if _, denial := e.checkSigner(approved.Principal, approved.KeyID); denial != 0 {
		return denyBecauseOf(certificate.ReasonRequesterInactive, decision.RelatedIndex)
	}
	if index, ok := e.findLeaseConflict(approved.Principal, approved.Resource, 0); ok {
		return denyBecauseOf(certificate.ReasonLeaseHeld, index)
	}
	return decision
}

func (e *executor) applyUse(input *Input) {
	request := &input.request
	key, value, expiry := makeUseKey(request), use{request.Kind == certificate.RequestRevoke, e.logSize}, input.approval.entry.ExpiresAt()
	if isOwnRevocation(request) {
		e.uses.putFor(key, request.Principal, sharedUseCount, value, expiry)
	} else {
		e.uses.put(key, value, expiry)
	}
}

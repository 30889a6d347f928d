package state

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

const (
	maxUseCount = 1 << 22
	// sharedUseCount is the shared pool. Under Rules1 it limits only requesters who
	// revoke their own approvals, which needs no permit.
	sharedUseCount = maxUseCount / 2
)

// use records the redemption or revocation of an approval, or of one resource of
// a fleet. Only fleet approvals are in the state: a request that cites any other
// carries its certificate.
type use struct {
	isRevoked bool
	index     uint64
}

// citedApproval is the approval that a redemption or a revocation cites.
type citedApproval struct {
	request *certificate.Request
	index   uint64
	expiry  certificate.Timestamp
	// resource is "" for the whole of a fleet.
	resource string
	// useKey is wholeKey, followed by the index of the resource if it is one of a fleet.
	useKey, wholeKey string
}

// findCitedApproval returns the reason to deny input, or 0. With
// certificate.ReasonResourceNotApproved, the result lacks only its useKey.
func (d *Directory) findCitedApproval(input *Input) (cited citedApproval, denial certificate.Reason) {
	request, key := &input.request, input.request.Target.Key()
	wholeKey := string(key[:])
	if !request.IsFleetUse() {
		entry := input.approval.entry
		return citedApproval{entry.Request, input.approval.certificate.Index, entry.ExpiresAt(), entry.Request.Resource, wholeKey, wholeKey}, 0
	}
	found, ok := d.findFleet(&request.Target)
	if !ok {
		return cited, certificate.ReasonApprovalExpired
	}
	fleet := found.value
	if fleet.digest != request.Target.Digest || fleet.input.request.Action != request.Action {
		return cited, certificate.ReasonDigestMismatch
	}
	cited = citedApproval{&fleet.input.request, fleet.index, found.expiry, request.Resource, wholeKey, wholeKey}
	if request.Resource != "" {
		offset, isApproved := slices.BinarySearch(fleet.resources, request.Resource)
		if !isApproved {
			return cited, certificate.ReasonResourceNotApproved
		}
		cited.useKey = string(binary.BigEndian.AppendUint16(key[:], uint16(offset)))
	}
	return cited, 0
}

func isOwnRevocation(request *certificate.Request) bool {
	return request.Kind == certificate.RequestRevoke && request.Principal == request.Target.Principal
}

// isUseReservable reports whether the row of request counts against its principal once the shared pool is full.
func (d *Directory) isUseReservable(request *certificate.Request) bool {
	return d.Rules() >= certificate.Rules2 || isOwnRevocation(request)
}

func (d *Directory) hasCapacityForUse(request *certificate.Request, key string) bool {
	if d.isUseReservable(request) {
		return d.uses.hasCapacityFor(request.Principal, d.getRowLimits(sharedUseCount), key)
	}
	return d.uses.countRows() < maxUseCount
}

func (d *Directory) newUseRequest(principal *Principal, kind certificate.RequestKind, approved *certificate.Request, resource string) policy.Request {
	action := policy.ActionRevoke
	if kind == certificate.RequestRedeem {
		action = policy.ActionRedeem
	}
	return policy.Request{
		Principal: principal.Principal, Action: action, Resource: resource, Context: approved.Context,
		Time: d.time, Approved: approved, Environment: d,
	}
}

func (d *Directory) evaluateUse(principal *Principal, input *Input, cited *citedApproval) policy.Result {
	request := d.newUseRequest(principal, input.request.Kind, cited.request, cited.resource)
	if cited.resource == "" {
		return d.groupResources(input, request, cited.request.Resources).Evaluate(request, nil)
	}
	return d.Policy().Evaluate(request)
}

// findEarlierUse returns the use that leaves nothing of what cited stands for.
func (d *Directory) findEarlierUse(cited *citedApproval) (earlier use, ok bool) {
	found, ok := d.uses.get(cited.useKey, d.time)
	switch {
	case ok:
	case cited.useKey != cited.wholeKey:
		found, ok = d.uses.get(cited.wholeKey, d.time)
	case cited.resource == "" && d.uses.countPrefix(cited.wholeKey) == cited.request.Resources.Len():
		for _, found := range d.uses.scan(cited.wholeKey) {
			return found.value, true
		}
	}
	return found.value, ok
}

// decideUse decides a redemption or a revocation. It checks the right to do so
// first, so that only those who have it learn whether the approval is used.
func (e *executor) decideUse(principal *Principal, input *Input) certificate.Decision {
	request := &input.request
	cited, denial := e.findCitedApproval(input)
	if cited.request == nil {
		return deny(denial)
	}
	decision := accept(cited.index)
	if !isOwnRevocation(request) {
		result := e.evaluateUse(principal, input, &cited)
		if !result.IsAllowed {
			return e.denyByPolicy(&result)
		}
		decision.PolicyIDs = result.PolicyIDs
	}
	if denial != 0 {
		return denyBecauseOf(denial, cited.index)
	}
	if e.time >= cited.expiry {
		return denyBecauseOf(certificate.ReasonApprovalExpired, cited.index)
	}
	if earlier, ok := e.findEarlierUse(&cited); ok {
		if earlier.isRevoked {
			return denyBecauseOf(certificate.ReasonApprovalRevoked, earlier.index)
		}
		return denyBecauseOf(certificate.ReasonAlreadyRedeemed, earlier.index)
	}
	if !e.hasCapacityForUse(request, cited.useKey) {
		return deny(certificate.ReasonCapacityExceeded)
	}
	if request.Kind != certificate.RequestRedeem {
		return decision
	}
	if _, denial := e.checkSigner(cited.request.Principal, cited.request.KeyID); denial != 0 {
		return denyBecauseOf(certificate.ReasonRequesterInactive, cited.index)
	}
	if index, ok := e.findLeaseConflict(cited.request.Principal, cited.resource, 0); ok {
		return denyBecauseOf(certificate.ReasonLeaseHeld, index)
	}
	return decision
}

func (e *executor) applyUse(input *Input) error {
	request := &input.request
	cited, denial := e.findCitedApproval(input)
	if denial != 0 {
		return errors.New("the cited approval cannot be used: " + denial.Description())
	}
	value := use{request.Kind == certificate.RequestRevoke, e.logSize}
	if e.isUseReservable(request) {
		e.uses.putFor(cited.useKey, request.Principal, sharedUseCount, value, cited.expiry)
	} else {
		e.uses.put(cited.useKey, value, cited.expiry)
	}
	return nil
}

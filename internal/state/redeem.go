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
// carries its entry.
type use struct {
	isRevoked bool
	// attemptsLeft is the number of redemptions that may follow this one if it fails. If hasFailed, it is not 0.
	attemptsLeft uint8
	hasFailed    bool
	index        uint64
}

// prevents reports whether u leaves nothing for a later use. A revocation can end the further attempts before a result.
func (u use) prevents(cited *citedApproval) bool {
	return !u.hasFailed && (u.attemptsLeft == 0 || !cited.isRevocation)
}

// citedApproval is the approval that a redemption or a revocation cites.
type citedApproval struct {
	request   *certificate.Request
	index     uint64
	expiry    certificate.Timestamp
	reviewers []string
	// fleet is nil for the approval of a single resource.
	fleet *fleetApproval
	// resource is "" for the whole of a fleet.
	resource string
	// useKey is wholeKey, followed by the index of the resource if it is one of a fleet.
	useKey, wholeKey string
	// effects are those of an approval of a single resource. isLeaseExempt replaces them for a resource of a fleet.
	effects       []certificate.Effect
	isLeaseExempt bool
	// attempts is certificate.Decision.Attempts.
	attempts uint8
	// isRevocation describes the request that cites the approval.
	isRevocation bool
	// isRequesterActive is true only if checkSigner is known to accept the signer of request.
	isRequesterActive bool
}

// citeApproval cites the approval of a single resource in entry, which is at index.
func citeApproval(entry *certificate.Entry, index uint64) citedApproval {
	requestKey := entry.Request.Key()
	key := string(requestKey[:])
	return citedApproval{
		request: entry.Request, index: index, expiry: entry.ExpiresAt(), reviewers: entry.Decision.Reviewers,
		resource: entry.Request.Resource, useKey: key, wholeKey: key,
		effects: entry.Decision.Effects, attempts: entry.Decision.Attempts,
	}
}

// citeFleet cites one resource of the fleet approval target, or all if resource is "". With
// certificate.ReasonResourceNotApproved, the result lacks only its useKey.
func (d *Directory) citeFleet(target *certificate.Target, action, resource string) (cited citedApproval, denial certificate.Reason) {
	found, ok := d.findFleet(target)
	if !ok {
		return cited, certificate.ReasonApprovalExpired
	}
	fleet, key := found.value, target.Key()
	if fleet.digest != target.Digest || fleet.input.request.Action != action {
		return cited, certificate.ReasonDigestMismatch
	}
	cited = citedApproval{
		fleet: fleet, request: &fleet.input.request, index: fleet.index, expiry: found.expiry, reviewers: fleet.reviewers,
		resource: resource, useKey: string(key[:]), wholeKey: string(key[:]), attempts: fleet.attempts,
	}
	if resource != "" {
		offset, isApproved := slices.BinarySearch(fleet.resources, resource)
		if !isApproved {
			return cited, certificate.ReasonResourceNotApproved
		}
		cited.useKey = string(binary.BigEndian.AppendUint16(key[:], uint16(offset)))
		cited.isLeaseExempt = offset < len(fleet.isLeaseExempt) && fleet.isLeaseExempt[offset]
	}
	return cited, 0
}

// citeFleetOnce is citeFleet for the use in input, which keeps the result for as long as the state has the same approval.
func (d *Directory) citeFleetOnce(input *Input) (citedApproval, certificate.Reason) {
	request := &input.request
	if cached := input.citedFleet.Load(); cached != nil {
		if found, ok := d.findFleet(&request.Target); ok && found.value == cached.fleet {
			return *cached, 0
		}
	}
	cited, denial := d.citeFleet(&request.Target, request.Action, request.Resource)
	if denial == 0 {
		input.citedFleet.Store(new(cited))
	}
	return cited, denial
}

// findCitedApproval returns the reason to deny input, or 0.
func (d *Directory) findCitedApproval(input *Input) (cited citedApproval, denial certificate.Reason) {
	request := &input.request
	if request.IsFleetUse() {
		cited, denial = d.citeFleetOnce(input)
	} else {
		cited = input.approval.cited
	}
	cited.isRevocation = request.Kind == certificate.RequestRevoke
	return cited, denial
}

func isOwnRevocation(request *certificate.Request) bool {
	return request.Kind == certificate.RequestRevoke && request.Principal == request.Target.Principal
}

// isUseReservable reports whether the row of request counts against a principal once the shared pool is full.
func (d *Directory) isUseReservable(request *certificate.Request) bool {
	return d.Rules() >= certificate.Rules2 || isOwnRevocation(request)
}

// getUseOwner returns the principal against whom the row of request counts. From Rules4 it is the approval's
// requester, since requesters could otherwise exhaust a device's rows by presenting their approvals to it.
func (d *Directory) getUseOwner(request *certificate.Request) string {
	if d.Rules() >= certificate.Rules4 {
		return request.Target.Principal
	}
	return request.Principal
}

func (d *Directory) hasCapacityForUse(request *certificate.Request, key string) bool {
	if d.isUseReservable(request) {
		return d.uses.hasCapacityFor(d.getUseOwner(request), d.getRowLimits(sharedUseCount), key)
	}
	return d.uses.countRows() < maxUseCount
}

func (d *Directory) newUseRequest(principal *Principal, kind certificate.RequestKind, approved *certificate.Request, resource string) policy.Request {
	action := policy.ActionRevoke
	if kind == certificate.RequestRedeem {
		action = policy.ActionRedeem
	}
	request := policy.Request{
		Principal: principal.Principal, Action: action, Resource: resource, Context: approved.Context,
		Time: d.time, TimeLag: d.timeLag.duration, TimeLead: d.timeLead, FleetSize: approved.Resources.Len(), Approved: approved, Environment: d,
	}
	if requester, ok := d.FindPrincipal(approved.Principal); ok {
		request.Requester = requester.Principal
	}
	return request
}

func (d *Directory) newSignedUseRequest(principal *Principal, input *Input, cited *citedApproval) policy.Request {
	request := d.newUseRequest(principal, input.request.Kind, cited.request, cited.resource)
	request.Key = principal.describeSignature(&input.request)
	return request
}

func (d *Directory) evaluateUse(principal *Principal, input *Input, cited *citedApproval) policy.Result {
	if result := d.findPreevaluated(input); result != nil {
		return *result
	}
	request := d.newSignedUseRequest(principal, input, cited)
	if cited.resource == "" {
		return d.groupResources(input, request, cited.request.Resources).Evaluate(request, nil)
	}
	return d.Policy().Evaluate(request)
}

// findEarlierUse returns the use that leaves nothing of what cited stands for.
func (d *Directory) findEarlierUse(cited *citedApproval) (earlier use, ok bool) {
	if cited.fleet == nil {
		if earlier, ok := d.singleUses.find(cited.expiry, cited.index); ok {
			return earlier, true
		}
	}
	found, ok := d.uses.get(cited.useKey, d.time)
	ok = ok && found.value.prevents(cited)
	switch {
	case ok:
	case cited.useKey != cited.wholeKey:
		found, ok = d.uses.get(cited.wholeKey, d.time)
	case cited.resource == "" && d.uses.countPrefix(cited.wholeKey) == cited.request.Resources.Len():
		for _, found := range d.uses.scan(cited.wholeKey) {
			if !found.value.prevents(cited) {
				return use{}, false
			}
			// From Rules4, a fleet counts as revoked only if none of its resources was redeemed.
			if earlier.index == 0 || earlier.isRevoked && d.Rules() >= certificate.Rules4 {
				earlier = found.value
			}
		}
		return earlier, true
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
	} else if !e.mayWithdraw(request, cited.request.KeyID) {
		return deny(certificate.ReasonNoPermit)
	}
	if denial != 0 {
		return denyBecauseOf(denial, cited.index)
	}
	if denial, isDenied := e.checkUnused(&cited); isDenied {
		return denial
	}
	if !e.isSingleUse(&cited) && !e.hasCapacityForUse(request, cited.useKey) {
		return deny(certificate.ReasonCapacityExceeded)
	}
	if request.Kind == certificate.RequestRedeem {
		cited.isRequesterActive = e.hasActiveRequester(input, cited.request)
		if denial, isDenied := e.checkUnblocked(&cited); isDenied {
			return denial
		}
		if cited.request.NotBefore != 0 && e.time.Add(-e.timeLead) < cited.request.NotBefore {
			return denyBecauseOf(certificate.ReasonForbidden, cited.index)
		}
	} else if earlier, ok := e.uses.get(cited.useKey, e.time); ok {
		decision.Attempts = earlier.value.attemptsLeft // the revoker learns that the action has started
	}
	if e.opensAttempt(request) {
		decision.ValiditySeconds = uint32(certificate.ResultPeriod.Seconds())
	}
	return decision
}

// checkUnused returns the denial for an approval that has ended. It is permanent, unless it is due to isExpiredByWallClocks.
func (d *Directory) checkUnused(cited *citedApproval) (denial certificate.Decision, isDenied bool) {
	if d.time >= cited.expiry {
		return denyBecauseOf(certificate.ReasonApprovalExpired, cited.index), true
	}
	earlier, isUsed := d.findEarlierUse(cited)
	if !isUsed && (cited.index < d.discontinuityIndex || d.isExpiredByWallClocks(cited)) {
		return denyBecauseOf(certificate.ReasonApprovalExpired, cited.index), true
	}
	if earlier.isRevoked {
		return denyBecauseOf(certificate.ReasonApprovalRevoked, earlier.index), isUsed
	}
	return denyBecauseOf(certificate.ReasonAlreadyRedeemed, earlier.index), isUsed
}

// isLeaseExemptUse reports whether cited approves an operation that leases do not limit. From Rules4, they do not limit its redemption either.
func (d *Directory) isLeaseExemptUse(cited *citedApproval) bool {
	isExempt := func(effect certificate.Effect) bool {
		isBreak := effect.Kind == certificate.EffectRelease && effect.Seconds > 0
		return isBreak || effect.Kind == certificate.EffectFreeze || effect.Kind == certificate.EffectUnfreeze
	}
	return d.Rules() >= certificate.Rules4 && (cited.isLeaseExempt || slices.ContainsFunc(cited.effects, isExempt))
}

// checkUnblocked returns the denial for an unused resource of an approval that cannot be redeemed in this state.
func (d *Directory) checkUnblocked(cited *citedApproval) (denial certificate.Decision, isDenied bool) {
	denial = denyBecauseOf(certificate.ReasonRequesterInactive, cited.index)
	if !cited.isRequesterActive {
		if _, reason := d.checkSigner(cited.request.Principal, cited.request.KeyID); reason != 0 {
			return denial, true
		}
	}
	// An inactive reviewer has the same reason, because released programs refuse an entry with an unknown one.
	if d.Rules() >= certificate.Rules3 {
		denial.Reviewers = d.listInactiveApprovers(cited)
	}
	if record, isUnknown := d.findSwitchRecord(cited); isUnknown {
		if name, ok := d.findInactiveCandidate(cited, record); ok {
			denial.Reviewers = []string{name}
		}
	}
	if len(denial.Reviewers) > 0 {
		return denial, true
	}
	index, isLeased := d.findLeaseConflict(cited.request.Principal, cited.resource, 0)
	return denyBecauseOf(certificate.ReasonLeaseHeld, index), isLeased && !d.isLeaseExemptUse(cited)
}

// checkFleetUnblocked returns a denial if none of the unused resources of the approved fleet can be redeemed in this state.
func (d *Directory) checkFleetUnblocked(fleet *certificate.Request) (denial certificate.Decision, isDenied bool) {
	target := fleet.AsTarget()
	for resource := range fleet.Resources.All() {
		cited, _ := d.citeFleet(&target, fleet.Action, resource) // the caller has found the approval
		if _, isUsed := d.findEarlierUse(&cited); isUsed {
			continue
		}
		if denial, isDenied = d.checkUnblocked(&cited); !isDenied {
			break
		}
	}
	return denial, isDenied
}

// CheckRedeemable returns the denial that every redemption of approval, which is the
// entry at index, would get in this state. resource selects one resource of a fleet;
// "" asks about all that are unused. The reasons are
// approval_expired, already_redeemed and approval_revoked, which are permanent;
// requester_inactive, whose Reviewers name the inactive reviewers if the requester is
// active; lease_held; and resource_not_approved. The policy can still deny a redemption.
func (d *Directory) CheckRedeemable(approval *certificate.Entry, index uint64, resource string) (denial certificate.Decision, isDenied bool) {
	cited := citeApproval(approval, index)
	if request := approval.Request; request.IsFleet() {
		var reason certificate.Reason
		if cited, reason = d.citeFleet(new(request.AsTarget()), request.Action, resource); reason != 0 {
			return denyBecauseOf(reason, index), true
		}
	}
	switch denial, isDenied = d.checkUnused(&cited); {
	case isDenied:
	case cited.resource == "":
		denial, isDenied = d.checkFleetUnblocked(cited.request)
	default:
		denial, isDenied = d.checkUnblocked(&cited)
	}
	if !isDenied {
		return certificate.Decision{}, false
	}
	return denial, true
}

func (e *executor) applyUse(input *Input) error {
	request := &input.request
	cited, denial := e.findCitedApproval(input)
	if denial != 0 {
		return errors.New("the cited approval cannot be used: " + denial.Description())
	}
	e.layer.hasRedemption = e.layer.hasRedemption || NeedsKnownTime(request)
	value := use{isRevoked: cited.isRevocation, index: e.logSize}
	if e.opensAttempt(request) {
		value.attemptsLeft = e.startAttempt(request, &cited)
	}
	switch {
	case e.isSingleUse(&cited):
		e.singleUses.add(newSingleUse(cited.expiry, cited.index, value))
	case e.isUseReservable(request):
		e.uses.putFor(cited.useKey, e.getUseOwner(request), sharedUseCount, value, cited.expiry)
	default:
		e.uses.put(cited.useKey, value, cited.expiry)
	}
	return nil
}

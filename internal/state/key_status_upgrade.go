package state

import (
	"math"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// Rules2 recorded neither when a key became inactive, nor the reviewers of a fleet, nor pending
// revocations, and no snapshot says when Rules3 began. Where the state lacks such a fact about
// an approval from before Rules4, the redemption is denied if the missing fact could deny it.
// From Rules5 an approver proof supplies a fleet's reviewers, so no redemption is decided by a switchRecord.

// hasUndatedDeactivation reports whether principal has an inactive key without a row in keyDeactivations.
func (d *Directory) hasUndatedDeactivation(principal *Principal) bool {
	inactiveCount := 0
	for _, key := range principal.Keys {
		if key.Status != StatusActive {
			inactiveCount++
		}
	}
	return inactiveCount > 0 && inactiveCount > d.keyDeactivations.countPrefix(principal.Name+" ")
}

// switchRecord is the part of the state at the switch to Rules4 that decides who may have reviewed a fleet
// whose reviewers are not in the state, so that nothing later alters the answer. Its Directory has only
// time, registry, freezes and changed. A value that may have changed since the approval excludes nobody.
type switchRecord struct{ *Directory }

// switchRecordKey is the only key of Directory.switchRecords.
const switchRecordKey = ""

// anyRole is held by every principal, and anyChangedRole by those whom switchRecord.changed names. No role has a space.
const anyRole, anyChangedRole = " any", " changed"

func hasUnknownReviewers(request *certificate.Request, reviewers []string) bool {
	return request.IsFleet() && !request.BreakGlass && len(reviewers) == 0
}

// recordPossibleReviewers writes the switchRecord, if a fleet needs it, until the last such fleet expires.
func (e *executor) recordPossibleReviewers() {
	var expiry certificate.Timestamp
	for _, found := range e.fleets.scan("") {
		if hasUnknownReviewers(&found.value.input.request, found.value.reviewers) {
			expiry = max(expiry, found.expiry)
		}
	}
	if expiry > e.time {
		e.freezes.share()
		e.changed.share()
		e.switchRecords.put(switchRecordKey, switchRecord{&Directory{time: e.time, registry: e.registry, freezes: e.freezes, changed: e.changed}}, expiry)
	}
}

// findSwitchRecord fails unless cited is a resource of a fleet whose reviewers, if it had any, are not in the state.
func (d *Directory) findSwitchRecord(cited *citedApproval) (record switchRecord, ok bool) {
	if !d.lacksReviewers(cited) {
		return record, false
	}
	found, ok := d.switchRecords.get(switchRecordKey, d.time)
	return found.value, ok
}

// isChangedAfter reports whether r shows that a change of kind wrote the value name after index.
func (r switchRecord) isChangedAfter(index uint64, kind certificate.ChangeKind, name string) bool {
	last, ok := r.changed.get(listSubjects(&certificate.Change{Kind: kind, Name: name})[0], r.time)
	return ok && last.value > index
}

// listPossibleRequirements returns the reviewers that the policy may have asked for, for any resource of approval.
func (r switchRecord) listPossibleRequirements(approval *fleetApproval) (required []certificate.Requirement) {
	approved := &approval.input.request
	hasExpiredChanges := approved.ID.Time().Add(governanceReviewPeriod-certificate.RequestWindow) <= r.time
	if hasExpiredChanges || r.isChangedAfter(approval.index, certificate.ChangeSetPolicy, "") ||
		r.isChangedAfter(approval.index, certificate.ChangePutPrincipal, approved.Principal) {
		return []certificate.Requirement{{Role: anyRole}}
	}
	requester, _ := r.FindPrincipal(approved.Principal) // a principal is never removed
	request := r.newActionRequest(requester, approved)
	request.Time = approved.ID.Time()
	// The policy is the one under which the approval met its work limit.
	fleet := r.Policy().NewFleet(request, approved.Resources, math.MaxInt64)
	if len(fleet.MaxRequirements) == 0 {
		return nil
	}
	for resource, result := range fleet.EvaluateEach(request) {
		possible := result.GetPermitRequirements() // a forbid, as during a freeze, does not stop a redemption
		if r.isResourceChangedAfter(approval.index, resource) || !result.IsAllowed && result.Reason != certificate.ReasonForbidden {
			request.Resource = resource
			possible = r.Policy().FindPossibleObligations(request)
		}
		for _, requirement := range possible {
			if !slices.Contains(required, requirement) {
				required = append(required, requirement)
			}
		}
	}
	return required
}

// isResourceChangedAfter is isChangedAfter for resource and its ancestors.
func (r switchRecord) isResourceChangedAfter(index uint64, resource string) bool {
	for name := range policy.ResourceLineage(resource) {
		if r.isChangedAfter(index, certificate.ChangePutResource, name) {
			return true
		}
	}
	return false
}

// requirementsRecord caches listPossibleRequirements, since a redemption is not charged for the whole fleet.
type requirementsRecord struct {
	source   switchRecord
	required []certificate.Requirement
}

func (r switchRecord) listPossibleRequirementsOnce(approval *fleetApproval) []certificate.Requirement {
	cached := approval.possibleRequirements.Load()
	if cached == nil || cached.source != r {
		cached = &requirementsRecord{r, r.listPossibleRequirements(approval)}
		approval.possibleRequirements.Store(cached)
	}
	return cached.required
}

// findInactiveCandidate returns an inactive principal who could have reviewed cited.
func (d *Directory) findInactiveCandidate(cited *citedApproval, record switchRecord) (name string, ok bool) {
	required := record.listPossibleRequirementsOnce(cited.fleet)
	if len(required) == 0 {
		return "", false
	}
	for _, requirement := range append(slices.Clip(required), certificate.Requirement{Role: anyChangedRole}) {
		for _, name := range d.registry.listInactiveHolders(requirement.Role, record) {
			mayHaveHeldRole := requirement.Role != anyChangedRole || record.isChangedAfter(cited.index, certificate.ChangePutPrincipal, name)
			if mayHaveHeldRole && name != cited.request.Principal && d.isReviewerInactive(name, cited.index) {
				return name, true
			}
		}
	}
	return "", false
}

// listInactiveHolders returns, sorted, the holders of role in record who are inactive or have an inactive key. A council has only one record.
func (r *registry) listInactiveHolders(role string, record switchRecord) []string {
	r.inactiveHoldersOnce.Do(func() {
		r.inactiveHolders = map[string][]string{}
		for principal := range r.principals.iterateFrom("") {
			if principal.Status == StatusActive && !slices.ContainsFunc(principal.Keys, func(key Key) bool { return key.Status != StatusActive }) {
				continue
			}
			recorded, ok := record.registry.principals.Get(principal.Name)
			if !ok {
				continue
			}
			roles := append(slices.Clip(recorded.Roles), anyRole)
			if record.isChangedAfter(0, certificate.ChangePutPrincipal, principal.Name) {
				roles = append(roles, anyChangedRole)
			}
			for _, held := range roles {
				r.inactiveHolders[held] = append(r.inactiveHolders[held], principal.Name)
			}
		}
	})
	return r.inactiveHolders[role]
}

// recordEarlierRevocations gives the proposals that are pending at the switch to Rules4 the effects of new ones.
func (e *executor) recordEarlierRevocations() {
	for _, pending := range e.ListPending() {
		if pending.isAction() {
			continue
		}
		// The changes were parsed when they became pending, and only active keys are suspended.
		if err := e.applyPendingGovernance(pending); err != nil {
			panic("state: a pending proposal does not apply: " + err.Error())
		}
	}
}

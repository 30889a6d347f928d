package state

import (
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// Rules2 recorded neither when a key became inactive, nor the reviewers of a fleet, nor pending
// revocations, and no snapshot says when Rules3 began. Where the state lacks such a fact about
// an approval from before Rules4, the redemption is denied if the missing fact could deny it.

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

// switchRecord holds who could review at the switch to Rules4, so that no later change of the
// policy or of a role alters who may have reviewed a fleet whose reviewers are not in the state.
type switchRecord struct {
	policy *policy.Set
	// holders has, sorted, makeHolderKey of each principal and each of their roles that policy asks for.
	holders []string
}

// switchRecordKey is the only key of Directory.switchRecords.
const switchRecordKey = ""

func makeHolderKey(name, role string) string { return name + " " + role }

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
	if expiry <= e.time {
		return
	}
	record := &switchRecord{policy: e.Policy()}
	for principal := range e.IteratePrincipals("") {
		for _, role := range principal.Roles {
			if record.policy.IsReviewerRole(role) {
				record.holders = append(record.holders, makeHolderKey(principal.Name, role))
			}
		}
	}
	slices.Sort(record.holders)
	e.switchRecords.put(switchRecordKey, record, expiry)
}

// findSwitchRecord fails unless cited is a resource of a fleet whose reviewers, if it had any, are not in the state.
func (d *Directory) findSwitchRecord(cited *citedApproval) (record *switchRecord, ok bool) {
	if cited.index >= d.rules4Index || !hasUnknownReviewers(cited.request, cited.reviewers) {
		return nil, false
	}
	found, ok := d.switchRecords.get(switchRecordKey, d.time)
	return found.value, ok
}

// findInactiveCandidate returns an inactive principal who could have reviewed cited,
// because the policy of record asks for a role that they had then.
func (d *Directory) findInactiveCandidate(cited *citedApproval, record *switchRecord) (name string, ok bool) {
	request := d.newApprovedRequest(cited)
	result := record.policy.Evaluate(request)
	required := result.GetPermitRequirements() // a forbid, as during a freeze, does not stop a redemption
	if !result.IsAllowed && result.Reason != certificate.ReasonForbidden {
		required = record.policy.FindPossibleObligations(request)
	}
	for _, requirement := range required {
		for _, name := range d.registry.listInactiveHolders(requirement.Role, record) {
			if name != cited.request.Principal && d.isReviewerInactive(name, cited.index) {
				return name, true
			}
		}
	}
	return "", false
}

// listInactiveHolders returns, sorted, the holders of role in record who are inactive or have an inactive key. A council has only one record.
func (r *registry) listInactiveHolders(role string, record *switchRecord) []string {
	r.inactiveHoldersOnce.Do(func() {
		r.inactiveHolders = map[string][]string{}
		for principal := range r.principals.iterateFrom("") {
			if principal.Status == StatusActive && !slices.ContainsFunc(principal.Keys, func(key Key) bool { return key.Status != StatusActive }) {
				continue
			}
			prefix := makeHolderKey(principal.Name, "")
			offset, _ := slices.BinarySearch(record.holders, prefix)
			for _, holder := range record.holders[offset:] {
				held, ok := strings.CutPrefix(holder, prefix)
				if !ok {
					break
				}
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

package state

import "slices"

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

// hasUnknownReviewers reports whether cited is a resource of a fleet whose reviewers, if it had any, are not in the state.
func (d *Directory) hasUnknownReviewers(cited *citedApproval) bool {
	return cited.index < d.rules4Index && cited.request.IsFleet() && !cited.request.BreakGlass && len(cited.reviewers) == 0
}

// findInactiveCandidate returns an inactive principal who could have reviewed cited,
// because the policy in force asks for one of their roles.
func (d *Directory) findInactiveCandidate(cited *citedApproval) (name string, ok bool) {
	request := d.newApprovedRequest(cited)
	result := d.Policy().Evaluate(request)
	if !result.IsAllowed { // as during a freeze, which does not stop a redemption
		result.Requirements = d.Policy().FindPossibleObligations(request)
	}
	for _, requirement := range result.Requirements {
		for _, name := range d.registry.listInactiveHolders(requirement.Role) {
			if name != cited.request.Principal && d.isReviewerInactive(name, cited.index) {
				return name, true
			}
		}
	}
	return "", false
}

// listInactiveHolders returns, sorted, the principals with role who are inactive or have an inactive key.
func (r *registry) listInactiveHolders(role string) []string {
	r.inactiveHoldersOnce.Do(func() {
		r.inactiveHolders = map[string][]string{}
		for principal := range r.principals.iterateFrom("") {
			if principal.Status != StatusActive || slices.ContainsFunc(principal.Keys, func(key Key) bool { return key.Status != StatusActive }) {
				for _, held := range principal.Roles {
					r.inactiveHolders[held] = append(r.inactiveHolders[held], principal.Name)
				}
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

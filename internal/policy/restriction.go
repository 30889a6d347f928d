package policy

import "slices"

// markRestrictions sets rule.isRestriction for each forbid, and for each permit whose annotations limit an approval. A passkey
// needs @passkeys on every satisfied permit, so a permit without it restricts too, if one with it may cover the same action.
func (s *Set) markRestrictions() {
	passkeyActions := s.collectPasskeyActions()
	for _, r := range s.rules {
		r.isRestriction = r.isForbid || r.hasObligations() || r.attempts > 0 || r.maxDelaySeconds > 0 || r.passkeyLimit > 0 || passkeyActions.mayOverlap(r)
	}
}

// actionScopes is a union of the action scopes of rules. It treats each action as a group.
type actionScopes struct {
	hasAnyAction bool
	// actions holds the named ones, and lineages also their groups.
	actions, lineages map[string]bool
}

func (s *Set) collectPasskeyActions() actionScopes {
	scopes := actionScopes{actions: map[string]bool{}, lineages: map[string]bool{}}
	for _, r := range s.rules {
		if r.passkeyLimit == 0 {
			continue
		}
		scopes.hasAnyAction = scopes.hasAnyAction || r.actions == nil
		for _, action := range r.actions {
			scopes.actions[action] = true
			for group := range iterateLineage(action, actionSeparator) {
				scopes.lineages[group] = true
			}
		}
	}
	return scopes
}

// mayOverlap reports whether the scope of r and one of a may match the same action.
func (a actionScopes) mayOverlap(r *rule) bool {
	if a.hasAnyAction || r.actions == nil {
		return a.hasAnyAction || len(a.actions) > 0
	}
	return slices.ContainsFunc(r.actions, func(action string) bool {
		for group := range iterateLineage(action, actionSeparator) {
			if a.actions[group] {
				return true
			}
		}
		return a.lineages[action]
	})
}

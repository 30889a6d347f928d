package certificate

import "slices"

// HasKind reports whether c has a change of one of kinds.
func (c ChangeSet) HasKind(kinds ...ChangeKind) bool {
	return slices.ContainsFunc(c, func(change Change) bool { return slices.Contains(kinds, change.Kind) })
}

// MayDisableRestriction reports whether c can make the policy and the registry disagree. A change of keys,
// statuses or settings cannot, so no check of the registry delays a revocation.
func (c ChangeSet) MayDisableRestriction() bool {
	return c.HasKind(ChangeSetPolicy, ChangePutPrincipal, ChangeSetGrants, ChangePutResource, ChangeDeleteResource)
}

// IsWaiver reports whether a change of this kind changes no state, and overrules a check of its change set.
func (k ChangeKind) IsWaiver() bool { return k == ChangeOverrideInherited || k == ChangeIgnoreProblems }

// FindOverriddenAttributes returns the set of the attributes that a ChangeOverrideInherited of c names.
func (c ChangeSet) FindOverriddenAttributes() map[string]bool {
	attributes := map[string]bool{}
	for i := range c {
		if c[i].Kind == ChangeOverrideInherited {
			attributes[c[i].Attribute] = true
		}
	}
	return attributes
}

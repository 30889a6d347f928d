package certificate

import "slices"

// RoleHelpdesk enrolls and revokes the keys of principals that have no built-in role, from Rules5 on.
const RoleHelpdesk = "helpdesk"

// MaxDelegatedChangeSize bounds, in bytes, a change set from a principal who is no administrator.
const MaxDelegatedChangeSize = 4 << 10

// ListBuiltInRoles returns the roles to which the council itself gives a meaning.
func ListBuiltInRoles() []string {
	return []string{RoleAdministrator, RoleAuditor, RoleHelpdesk, RoleResponder}
}

// NeedsHelpdesk reports whether requirements, those of a pending governance request, make it a proposal of the help desk.
func NeedsHelpdesk(requirements []Requirement) bool {
	return len(requirements) == 1 && requirements[0].Role == RoleHelpdesk
}

// ChangesKeysOf reports whether r is a governance request, not in parts, that names a key of principal.
func (r *Request) ChangesKeysOf(principal string) bool {
	if r.Kind != RequestGovernance {
		return false
	}
	changes, _ := ParseProposal(r.Payload) // a malformed one changes nothing
	return slices.ContainsFunc(changes, func(change Change) bool { return change.Name == principal && len(change.Keys) > 0 })
}

package roster

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// policyRolePattern matches a role in an entity, and the list of an @reviewers annotation.
var policyRolePattern = regexp.MustCompile(`Role\s*::\s*"([^"]*)"|@reviewers\s*\(\s*"([^"]*)"`)

// roleSpellings holds, by foldRole, each accepted spelling of a role.
type roleSpellings map[string][]string

// foldRole returns the same text for spellings of a role that a reader could take for one.
func foldRole(role string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimRight(role, "."), "_", "-"))
}

// newRoleSpellings returns the built-in roles and those that policyText names.
func newRoleSpellings(policyText string) roleSpellings {
	roles := certificate.ListBuiltInRoles()
	for _, match := range policyRolePattern.FindAllStringSubmatch(policyText, -1) {
		roles = append(roles, strings.Fields(strings.ReplaceAll(match[1]+match[2], ",", " "))...)
	}
	spellings := roleSpellings{}
	for _, role := range roles {
		spellings[foldRole(role)] = append(spellings[foldRole(role)], role)
	}
	return spellings
}

// addRoles refuses a role that differs only in case or punctuation from a known one, and records the others.
func (s roleSpellings) addRoles(roles []string) error {
	for _, role := range roles {
		switch known := s[foldRole(role)]; {
		case len(known) == 0:
			s[foldRole(role)] = []string{role}
		case !slices.Contains(known, role):
			return fmt.Errorf("column %s: role %q differs from the role %q only in case or punctuation, and would be another role", rolesColumn, role, known[0])
		}
	}
	return nil
}

// collectHeldRoles returns the permanent and the granted roles of those of principals that are not revoked.
func collectHeldRoles(principals map[string]client.Principal) roleSpellings {
	spellings := roleSpellings{}
	for _, principal := range principals {
		roles := slices.Clone(principal.Roles)
		for _, grant := range principal.Grants {
			roles = append(roles, grant.Role)
		}
		for _, role := range roles {
			if principal.Status != client.PrincipalRevoked && !spellings.hasRole(role) {
				spellings[foldRole(role)] = append(spellings[foldRole(role)], role)
			}
		}
	}
	return spellings
}

func (s roleSpellings) hasRole(role string) bool { return slices.Contains(s[foldRole(role)], role) }

// checkNewRoles refuses one of roles that is neither registered nor in the policy, if another spelling of it is still held after the import.
func (r *Roster) checkNewRoles(roles []string, registered, held roleSpellings) error {
	for _, role := range roles {
		others := slices.DeleteFunc(slices.Clone(held[foldRole(role)]), func(other string) bool { return other == role })
		if len(others) > 0 && !registered.hasRole(role) && !r.policyRoles.hasRole(role) {
			return fmt.Errorf("role %q differs from the role %q in the registry only in case or punctuation, and would be another role", role, slices.Min(others))
		}
	}
	return nil
}

// parseRoles does not split at spaces: "former admin" must not grant admin.
func parseRoles(cell string) ([]string, error) {
	roles := slices.Compact(slices.Sorted(slices.Values(splitList(cell))))
	if len(roles) > certificate.MaxRoleCount {
		return nil, fmt.Errorf("%d roles, the limit is %d", len(roles), certificate.MaxRoleCount)
	}
	for _, role := range roles {
		if strings.ContainsFunc(role, unicode.IsSpace) {
			return nil, fmt.Errorf("role %.40q contains a space; separate roles with semicolons, and join the words of one role with a hyphen", role)
		}
		if err := cmp.Or(certificate.ValidateName("role", role), certificate.ValidateCanonicalName("role", role)); err != nil {
			return nil, err
		}
	}
	return roles, nil
}

package roster

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/bulwark-council/bulwark/certificate"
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

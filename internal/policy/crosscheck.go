package policy

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"

	"github.com/bulwark-council/bulwark/certificate"
)

// Registry is the principals and resources against which a policy is checked.
// It holds no revoked principal.
type Registry struct {
	Principals map[string]*Principal
	Resources  map[string]*Resource
	// granted holds the principals who have role grants. Their Roles in Principals include every granted role.
	granted map[string]grantedRoles
}

// Problem is a mismatch between a policy and a registry.
type Problem struct {
	Text string
	// Subject is the principal or resource that has the problem, or "".
	Subject string
	// BlocksChange is true if the problem keeps a restriction from applying, or if no registry could repair it.
	// Any other problem can only cause a denial, or is a name that may be registered later.
	BlocksChange bool
}

func (p Problem) String() string { return SummarizeProblems([]Problem{p})[0] }

// FindProblems checks s and registry against each other: for roles that have too
// few holders or are misspelled, and for attributes that make a policy fail. If
// registry is nil, it makes the checks that need none.
func (s *Set) FindProblems(registry *Registry) []Problem {
	if registry == nil {
		return slices.Concat(s.FindRequestProblems(), s.findMisspelledNames(nil), s.findMisspelledRoles())
	}
	return slices.Concat(s.FindRequestProblems(), s.findMisspelledNames(registry.Resources), s.findRoleProblems(registry), s.findAttributeProblems(registry))
}

// DependsOnResources reports whether FindProblems depends on Registry.Resources.
func (s *Set) DependsOnResources() bool {
	return slices.ContainsFunc(s.rules, func(r *rule) bool {
		return r.readsAttributes(resourceVariable) || len(r.findAttributeNames(resourceVariable)) > 0 || r.isForbid && len(r.listTestedNames(resourceType)) > 0
	})
}

// SummarizeProblems returns one line for each text in problems, with its first subjects.
func SummarizeProblems(problems []Problem) (lines []string) {
	const maxSubjectCount = 5
	subjects := map[string][]string{}
	for _, problem := range problems {
		if _, ok := subjects[problem.Text]; !ok {
			lines = append(lines, problem.Text)
		}
		subjects[problem.Text] = append(subjects[problem.Text], problem.Subject)
	}
	for i, text := range lines {
		names := slices.Compact(subjects[text])
		if names[0] != "" {
			lines[i] += ": " + strings.Join(names[:min(len(names), maxSubjectCount)], ", ")
		}
		if len(names) > maxSubjectCount {
			lines[i] += fmt.Sprintf(" and %d more", len(names)-maxSubjectCount)
		}
	}
	return lines
}

// listLiteralNames returns the names of the entities of entityType in the conditions of r.
func (r *rule) listLiteralNames(entityType types.EntityType) (names []string) {
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		literal, _ := node.(ast.NodeValue)
		if entity, _ := literal.Value.(types.EntityUID); entity.Type == entityType {
			names = append(names, string(entity.ID))
		}
		return true
	})
	return names
}

// listTestedRoles returns the roles in the scope and the conditions of r.
func (r *rule) listTestedRoles() []string { return r.listTestedNames(roleType) }

// listTestedNames returns, sorted, the names of the entities of entityType in the scope and the conditions of r.
func (r *rule) listTestedNames(entityType types.EntityType) []string {
	names := r.listLiteralNames(entityType)
	for _, entity := range []types.EntityUID{r.principal.entity, r.resource.entity} {
		if entity.Type == entityType {
			names = append(names, string(entity.ID))
		}
	}
	if entityType == actionType {
		names = append(names, r.actions...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listRoles returns, sorted, the built-in roles and those that the selected rules name.
func (s *Set) listRoles(isSelected func(*rule) bool) []string {
	roles := certificate.ListBuiltInRoles()
	for _, r := range s.rules {
		if isSelected(r) {
			roles = append(roles, r.listTestedRoles()...)
			for _, requirement := range r.requirements {
				roles = append(roles, requirement.Role)
			}
		}
	}
	slices.Sort(roles)
	return slices.Compact(roles)
}

// NamesRole reports whether a policy tests role, or requires reviewers with it.
func (s *Set) NamesRole(role string) bool {
	return slices.ContainsFunc(s.rules, func(r *rule) bool {
		return slices.Contains(r.listTestedRoles(), role) ||
			slices.ContainsFunc(r.requirements, func(requirement certificate.Requirement) bool { return requirement.Role == role })
	})
}

// findMisspelledRoles reports a role in a forbid that only resembles one of the permits' roles.
func (s *Set) findMisspelledRoles() (problems []Problem) {
	permitRoles := s.listRoles(func(r *rule) bool { return !r.isForbid })
	for _, r := range s.rules {
		for _, role := range r.listTestedRoles() {
			if similar, ok := findSimilarName(role, permitRoles); ok {
				problems = append(problems, Problem{Text: fmt.Sprintf("policy %q forbids by the role %q, but the permits name %q", r.id, role, similar)})
			}
		}
	}
	return problems
}

func (s *Set) findRoleProblems(registry *Registry) (problems []Problem) {
	holders := map[string][]string{}
	principalNames := slices.Sorted(maps.Keys(registry.Principals))
	for _, name := range principalNames {
		for _, role := range registry.Principals[name].Roles {
			holders[role] = append(holders[role], name)
		}
	}
	heldRoles := slices.Sorted(maps.Keys(holders))
	report := func(r *rule, role, format string, arguments ...any) {
		text := fmt.Sprintf("policy %q ", r.id) + fmt.Sprintf(format, arguments...)
		similar, isMisspelled := findSimilarName(role, heldRoles)
		if isMisspelled {
			text += fmt.Sprintf("; a registered role is %q", similar)
		}
		problems = append(problems, Problem{Text: text, BlocksChange: isMisspelled && slices.Contains(r.listTestedRoles(), role) && r.mayRestrict()})
	}
	for _, r := range s.rules {
		// A forbid may name a role before it has a holder, so only a similar name shows that it is disabled.
		for _, role := range r.listTestedRoles() {
			if len(holders[role]) == 0 {
				report(r, role, "names the role %q, which no principal holds", role)
			}
		}
		for _, name := range r.listTestedNames(principalType) {
			if registry.Principals[name] == nil {
				_, isMisspelled := findSimilarName(name, principalNames)
				text := fmt.Sprintf("policy %q names the principal %q, which is not registered or is revoked", r.id, name)
				problems = append(problems, Problem{Text: text, BlocksChange: isMisspelled && r.mayRestrict()})
			}
		}
		for _, requirement := range r.requirements {
			if count := len(holders[requirement.Role]); count < int(requirement.Count) {
				report(r, requirement.Role, "needs %d of the role %q as reviewers, and the registry has %d", requirement.Count, requirement.Role, count)
			}
		}
	}
	namedRoles := s.listRoles(func(*rule) bool { return true })
	for _, role := range heldRoles {
		// Where nobody holds the policy's spelling, the report above is about the same mistake.
		if similar, ok := findSimilarName(role, namedRoles); ok && len(holders[similar]) > 0 {
			text := fmt.Sprintf("no policy names the role %q, which resembles %q; it is held by", role, similar)
			isRestricted := s.restrictsRole(similar)
			for _, name := range holders[role] {
				problems = append(problems, Problem{Text: text, Subject: name, BlocksChange: isRestricted})
			}
		}
	}
	return problems
}

var digitRemover = strings.NewReplacer("0", "", "1", "", "2", "", "3", "", "4", "", "5", "", "6", "", "7", "", "8", "", "9", "")

// findSimilarName returns the first of names that name is likely a misspelling
// of. Names that differ only in digits, such as tier1 and tier2, are not similar.
func findSimilarName(name string, names []string) (similar string, ok bool) {
	if name == "" || slices.Contains(names, name) {
		return "", false
	}
	for _, other := range names {
		if strings.EqualFold(name, other) || isOneEditApart(strings.ToLower(name), strings.ToLower(other)) && digitRemover.Replace(name) != digitRemover.Replace(other) {
			return other, true
		}
	}
	return "", false
}

// isOneEditApart reports whether one inserted, removed, replaced or swapped byte turns a into b.
func isOneEditApart(a, b string) bool {
	const minNameSize = 4 // shorter names, such as "hv" and "lv", are abbreviations
	if min(len(a), len(b)) < minNameSize {
		return false
	}
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return len(a) <= 1 && len(b) <= 1 || len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
}

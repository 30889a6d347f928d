package policy

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"

	"github.com/bulwark-council/bulwark/certificate"
)

// mayRestrict reports whether a test in r that never holds can make a decision less strict.
// That is so in a restriction, and in a permit with a negation.
func (r *rule) mayRestrict() bool {
	hasNegation := slices.ContainsFunc(r.bodies, func(condition ast.ConditionType) bool { return condition.Condition == ast.ConditionUnless })
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		switch node.(type) {
		case ast.NodeTypeNot, ast.NodeTypeNotEquals, ast.NodeTypeIfThenElse:
			hasNegation = true
		}
		return !hasNegation
	})
	return r.isRestriction || hasNegation
}

// restrictsRole reports whether a policy that may restrict tests role.
func (s *Set) restrictsRole(role string) bool {
	return slices.ContainsFunc(s.rules, func(r *rule) bool { return slices.Contains(r.listTestedRoles(), role) && r.mayRestrict() })
}

// findAttributeNames returns the attributes of variable that r reads, other than the built-in ones, and for each whether r tests it with `has`.
func (r *rule) findAttributeNames(variable types.String) map[string]bool {
	isTested := map[string]bool{}
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		access := findAttributeAccess(node)
		if isVariable(access.Arg, variable) && !slices.Contains(builtInAttributes[variable], access.Value) {
			_, isTest := node.(ast.NodeTypeHas)
			isTested[string(access.Value)] = isTested[string(access.Value)] || isTest
		}
		return true
	})
	return isTested
}

// findMisspelledAttributes reports each of the entities of variable that lacks an attribute which a restriction tests
// with `has`, and has a similar one that no policy reads. The mistake may be in the policy or in the registry.
func (s *Set) findMisspelledAttributes(variable types.String, attributesByEntity map[string]certificate.Context) (problems []Problem) {
	isRead, restrictionIDs := map[string]bool{}, map[string]string{}
	for _, r := range slices.Backward(s.rules) {
		mayRestrict := r.mayRestrict()
		for name, isTested := range r.findAttributeNames(variable) {
			isRead[name] = true
			if isTested && mayRestrict {
				restrictionIDs[name] = r.id
			}
		}
	}
	restrictedNames := slices.Sorted(maps.Keys(restrictionIDs))
	if len(restrictedNames) == 0 {
		return nil
	}
	similarNames := map[string]string{}
	for _, entity := range slices.Sorted(maps.Keys(attributesByEntity)) {
		attributes := attributesByEntity[entity]
		for name := range attributes.All() {
			similar, isCached := similarNames[name]
			if !isCached && !isRead[name] {
				similar, _ = findSimilarName(name, restrictedNames)
				similarNames[name] = similar
			}
			if _, hasSimilar := attributes.Get(similar); similar != "" && !hasSimilar {
				text := fmt.Sprintf("policy %q reads the attribute %q, but these %ss have %q, which no policy reads", restrictionIDs[similar], similar, string(variable), name)
				problems = append(problems, Problem{Text: text, Subject: entity, BlocksChange: true})
			}
		}
	}
	return problems
}

// listFreezeWarnings describes the forbids on resource.frozen, if no policy on redemptions reads that too.
func (s *Set) listFreezeWarnings() (warnings []string) {
	for _, r := range s.rules {
		if !slices.Contains(r.resourceUsage.attributes, frozenAttribute) {
			continue
		}
		kinds := s.listActionKinds(r)
		if slices.Contains(kinds, ActionRedeem) {
			return nil
		}
		if r.isForbid && slices.Contains(kinds, "") {
			warnings = append(warnings, fmt.Sprintf("policy %q stops requests during a freeze, but an earlier approval can still be redeemed; "+
				"add a forbid on Action::%q that tests resource.frozen", r.id, ActionRedeem))
		}
	}
	return warnings
}

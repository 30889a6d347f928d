package policy

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
)

// Actions and resources need no registration, so only the other names in use show that a restriction has misspelled one.
// A forbid may name something that no permit covers yet, so that alone is no problem.

// nameSpace is the names of actions, or those of resources.
type nameSpace struct {
	entityType types.EntityType
	separator  byte
	// listScope returns the names in the scope of a rule. It is nil if the scope covers every name.
	listScope func(*rule) []string
}

var (
	actionNameSpace   = nameSpace{actionType, actionSeparator, func(r *rule) []string { return r.actions }}
	resourceNameSpace = nameSpace{resourceType, resourceSeparator, func(r *rule) []string {
		if r.resource.entity.Type != resourceType {
			return nil
		}
		return []string{string(r.resource.entity.ID)}
	}}
)

// findMisspelledNames reports the actions and resources by which a forbid, or a permit with reviewers, misses the permitted requests.
func (s *Set) findMisspelledNames(resources map[string]*Resource) (problems []Problem) {
	resourceNames := slices.Sorted(maps.Keys(resources))
	testedActions, testedResources := s.listTestedNamesByRule(actionType), s.listTestedNamesByRule(resourceType)
	for _, r := range s.rules {
		if !r.isForbid && len(r.requirements) == 0 {
			continue
		}
		permits := slices.DeleteFunc(slices.Clone(s.rules), func(other *rule) bool { return other.isForbid || other == r })
		actionPermits := append([]*rule{{actions: []string{ActionRedeem, ActionRevoke, ActionReview}}}, permits...)
		texts := slices.Concat(actionNameSpace.listMisspellings(r, actionPermits, testedActions, nil), r.listImpossibleAncestors())
		// Permits for similar resources, such as gate-a and gate-b, are common.
		if r.isForbid {
			texts = slices.Concat(texts, resourceNameSpace.listMisspellings(r, permits, testedResources, resourceNames), r.listExactGroups(actionPermits))
		}
		for _, text := range texts {
			problems = append(problems, Problem{Text: fmt.Sprintf("policy %q %s", r.id, text), BlocksChange: true})
		}
	}
	return problems
}

// listTestedNamesByRule returns the result of listTestedNames at the number of each rule.
func (s *Set) listTestedNamesByRule(entityType types.EntityType) [][]string {
	names := make([][]string, len(s.rules))
	for i, r := range s.rules {
		names[i] = r.listTestedNames(entityType)
	}
	return names
}

func (n nameSpace) isWithin(inner, outer string) bool {
	return inner == outer || strings.HasPrefix(inner, outer+string(n.separator))
}

// covers reports whether the scope of permit includes name or one of its descendants.
func (n nameSpace) covers(permit *rule, name string) bool {
	scope := n.listScope(permit)
	return scope == nil || slices.ContainsFunc(scope, func(permitted string) bool { return n.isWithin(name, permitted) || n.isWithin(permitted, name) })
}

// listMisspellings compares the names in r with those in permits, in all of namesByRule, and in the sorted registeredNames.
func (n nameSpace) listMisspellings(r *rule, permits []*rule, namesByRule [][]string, registeredNames []string) (texts []string) {
	for _, name := range namesByRule[r.number] {
		if strings.Contains(name, "*") {
			texts = append(texts, fmt.Sprintf("names %s::%q, but a name has no wildcard; use `in` with an ancestor, or `like`", n.entityType, name))
			continue
		}
		if slices.ContainsFunc(permits, func(permit *rule) bool { return n.covers(permit, name) }) {
			if similar, ok := n.findSimilarNameInUse(name, r, namesByRule, registeredNames); ok {
				texts = append(texts, fmt.Sprintf("names %s::%q, which nothing else names; a similar name is %q", n.entityType, name, similar))
			}
			continue
		}
		if similar, ok := n.findSimilarPrefix(name, permits); ok {
			texts = append(texts, fmt.Sprintf("names %s::%q, which no other policy permits; a similar name is %q", n.entityType, name, similar))
		}
	}
	return texts
}

// findSimilarPrefix returns a name in the scope of one of permits up to its first segment that differs from that of name, if the two segments are similar.
func (n nameSpace) findSimilarPrefix(name string, permits []*rule) (prefix string, ok bool) {
	separator := string(n.separator)
	segments := strings.Split(name, separator)
	for _, permit := range permits {
		for _, permitted := range n.listScope(permit) {
			permittedSegments, index := strings.Split(permitted, separator), 0
			for segments[index] == permittedSegments[index] { // permit does not cover name, so one segment differs
				index++
			}
			if isSimilarSegment(segments[index], permittedSegments[index]) {
				return strings.Join(permittedSegments[:index+1], separator), true
			}
		}
	}
	return "", false
}

// findSimilarNameInUse serves a name of r that a permit on a group or an ancestor covers, whatever its spelling. If no other rule names
// it and no registered name is within it, it returns the prefix of such a name that differs from it by one misspelled word.
func (n nameSpace) findSimilarNameInUse(name string, r *rule, namesByRule [][]string, registeredNames []string) (prefix string, ok bool) {
	policyNames := slices.Concat(slices.Concat(namesByRule[:r.number]...), slices.Concat(namesByRule[r.number+1:]...))
	separator := string(n.separator)
	segments := strings.Split(name, separator)
	// Only the first segment that no name in use has can be the misspelled one.
	for index, segment := range segments {
		parent := strings.Join(append(segments[:index:index], ""), separator)
		ancestor := parent + segment
		isUse := func(other string) bool { return n.isWithin(other, ancestor) }
		if slices.ContainsFunc(policyNames, isUse) || slices.ContainsFunc(findPrefixRange(registeredNames, ancestor), isUse) {
			continue
		}
		for _, other := range slices.Concat(policyNames, findPrefixRange(registeredNames, parent)) {
			rest, isSibling := strings.CutPrefix(other, parent)
			if otherSegment, _, _ := strings.Cut(rest, separator); isSibling && isMisspelledWord(segment, otherSegment) {
				return parent + otherSegment, true
			}
		}
		break
	}
	return "", false
}

// isMisspelledWord is isSimilarSegment without the labels of siblings, such as "ab12c" and "ab12d", or "gate-a" and "gate-b".
func isMisspelledWord(segment, other string) bool {
	if strings.EqualFold(segment, other) {
		return true
	}
	if strings.ContainsAny(segment, "0123456789") || !isSimilarSegment(segment, other) {
		return false
	}
	const maxLabelSize = 2
	otherWords := strings.FieldsFunc(other, isWordSeparator)
	return !slices.ContainsFunc(strings.FieldsFunc(segment, isWordSeparator), func(word string) bool {
		return len(word) <= maxLabelSize && !slices.Contains(otherWords, word)
	})
}

func isWordSeparator(c rune) bool { return c == '-' || c == '_' || c == ' ' }

// isSimilarSegment is findSimilarName, which also takes "opn" for "open", but not "get" for "set".
func isSimilarSegment(segment, other string) bool {
	if len(segment) != len(other) {
		segment, other = "/"+segment, "/"+other
	}
	_, isSimilar := findSimilarName(segment, []string{other})
	return isSimilar
}

// listExactGroups describes the scope `action == A` of r, if permits cover only actions in the group A.
func (r *rule) listExactGroups(permits []*rule) (texts []string) {
	if !r.hasExactAction || len(r.actions) == 0 {
		return nil
	}
	name := r.actions[0]
	includesName := func(permit *rule) bool {
		return permit.actions == nil || slices.ContainsFunc(permit.actions, func(permitted string) bool { return actionNameSpace.isWithin(name, permitted) })
	}
	if slices.ContainsFunc(permits, includesName) || !slices.ContainsFunc(permits, func(permit *rule) bool { return actionNameSpace.covers(permit, name) }) {
		return nil
	}
	return []string{fmt.Sprintf("forbids only %s::%q itself, and none of the permitted actions in that group; use `action in`", actionType, name)}
}

// ancestorTypes lists, by variable, the types of the entities that it can be in.
var ancestorTypes = map[types.String][]types.EntityType{principalVariable: {principalType, roleType}, resourceVariable: {resourceType}, "action": {actionType}}

// listImpossibleAncestors describes the conditions of r such as `resource in Role::"x"`, which Cedar evaluates to false.
func (r *rule) listImpossibleAncestors() (texts []string) {
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		test, _ := node.(ast.NodeTypeIn)
		variable, isVariable := test.Left.(ast.NodeTypeVariable)
		if !isVariable {
			return true
		}
		operand := newTerm(test.Right)
		for _, ancestor := range append(operand.parts, operand) {
			if entity, isEntity := ancestor.value.(types.EntityUID); isEntity && !slices.Contains(ancestorTypes[variable.Name], entity.Type) {
				texts = append(texts, fmt.Sprintf("names %s, but %s is never in a %s", entity, string(variable.Name), entity.Type))
			}
		}
		return true
	})
	return texts
}

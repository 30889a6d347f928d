package policy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"

	"github.com/bulwark-council/bulwark/certificate"
)

// findComparedStrings returns, by attribute of variable, the string literals with which r compares it for equality.
func (r *rule) findComparedStrings(variable types.String) map[string][]string {
	literals := map[string][]string{}
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		equality, isEquality := findEquality(node)
		if !isEquality {
			return true
		}
		for i, side := range equality.sides {
			for _, subject := range append(side.listElements(), side) {
				access, _ := subject.expression.(ast.NodeTypeAccess)
				if !isVariable(access.Arg, variable) {
					continue
				}
				for _, other := range append(equality.sides[1-i].listElements(), equality.sides[1-i]) {
					if text, isString := other.value.(types.String); isString && other.expression == nil {
						literals[string(access.Value)] = append(literals[string(access.Value)], string(text))
					}
				}
			}
		}
		return true
	})
	return literals
}

// listAttributeStrings returns the attribute name if it is a string, or the strings in it if it is a list.
func listAttributeStrings(attributes certificate.Context, name string) (texts []string) {
	value, _ := attributes.Get(name)
	items, isList := value.([]any)
	if !isList {
		items = []any{value}
	}
	for _, item := range items {
		if text, isString := item.(string); isString {
			texts = append(texts, text)
		}
	}
	return texts
}

// findMiscasedValues reports each of the entities of variable that isInScope of a restriction, and has a
// value that differs only in case from one that the restriction tests for, unless some policy has that spelling too.
func (s *Set) findMiscasedValues(variable types.String, attributesByEntity map[string]certificate.Context, isInScope func(r *rule, entity string) bool) (problems []Problem) {
	type spelling struct{ attribute, text string }
	type restriction struct {
		rule *rule
		text string
	}
	isNamed, isRestricted := map[spelling]bool{}, map[string]bool{}
	restrictions := map[spelling][]restriction{} // by the lower case
	for _, r := range s.rules {
		for attribute, texts := range r.findComparedStrings(variable) {
			mayRestrict := r.mayRestrict()
			for _, text := range texts {
				isNamed[spelling{attribute, text}] = true
				if mayRestrict {
					key := spelling{attribute, strings.ToLower(text)}
					restrictions[key], isRestricted[attribute] = append(restrictions[key], restriction{r, text}), true
				}
			}
		}
	}
	for _, attribute := range slices.Sorted(maps.Keys(isRestricted)) {
		for entity, attributes := range attributesByEntity {
			texts := listAttributeStrings(attributes, attribute)
			for _, text := range texts {
				if isNamed[spelling{attribute, text}] {
					continue
				}
				for _, missed := range restrictions[spelling{attribute, strings.ToLower(text)}] {
					if !slices.Contains(texts, missed.text) && isInScope(missed.rule, entity) {
						problem := fmt.Sprintf("policy %q tests the attribute %q for %.80q, but these %ss have %.80q", missed.rule.id, attribute, missed.text, string(variable), text)
						problems = append(problems, Problem{Text: problem, Subject: entity, BlocksChange: true})
					}
				}
			}
		}
	}
	slices.SortFunc(problems, func(a, b Problem) int { return cmp.Or(cmp.Compare(a.Text, b.Text), cmp.Compare(a.Subject, b.Subject)) })
	return problems
}

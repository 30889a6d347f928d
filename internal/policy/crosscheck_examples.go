package policy

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
	"github.com/cedar-policy/cedar-go/x/exp/eval"
)

// A partial evaluation knows one principal or one resource. This file gives it the types of the other
// entities' attributes, so that it finds the mismatch in `resource.grades.contains(principal.grade)`.

// attributeExamples finds the types that the attributes have in the scope of one rule.
type attributeExamples struct {
	rule     *rule
	registry *Registry
	// resourceNames are those that the rule can apply to.
	resourceNames []string
	cache         map[entityRead]types.Value
}

// entityRead is a path of attributes, which starts at a variable or at requesterAttribute.
type entityRead struct {
	entity types.String
	path   string
}

// findEntityRead recognizes a read of the principal, the resource or the requester. access reads the same path of a variable.
func findEntityRead(node ast.IsNode) (read entityRead, access ast.IsNode, ok bool) {
	outer, isAccess := node.(ast.NodeTypeAccess)
	if !isAccess {
		return read, nil, false
	}
	inner, isRequestAccess := findRequestAccess(outer.Arg)
	switch {
	case isRequestAccess && inner.Value == requesterAttribute:
		read.entity, outer.Arg = requesterAttribute, ast.Principal().AsIsNode()
	case isVariable(outer.Arg, principalVariable):
		read.entity = principalVariable
	case isVariable(outer.Arg, resourceVariable):
		read.entity = resourceVariable
	default:
		read, outer.Arg, ok = findEntityRead(outer.Arg)
		if !ok {
			return read, nil, false
		}
	}
	read.path = formatReadPath(outer)
	return read, outer, true
}

// findExample returns a value that node reads, if all that it can read have one type, and otherwise nil.
func (a *attributeExamples) findExample(node ast.IsNode) types.Value {
	read, access, ok := findEntityRead(node)
	if !ok {
		return nil
	}
	example, isCached := a.cache[read]
	if !isCached {
		example = a.searchExample(read.entity, access)
		a.cache[read] = example
	}
	return example
}

func (a *attributeExamples) searchExample(entity types.String, access ast.IsNode) (example types.Value) {
	var exampleType string
	for _, request := range a.listRequests(entity) {
		value, err := eval.Eval(access, a.rule.newEnvironment(request))
		if set, isSet := value.(types.Set); err != nil || isSet && set.Len() == 0 {
			continue
		}
		if example == nil {
			example, exampleType = value, formatType(value)
		} else if formatType(value) != exampleType {
			return nil
		}
	}
	return example
}

// listRequests returns one request for each principal or resource that entity can be.
func (a *attributeExamples) listRequests(entity types.String) (requests []Request) {
	if entity == resourceVariable {
		nobody := &Principal{}
		for _, name := range a.resourceNames {
			requests = append(requests, Request{Principal: nobody, Resource: name, Environment: a.registry})
		}
		return requests
	}
	for _, principal := range a.registry.Principals {
		if entity == requesterAttribute || a.rule.principal.matchesPrincipal(principal) {
			requests = append(requests, Request{Principal: principal})
		}
	}
	return requests
}

// formatType describes the type of value, with those of its elements and fields.
func formatType(value types.Value) string {
	parts := map[string]bool{}
	switch value := value.(type) {
	case types.Set:
		for element := range value.All() {
			parts[formatType(element)] = true
		}
	case types.Record:
		for key, field := range value.All() {
			parts[fmt.Sprintf("%q: %s", key, formatType(field))] = true
		}
	default:
		return getTypeName(value)
	}
	return getTypeName(value) + "(" + strings.Join(slices.Sorted(maps.Keys(parts)), ", ") + ")"
}

// ComparesPrincipalsWithResources reports whether the problems of a principal depend on the resources, and the reverse.
func (s *Set) ComparesPrincipalsWithResources() bool {
	return slices.ContainsFunc(s.rules, func(r *rule) bool { return r.mayRestrict() && r.comparesPrincipalsWithResources() })
}

func (r *rule) comparesPrincipalsWithResources() (isCompared bool) {
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		if _, isEquality := findEquality(node); !isEquality {
			return true
		}
		isRead := map[types.String]bool{}
		ast.Inspect(ast.NewNode(node), func(operand ast.IsNode) bool {
			read, _, _ := findEntityRead(operand)
			isRead[read.entity] = true
			return true
		})
		isCompared = isCompared || isRead[resourceVariable] && (isRead[principalVariable] || isRead[requesterAttribute])
		return false
	})
	return isCompared
}

// ReadsAttribute reports whether a policy reads an attribute of that name, of any entity.
func (s *Set) ReadsAttribute(name string) bool {
	return slices.ContainsFunc(s.rules, func(r *rule) bool {
		isRead := r.quota.groupBy == "resource."+name
		inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
			access := findAttributeAccess(node)
			isRead = isRead || string(access.Value) == name && !isContext(findReadRoot(access.Arg))
			return !isRead
		})
		return isRead
	})
}

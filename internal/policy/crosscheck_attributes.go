package policy

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
	"github.com/cedar-policy/cedar-go/x/exp/eval"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	principalVariable types.String = "principal"
	resourceVariable  types.String = "resource"
)

// FindResource implements Environment.
func (r *Registry) FindResource(name string) (*Resource, bool) {
	resource, ok := r.Resources[name]
	return resource, ok
}

// IsFrozen implements Environment. No resource is frozen.
func (*Registry) IsFrozen(string, certificate.Timestamp) bool { return false }

func isVariable(node ast.IsNode, name types.String) bool {
	variable, ok := node.(ast.NodeTypeVariable)
	return ok && variable.Name == name
}

// readsAttributes reports whether r reads a registered attribute of variable.
func (r *rule) readsAttributes(variable types.String) (isRead bool) {
	isRead = variable == resourceVariable && strings.HasPrefix(r.quota.groupBy, "resource.")
	builtIn := map[types.String][]types.String{principalVariable: {nameAttribute}, resourceVariable: {pathAttribute, frozenAttribute}}[variable]
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		access, ok := node.(ast.NodeTypeAccess)
		isRead = isRead || ok && isVariable(access.Arg, variable) && !slices.Contains(builtIn, access.Value)
		return !isRead
	})
	return isRead
}

// listPermits returns the permits that share an action with r. A request that
// matches none of them is denied whether or not r fails.
func (s *Set) listPermits(r *rule) (permits []*rule) {
	if !r.isForbid {
		return []*rule{r}
	}
	isWithin := func(inner, outer []string) bool {
		return slices.ContainsFunc(inner, func(action string) bool {
			return slices.ContainsFunc(outer, func(group string) bool { return strings.HasPrefix(action+".", group+".") })
		})
	}
	for _, permit := range s.rules {
		if !permit.isForbid && (r.actions == nil || permit.actions == nil || isWithin(r.actions, permit.actions) || isWithin(permit.actions, r.actions)) {
			permits = append(permits, permit)
		}
		if slices.Contains(s.reviewForbids, r) {
			for _, requirement := range permit.requirements {
				permits = append(permits, &rule{principal: scope{entity: newUID(roleType, requirement.Role)}, resource: permit.resource})
			}
		}
	}
	return permits
}

func (s *Set) findAttributeProblems(registry *Registry) (problems []Problem) {
	principalNames, resourceNames := slices.Sorted(maps.Keys(registry.Principals)), slices.Sorted(maps.Keys(registry.Resources))
	for _, r := range s.rules {
		if r.readsAttributes(principalVariable) {
			permits := s.listPermits(r)
			for _, name := range principalNames {
				principal := registry.Principals[name]
				isInScope := func(r *rule) bool { return r.principal.matchesPrincipal(principal) }
				if !isInScope(r) || !slices.ContainsFunc(permits, isInScope) {
					continue
				}
				for _, err := range r.listFailures(principalVariable, Request{Principal: principal}) {
					problems = append(problems, Problem{fmt.Sprintf("policy %q can fail (%v) for these principals", r.id, err), name})
				}
			}
		}
		if r.readsAttributes(resourceVariable) {
			problems = append(problems, r.findResourceProblems(registry, resourceNames, s.listPermits(r))...)
		}
	}
	return problems
}

func (r *rule) findResourceProblems(registry *Registry, names []string, permits []*rule) (problems []Problem) {
	getKind := func(name string) string {
		kind, _, _ := strings.Cut(name, string(resourceSeparator))
		return kind
	}
	check := func(name string) []error {
		return r.listFailures(resourceVariable, Request{Principal: &Principal{}, Resource: name, Environment: registry})
	}
	readsName := r.resourcePath || r.hierarchy || len(r.listLiteralNames(resourceType)) > 0
	failures, passingKinds := map[certificate.Context][]error{}, map[string]bool{}
	for _, name := range names {
		isInScope := func(r *rule) bool { return r.resource.matchesResource(name) }
		if !isInScope(r) || !slices.ContainsFunc(permits, isInScope) {
			continue
		}
		attributes := registry.Resources[name].Attributes
		errs, isCached := failures[attributes]
		if !isCached || readsName {
			errs = check(name)
			failures[attributes] = errs
		}
		if _, hasAttribute := errors.AsType[typeMismatchError](errors.Join(errs...)); len(errs) == 0 || hasAttribute {
			passingKinds[getKind(name)] = true
		}
		for _, err := range errs {
			problems = append(problems, Problem{fmt.Sprintf("policy %q can fail (%v) for these resources", r.id, err), name})
		}
	}
	if len(failures) == 0 {
		if errs := check(string(r.resource.entity.ID)); len(errs) > 0 {
			return []Problem{{Text: fmt.Sprintf("policy %q can fail (%v), and no resource in its scope is registered", r.id, errs[len(errs)-1])}}
		}
	}
	if r.resource.entity.IsZero() && r.actions != nil && len(passingKinds) > 0 {
		// A policy for one action is not meant for the kinds of resource that never have its attributes.
		problems = slices.DeleteFunc(problems, func(problem Problem) bool { return !passingKinds[getKind(problem.Subject)] })
	}
	return problems
}

// listFailures returns the type mismatches, and then at most one error, that r gives for some request
// in which variable is the entity in request.
func (r *rule) listFailures(variable types.String, request Request) []error {
	known := &entities{request: request, usage: r.usage}
	evaluator := partialEvaluator{variable: variable, conditions: r.bodies, env: eval.Env{
		Entities: known, Principal: newUID(principalType, request.Principal.Name), Resource: newUID(resourceType, request.Resource),
	}}
	for _, condition := range r.bodies {
		value, err := evaluator.evaluateAs(condition.Body, types.True)
		if err != nil {
			// Every entity with the same fault gives the same text.
			name := map[types.String]types.Value{principalVariable: evaluator.env.Principal, resourceVariable: evaluator.env.Resource}[variable]
			return append(evaluator.mismatches, errors.New(strings.ReplaceAll(explainGuardError(err.Error()), "`"+name.String()+"`", "the "+string(variable))))
		}
		if value == types.Boolean(condition.Condition == ast.ConditionUnless) {
			return evaluator.mismatches
		}
	}
	if variable == resourceVariable {
		if _, err := r.quota.findGroup(&request); err != nil {
			return append(evaluator.mismatches, err)
		}
	}
	return evaluator.mismatches
}

// partialEvaluator evaluates what depends on one variable alone. Every other
// value is unknown, which is nil, and an unknown condition takes both branches.
type partialEvaluator struct {
	variable   types.String
	conditions []ast.ConditionType
	env        eval.Env
	// mismatches holds distinct values of typeMismatchError.
	mismatches []error
}

func (p *partialEvaluator) isKnown(root ast.IsNode) bool {
	isKnown := true
	ast.Inspect(ast.NewNode(root), func(node ast.IsNode) bool {
		switch node := node.(type) {
		case ast.NodeTypeVariable:
			isKnown = isKnown && node.Name == p.variable
		case ast.NodeTypeAccess:
			_, isLiteral := node.Arg.(ast.NodeValue) // such as Request::"current"
			isKnown = isKnown && !isLiteral && node.Value != frozenAttribute
		case ast.NodeTypeHas:
			_, isLiteral := node.Arg.(ast.NodeValue)
			isKnown = isKnown && !isLiteral
		}
		return isKnown
	})
	return isKnown
}

// evaluateAs is evaluate, and fails if the value has the type of none of examples.
func (p *partialEvaluator) evaluateAs(node ast.IsNode, examples ...types.Value) (types.Value, error) {
	value, err := p.evaluate(node)
	if value == nil || len(examples) == 0 || slices.ContainsFunc(examples, func(example types.Value) bool { return getTypeName(example) == getTypeName(value) }) {
		return value, err
	}
	return nil, fmt.Errorf("type error: expected %s, got %s", getTypeName(examples[0]), getTypeName(value))
}

func (p *partialEvaluator) evaluate(node ast.IsNode) (types.Value, error) {
	switch node := node.(type) {
	case ast.NodeTypeAnd:
		return p.evaluateBranches(node.Left, node.Right, ast.False().AsIsNode(), types.True)
	case ast.NodeTypeOr:
		return p.evaluateBranches(node.Left, ast.True().AsIsNode(), node.Right, types.True)
	case ast.NodeTypeIfThenElse:
		return p.evaluateBranches(node.If, node.Then, node.Else)
	case ast.NodeTypeNot:
		return p.evaluateBranches(node.Arg, ast.False().AsIsNode(), ast.True().AsIsNode())
	}
	if err := p.checkEqualityTypes(node); err != nil && !slices.Contains(p.mismatches, err) {
		p.mismatches = append(p.mismatches, err)
	}
	if p.isKnown(node) {
		return eval.Eval(node, p.env)
	}
	for i, operand := range listOperands(node) {
		if _, err := p.evaluateAs(operand, listOperandExamples(node, i)...); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// typeMismatchError describes an equality that no value of the attribute's type satisfies. Cedar gives no error for it.
type typeMismatchError string

func (e typeMismatchError) Error() string { return string(e) }

// attributeEquality is an equality between literals and an attribute or, if isSet, its elements.
type attributeEquality struct {
	access       ast.NodeTypeAccess
	isSet        bool
	literalTypes []string
	alternatives []ast.IsNode
}

// listAttributeEqualities returns those that node tests for attributes of p.variable.
func (p *partialEvaluator) listAttributeEqualities(node ast.IsNode) (equalities []attributeEquality) {
	for _, equality := range listEqualities(node) {
		if access, _ := equality.operand.(ast.NodeTypeAccess); isVariable(access.Arg, p.variable) {
			if literalTypes := equality.listOtherTypes(findLiteralType); len(literalTypes) > 0 {
				equalities = append(equalities, attributeEquality{access, equality.isSet, literalTypes, equality.alternatives})
			}
		}
	}
	return equalities
}

// checkEqualityTypes fails if node compares an attribute with literals, and no condition compares it with one of its own type.
func (p *partialEvaluator) checkEqualityTypes(node ast.IsNode) error {
	for _, equality := range p.listAttributeEqualities(node) {
		if err := p.checkAttributeEquality(equality); err != nil {
			return err
		}
	}
	return nil
}

// findValueType returns the type name of node, if that is known.
func (p *partialEvaluator) findValueType(node ast.IsNode) (string, bool) {
	if value, _ := p.evaluate(node); value != nil {
		return getTypeName(value), true
	}
	if access, _ := node.(ast.NodeTypeAccess); isVariable(access.Arg, resourceVariable) && access.Value == frozenAttribute {
		return getTypeName(types.False), true // the registry does not determine its value
	}
	return findLiteralType(node)
}

func (p *partialEvaluator) checkAttributeEquality(equality attributeEquality) error {
	access, isSet, literalTypes := equality.access, equality.isSet, equality.literalTypes
	if canAnyMatch(equality.alternatives, literalTypes, p.findValueType) {
		return nil
	}
	value, _ := p.evaluate(access) // the evaluation of node reports an error
	subject, actualTypes := "the attribute", map[string]bool{}
	if set, ok := value.(types.Set); ok && isSet {
		subject = "an element of the attribute"
		for element := range set.All() {
			actualTypes[getTypeName(element)] = true
		}
	} else if value != nil && !isSet {
		actualTypes[getTypeName(value)] = true
	}
	isActual := func(typeName string) bool { return actualTypes[typeName] }
	if len(actualTypes) == 0 || slices.ContainsFunc(literalTypes, isActual) {
		return nil
	}
	isExpected := false
	inspectConditions(&ast.Policy{Conditions: p.conditions}, func(node ast.IsNode) bool {
		isExpected = isExpected || slices.ContainsFunc(p.listAttributeEqualities(node), func(other attributeEquality) bool {
			return other.access.Value == access.Value && other.isSet == isSet && slices.ContainsFunc(other.literalTypes, isActual)
		})
		return !isExpected
	})
	if isExpected {
		return nil
	}
	return typeMismatchError(fmt.Sprintf("%s %s, of type %s, is compared with a value of type %s",
		subject, access.Value.MarshalCedar(), slices.Sorted(maps.Keys(actualTypes))[0], literalTypes[0]))
}

func (p *partialEvaluator) evaluateBranches(condition, ifTrue, ifFalse ast.IsNode, examples ...types.Value) (types.Value, error) {
	value, err := p.evaluateAs(condition, types.True)
	switch {
	case err != nil:
		return nil, err
	case value == types.True:
		return p.evaluateAs(ifTrue, examples...)
	case value == types.False:
		return p.evaluateAs(ifFalse, examples...)
	}
	first, err := p.evaluateAs(ifTrue, examples...)
	if err != nil {
		return nil, err
	}
	second, err := p.evaluateAs(ifFalse, examples...)
	if first == nil || second == nil || !first.Equal(second) {
		return nil, err
	}
	return first, nil
}

// listOperandExamples returns a value of each type that the operand at index may have, or nil for any type.
func listOperandExamples(node ast.IsNode, index int) []types.Value {
	switch node.(type) {
	case ast.NodeTypeLessThan, ast.NodeTypeLessThanOrEqual, ast.NodeTypeGreaterThan, ast.NodeTypeGreaterThanOrEqual:
		return []types.Value{types.Long(0), types.Datetime{}, types.Duration{}}
	case ast.NodeTypeAdd, ast.NodeTypeSub, ast.NodeTypeMult:
		return []types.Value{types.Long(0)}
	case ast.NodeTypeContainsAll, ast.NodeTypeContainsAny:
		return []types.Value{types.Set{}}
	case ast.NodeTypeContains:
		if index == 0 {
			return []types.Value{types.Set{}}
		}
	}
	return nil
}

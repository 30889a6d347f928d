package policy

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
	"github.com/cedar-policy/cedar-go/x/exp/eval"
)

// noVariable makes listFailures evaluate only constants.
const noVariable types.String = ""

// listFailures returns the type mismatches, and then at most one error, that r gives for some request
// in which variable is the entity in request. examples may be nil.
func (r *rule) listFailures(variable types.String, request Request, examples *attributeExamples) []error {
	evaluator := partialEvaluator{variable: variable, conditions: r.bodies, env: r.newEnvironment(request), examples: examples}
	for _, condition := range r.bodies {
		value, err := evaluator.evaluateAs(condition.Body, types.True)
		if err != nil {
			// Every entity with the same fault gives the same text.
			name := evaluator.env.Principal
			if variable == resourceVariable {
				name = evaluator.env.Resource
			}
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

func (r *rule) newEnvironment(request Request) eval.Env {
	return eval.Env{
		Entities:  &entities{request: request, usage: r.usage},
		Principal: newUID(principalType, request.Principal.Name), Resource: newUID(resourceType, request.Resource),
	}
}

// partialEvaluator evaluates what depends on one variable alone. Every other
// value is unknown, which is nil, and an unknown condition takes both branches.
type partialEvaluator struct {
	variable   types.String
	conditions []ast.ConditionType
	env        eval.Env
	examples   *attributeExamples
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
		if isGuardFailure(node.Then) && !p.isKnown(node.If) {
			return p.evaluate(node.Else) // only a requester's value can fail the guard
		}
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

// resolveTerm implements typeMatcher.resolve for the attributes of p.variable, and with p.examples for those of other entities.
func (p *partialEvaluator) resolveTerm(t *term) {
	access, isAccess := t.expression.(ast.NodeTypeAccess)
	switch {
	case t.isContext:
		*t = term{key: t.key}
	case isAccess && isVariable(access.Arg, resourceVariable) && access.Value == frozenAttribute:
		t.value = types.False // the registry does not determine its value
	case isAccess && isVariable(findReadRoot(access), p.variable):
		t.value, _ = eval.Eval(access, p.env) // the evaluation of the comparison reports an error
		t.name = fmt.Sprintf("the attribute %q", formatReadPath(access)[1:])
	case isAccess && p.examples != nil:
		t.value = p.examples.findExample(access)
	}
}

// checkEqualityTypes fails if the type of an attribute makes node false, and no condition compares it with a value of its own type.
func (p *partialEvaluator) checkEqualityTypes(node ast.IsNode) error {
	equality, isEquality := findEquality(node)
	if !isEquality {
		return nil
	}
	matcher := typeMatcher{resolve: p.resolveTerm}
	conflict := matcher.findConflict(equality)
	if conflict == nil {
		return nil
	}
	matcher.matches = map[typedName]bool{}
	inspectConditions(&ast.Policy{Conditions: p.conditions}, func(node ast.IsNode) bool {
		if other, ok := findEquality(node); ok {
			matcher.findConflict(other)
		}
		return true
	})
	subject := newTypedName(&conflict.subject)
	if matcher.matches[subject] {
		return nil
	}
	return typeMismatchError(fmt.Sprintf("%s, of type %s, is compared with a value of type %s", subject.name, subject.typeName, getTypeName(conflict.other.value)))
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

// argumentExamples holds a value for each argument of the methods that take two.
var argumentExamples = map[types.Path][]types.Value{
	"lessThan": {types.Decimal{}, types.Decimal{}}, "lessThanOrEqual": {types.Decimal{}, types.Decimal{}},
	"greaterThan": {types.Decimal{}, types.Decimal{}}, "greaterThanOrEqual": {types.Decimal{}, types.Decimal{}},
	"isInRange": {types.IPAddr{}, types.IPAddr{}},
	"offset":    {types.Datetime{}, types.Duration{}}, "durationSince": {types.Datetime{}, types.Datetime{}},
}

// listOperandExamples returns a value of each type that the operand at index may have, or nil for any type.
func listOperandExamples(node ast.IsNode, index int) []types.Value {
	switch node := node.(type) {
	case ast.NodeTypeExtensionCall:
		if examples := argumentExamples[node.Name]; index < len(examples) {
			return examples[index : index+1]
		}
	case ast.NodeTypeLike:
		return []types.Value{types.String("")}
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

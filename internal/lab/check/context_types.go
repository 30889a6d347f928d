package check

import (
	"reflect"
	"slices"
	"strings"

	"github.com/cedar-policy/cedar-go"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
	"github.com/cedar-policy/cedar-go/x/exp/eval"
)

// hasTypeMismatch reports whether a test for equality in policy reads the context, and compares values of two types.
// Only then can the council fail where Cedar does not. Unlike the council, it ignores whether the test is reached.
func hasTypeMismatch(policy *cedar.Policy, request cedar.Request, entities cedar.EntityMap) (isFound bool) {
	environment := eval.Env{Entities: entities, Principal: request.Principal, Action: request.Action, Resource: request.Resource, Context: request.Context}
	for _, condition := range policy.AST().Conditions {
		ast.Inspect(ast.NewNode(condition.Body), func(node ast.IsNode) bool {
			operands := listEqualityOperands(node)
			if slices.ContainsFunc(operands, readsContext) {
				types := typesByPath{}
				for _, operand := range operands {
					isFound = types.addExpression("", operand, environment) || isFound
				}
			}
			return true
		})
	}
	return isFound
}

// hasKeyInOtherCase reports whether value has, at any depth, a key that the text of policy holds only in another case.
func hasKeyInOtherCase(policy *cedar.Policy, value cedar.Value) bool {
	var parts []cedar.Value
	switch value := value.(type) {
	case cedar.Set:
		parts = value.Slice()
	case cedar.Record:
		text := string(policy.MarshalCedar())
		for key, field := range value.All() {
			if !strings.Contains(text, string(key)) && strings.Contains(strings.ToUpper(text), strings.ToUpper(strings.ToLower(string(key)))) {
				return true
			}
			parts = append(parts, field)
		}
	}
	return slices.ContainsFunc(parts, func(part cedar.Value) bool { return hasKeyInOtherCase(policy, part) })
}

// listEqualityOperands returns nil unless node tests for equality. It puts the argument of contains in a set.
func listEqualityOperands(node ast.IsNode) []ast.IsNode {
	switch node := node.(type) {
	case ast.NodeTypeEquals:
		return []ast.IsNode{node.Left, node.Right}
	case ast.NodeTypeNotEquals:
		return []ast.IsNode{node.Left, node.Right}
	case ast.NodeTypeContains:
		return []ast.IsNode{node.Left, ast.NodeTypeSet{Elements: []ast.IsNode{node.Right}}}
	case ast.NodeTypeContainsAny:
		return []ast.IsNode{node.Left, node.Right}
	case ast.NodeTypeContainsAll:
		return []ast.IsNode{node.Left, node.Right}
	}
	return nil
}

func readsContext(root ast.IsNode) (isRead bool) {
	ast.Inspect(ast.NewNode(root), func(node ast.IsNode) bool {
		variable, _ := node.(ast.NodeTypeVariable)
		isRead = isRead || variable.Name == "context"
		return !isRead
	})
	return isRead
}

// typesByPath holds the type at each position in the operands of one test.
type typesByPath map[string]reflect.Type

// addExpression is addValue for the value of node, or for those of both branches of an `if`.
func (t typesByPath) addExpression(path string, node ast.IsNode, environment eval.Env) (hasConflict bool) {
	switch node := node.(type) {
	case ast.NodeTypeIfThenElse:
		return t.addExpression(path, node.Then, environment) || t.addExpression(path, node.Else, environment)
	case ast.NodeTypeSet:
		return t.addValue(path, cedar.NewSet()) ||
			slices.ContainsFunc(node.Elements, func(element ast.IsNode) bool { return t.addExpression(path+"[]", element, environment) })
	}
	value, err := eval.Eval(node, environment)
	return err == nil && t.addValue(path, value)
}

// addValue reports whether value, or a part of it, has another type than an earlier value at the same position.
func (t typesByPath) addValue(path string, value cedar.Value) (hasConflict bool) {
	earlier := t[path]
	t[path] = reflect.TypeOf(value)
	hasConflict = earlier != nil && earlier != t[path]
	switch value := value.(type) {
	case cedar.Set:
		for element := range value.All() {
			hasConflict = t.addValue(path+"[]", element) || hasConflict
		}
	case cedar.Record:
		for key, field := range value.All() {
			hasConflict = t.addValue(path+"."+key.String(), field) || hasConflict
		}
	}
	return hasConflict
}

package policy

import (
	"slices"

	"github.com/cedar-policy/cedar-go/x/exp/ast"
)

// operandComparison says that an expression compares operand with each of others.
type operandComparison struct {
	operand ast.IsNode
	// isSet is true if the elements of operand are compared.
	isSet  bool
	others []ast.IsNode
	// alternatives are the elements of the set literal that holds operand, if a match of any one suffices.
	alternatives []ast.IsNode
}

// listEqualities returns the tests for equality that node makes, once for each side. Between two types they are false, and give no error.
func listEqualities(node ast.IsNode) (comparisons []operandComparison) {
	addSetLiteral := func(operand ast.IsNode, isSet bool, other ast.IsNode) {
		if set, ok := other.(ast.NodeTypeSet); ok {
			comparisons = append(comparisons, operandComparison{operand: operand, isSet: isSet, others: set.Elements})
		}
	}
	switch node.(type) {
	case ast.NodeTypeEquals, ast.NodeTypeNotEquals:
		operands := listOperands(node)
		return slices.Concat(pairOperands(node), pairSetElements(operands[0], operands[1], true), pairSetElements(operands[1], operands[0], true))
	case ast.NodeTypeContains:
		operands := listOperands(node)
		comparisons = append(comparisons, operandComparison{operand: operands[0], isSet: true, others: operands[1:]})
		addSetLiteral(operands[1], false, operands[0])
		comparisons = append(comparisons, pairSetElements(operands[0], ast.NodeTypeSet{Elements: operands[1:]}, false)...)
	case ast.NodeTypeContainsAll, ast.NodeTypeContainsAny:
		operands := listOperands(node)
		_, isContainsAll := node.(ast.NodeTypeContainsAll)
		for i, operand := range operands {
			addSetLiteral(operand, true, operands[1-i])
			comparisons = append(comparisons, pairSetElements(operand, operands[1-i], isContainsAll && i == 1)...)
		}
	}
	return comparisons
}

// pairSetElements compares each element of operand that is no literal with the elements of other, if both are set literals.
// mustAllMatch is false if the expression can be true although an element of operand has no match.
func pairSetElements(operand, other ast.IsNode, mustAllMatch bool) (comparisons []operandComparison) {
	set, _ := operand.(ast.NodeTypeSet)
	otherSet, isOtherSet := other.(ast.NodeTypeSet)
	var alternatives []ast.IsNode
	if !mustAllMatch {
		alternatives = set.Elements
	}
	for _, element := range set.Elements {
		if _, isLiteral := element.(ast.NodeValue); !isLiteral && isOtherSet {
			comparisons = append(comparisons, operandComparison{operand: element, others: otherSet.Elements, alternatives: alternatives})
		}
	}
	return comparisons
}

// listComparisons is listEqualities, and includes the tests of order.
func listComparisons(node ast.IsNode) []operandComparison {
	switch node.(type) {
	case ast.NodeTypeLessThan, ast.NodeTypeLessThanOrEqual, ast.NodeTypeGreaterThan, ast.NodeTypeGreaterThanOrEqual:
		return pairOperands(node)
	}
	return listEqualities(node)
}

func pairOperands(binary ast.IsNode) []operandComparison {
	operands := listOperands(binary)
	return []operandComparison{{operand: operands[0], others: operands[1:]}, {operand: operands[1], others: operands[:1]}}
}

// canAnyMatch reports whether findType gives one of typeNames, or no type, for any of nodes.
func canAnyMatch(nodes []ast.IsNode, typeNames []string, findType func(ast.IsNode) (string, bool)) bool {
	return slices.ContainsFunc(nodes, func(node ast.IsNode) bool {
		typeName, isKnown := findType(node)
		return !isKnown || slices.Contains(typeNames, typeName)
	})
}

// listOtherTypes returns the type names of c.others, or nil unless findType knows them all.
func (c operandComparison) listOtherTypes(findType func(ast.IsNode) (string, bool)) (typeNames []string) {
	for _, other := range c.others {
		typeName, ok := findType(other)
		if !ok {
			return nil
		}
		typeNames = append(typeNames, typeName)
	}
	return typeNames
}

package policy

import (
	"github.com/cedar-policy/cedar-go"
	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
)

// Most conditions compare a few Booleans, integers and strings, and building Cedar's records for them takes longer than
// the comparisons. Such conditions are also compiled to predicates. A predicate only ever confirms a result that Cedar
// would give without an error: on a missing attribute, operands of two types or strings in two cases, it gives up, and Cedar evaluates the
// whole request. So every error and every type guard stays Cedar's. TestPredicatesAgreeWithCedar compares the two.

// predicate is a compiled Boolean expression. Its value has no meaning unless isDecided is true.
type predicate func(*evaluation) (value, isDecided bool)

// decideByPredicates is evaluateConditions for a request whose conditions all have a decided predicate.
func (e *evaluation) decideByPredicates() (diagnostic cedar.Diagnostic, isDecided bool) {
	for _, r := range e.candidates {
		if r.conditions != nil && r.predicate == nil {
			return diagnostic, false
		}
	}
	if !isScannable(e.request.Context) {
		return diagnostic, false
	}
	e.trueConditions = e.trueConditions[:0]
	for _, r := range e.candidates {
		if r.conditions == nil {
			continue
		}
		value, isDecided := r.predicate(e)
		if !isDecided {
			return diagnostic, false
		}
		if value {
			e.trueConditions = append(e.trueConditions, cedar.DiagnosticReason{PolicyID: r.cedarID})
		}
	}
	return cedar.Diagnostic{Reasons: e.trueConditions}, true
}

// compileConditions returns nil if one of conditions has an unsupported expression.
func compileConditions(conditions []ast.ConditionType) predicate {
	all := newConstantPredicate(true)
	for i, condition := range conditions {
		next := compilePredicate(condition.Body)
		if condition.Condition == ast.ConditionUnless {
			next = negatePredicate(next)
		}
		if i > 0 {
			next = choosePredicate(all, next, newConstantPredicate(false))
		}
		all = next
	}
	return all
}

// compilePredicate returns nil if node is unsupported. So do the functions below, also for an argument that is nil.
func compilePredicate(node ast.IsNode) predicate {
	switch node := node.(type) {
	case ast.NodeTypeAnd:
		return choosePredicate(compilePredicate(node.Left), compilePredicate(node.Right), newConstantPredicate(false))
	case ast.NodeTypeOr:
		return choosePredicate(compilePredicate(node.Left), newConstantPredicate(true), compilePredicate(node.Right))
	case ast.NodeTypeIfThenElse:
		return choosePredicate(compilePredicate(node.If), compilePredicate(node.Then), compilePredicate(node.Else))
	case ast.NodeTypeNot:
		return negatePredicate(compilePredicate(node.Arg))
	case ast.NodeTypeEquals:
		return compileEquality(node.Left, node.Right)
	case ast.NodeTypeNotEquals:
		return negatePredicate(compileEquality(node.Left, node.Right))
	case ast.NodeTypeLessThan:
		return compileLessThan(node.Left, node.Right)
	case ast.NodeTypeGreaterThan:
		return compileLessThan(node.Right, node.Left)
	case ast.NodeTypeLessThanOrEqual:
		return negatePredicate(compileLessThan(node.Right, node.Left))
	case ast.NodeTypeGreaterThanOrEqual:
		return negatePredicate(compileLessThan(node.Left, node.Right))
	case ast.NodeTypeHas:
		return testOperand(compileAttribute(node.StrOpNode), func(value scalar) (bool, bool) {
			return value.kind != scalarMissing, value.kind != scalarUnknown
		})
	case ast.NodeTypeLike:
		return compileLike(node)
	case ast.NodeTypeContains:
		return compileContains(node)
	case ast.NodeTypeIn:
		return compileIn(node)
	}
	return testOperand(compileOperand(node), func(value scalar) (bool, bool) { return value.number != 0, value.kind == scalarBoolean })
}

func newConstantPredicate(value bool) predicate {
	return func(*evaluation) (bool, bool) { return value, true }
}

// choosePredicate evaluates only the branch that condition selects.
func choosePredicate(condition, ifTrue, ifFalse predicate) predicate {
	if condition == nil || ifTrue == nil || ifFalse == nil {
		return nil
	}
	return func(e *evaluation) (bool, bool) {
		switch value, isDecided := condition(e); {
		case !isDecided:
			return false, false
		case value:
			return ifTrue(e)
		}
		return ifFalse(e)
	}
}

func negatePredicate(negated predicate) predicate {
	if negated == nil {
		return nil
	}
	return func(e *evaluation) (bool, bool) {
		value, isDecided := negated(e)
		return !value, isDecided
	}
}

func testOperand(read operand, test func(scalar) (value, isDecided bool)) predicate {
	if read == nil {
		return nil
	}
	return func(e *evaluation) (bool, bool) { return test(read(e)) }
}

func testOperands(leftNode, rightNode ast.IsNode, test func(left, right scalar) (value, isDecided bool)) predicate {
	readLeft, readRight := compileOperand(leftNode), compileOperand(rightNode)
	if readLeft == nil || readRight == nil {
		return nil
	}
	return func(e *evaluation) (bool, bool) { return test(readLeft(e), readRight(e)) }
}

func compileEquality(leftNode, rightNode ast.IsNode) predicate {
	return testOperands(leftNode, rightNode, func(left, right scalar) (bool, bool) {
		isEqual := left == right
		return isEqual, left.hasKnownType() && left.kind == right.kind && (isEqual || left.kind != scalarString || !isEqualInASCIICase(left.text, right.text))
	})
}

func compileLessThan(leftNode, rightNode ast.IsNode) predicate {
	return testOperands(leftNode, rightNode, func(left, right scalar) (bool, bool) {
		return left.number < right.number, left.kind == scalarLong && right.kind == scalarLong
	})
}

// compileLike leaves a long string to Cedar, because the estimate pays for only one search of it.
func compileLike(node ast.NodeTypeLike) predicate {
	return testOperand(compileOperand(node.Arg), func(value scalar) (bool, bool) {
		if value.kind != scalarString || len(value.text) > maxPlainValueSize {
			return false, false
		}
		return node.Value.Match(types.String(value.text)), true
	})
}

// compileContains supports a set of literals of one type.
func compileContains(node ast.NodeTypeContains) predicate {
	set, _ := node.Left.(ast.NodeTypeSet)
	isElement, isFoldedElement, kind := map[scalar]bool{}, map[string]bool{}, scalarUnknown
	for _, element := range set.Elements {
		literal, _ := element.(ast.NodeValue)
		value := newScalar(literal.Value)
		if !value.hasKnownType() || kind != scalarUnknown && value.kind != kind {
			return nil
		}
		isElement[value], isFoldedElement[foldCase(value.text)], kind = true, true, value.kind
	}
	if kind == scalarUnknown {
		return nil
	}
	return testOperand(compileOperand(node.Right), func(value scalar) (bool, bool) {
		if value.kind != kind || len(value.text) > maxPlainValueSize {
			return false, false
		}
		if isElement[value] {
			return true, true
		}
		return false, kind != scalarString || !isFoldedElement[foldCase(value.text)]
	})
}

// compileIn supports the tests that a policy's scope can make, also of the requester.
func compileIn(node ast.NodeTypeIn) predicate {
	literal, _ := node.Right.(ast.NodeValue)
	ancestor, _ := literal.Value.(types.EntityUID)
	if ancestor.Type == "" {
		return nil
	}
	constraint := scope{entity: ancestor}
	if isVariable(node.Left, resourceVariable) {
		return func(e *evaluation) (bool, bool) { return constraint.matchesResource(e.request.Resource), true }
	}
	findPrincipal := compilePrincipal(node.Left)
	if findPrincipal == nil {
		return nil
	}
	return func(e *evaluation) (bool, bool) {
		principal := findPrincipal(e)
		return principal != nil && constraint.matchesPrincipal(principal), principal != nil
	}
}

package policy

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"

	"github.com/bulwark-council/bulwark/certificate"
)

// A requester chooses the type of each context value, and a device may read the string "07" as the integer 7.
// From Rules5, a test for equality therefore fails, as `<` does, if a context value in it has another type than the
// values on the other side, and a false result could loosen the decision. docs/policy.md has the exact rule.
// From Rules6 it also fails for a string that differs from one of those values only in the case of ASCII letters.
//
// Cedar has no test of a type, so such a test `t` is compiled as `guard.passes && t`. Reading the entity `guard`
// calls evaluation.Get, which makes the check, so that it runs only where Cedar's evaluation reaches the test.

const (
	// guardType has a space, so no policy can name it.
	guardType      types.EntityType = "type guard"
	guardAttribute types.String     = "passes"
	// guardErrorPrefix starts Cedar's error for a guard that evaluation.Get does not find.
	guardErrorPrefix = "entity `" + string(guardType)
)

var passedGuard = types.Entity{Attributes: types.NewRecord(types.RecordMap{guardAttribute: types.True})}

// polarity holds the results of an expression that can make a decision less strict.
type polarity struct{ falseLoosens, trueLoosens bool }

var mixedPolarity = polarity{true, true}

func (p polarity) negate() polarity { return polarity{p.trueLoosens, p.falseLoosens} }

// getPolarity returns that of a condition of r. A permit with obligations both grants and restricts.
func (s *Set) getPolarity(r *rule, condition ast.ConditionType) polarity {
	whenPolarity := polarity{falseLoosens: r.isRestriction, trueLoosens: !r.isForbid}
	if s.rulesVersion < certificate.Rules6 {
		whenPolarity.falseLoosens = r.isForbid || r.hasObligations()
	}
	if condition.Condition == ast.ConditionUnless {
		return whenPolarity.negate()
	}
	return whenPolarity
}

// addTypeGuards returns the conditions of r with guards. It adds to s.typeGuards and r.contextEqualities.
func (s *Set) addTypeGuards(r *rule) []ast.ConditionType {
	guarded := slices.Clone(r.bodies)
	for i, condition := range r.bodies {
		guarded[i].Body = s.guardExpression(r, condition.Body, s.getPolarity(r, condition))
	}
	return guarded
}

func (s *Set) guardExpression(r *rule, node ast.IsNode, p polarity) ast.IsNode {
	switch node := node.(type) {
	case ast.NodeTypeAnd:
		node.Left, node.Right = s.guardExpression(r, node.Left, p), s.guardExpression(r, node.Right, p)
		return node
	case ast.NodeTypeOr:
		node.Left, node.Right = s.guardExpression(r, node.Left, p), s.guardExpression(r, node.Right, p)
		return node
	case ast.NodeTypeNot:
		node.Arg = s.guardExpression(r, node.Arg, p.negate())
		return node
	case ast.NodeTypeIfThenElse:
		node.If = s.guardExpression(r, node.If, mixedPolarity)
		node.Then, node.Else = s.guardExpression(r, node.Then, p), s.guardExpression(r, node.Else, p)
		return node
	case ast.NodeTypeNotEquals:
		p = p.negate()
	}
	var checked []*contextEquality
	ast.Inspect(ast.NewNode(node), func(inner ast.IsNode) bool {
		if equality := findContextEquality(inner); equality != nil {
			r.contextEqualities = append(r.contextEqualities, equality)
			if p.falseLoosens {
				checked = append(checked, equality)
			}
		}
		p = mixedPolarity // for the operands of node
		return true
	})
	if len(checked) == 0 {
		return node
	}
	guard := newUID(guardType, string(binary.BigEndian.AppendUint32(nil, uint32(len(s.typeGuards)))))
	s.typeGuards = append(s.typeGuards, checked)
	return ast.Value(guard).Access(guardAttribute).And(ast.NewNode(node)).AsIsNode()
}

// contextEquality is a test for equality with a context value. A side has one term for each branch of an `if`.
type contextEquality struct{ left, right []term }

// findContextEquality returns nil unless node is such a test.
func findContextEquality(node ast.IsNode) *contextEquality {
	equality, isEquality := findEquality(node)
	if !isEquality {
		return nil
	}
	left, right := appendBranches(nil, equality.sides[0]), appendBranches(nil, equality.sides[1])
	if !slices.ContainsFunc(left, hasContextTerm) && !slices.ContainsFunc(right, hasContextTerm) {
		return nil
	}
	return &contextEquality{left, right}
}

// appendBranches appends t, with each `if` in it replaced by both of its branches.
func appendBranches(terms []term, t term) []term {
	switch findReadRoot(t.expression).(type) {
	case ast.NodeTypeIfThenElse, ast.NodeTypeRecord:
		for _, alternative := range appendAlternatives(nil, t.expression, nil) {
			branch := newTerm(alternative)
			branch.key = t.key
			terms = appendBranches(terms, branch)
		}
		return terms
	}
	parts := t.parts
	t.parts = make([]term, 0, len(parts))
	for _, part := range parts {
		t.parts = appendBranches(t.parts, part)
	}
	return append(terms, t)
}

// maxReadCount exceeds the depth of every attribute and context value, and keeps appendAlternatives linear.
const maxReadCount = 2 * certificate.MaxContextDepth

// appendAlternatives appends the expressions from which node.path can take its value.
// None is an `if`, or reads from one or from a record literal. It does not modify path.
func appendAlternatives(alternatives []ast.IsNode, node ast.IsNode, path []types.String) []ast.IsNode {
	if len(path) > maxReadCount {
		return alternatives
	}
	switch node := node.(type) {
	case ast.NodeTypeIfThenElse:
		return appendAlternatives(appendAlternatives(alternatives, node.Then, path), node.Else, path)
	case ast.NodeTypeAccess:
		return appendAlternatives(alternatives, node.Arg, slices.Concat([]types.String{node.Value}, path))
	case ast.NodeTypeRecord:
		if len(path) == 0 {
			break
		}
		for _, field := range node.Elements {
			if field.Key == path[0] {
				return appendAlternatives(alternatives, field.Value, path[1:])
			}
		}
		return alternatives
	}
	read := ast.NewNode(node)
	for _, name := range path {
		read = read.Access(name)
	}
	return append(alternatives, read.AsIsNode())
}

func hasContextTerm(t term) bool { return t.isContext || slices.ContainsFunc(t.parts, hasContextTerm) }

// typeChecks is the state of the guards in one evaluation.
type typeChecks struct {
	guards        [][]*contextEquality
	contextRecord types.Record
	// checksStringCase is true from Rules6.
	checksStringCase bool
	// expectedValues is the result of listExpectedValues, or nil before the first mismatch.
	expectedValues map[expectedValue]bool
	// mismatches describes each guard that has failed, in the order of Cedar's errors.
	mismatches []string
}

// expectedValue is a string, or all values of another type, in one part of the context.
type expectedValue struct {
	name      string
	valueType reflect.Type
	text      types.String
}

func newExpectedValue(t *term) expectedValue {
	text, _ := t.value.(types.String)
	return expectedValue{t.name, reflect.TypeOf(t.value), text}
}

// Get implements types.EntityGetter. It finds a guard only if the guard passes.
func (e *evaluation) Get(uid types.EntityUID) (types.Entity, bool) {
	if uid.Type != guardType {
		return e.entities.Get(uid)
	}
	for _, equality := range e.guards[binary.BigEndian.Uint32([]byte(uid.ID))] {
		if !e.visitEquality(equality, (*evaluation).checkType) {
			return types.Entity{}, false
		}
	}
	return passedGuard, true
}

// explainError rewords the next of Cedar's errors.
func (e *evaluation) explainError(text string) string {
	if !strings.HasPrefix(text, guardErrorPrefix) || len(e.mismatches) == 0 {
		return explainGuardError(text)
	}
	text, e.mismatches = e.mismatches[0], e.mismatches[1:]
	return text
}

// checkType is a contextVisitor that stops at a mismatch. A string that equals none of others
// may spell any of them that has another type, as "07" does in `[7, "all"]`.
func (e *evaluation) checkType(subject term, others []term) bool {
	var otherValue types.Value
	hasOtherSpelling := false
	text, isString := subject.value.(types.String)
	isUnambiguous := e.containsValue(others, func(_ *term, value types.Value) bool {
		if !isSameType(value, subject.value) {
			otherValue = value
			return false
		}
		if !isString || text.Equal(value) {
			return true
		}
		other, _ := value.(types.String)
		hasOtherSpelling = hasOtherSpelling || e.checksStringCase && isEqualInASCIICase(string(text), string(other))
		return false
	})
	if isUnambiguous || otherValue == nil && !hasOtherSpelling {
		return true
	}
	if e.expectedValues == nil {
		e.listExpectedValues()
	}
	if e.expectedValues[newExpectedValue(&subject)] {
		return true
	}
	if otherValue == nil {
		e.mismatches = append(e.mismatches, fmt.Sprintf("%s differs only in case from a string with which it is compared", subject.name))
		return false
	}
	e.mismatches = append(e.mismatches, fmt.Sprintf("type error: %s, of type %s, is compared with a value of type %s",
		subject.name, getTypeName(subject.value), getTypeName(otherValue)))
	return false
}

// listExpectedValues sets e.expectedValues to the context values that some matching policy is written for, as "all"
// is by `context.slot == "all"` beside `context.slot == 7`. Any string may spell a value of another type, so one must be equal.
func (e *evaluation) listExpectedValues() {
	e.expectedValues = map[expectedValue]bool{}
	for _, r := range e.candidates {
		for _, equality := range r.contextEqualities {
			e.visitEquality(equality, (*evaluation).recordExpectedValue)
		}
	}
}

// recordExpectedValue is a contextVisitor.
func (e *evaluation) recordExpectedValue(subject term, others []term) bool {
	text, isString := subject.value.(types.String)
	isExpected := e.containsValue(others, func(other *term, value types.Value) bool {
		return !other.isContext && isSameType(value, subject.value) && (!isString || text.Equal(value))
	})
	if isExpected {
		e.expectedValues[newExpectedValue(&subject)] = true
	}
	return true
}

func isSameType(a, b types.Value) bool { return reflect.TypeOf(a) == reflect.TypeOf(b) }

// isEqualInASCIICase folds no other letters, whose tables change between versions of Unicode.
func isEqualInASCIICase(a, b string) bool {
	if len(a) != len(b) {
		return false
	}
	for i := range len(a) {
		if lower := a[i] | 0x20; a[i] != b[i] && (lower != b[i]|0x20 || lower < 'a' || lower > 'z') {
			return false
		}
	}
	return true
}

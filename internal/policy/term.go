package policy

import (
	"cmp"
	"math"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
)

// Cedar's tests for equality are false between two types, and give no error. This file
// represents their operands for the two checks that look for such a mismatch:
// crosscheck_comparison.go before a policy is installed, and context_types.go in a request.

// term is an operand of a comparison, or a part of one.
type term struct {
	// value is the value or, for an expression, an example of its type. It is nil if unknown.
	value types.Value
	// expression is nil for a literal, and for a part of a value.
	expression ast.IsNode
	// parts are those of a set or record literal, whose value is empty.
	parts []term
	// key is the name under which a record literal holds the term.
	key types.String
	// name says where a value that is no literal comes from, or is "".
	name      string
	isContext bool
	// isAnyElement makes the term stand for each element of value, which is a set. A search
	// for any value but a string usually ends at the first, so the elements are not copied.
	isAnyElement bool
}

// resultExamples holds a result of each extension function that returns no Boolean.
var resultExamples = map[types.Path]types.Value{
	"datetime": types.Datetime{}, "duration": types.Duration{}, "decimal": types.Decimal{}, "ip": types.IPAddr{},
	"offset": types.Datetime{}, "toDate": types.Datetime{}, "durationSince": types.Duration{}, "toTime": types.Duration{},
	"toDays": types.Long(0), "toHours": types.Long(0), "toMinutes": types.Long(0), "toSeconds": types.Long(0), "toMilliseconds": types.Long(0),
}

// newTerm takes linear time in the set and record literals at the root of node, and evaluates nothing.
func newTerm(node ast.IsNode) term {
	switch node := node.(type) {
	case ast.NodeValue:
		return term{value: node.Value}
	case ast.NodeTypeSet:
		set := term{value: types.Set{}, parts: make([]term, len(node.Elements))}
		for i, element := range node.Elements {
			set.parts[i] = newTerm(element)
		}
		return set
	case ast.NodeTypeRecord:
		record := term{value: types.Record{}, parts: make([]term, len(node.Elements))}
		for i, field := range node.Elements {
			record.parts[i] = newTerm(field.Value)
			record.parts[i].key = field.Key
		}
		return record
	case ast.NodeTypeExtensionCall:
		return term{value: cmp.Or[types.Value](resultExamples[node.Name], types.False), expression: node}
	case ast.NodeTypeAdd, ast.NodeTypeSub, ast.NodeTypeMult, ast.NodeTypeNegate:
		return term{value: types.Long(0), expression: node}
	case ast.NodeTypeVariable, ast.NodeTypeAccess, ast.NodeTypeIfThenElse, ast.NodeTypeGetTag:
		return newReadTerm(node)
	}
	return term{value: types.False, expression: node}
}

// newReadTerm returns the term of an expression that can have any type.
func newReadTerm(node ast.IsNode) term {
	if !isContext(findReadRoot(node)) {
		return term{expression: node}
	}
	return term{expression: node, name: "context" + formatReadPath(node), isContext: true}
}

// findReadRoot returns `a` for `a.b.c`, and any other node itself.
func findReadRoot(node ast.IsNode) ast.IsNode {
	if access, ok := node.(ast.NodeTypeAccess); ok {
		return findReadRoot(access.Arg)
	}
	return node
}

// formatReadPath returns ".b.c" for `a.b.c`.
func formatReadPath(node ast.IsNode) string {
	var path []byte
	var appendPath func(ast.IsNode)
	appendPath = func(node ast.IsNode) {
		if access, ok := node.(ast.NodeTypeAccess); ok {
			appendPath(access.Arg)
			// No field has a longer name, and the parser's copies of a long literal share its bytes.
			path = append(append(path, '.'), access.Value[:min(len(access.Value), math.MaxUint8)]...)
		}
	}
	appendPath(node)
	return string(path)
}

// newElementTerm returns the term of an element of the value of t, without a value.
func (t *term) newElementTerm() term {
	if t.name == "" {
		return term{}
	}
	return term{name: "an element of " + t.name, isContext: t.isContext}
}

// newFieldTerm returns the term of a field of the value of t.
func (t *term) newFieldTerm(key types.String, value types.Value) term {
	field := term{value: value, key: key, isContext: t.isContext}
	if t.name != "" {
		field.name = t.name + "." + string(key)
	}
	return field
}

// listElements returns nil unless t is a set. The caller must not modify the result.
func (t *term) listElements() []term {
	set, isSet := t.value.(types.Set)
	if !isSet {
		return nil
	}
	if set.Len() == 0 {
		return t.parts
	}
	element := t.newElementTerm()
	elements := make([]term, 0, set.Len())
	for element.value = range set.All() {
		elements = append(elements, element)
	}
	return elements
}

// listFields returns nil unless t is a record. The caller must not modify the result.
func (t *term) listFields() (fields []term) {
	record, isRecord := t.value.(types.Record)
	if !isRecord {
		return nil
	}
	if record.Len() == 0 {
		return t.parts
	}
	for key, value := range record.All() {
		fields = append(fields, t.newFieldTerm(key, value))
	}
	return fields
}

// findField fails unless t is a record with the field key.
func (t *term) findField(key types.String) (field term, ok bool) {
	record, isRecord := t.value.(types.Record)
	if !isRecord {
		return field, false
	}
	for i := range t.parts {
		if t.parts[i].key == key {
			return t.parts[i], true
		}
	}
	value, ok := record.Get(key)
	if !ok {
		return field, false
	}
	return t.newFieldTerm(key, value), true
}

// comparisonKind says which parts of two operands must be equal for a comparison to hold.
type comparisonKind uint8

const (
	// compareWhole is == and !=.
	compareWhole comparisonKind = iota
	// compareAnyElement is contains and containsAny.
	compareAnyElement
	// compareAllElements is containsAll: each element on the right has an equal one on the left.
	compareAllElements
)

// comparison is a test of two operands. That of contains has its argument in a set.
type comparison struct {
	kind  comparisonKind
	sides [2]term
}

func newComparison(kind comparisonKind, left, right ast.IsNode) comparison {
	return comparison{kind, [2]term{newTerm(left), newTerm(right)}}
}

// findEquality recognizes the tests for equality.
func findEquality(node ast.IsNode) (equality comparison, ok bool) {
	switch node := node.(type) {
	case ast.NodeTypeEquals:
		return newComparison(compareWhole, node.Left, node.Right), true
	case ast.NodeTypeNotEquals:
		return newComparison(compareWhole, node.Left, node.Right), true
	case ast.NodeTypeContains:
		return newComparison(compareAnyElement, node.Left, ast.NodeTypeSet{Elements: []ast.IsNode{node.Right}}), true
	case ast.NodeTypeContainsAny:
		return newComparison(compareAnyElement, node.Left, node.Right), true
	case ast.NodeTypeContainsAll:
		return newComparison(compareAllElements, node.Left, node.Right), true
	}
	return equality, false
}

// findComparison is findEquality, and also recognizes the tests of order.
func findComparison(node ast.IsNode) (comparison, bool) {
	switch node.(type) {
	case ast.NodeTypeLessThan, ast.NodeTypeLessThanOrEqual, ast.NodeTypeGreaterThan, ast.NodeTypeGreaterThanOrEqual:
		operands := listOperands(node)
		return newComparison(compareWhole, operands[0], operands[1]), true
	}
	return findEquality(node)
}

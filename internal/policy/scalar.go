package policy

import (
	"math"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"

	"github.com/bulwark-council/bulwark/certificate"
)

// This file reads the operands of the predicates in predicate.go, without building Cedar's entities.

// maxScalarFieldCount bounds the search for a field, so that a read stays within nodeWork.
const maxScalarFieldCount = 16

type scalarKind uint8

const (
	// scalarUnknown is the result of a read that only Cedar can decide.
	scalarUnknown scalarKind = iota
	// scalarMissing is the result of reading an attribute that does not exist.
	scalarMissing
	// scalarOther is a value that exists, such as a set, and has none of the types below.
	scalarOther
	scalarBoolean
	scalarLong
	scalarString
)

// scalar is a value that needs no allocation. Two values of one type are equal exactly if they are ==.
type scalar struct {
	kind scalarKind
	// number is the value of a Long, or 1 for true.
	number int64
	text   string
}

// hasKnownType reports whether s is a Boolean, a Long or a String.
func (s scalar) hasKnownType() bool { return s.kind >= scalarBoolean }

func newBooleanScalar(value bool) scalar {
	if value {
		return scalar{kind: scalarBoolean, number: 1}
	}
	return scalar{kind: scalarBoolean}
}

func newStringScalar(text string) scalar { return scalar{kind: scalarString, text: text} }

// newScalar accepts nil.
func newScalar(value types.Value) scalar {
	switch value := value.(type) {
	case types.Boolean:
		return newBooleanScalar(bool(value))
	case types.Long:
		return scalar{kind: scalarLong, number: int64(value)}
	case types.String:
		return newStringScalar(string(value))
	}
	return scalar{kind: scalarOther}
}

// readFieldScalar scans the encoding of fields.
func readFieldScalar(fields certificate.Context, name types.String) scalar {
	field, found := fields.FindField(string(name))
	if !found {
		return scalar{kind: scalarMissing}
	}
	if text, ok := field.AsString(); ok {
		return newStringScalar(text)
	}
	if number, ok := field.AsInteger(); ok {
		return scalar{kind: scalarLong, number: number}
	}
	if value, ok := field.AsBool(); ok {
		return newBooleanScalar(value)
	}
	return scalar{kind: scalarOther}
}

// scalarInputs is the part of an evaluation's working memory that operands read.
type scalarInputs struct {
	// resourceRecord is nil until an operand reads a registered attribute of the resource.
	resourceRecord *attributeRecord
	// frozen is unknown until an operand reads it.
	frozen scalar
}

func (s *scalarInputs) reset() { *s = scalarInputs{} }

// isScannable reports whether fields is small and has no list or record.
func isScannable(fields certificate.Context) bool {
	return fields.IsFlatWithin(maxScalarFieldCount, math.MaxInt)
}

// operand is a compiled literal or attribute.
type operand func(*evaluation) scalar

// compileOperand returns nil if node is no literal, and no attribute that compileAttribute supports.
func compileOperand(node ast.IsNode) operand {
	switch node := node.(type) {
	case ast.NodeValue:
		value := newScalar(node.Value)
		return func(*evaluation) scalar { return value }
	case ast.NodeTypeAccess:
		return compileAttribute(node.StrOpNode)
	}
	return nil
}

// compileAttribute supports the attributes of the context, the principal, the requester and the resource, and three of the request.
func compileAttribute(access ast.StrOpNode) operand {
	name := access.Value
	if findPrincipal := compilePrincipal(access.Arg); findPrincipal != nil {
		return func(e *evaluation) scalar { return readPrincipalScalar(findPrincipal(e), name) }
	}
	switch {
	case isContext(access.Arg):
		return func(e *evaluation) scalar { return readFieldScalar(e.request.Context, name) }
	case isVariable(access.Arg, resourceVariable):
		return func(e *evaluation) scalar { return e.readResourceScalar(name) }
	case isCurrentRequest(access.Arg) && (name == breakGlassAttribute || name == resourceCountAttribute || name == approvedActionAttribute):
		return func(e *evaluation) scalar { return e.readRequestScalar(name) }
	}
	return nil
}

func isCurrentRequest(node ast.IsNode) bool {
	literal, _ := node.(ast.NodeValue)
	return currentUID.Equal(literal.Value)
}

// compilePrincipal returns nil unless node is the principal or the requester. The function returns nil for a requester without an entity.
func compilePrincipal(node ast.IsNode) func(*evaluation) *Principal {
	if isVariable(node, principalVariable) {
		return func(e *evaluation) *Principal { return e.request.Principal }
	}
	if access, _ := node.(ast.NodeTypeAccess); access.Value == requesterAttribute && isCurrentRequest(access.Arg) {
		return (*evaluation).findRequester
	}
	return nil
}

func (e *evaluation) findRequester() *Principal {
	request := &e.request
	switch {
	case request.Approved == nil:
		return nil
	case request.Approved.Principal == request.Principal.Name:
		return request.Principal
	case request.Requester != nil && request.Approved.Principal == request.Requester.Name:
		return request.Requester
	}
	return nil
}

func readPrincipalScalar(principal *Principal, name types.String) scalar {
	switch {
	case principal == nil:
		return scalar{kind: scalarUnknown}
	case name == nameAttribute:
		return newStringScalar(principal.Name)
	}
	return principal.getAttributes().readScalar(name)
}

func (e *evaluation) readResourceScalar(name types.String) scalar {
	switch name {
	case pathAttribute:
		return newStringScalar(e.request.Resource)
	case frozenAttribute:
		if e.frozen.kind == scalarUnknown {
			e.frozen = newBooleanScalar(e.isResourceFrozen())
		}
		return e.frozen
	}
	if e.resourceRecord == nil {
		e.resourceRecord = e.request.findResource().getAttributes()
	}
	return e.resourceRecord.readScalar(name)
}

func (e *evaluation) readRequestScalar(name types.String) scalar {
	switch {
	case name == breakGlassAttribute:
		return newBooleanScalar(e.isBreakGlass())
	case name == resourceCountAttribute && e.hasResourceCount:
		return scalar{kind: scalarLong, number: e.request.countResources()}
	case name == approvedActionAttribute && e.request.Approved != nil:
		return newStringScalar(e.request.Approved.Action)
	}
	return scalar{kind: scalarMissing}
}

func (a *attributeRecord) readScalar(name types.String) scalar {
	if !a.scannable.IsZero() {
		return readFieldScalar(a.scannable, name)
	}
	value, found := a.record.Get(name)
	if !found {
		return scalar{kind: scalarMissing}
	}
	return newScalar(value)
}

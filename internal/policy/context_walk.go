package policy

import (
	"slices"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"

	"github.com/bulwark-council/bulwark/certificate"
)

// This file pairs the context values in a test for equality with the values on its other side.
// That takes time in the product of their sizes at most, which estimateComparison charges.

// contextVisitor gets a context value, and the terms with which it is compared. It returns false to stop.
type contextVisitor func(e *evaluation, subject term, others []term) bool

// visitEquality calls visit for each context value in equality, at any depth. It returns false if visit does.
func (e *evaluation) visitEquality(equality *contextEquality, visit contextVisitor) bool {
	return e.visitTerms(equality.left, equality.right, 0, visit) && e.visitTerms(equality.right, equality.left, 0, visit)
}

func (e *evaluation) visitTerms(subjects, others []term, depth int, visit contextVisitor) bool {
	for i := range subjects {
		if !e.visitTerm(&subjects[i], others, depth, visit) {
			return false
		}
	}
	return true
}

func (e *evaluation) visitTerm(unresolved *term, others []term, depth int, visit contextVisitor) bool {
	if !hasContextTerm(*unresolved) || len(others) == 0 || depth > certificate.MaxContextDepth {
		return true
	}
	subject := *unresolved
	subject.value = e.resolveValue(unresolved)
	if subject.value == nil { // Cedar reports the missing attribute
		return true
	}
	if subject.isContext && !visit(e, subject, others) {
		return false
	}
	switch value := subject.value.(type) {
	case types.Set:
		return e.visitElements(&subject, value, e.resolveTerms(others), depth+1, visit)
	case types.Record:
		return e.visitFields(&subject, e.resolveTerms(others), depth+1, visit)
	}
	return true
}

func (e *evaluation) visitElements(subject *term, set types.Set, others []term, depth int, visit contextVisitor) bool {
	var otherElements []term
	for _, other := range others {
		switch otherSet, isSet := other.value.(types.Set); {
		case !isSet:
		case otherSet.Len() > 0:
			otherElements = append(otherElements, term{value: other.value, isContext: other.isContext, isAnyElement: true})
		case otherElements == nil:
			otherElements = slices.Clip(other.parts)
		default:
			otherElements = append(otherElements, other.parts...)
		}
	}
	if !e.visitTerms(subject.parts, otherElements, depth, visit) {
		return false
	}
	if set.Len() == 0 || len(otherElements) == 0 {
		return true
	}
	element := subject.newElementTerm()
	for element.value = range set.All() {
		if !e.visitTerm(&element, otherElements, depth, visit) {
			return false
		}
	}
	return true
}

func (e *evaluation) visitFields(subject *term, others []term, depth int, visit contextVisitor) bool {
	var otherFields []term
	for _, field := range subject.listFields() {
		otherFields = otherFields[:0]
		for _, other := range others {
			if otherField, ok := other.findField(field.key); ok {
				otherFields = append(otherFields, otherField)
			}
		}
		if !e.visitTerm(&field, otherFields, depth, visit) {
			return false
		}
	}
	return true
}

// containsValue reports whether isMatch holds for a known value that one of terms stands for.
func (e *evaluation) containsValue(terms []term, isMatch func(*term, types.Value) bool) bool {
	for i := range terms {
		t := &terms[i]
		if !t.isAnyElement {
			if value := e.resolveValue(t); value != nil && isMatch(t, value) {
				return true
			}
			continue
		}
		set, _ := t.value.(types.Set)
		for value := range set.All() {
			if isMatch(t, value) {
				return true
			}
		}
	}
	return false
}

// resolveTerms returns a term with a value for each set or record that terms stand for.
func (e *evaluation) resolveTerms(terms []term) (resolved []term) {
	e.containsValue(terms, func(t *term, value types.Value) bool {
		switch value.(type) {
		case types.Set, types.Record:
			resolved = append(resolved, term{value: value, parts: t.parts, isContext: t.isContext})
		}
		return false
	})
	return resolved
}

// resolveValue returns t.value, or else the value of a variable or of its attribute, or else nil.
func (e *evaluation) resolveValue(t *term) types.Value {
	if t.value != nil {
		return t.value
	}
	return e.readValue(t.expression)
}

func (e *evaluation) readValue(node ast.IsNode) types.Value {
	switch node := node.(type) {
	case ast.NodeValue:
		return node.Value
	case ast.NodeTypeVariable:
		return e.readVariable(node.Name)
	case ast.NodeTypeAccess:
		record := e.contextRecord
		if !isContext(node.Arg) {
			record = e.getFields(e.readValue(node.Arg))
		}
		value, _ := record.Get(node.Value)
		return value
	}
	return nil
}

func (e *evaluation) readVariable(name types.String) types.Value {
	switch name {
	case principalVariable:
		return newUID(principalType, e.request.Principal.Name)
	case resourceVariable:
		return newUID(resourceType, e.request.Resource)
	case "action":
		return newUID(actionType, e.request.Action)
	}
	return e.contextRecord
}

// getFields returns the fields of a record or the attributes of an entity, and none for any other value.
func (e *evaluation) getFields(value types.Value) types.Record {
	if uid, isEntity := value.(types.EntityUID); isEntity {
		entity, _ := e.entities.Get(uid)
		return entity.Attributes
	}
	record, _ := value.(types.Record)
	return record
}

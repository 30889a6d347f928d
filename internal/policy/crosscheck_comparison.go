package policy

import (
	"cmp"
	"slices"

	"github.com/cedar-policy/cedar-go/types"

	"github.com/bulwark-council/bulwark/certificate"
)

// typeConflict is a pair of terms that a comparison needs to be equal, and whose types differ.
type typeConflict struct{ subject, other term }

// typeMatcher finds the comparisons that the types of their operands make false, at any depth of sets and records.
type typeMatcher struct {
	// resolve sets the value and the name of a term with an expression, as far as it knows them.
	resolve func(*term)
	// matches, if not nil, collects each named term that is compared with one of its own type.
	matches map[typedName]bool
}

type typedName struct{ name, typeName string }

func newTypedName(t *term) typedName { return typedName{t.name, getTypeName(t.value)} }

// findConflict returns nil if c can hold, or if only its literals conflict. The subject of the result has a name.
func (m *typeMatcher) findConflict(c comparison) (conflict *typeConflict) {
	left, right := m.resolveTerm(c.sides[0]), m.resolveTerm(c.sides[1])
	switch c.kind {
	case compareWhole:
		conflict = m.matchTerms(left, right, 0)
	case compareAnyElement:
		conflict = m.matchAny(left.listElements(), right.listElements(), 0)
	case compareAllElements:
		conflict = m.matchEach(right.listElements(), left.listElements(), 0)
	}
	if conflict == nil || conflict.subject.name == "" {
		return nil
	}
	return conflict
}

func (m *typeMatcher) resolveTerm(t term) term {
	if t.expression != nil {
		m.resolve(&t)
	}
	t.parts = slices.Clone(t.parts)
	for i := range t.parts {
		t.parts[i] = m.resolveTerm(t.parts[i])
	}
	return t
}

func (m *typeMatcher) matchTerms(subject, other term, depth int) (conflict *typeConflict) {
	if subject.name == "" || other.isContext {
		subject, other = other, subject
	}
	switch {
	case subject.isContext && other.value != nil && !isContextValue(other.value):
		return &typeConflict{subject, other}
	case subject.value == nil || other.value == nil || depth > certificate.MaxContextDepth:
		return nil
	case getTypeName(subject.value) != getTypeName(other.value):
		return &typeConflict{subject, other}
	}
	if m.matches != nil {
		m.matches[newTypedName(&subject)], m.matches[newTypedName(&other)] = true, true
	}
	fields := slices.SortedFunc(slices.Values(subject.listFields()), func(a, b term) int { return cmp.Compare(a.key, b.key) })
	for _, field := range fields {
		if otherField, ok := other.findField(field.key); ok {
			conflict = chooseConflict(conflict, m.matchTerms(field, otherField, depth+1))
		}
	}
	elements, otherElements := subject.listElements(), other.listElements()
	return chooseConflict(conflict, chooseConflict(m.matchEach(elements, otherElements, depth+1), m.matchEach(otherElements, elements, depth+1)))
}

// matchAny returns a conflict if every pair of subjects and others has one.
func (m *typeMatcher) matchAny(subjects, others []term, depth int) (conflict *typeConflict) {
	for _, subject := range subjects {
		for _, other := range others {
			found := m.matchTerms(subject, other, depth)
			if found == nil {
				return nil
			}
			conflict = chooseConflict(conflict, found)
		}
	}
	return conflict
}

// matchEach returns a conflict if one of subjects has one with all of others.
func (m *typeMatcher) matchEach(subjects, others []term, depth int) (conflict *typeConflict) {
	for i := range subjects {
		conflict = chooseConflict(conflict, m.matchAny(subjects[i:i+1], others, depth))
	}
	return conflict
}

// chooseConflict prefers a conflict with a name. Its choice among the elements of a set does not depend on their order.
func chooseConflict(first, second *typeConflict) *typeConflict {
	switch {
	case first == nil || second == nil:
		return cmp.Or(first, second)
	case first.subject.name == "":
		return second
	case first.subject.name == second.subject.name && !first.subject.isContext && getTypeName(second.subject.value) < getTypeName(first.subject.value):
		return second
	}
	return first
}

// isContextValue reports whether a context can hold a value of the type of value.
func isContextValue(value types.Value) bool {
	switch value.(type) {
	case types.Boolean, types.Long, types.String, types.Set, types.Record:
		return true
	}
	return false
}

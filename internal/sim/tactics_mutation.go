package sim

import (
	"math"
	"reflect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The action mutate finds a message's fields by reflection, so the search also attacks new messages and fields.
// Without a variant it forges one field.
const (
	// variantReplayed gives the field its value in an earlier message of the same kind, from any member.
	variantReplayed = "replayed"
	// variantPadded lengthens a list or a byte string.
	variantPadded = "padded"
)

// mutateMessage changes one field in every Count-th of the listed messages, signs the result where the sender
// can, and sends it to the members in To. Mode 1 sends them the original afterwards.
func (r *livenessRun) mutateMessage(t *Tactic, from *node, message wire.Message, targets []*node) bool {
	if !t.matchesMessage(message) || !r.isApplicable(t, from) || r.random.IntN(min(max(t.Count, 1), maxCopyCount)) > 0 {
		return false
	}
	mutated := must(wire.Decode(wire.Encode(message)))
	if !r.mutateField(t.Variant, mutated) {
		return false
	}
	mutated = r.signMutation(from, mutated)
	if mutated == nil {
		return false
	}
	r.count(CounterRewrittenMessage)
	isVictim := func(target *node) bool { return target.isHonest() && r.isInSet(t.To, target) }
	r.send(from, mutated, filter(targets, isVictim)...)
	r.sendRewritten(from, message, filter(targets, func(target *node) bool { return t.Mode == 1 || !isVictim(target) }))
	return true
}

// listFields returns value and the exported fields and elements within it. A byte string or array counts as one field.
func listFields(value reflect.Value) []reflect.Value {
	fields := []reflect.Value{value}
	switch {
	case value.Kind() == reflect.Pointer && !value.IsNil():
		fields = append(fields, listFields(value.Elem())...)
	case value.Kind() == reflect.Struct:
		for description, field := range value.Fields() {
			if description.IsExported() {
				fields = append(fields, listFields(field)...)
			}
		}
	case value.Kind() == reflect.Slice && value.Type().Elem() != reflect.TypeFor[byte]():
		for index := range min(value.Len(), maxCopyCount) {
			fields = append(fields, listFields(value.Index(index))...)
		}
	}
	return fields
}

// mutateField reports false if message has no field that suits variant.
func (r *livenessRun) mutateField(variant string, message wire.Message) bool {
	fields := filter(listFields(reflect.ValueOf(message).Elem())[1:], func(field reflect.Value) bool {
		return variant != variantPadded || field.Kind() == reflect.Slice
	})
	if len(fields) == 0 {
		return false
	}
	field := choose(r.simulation, fields...)
	switch variant {
	case variantPadded:
		r.padField(field)
	case variantReplayed:
		return r.replayField(field, message)
	default:
		r.forgeField(field)
	}
	return true
}

func (r *livenessRun) forgeField(field reflect.Value) {
	switch {
	case field.Kind() == reflect.Bool:
		field.SetBool(!field.Bool())
	case field.CanUint():
		value := field.Uint()
		field.SetUint(choose(r.simulation, 0, value-1, value+1, value+r.random.Uint64N(64), math.MaxUint64, r.random.Uint64()))
	case field.CanInt():
		value := field.Int()
		field.SetInt(choose(r.simulation, 0, value-1, value+1, value+r.random.Int64N(1<<23)-1<<22, math.MaxInt64, math.MinInt64))
	case field.Kind() == reflect.Slice && field.Len() > 0 && r.drawChance(0.5):
		field.SetLen(r.random.IntN(field.Len()))
	case (field.Kind() == reflect.Slice || field.Kind() == reflect.Array) && field.Len() > 0:
		r.forgeField(field.Index(r.random.IntN(field.Len())))
	default:
		field.SetZero()
	}
}

// padField appends copies of the last element, or zero values.
func (r *livenessRun) padField(field reflect.Value) {
	element := reflect.Zero(field.Type().Elem())
	if field.Len() > 0 {
		element = field.Index(field.Len() - 1)
	}
	maxCount := wire.MaxStatementCount
	if element.Kind() == reflect.Uint8 {
		maxCount = certificate.MaxEncodedRequestSize
	}
	for range int(math.Pow(float64(maxCount), r.random.Float64())) {
		field.Set(reflect.Append(field, element))
	}
}

// replayField reports false if no earlier message of message's type has a field of field's type.
func (r *livenessRun) replayField(field reflect.Value, message wire.Message) bool {
	earlier := filter(r.adversary.recentMessages, func(other wire.Message) bool { return reflect.TypeOf(other) == reflect.TypeOf(message) })
	if last := r.attacker.lastMessages[getMessageKind(message)]; last != nil {
		earlier = append(earlier, last)
	}
	if len(earlier) == 0 {
		return false
	}
	source := must(wire.Decode(wire.Encode(choose(r.simulation, earlier...)))) // a copy, since signMutation may change it
	sources := filter(listFields(reflect.ValueOf(source).Elem()), func(other reflect.Value) bool { return other.Type() == field.Type() })
	if len(sources) > 0 {
		field.Set(choose(r.simulation, sources...))
	}
	return len(sources) > 0
}

// signMutation renews the signatures of from in message. It returns nil if the message has no encoding.
func (r *livenessRun) signMutation(from *node, message wire.Message) (signed wire.Message) {
	defer func() { _ = recover() }() // an encoder panics on a value that no honest member has, such as a QC with more signers than signatures
	if cut, isCut := message.(*wire.Cut); isCut && from == r.getLeader() {
		return r.adversary.signCut(from, *cut)
	}
	if ack, isAck := message.(*wire.Ack); isAck && r.drawChance(0.5) {
		ack.Signature = r.adversary.signOrdering(from, r.status.Epoch, ack.ManifestHash)
	}
	for _, field := range listFields(reflect.ValueOf(message).Elem()) {
		if statement, isStatement := field.Addr().Interface().(*certificate.SignedStatement); isStatement && statement.Signer == from.id {
			*statement = r.adversary.sign(from, statement.Statement)
		}
	}
	wire.Encode(message)
	return message
}

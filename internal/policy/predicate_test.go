package policy

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// conditionGenerator draws conditions and requests from one small vocabulary, so that most reads
// find a value of the expected type, and some find none or one of another type.
type conditionGenerator struct{ t *rapid.T }

var (
	generatedOwners = []string{"context", "context", "principal", "resource", `Request::"current".requester`}
	generatedValues = map[string][]any{
		"n": {int64(-1), int64(0), int64(1), int64(7)},
		"s": {"", "1", "ann", "r/s", strings.Repeat("a", maxPlainValueSize+1)},
		"b": {false, true},
	}
	generatedOperands = map[string][]string{
		"n": {"-1", "0", "1", "7", `Request::"current".resource_count`},
		"s": {`""`, `"1"`, `"ann"`, `"r/s"`, "principal.name", "resource.path", "resource.name", `Request::"current".requester.name`, `Request::"current".approved_action`},
		"b": {"false", "true", "resource.frozen", "principal.frozen", `Request::"current".break_glass`},
	}
)

func drawItem[T any](g conditionGenerator, items ...T) T {
	return rapid.SampledFrom(items).Draw(g.t, "item")
}

// drawRare is true once in about 16 draws. rapid prefers the ends of a range, so it tests a value in the middle.
func (g conditionGenerator) drawRare() bool { return rapid.IntRange(0, 11).Draw(g.t, "rare") == 6 }

func (g conditionGenerator) drawOperand(name string) string {
	if g.drawRare() {
		name = drawItem(g, "n", "s", "b")
	}
	if drawItem(g, false, true) {
		return drawItem(g, generatedOperands[name]...)
	}
	return drawItem(g, generatedOwners...) + "." + name
}

func (g conditionGenerator) drawCondition(depth int) string {
	name := drawItem(g, "n", "s", "b")
	switch kind := drawItem(g, "logic", "equality", "order", "has", "logic", "like", "contains", "in", "operand", "if"); {
	case kind == "logic" && depth > 0:
		return fmt.Sprintf("%s(%s %s %s)", drawItem(g, "", "!"), g.drawCondition(depth-1), drawItem(g, "&&", "||"), g.drawCondition(depth-1))
	case kind == "if" && depth > 0:
		return fmt.Sprintf("(if %s then %s else %s)", g.drawCondition(depth-1), g.drawCondition(depth-1), g.drawCondition(depth-1))
	case kind == "equality":
		return g.drawOperand(name) + drawItem(g, " == ", " != ") + g.drawOperand(name)
	case kind == "order":
		return g.drawOperand("n") + drawItem(g, " < ", " <= ", " > ", " >= ") + g.drawOperand("n")
	case kind == "has":
		return drawItem(g, append([]string{`Request::"current"`}, generatedOwners...)...) + " has " +
			drawItem(g, name, "name", "path", "frozen", "resource_count", "approved_action", "break_glass", "absent")
	case kind == "like":
		return g.drawOperand("s") + " like " + drawItem(g, `"a*"`, `"*"`, `"ann"`, `"*/s"`, `""`)
	case kind == "contains":
		element := func() string { return drawItem(g, generatedOperands[name][:2]...) }
		return fmt.Sprintf("[%s].contains(%s)", drawItem(g, element(), element()+", "+element(), element()+", "+g.drawOperand(name), `1, "1"`, `"1", 1`, ""), g.drawOperand(name))
	case kind == "in":
		return drawItem(g, "principal", "resource", `Request::"current".requester`) + " in " +
			drawItem(g, `Role::"engineer"`, `Role::"ann"`, `Principal::"ann"`, `Principal::"bob"`, `Resource::"r"`, `Resource::"r/s"`, `Resource::""`, `Action::"a"`)
	}
	return g.drawOperand("b")
}

func (g conditionGenerator) drawPolicies() string {
	var text strings.Builder
	for range drawItem(g, 1, 1, 2, 3) {
		fmt.Fprintf(&text, "%s (principal, %s, resource)", drawItem(g, "permit", "forbid", `@reviewers("1 engineer") permit`), drawItem(g, "action", `action in Action::"approval"`))
		for range drawItem(g, 1, 1, 2, 0) {
			fmt.Fprintf(&text, " %s { %s }", drawItem(g, "when", "unless"), g.drawCondition(2))
		}
		text.WriteString(";\n")
	}
	return text.String()
}

func (g conditionGenerator) drawFields() certificate.Context {
	fields := map[string]any{}
	for _, name := range []string{"n", "s", "b"} {
		fields[name] = drawItem(g, generatedValues[name]...)
		if g.drawRare() {
			fields[name] = drawItem[any](g, "1", int64(1), true, []any{int64(1)}, map[string]any{"n": true})
		}
		if g.drawRare() {
			delete(fields, name)
		}
	}
	if g.drawRare() {
		fields[drawItem(g, "name", "path", "frozen", "N", "S")] = drawItem[any](g, "registered", true)
	}
	return require.Value(certificate.NewContext(fields))
}

func (g conditionGenerator) drawPrincipal() *Principal {
	return &Principal{Name: drawItem(g, "ann", "bob"), Roles: drawItem(g, nil, []string{"engineer"}, []string{"ann", "engineer"}), Attributes: g.drawFields()}
}

func (g conditionGenerator) drawRequest() Request {
	resource := drawItem(g, "r", "r/s", "r/s/t", "rs", "/r")
	request := Request{
		Principal: g.drawPrincipal(), Action: "a", Resource: resource, Context: g.drawFields(), BreakGlass: g.drawRare(), FleetSize: drawItem(g, 0, 7),
		Environment: caseEnvironment{resources: map[string]certificate.Context{drawItem(g, resource, "r"): g.drawFields()}, isFrozen: drawItem(g, false, true)},
	}
	if drawItem(g, true, false, true) {
		request.Action, request.Requester = drawItem(g, ActionRedeem, ActionRevoke, ActionReview), g.drawPrincipal()
		request.Approved = &certificate.Request{Principal: request.Requester.Name, Action: drawItem(g, "ann", "1"), BreakGlass: drawItem(g, false, true)}
		if g.drawRare() {
			request.Requester = drawItem(g, nil, g.drawPrincipal())
		}
	}
	return request
}

// comparePredicatesWithCedar returns the number of requests that had conditions, and that predicates decided.
func comparePredicatesWithCedar(t *rapid.T) (decidedCount int) {
	g := conditionGenerator{t}
	text, rules := g.drawPolicies(), certificate.LatestRules // it has the type guards
	if drawItem(g, false, true, false) {
		rules = drawItem(g, certificate.Rules1, certificate.Rules2, certificate.Rules3, certificate.Rules4)
	}
	set, reference := require.Value(CompileUnder(rules, text)), require.Value(CompileUnder(rules, text))
	for _, r := range reference.rules {
		r.predicate = nil
	}
	for range 20 {
		request := g.drawRequest()
		if result, expected := set.Evaluate(request), reference.Evaluate(request); !reflect.DeepEqual(result, expected) {
			t.Fatalf("rules %d:\n%s%+v gave %+v, expected %+v", rules, text, request, result, expected)
		}
		if isDecidedByPredicates(set, request) {
			decidedCount++
		}
	}
	return decidedCount
}

func isDecidedByPredicates(set *Set, request Request) bool {
	e := startEvaluation(request)
	defer e.release()
	set.findCandidates(e)
	e.hasResourceCount, e.inheritsBreakGlass = set.hasResourceCount, set.inheritsBreakGlass
	_, isDecided := e.decideByPredicates()
	return isDecided && slices.ContainsFunc(e.candidates, func(r *rule) bool { return r.conditions != nil })
}

// A difference would split the members' decisions from those in a stored log.
func TestPredicatesAgreeWithCedar(t *testing.T) {
	decidedCount := 0
	for range 40 {
		rapid.Check(t, func(t *rapid.T) { decidedCount += comparePredicatesWithCedar(t) })
	}
	if t.Logf("predicates decided %d requests", decidedCount); decidedCount < 500 {
		t.Errorf("predicates decided %d requests, expected at least 500", decidedCount)
	}
}

func FuzzPredicates(f *testing.F) {
	f.Fuzz(rapid.MakeFuzz(func(t *rapid.T) { comparePredicatesWithCedar(t) }))
}

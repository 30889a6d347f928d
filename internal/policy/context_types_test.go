package policy_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	forbidAll     = " forbid (principal, action, resource) "
	reviewedAll   = ` @reviewers("1 manager") permit (principal, action, resource) `
	conditionally = " permit (principal, action, resource) "
)

func evaluateContext(rules certificate.RulesVersion, text, context string) policy.Result {
	request := newRequest()
	request.Principal = &policy.Principal{Name: "ann", Attributes: parseContext(`{"slot": 7, "slots": [7, 8], "mixed": [7, "all"]}`)}
	request.Context = parseContext(context)
	return require.Value(policy.CompileUnder(rules, text)).Evaluate(request)
}

func TestValueOfAnotherTypeEvadesNoRestriction(t *testing.T) {
	for _, test := range []struct{ condition, context, restricted, evading, harmless string }{
		{`context.slot == 7`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`7 == context["slot"]`, `{"slot": X}`, `7`, `[7]`, `8`},
		{`!(context.slot != 3 + 4)`, `{"slot": X}`, `7`, `"7.0"`, `8`},
		{`context.slot == "7"`, `{"slot": X}`, `"7"`, `7`, `"8"`},
		{`context.force == true`, `{"force": X}`, `true`, `"TRUE"`, `false`},
		{`context.force == true`, `{"force": X}`, `true`, `1`, `false`},
		{`context has slot && [6, 7].contains(context.slot)`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`context.slots.contains(7)`, `{"slots": [1, X]}`, `7`, `"07"`, `8`},
		{`context.slots.containsAny([6, 7])`, `{"slots": [1, X]}`, `7`, `"07"`, `8`},
		{`context.slots.containsAll([1, 7])`, `{"slots": [1, X]}`, `7`, `"07"`, `8`},
		{`[1, 7].containsAll(context.slots)`, `{"slots": [1, X]}`, `7`, `"07"`, `8`},
		{`[context.bank, context.slot].contains(7)`, `{"bank": 1, "slot": X}`, `7`, `"07"`, `8`},
		{`context.target.slot == 7`, `{"target": {"slot": X}}`, `7`, `"07"`, `8`},
		{`context.targets.contains({slots: [7]})`, `{"targets": [{"slots": [X]}]}`, `7`, `"07"`, `8`},
		{`{slot: context.slot} == {slot: 7}`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`context == {slot: 7}`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`context.slot == principal.slot`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`principal.slots.contains(context.slot)`, `{"slot": X}`, `7`, `"07"`, `9`},
		{`context.source == context.target`, `{"source": 7, "target": X}`, `7`, `"07"`, `8`},
		{`if context.slot == 7 then true else false`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`(context.slot == 7) == true`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`(if context has slot then context.slot else 0) == 7`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`context.slot == (if context has bank then 6 else 7)`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`context.slot == 7 || context.slot == "all"`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`[7, "all"].contains(context.slot)`, `{"slot": X}`, `"all"`, `"07"`, `8`},
		{`context.slots.containsAny([7, "all"])`, `{"slots": [1, X]}`, `7`, `"07"`, `8`},
		{`principal.mixed.contains(context.slot)`, `{"slot": X}`, `"all"`, `"07"`, `8`},
		{`context.slot == (if context has bank then "all" else 7)`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`(if context has target then context.target else {slot: 0}).slot == 7`, `{"target": {"slot": X}}`, `7`, `"07"`, `8`},
		{`{slot: context.slot}.slot == 7`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`context.slot == {north: 7}.north`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`context.slot == (if context has bank then resource else principal).slot`, `{"slot": X}`, `7`, `"07"`, `8`},
		{`context.force == (principal.slot > 3)`, `{"force": X}`, `true`, `"true"`, `false`},
		{`context.force == !(principal in Role::"manager")`, `{"force": X}`, `true`, `1`, `false`},
		{`context.force == ip("10.0.0.1").isIpv4()`, `{"force": X}`, `true`, `1`, `false`},
	} {
		for _, text := range []string{
			permitAll + forbidAll + "when { " + test.condition + " };",
			permitAll + forbidAll + "unless { !(" + test.condition + ") };",
			permitAll + reviewedAll + "when { " + test.condition + " };",
			conditionally + "unless { " + test.condition + " };",
		} {
			evaluate := func(rules certificate.RulesVersion, value string) policy.Result {
				return evaluateContext(rules, text, strings.Replace(test.context, "X", value, 1))
			}
			if result := evaluate(certificate.Rules4, test.evading); !result.IsAllowed || len(result.Requirements) > 0 {
				t.Errorf("%s: under rules version 4, %s gives %+v, expected the evasion", text, test.evading, result)
			}
			result := evaluate(certificate.Rules5, test.evading)
			if result.Reason != certificate.ReasonPolicyError || len(result.Errors) != 1 || !strings.Contains(result.Errors[0], "context") {
				t.Errorf("%s: %s gives %+v, expected an error that names the context value", text, test.evading, result)
			}
			for _, value := range []string{test.restricted, test.harmless} {
				if result, expected := evaluate(certificate.Rules5, value), evaluate(certificate.Rules4, value); !reflect.DeepEqual(result, expected) {
					t.Errorf("%s: %s gives %+v, expected %+v", text, value, result, expected)
				}
			}
		}
	}
}

func TestValueOfAnotherTypeIsDecidedAsBeforeWhereItEvadesNothing(t *testing.T) {
	const forbidSlot = forbidAll + "when { context.slot == 7 };"
	for _, test := range []struct{ text, context string }{
		{conditionally + "when { context.slot == 7 };", `{"slot": "07"}`},
		{permitAll + forbidAll + "when { context.slot != 7 };", `{"slot": "07"}`},
		{permitAll + forbidAll + "unless { [7].contains(context.slot) };", `{"slot": "07"}`},
		{permitAll + forbidAll + `when { context.setting == "slot" && context.value == 7 };`, `{"setting": "name", "value": "07"}`},
		{permitAll + forbidAll + `when { action == Action::"erase" } when { context.slot == 7 };`, `{"slot": "07"}`},
		{permitAll + `forbid (principal, action == Action::"erase", resource) when { context.slot == 7 };`, `{"slot": "07"}`},
		{permitAll + forbidAll + "when { context has slot && context.slot == 7 };", `{}`},
		{permitAll + forbidAll + "when { [].contains(context.slot) };", `{"slot": "07"}`},
		{permitAll + forbidAll + `when { ["all", "boot"].contains(context.slot) };`, `{"slot": "07"}`},
		{permitAll + forbidAll + `when { [7, "all"].contains(context.slot) };` + conditionally + `when { context.slot == "spare" };`, `{"slot": "spare"}`},
		{permitAll + forbidSlot + forbidAll + `when { context.slot == "all" };`, `{"slot": 8}`},
		{permitAll + forbidSlot + forbidAll + `when { context.slot == "all" };`, `{"slot": "all"}`},
		{forbidSlot + conditionally + `when { ["spare"].contains(context.slot) };`, `{"slot": "spare"}`},
	} {
		result, expected := evaluateContext(certificate.Rules5, test.text, test.context), evaluateContext(certificate.Rules4, test.text, test.context)
		if result.Reason == certificate.ReasonPolicyError || !reflect.DeepEqual(result, expected) {
			t.Errorf("%s: %s gives %+v, expected %+v", test.text, test.context, result, expected)
		}
	}
}

func TestOnlyAMatchingPolicyMakesAValueExpected(t *testing.T) {
	const text = permitAll + `@id("force")` + forbidAll + `when { context.force == true };` +
		`permit (principal, action == Action::"other", resource) when { context.force == 1 };` +
		conditionally + `when { context.force == context.copy || context.level == 1 };`
	result := evaluateContext(certificate.Rules5, text, `{"force": 1, "copy": 1, "level": 1}`)
	require.Equal(t, "errors", strings.Join(result.Errors, "\n"), `policy "force": type error: context.force, of type long, is compared with a value of type bool`)
}

// The guards must be deterministic although they iterate over maps, and must only ever add an error.
func TestTypeGuardsOnlyAddErrors(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(items ...string) string { return rapid.SampledFrom(items).Draw(t, "item") }
		drawOperand := func() string {
			operand := draw("context.a", "context.b", "context.a.x", "context", "7", `"7"`, "true", "principal.slots", "principal", "1 + 1")
			return fmt.Sprintf(draw("(%s)", "(%s)", "[%s]", `[%s, "x"]`, "{x: %s}", "(if context has b then %s else 7)", "(if context has b then {x: %s} else context.a).x"), operand)
		}
		text := permitAll
		for range rapid.IntRange(1, 3).Draw(t, "policy count") {
			condition := fmt.Sprintf(draw("%s == %s", "%s != %s", "%s.contains(%s)", "%s.containsAny(%s)", "%s.containsAll(%s)"), drawOperand(), drawOperand())
			text += draw(forbidAll, reviewedAll, conditionally) + draw("when", "unless") + " { " + condition + " };"
		}
		values := []string{`7`, `"7"`, `"x"`, `true`, `[]`, `[7, "x", true]`, `{"x": 7}`, `{"x": [7, "7"], "y": 1}`}
		context := fmt.Sprintf(`{"a": %s, "b": %s}`, draw(values...), draw(values...))
		first, second := evaluateContext(certificate.Rules5, text, context), evaluateContext(certificate.Rules5, text, context)
		earlier := evaluateContext(certificate.Rules4, text, context)
		first.Errors, second.Errors, earlier.Errors = nil, nil, nil
		if !reflect.DeepEqual(first, second) || first.Reason != certificate.ReasonPolicyError && !reflect.DeepEqual(first, earlier) {
			t.Fatalf("%s with %s gives %+v and %+v, and %+v under rules version 4", text, context, first, second, earlier)
		}
	})
}

// BenchmarkTypeGuards compares the rules versions, and reports the time as a fraction of EstimateWork.
func BenchmarkTypeGuards(b *testing.B) {
	numbers := strings.Join(strings.Fields(fmt.Sprint(rapid.SliceOfNDistinct(rapid.IntRange(10, 1e6), 1000, 1000, rapid.ID).Example(1))), ",")
	names := `["` + strings.ReplaceAll(strings.Trim(numbers, "[]"), ",", `","`) + `"]`
	for _, test := range []struct{ name, condition, context string }{
		{"long_string_attribute", `principal.names.contains(context.a)`, `{"a": "x"}`},
		{"20_searches_of_strings", strings.Repeat(`principal.names.contains(context.a) || `, 19) + `false`, `{"a": "x"}`},
		{"long_string_literal", names + `.contains(context.a)`, `{"a": "x"}`},
		{"two_string_lists", `principal.names.containsAny(context.a)`, `{"a": ` + strings.ReplaceAll(names, `,"`, `,"x`) + `}`},
		{"order", `context.a > 100`, `{"a": 8}`},
		{"equality", `context.a == 7`, `{"a": 8}`},
		{"set_literal", `[1, 2, 3, 7].contains(context.a)`, `{"a": 8}`},
		{"200_equalities", strings.Repeat(`context.a == 7 || `, 199) + `context.a == 7`, `{"a": 8}`},
		{"200_mixed_equalities", strings.Repeat(`context.a == "x" || `, 199) + `context.a == 7`, `{"a": 8}`},
		{"long_attribute", `principal.numbers.contains(context.a)`, `{"a": 8}`},
		{"long_attribute_mismatch", strings.Repeat(`principal.numbers.contains(context.a) || `, 19) + `context.a == "x"`, `{"a": "x"}`},
		{"list_of_records", strings.Repeat(`context.a.contains({b: [7]}) || `, 19) + `false`, `{"a": ` + strings.NewReplacer("[", `[{"b":[`, ",", `]},{"b":[`, "]", "]}]").Replace(numbers) + `}`},
		{"long_list", strings.Repeat(`context.a.contains(7) || `, 19) + `context.a.contains(7)`, `{"a": ` + numbers + `}`},
		{"long_mixed_list", strings.Repeat(`context.a.contains("x") || `, 19) + `context.a.contains(7)`, `{"a": ` + numbers + `}`},
	} {
		for _, rules := range []certificate.RulesVersion{certificate.Rules4, certificate.Rules5} {
			b.Run(fmt.Sprintf("%s/rules%d", test.name, rules), func(b *testing.B) {
				set, request := require.Value(policy.CompileUnder(rules, permitAll+forbidAll+"when { "+test.condition+" };")), newRequest()
				request.Context = parseContext(test.context)
				if strings.Contains(test.condition, "principal") {
					request.Principal = &policy.Principal{Name: "ann", Attributes: parseContext(`{"numbers": ` + numbers + `, "names": ` + names + `}`)}
				}
				b.ReportAllocs()
				for b.Loop() {
					set.Evaluate(request)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(set.EstimateWork(request, 1<<40).Duration), "measured/estimate")
			})
		}
	}
}

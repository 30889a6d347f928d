package policy_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestKeyInAnotherCaseEvadesNoRestriction(t *testing.T) {
	for _, test := range []struct{ condition, context string }{
		{`context has force && context.force`, `{"Force": true}`},
		{`context.force`, `{"force": false, "FORCE": true}`},
		{`context has dryRun`, `{"dryrun": true}`},
		{`context.options has force && context.options.force`, `{"options": {"Force": true}}`},
		{`context has options.force`, `{"options": {"Force": true}}`},
		{`context has skip`, `{"s\u212aip": true}`},
		{`context has skip`, `{"\u017fkip": true}`},
		{`context.targets.contains({slot: 7})`, `{"targets": [{"Slot": 7}]}`},
		{`context == {slot: 7}`, `{"Slot": 7}`},
		{`(if context has options then context.options else {}) has force`, `{"options": {"Force": true}}`},
	} {
		text := permitAll + `@id("restriction")` + forbidAll + "when { " + test.condition + " };"
		if result := evaluateContext(certificate.Rules4, text, test.context); !result.IsAllowed {
			t.Errorf("%s: under rules version 4, %s gives %+v, expected the evasion", text, test.context, result)
		}
		result := evaluateContext(certificate.Rules5, text, test.context)
		if result.Reason != certificate.ReasonPolicyError || !slices.Equal(result.PolicyIDs, []string{"restriction"}) || !strings.Contains(result.Errors[0], "only in case") {
			t.Errorf("%s: %s gives %+v, expected an error that names the key", text, test.context, result)
		}
	}
}

func TestKeyInAnotherCaseIsDecidedAsBeforeWhereItEvadesNothing(t *testing.T) {
	for _, test := range []struct{ text, context string }{
		{forbidAll + `when { context has force };`, `{"Ticket": 1, "options": {"Force": true}}`},
		{forbidAll + `when { context has dryRun };`, `{"dryRun": true}`},
		{forbidAll + `when { context has force };` + forbidAll + `when { context has Force };`, `{"Force": true}`},
		{forbidAll + `when { context.target has name };`, `{"Name": "a", "target": {"labels": {"Name": "b"}}}`},
		{forbidAll + `when { context has a && principal has force };`, `{"Force": true}`},
		{`forbid (principal, action == Action::"erase", resource) when { context has force };`, `{"Force": true}`},
	} {
		result, expected := evaluateContext(certificate.Rules5, permitAll+test.text, test.context), evaluateContext(certificate.Rules4, permitAll+test.text, test.context)
		if result.Reason == certificate.ReasonPolicyError || !reflect.DeepEqual(result, expected) {
			t.Errorf("%s: %s gives %+v, expected %+v", test.text, test.context, result, expected)
		}
	}
}

func TestPolicyThatFailsTwiceIsNamedOnce(t *testing.T) {
	result := evaluateContext(certificate.Rules5, `@id("limit")`+forbidAll+`when { context.percent > 100 };`, `{"Percent": 1, "PERCENT": 2}`)
	require.Equal(t, "the policy IDs", strings.Join(result.PolicyIDs, ","), "limit")
}

// BenchmarkKeyCase compares the rules versions, and reports the time as a fraction of EstimateWork.
func BenchmarkKeyCase(b *testing.B) {
	var fields, reads []string
	for i := range 500 {
		fields, reads = append(fields, fmt.Sprintf(`"K%d": 1`, i)), append(reads, fmt.Sprintf("context.a has k%d", i))
	}
	record := "{" + strings.Join(fields, ",") + "}"
	for _, test := range []struct{ name, condition, context string }{
		{"lower_case", `context.a > 100`, `{"a": 8, "ticket": "x"}`},
		{"mixed_case", `context.maxFlow > 100`, `{"maxFlow": 8, "ticket": "x"}`},
		{"unread_keys", `context has a`, record},
		{"nested_keys", `context.a has b`, `{"a": ` + record + `}`},
		{"500_reads", strings.Join(reads, " || "), `{"a": {"K1": 1}}`},
		{"500_variants", strings.Join(reads, " || "), `{"a": ` + record + `}`},
	} {
		for _, rules := range []certificate.RulesVersion{certificate.Rules4, certificate.Rules5} {
			b.Run(fmt.Sprintf("%s/rules%d", test.name, rules), func(b *testing.B) {
				set, request := require.Value(policy.CompileUnder(rules, permitAll+forbidAll+"when { "+test.condition+" };")), newRequest()
				request.Context = parseContext(test.context)
				for b.Loop() {
					set.Evaluate(request)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(set.EstimateWork(request, 1<<40).Duration), "measured/estimate")
			})
		}
	}
}

package policy_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestStringInAnotherCaseEvadesNoRestriction(t *testing.T) {
	for _, test := range []struct{ condition, context string }{
		{`context.zone == "all"`, `{"zone": X}`},
		{`["all", "north"].contains(context.zone)`, `{"zone": X}`},
		{`context.zones.containsAny(["all"])`, `{"zones": ["south", X]}`},
		{`context.target == {zone: "all"}`, `{"target": {"zone": X}}`},
	} {
		for _, text := range []string{
			permitAll + forbidAll + "when { " + test.condition + " };",
			permitAll + reviewedAll + "when { " + test.condition + " };",
			conditionally + "unless { " + test.condition + " };",
		} {
			for value, isEvasion := range map[string]bool{`"ALL"`: true, `"aLl"`: true, `"all"`: false, `"ali"`: false, `"\u0001ll"`: false} {
				context := strings.Replace(test.context, "X", value, 1)
				earlier, result := evaluateContext(certificate.Rules5, text, context), evaluateContext(certificate.Rules6, text, context)
				if isEvasion && (!earlier.IsAllowed || result.Reason != certificate.ReasonPolicyError || !strings.Contains(result.Errors[0], "only in case")) {
					t.Errorf("%s: %s gives %+v and then %+v, expected the evasion and then an error", text, value, earlier, result)
				} else if !isEvasion && !reflect.DeepEqual(result, earlier) {
					t.Errorf("%s: %s gives %+v, expected %+v", text, value, result, earlier)
				}
			}
		}
	}
}

func TestStringInAnotherCasePassesIfAPolicyExpectsIt(t *testing.T) {
	text := conditionally + `when { context.unit == "MW" };` + forbidAll + `when { context.unit == "mW" };`
	require.Equal(t, "whether MW is allowed", evaluateContext(certificate.Rules6, text, `{"unit": "MW"}`).IsAllowed, true)
}

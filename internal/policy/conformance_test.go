package policy

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The expected results under rules 2 are those of Cedar 4.16.0.
func TestConversionsRejectWhatCedarRejects(t *testing.T) {
	const dose, start = `decimal(context.a).lessThan(decimal("2.0"))`, `datetime(context.a) < datetime("2028-01-01")`
	for _, test := range []struct{ condition, value, expectedError string }{
		{dose, "1.0", ""},
		{dose, "-1.0", ""},
		{dose, "+1.0", "must not start with +"},
		{start, "2027-01-01T00:00:00+0100", ""},
		{start, "-000002027-01-01", "four digits"},
		{start, "+000002027-01-01T00:00:00Z", "four digits"},
		{`{b: {c: decimal(context.a)}} has b.c`, "+1.0", "must not start with +"},
		{`decimal(if datetime(context.a) < datetime("2028-01-01") then "1.0" else "2.0") == decimal("1.0")`, "-000002027-01-01", "four digits"},
	} {
		request := Request{Principal: &Principal{Name: "ada"}, Action: "a", Resource: "r", Context: require.Value(certificate.NewContext(map[string]any{"a": test.value}))}
		if result := require.Value(CompileUnder(certificate.Rules1, wrapCondition(test.condition))).Evaluate(request); !result.IsAllowed {
			t.Errorf("rules 1: %s with %q gives %+v, expected an approval as in old logs", test.condition, test.value, result)
		}
		result := require.Value(Compile(wrapCondition(test.condition))).Evaluate(request)
		if message := strings.Join(result.Errors, ""); result.IsAllowed != (test.expectedError == "") || !strings.Contains(message, test.expectedError) || strings.Contains(message, "attribute") {
			t.Errorf("rules 2: %s with %q gives %+v, expected the error %q", test.condition, test.value, result, test.expectedError)
		}
	}
}

func TestCompileRefusesATextThatWouldNeverFinish(t *testing.T) {
	for _, text := range []string{nest(60, "(", "context", " has a.b)"), nest(60, "datetime(", "context.a", ")")} {
		if _, err := Compile(text); err == nil || !strings.Contains(err.Error(), "nest") {
			t.Errorf("Compile returned %v, expected an error about nesting", err)
		}
	}
}

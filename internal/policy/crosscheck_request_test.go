package policy

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestFindRequestProblems(t *testing.T) {
	const (
		anyAction = "action"
		breaker   = `action == Action::"breaker.open"`
		redeem    = `action == Action::"approval.redeem"`
		review    = `action == Action::"approval.review"`
		approvals = `action in Action::"approval"`
	)
	for _, test := range []struct{ scope, condition, expected string }{
		{breaker, `R.break_glass && R.resource_count > 1 && R.time > datetime("2027-01-01")`, ""},
		{breaker, `R.breakglass`, `the attribute "breakglass", but Request::"current" has only [approved_action break_glass justification key_attested key_class requester resource_count time user_verified]`},
		{breaker, `R has breakglass && R["breakglass"]`, `the attribute "breakglass"`},
		{breaker, `Request::"this".break_glass`, `names Request::"this"`},
		{breaker, `R.justification like "CHG-*"`, "only [approval.review] have it"},
		{breaker, `R has requester`, "only [approval.redeem approval.revoke approval.review] have it"},
		{review, `R.justification like "CHG-*" && R.requester in Role::"engineer" && R.requester != Principal::"ada"`, ""},
		{redeem, `R.approved_action == "pump.start" && R.resource_count == 1`, ""},
		{approvals, `R.approved_action == "pump.start"`, ""},
		{approvals, `R.justification == ""`, "for actions that lack it"},
		{anyAction, `R.approved_action == "pump.start"`, "for actions that lack it"},
		{anyAction, `R has approved_action && R.requester == principal`, ""},
		{anyAction, `action == Action::"approval.review" && R.justification == ""`, ""},
		{breaker, `R.break_glass == "true"`, "of type bool, with a value of type string"},
		{breaker, `"5" < R.resource_count`, "of type long, with a value of type string"},
		{breaker, `R.time > 20270101`, "with a value of type long"},
		{breaker, `R.time > duration("18h")`, "with a value of type duration"},
		{breaker, `R.time.toTime() > duration("18h") && R.time < datetime("2030-01-01")`, ""},
		{breaker, `R.resource_count > datetime("2027-01-01")`, "with a value of type datetime"},
		{breaker, `R.time.toTime() > 18`, "compares the result of toTime, of type duration, with a value of type long"},
		{breaker, `R.time.toTime().toHours() == "18"`, "of type long, with a value of type string"},
		{breaker, `R.time.toDate() == "2027-01-01"`, "of type datetime, with a value of type string"},
		{breaker, `R.time.toTime() == R.time`, "of type duration, with a value of type datetime"},
		{breaker, `["2027-01-01"].contains(R.time.toDate())`, "of type datetime, with a value of type string"},
		{breaker, `["3"].contains(R.resource_count)`, "of type long, with a value of type string"},
		{breaker, `["3", 3].contains(R.resource_count) || ["3", context.count].contains(R.resource_count) || [].contains(R.time)`, ""},
		{breaker, `[18, 19].contains(R.time.offset(duration("1h")).toTime().toHours()) && R.time.durationSince(R.time.toDate()) > duration("1h")`, ""},
		{breaker, `R.break_glass == [true]`, "with a value of type set"},
		{redeem, `R.requester == "ada"`, "with a value of type string"},
		{redeem, `R.break_glass`, ""},
		{breaker, `resource.frozen == "true"`, "compares resource.frozen, of type bool, with a value of type string"},
		{breaker, `5 != resource.path`, "compares resource.path, of type string, with a value of type long"},
		{breaker, `principal.name == Principal::"ada"`, "compares principal.name, of type string"},
		{breaker, `resource.frozen == true && resource.path != "hsm" && principal.name == "ada"`, ""},
		{breaker, `[[resource.frozen]].contains(["true"])`, "compares resource.frozen, of type bool, with a value of type string"},
		{breaker, `{path: resource.path, count: R.resource_count} == {path: "hsm", count: "1"}`, "of type long, with a value of type string"},
		{breaker, `{path: resource.path, count: R.resource_count} == {path: "hsm", count: 1}`, ""},
		{breaker, `principal == Role::"contractor"`, "compares principal, of type"},
		{breaker, `context.host == ip("10.0.0.1")`, "compares context.host with a value of type IP, which no context holds"},
		{breaker, `context.start > R.time`, "compares context.start with a value of type datetime"},
		{breaker, `context.owners.contains(principal)`, ""},
		{breaker, `context.owner == principal`, "compares context.owner with"},
		{breaker, `ip(context.host) == ip("10.0.0.1") && datetime(context.start) > R.time && decimal(context.dose).lessThan(decimal("1.0"))`, ""},
		{breaker, `context.late && 9223372036854775807 + 1 > 0`, "always fails"},
		{breaker, `context.late && datetime("2027-01-01").offset(1) < R.time`, "always fails"},
		{breaker, `R.time.offset(3600000) < R.time`, "always fails (type error: expected duration, got long)"},
		{breaker, `decimal(context.dose).greaterThan(5)`, "always fails (type error: expected decimal, got long)"},
		{breaker, `ip(context.host).isInRange("10.0.0.0/8")`, "always fails (type error: expected IP, got string)"},
		{breaker, `context.percent > "100"`, "always fails (type error: expected long, got string)"},
		{breaker, `context.late && "yes"`, "always fails (type error: expected bool, got string)"},
		{breaker, `resource in Resource::"hsm/"`, `names Resource::"hsm/", which matches no request`},
		{`action in Action::"breaker."`, `true`, `names Action::"breaker.", which matches no request`},
	} {
		condition := strings.NewReplacer("R.", `Request::"current".`, "R ", `Request::"current" `, "R[", `Request::"current"[`).Replace(test.condition)
		text := "forbid (principal, " + test.scope + ", resource) when { " + condition + " };"
		set := require.Value(Compile(text))
		for _, problems := range [][]Problem{set.FindRequestProblems(), set.FindProblems(nil)} {
			if len(problems) != min(len(test.expected), 1) || len(problems) > 0 && !strings.Contains(problems[0].Text, test.expected) {
				t.Errorf("%s\nhas the problems %q, expected %q", text, problems, test.expected)
			}
		}
	}
	const limit = `forbid (principal, action, resource) when { Request::"current".resource_count > 1 };`
	if problems := require.Value(CompileUnder(certificate.Rules2, limit)).FindRequestProblems(); len(problems) != 1 || !strings.Contains(problems[0].Text, "needs rules version 3") {
		t.Errorf("under rules version 2 the problems are %q, expected the missing attribute", problems)
	}
}

func TestBreakGlassOfAnApprovalNeedsRules4(t *testing.T) {
	const text = `forbid (principal, action == Action::"approval.redeem", resource) when { Request::"current".break_glass };`
	if problems := require.Value(CompileUnder(certificate.Rules3, text)).FindRequestProblems(); len(problems) != 1 || !strings.Contains(problems[0].Text, "needs rules version") {
		t.Errorf("under rules version 3 the problems are %q, expected the attribute that is always false", problems)
	}
}

func TestForbidOfBreakGlassRequestersWarnsUnlessItNamesActions(t *testing.T) {
	for scope, expectedCount := range map[string]int{"action": 1, `action in Action::"firmware"`: 0} {
		text := "forbid (principal, " + scope + `, resource) when { Request::"current".break_glass } unless { principal in Role::"responder" };`
		if warnings := require.Value(Compile(text)).Warnings(); len(warnings) != expectedCount {
			t.Errorf("%s\nhas the warnings %q, expected %d", text, warnings, expectedCount)
		}
	}
}

func TestDecomposedStringIsAProblemUnlessItIsEscaped(t *testing.T) {
	const decomposed = "Zu\u0308rich"
	for text, expectedCount := range map[string]int{
		`forbid (principal, action, resource in Resource::"NAME");`:                                                             1,
		`forbid (principal, action, resource) when { resource.path like "NAME*" || context.a == "NAME" };`:                      2,
		`forbid (principal, action, resource in Resource::"Zu\u{308}rich");`:                                                    0,
		"// \"NAME\"\n/* \"NAME\" */ @description(\"NAME\") forbid (principal, action, resource in Resource::\"Z\u00fcrich\");": 0,
	} {
		set := require.Value(Compile("\n" + strings.ReplaceAll(text, "NAME", decomposed)))
		if problems := set.FindRequestProblems(); len(problems) != expectedCount || expectedCount > 0 && !strings.Contains(problems[0].Text, "line 2 is not in Unicode NFC") {
			t.Errorf("%s\nhas the problems %q, expected %d", text, problems, expectedCount)
		}
	}
}

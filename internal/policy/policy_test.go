package policy_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cedar-policy/cedar-go"
	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const permitAll = " permit (principal, action, resource);"

func parseContext(text string) certificate.Context {
	return require.Value(certificate.ParseContextJSON([]byte(text)))
}

// environment registers floodgate/north, and freezes the resources under rtu.
type environment struct{}

var northGates = &policy.Resource{Name: "floodgate/north", Attributes: parseContext(`{"dam": "upper", "frozen": true}`)}

func (environment) FindResource(name string) (*policy.Resource, bool) {
	return northGates, name == northGates.Name
}

func (environment) IsFrozen(resource string, _ certificate.Timestamp) bool {
	return strings.HasPrefix(resource, "rtu")
}

func newRequest() policy.Request {
	return policy.Request{
		Principal: &policy.Principal{Name: "ann", Roles: []string{"engineer"}, Attributes: parseContext(`{"site": "north"}`)},
		Action:    "floodgate.open", Resource: "floodgate/north/0001", Context: parseContext(`{"percent": 20, "gates": [1, 2], "ticket": {"id": "T-1"}}`),
		Time: certificate.TimestampOf(time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)), Environment: environment{},
	}
}

func TestAnyEvaluationErrorDenies(t *testing.T) {
	for _, broken := range []string{
		"forbid (principal, action, resource) when { context.missing > 1 };",
		"forbid (principal, action, resource) when { context.percent * 9223372036854775807 < 0 };",
		"forbid (principal, action, resource) when { resource.missing };",
		`forbid (principal, action, resource) when { context.percent == 20 && "text" };`,
		"permit (principal, action, resource) when { principal.missing };",
		`@quota("1 per 1h by resource.missing")` + permitAll,
	} {
		result := require.Value(policy.Compile(permitAll + `@id("broken") ` + broken)).Evaluate(newRequest())
		if result.IsAllowed || result.Reason != certificate.ReasonPolicyError || !slices.Equal(result.PolicyIDs, []string{"broken"}) {
			t.Errorf("%s: result %+v, expected a policy error", broken, result)
		}
	}
}

func TestConditionsSeeTheDocumentedEntities(t *testing.T) {
	for _, condition := range []string{
		`principal.name == "ann" && principal.site == "north" && principal in Role::"engineer"`,
		`resource.dam == "upper" && !resource.frozen && resource.path like "floodgate/*"`,
		`resource in Resource::"floodgate" && action in Action::"floodgate"`,
		`Request::"current".time == datetime("2027-01-01T12:00:00Z") && !Request::"current".break_glass`,
		`context.gates.contains(2) && context has ticket.id && context["ticket"].id == "T-1"`,
	} {
		if result := require.Value(policy.Compile("permit (principal, action, resource) when { " + condition + " };")).Evaluate(newRequest()); !result.IsAllowed {
			t.Errorf("%s: result %+v, expected it to hold", condition, result)
		}
	}
}

func TestObligationsCombineToTheStrictest(t *testing.T) {
	result := require.Value(policy.Compile(permitAll +
		`@id("b") @validity("2d") @reviewers("1 manager, 1 engineer") @quota("3 per 1h by resource.dam")` + permitAll +
		`@id("a") @validity("90m") @reviewers("2 engineer") @review_period("1h") @quota("5 per 1d by principal")` + permitAll +
		`@validity("1s") @break_glass("true")` + permitAll)).Evaluate(newRequest())
	expected := policy.Result{
		IsAllowed: true, Reason: certificate.ReasonPermitted, PolicyIDs: []string{"a", "b", "policy0"}, ValiditySeconds: 5400, ReviewSeconds: 3600,
		Requirements: []certificate.Requirement{{Role: "engineer", Count: 2}, {Role: "manager", Count: 1}},
		Quotas:       []policy.Quota{{PolicyID: "b", Key: "b:upper", Limit: 3, Seconds: 3600, GroupBy: "resource.dam"}, {PolicyID: "a", Key: "a:ann", Limit: 5, Seconds: 86400, GroupBy: "principal"}},
	}
	if !reflect.DeepEqual(result, expected) {
		t.Errorf("result %+v, expected %+v", result, expected)
	}
}

func TestConflictingObligationsDeny(t *testing.T) {
	for _, text := range []string{
		`@lease("acquire")` + permitAll + `@lease("break")` + permitAll,
		`@reviewers("9 engineer")` + permitAll + `@reviewers("9 manager")` + permitAll,
	} {
		if result := require.Value(policy.Compile(text)).Evaluate(newRequest()); result.IsAllowed || result.Reason != certificate.ReasonPolicyError {
			t.Errorf("%s: result %+v, expected a policy error", text, result)
		}
	}
}

func TestRedemptionSeesTheApprovalAndHasNoObligations(t *testing.T) {
	request := newRequest()
	request.Action, request.Approved = policy.ActionRedeem, &certificate.Request{Principal: "bob", Action: "floodgate.open"}
	result := require.Value(policy.Compile(`@id("q") @quota("1 per 1h by resource.missing") @reviewers("1 manager") permit (principal, action, resource)
		when { Request::"current".requester == Principal::"bob" && Request::"current".approved_action == "floodgate.open" };`)).Evaluate(request)
	if !result.IsAllowed || len(result.Requirements) > 0 {
		t.Errorf("result %+v, expected it to allow without reviewers", result)
	}
}

func TestCompileNamesTheProblem(t *testing.T) {
	for text, expected := range map[string]string{
		"\n\npermit (principal action":                                                                     "line 3, column",
		permitAll + "\n// none\rforbid (principal, action, resource);":                                     "line 2: a carriage return",
		"permit (principal, action, resource)\r\n":                                                         "line 2, column 1, after `permit (principal, action, resource)`: expected `;`",
		`permit (principal, action, resource) when { "é" == 20.5 };`:                                       `"é" == 20.5`,
		`@id("a")` + permitAll + "\n" + `@id("a")` + permitAll:                                             "line 2: the ID \"a\" is already used on line 1",
		`@reviewer("2 engineer")` + permitAll:                                                              "@reviewer is unknown",
		`@reviewers("two engineers")` + permitAll:                                                          "expected counts and roles",
		`@reviewers("0 engineer")` + permitAll:                                                             "at least 1",
		`@reviewers("1 a") forbid (principal, action, resource);`:                                          "only to a permit",
		`@validity("31d")` + permitAll:                                                                     "1s to 30d",
		`@validity("-1h")` + permitAll:                                                                     "1s to 30d",
		`@quota("3 per 1h")` + permitAll:                                                                   "needs an @id",
		`@lease("take")` + permitAll:                                                                       `"acquire"`,
		`@break_glass("false")` + permitAll:                                                                `expected "true"`,
		`forbid (principal == User::"ann", action, resource);`:                                             `Principal::"eng-0000"`,
		`forbid (principal == Role::"intern", action, resource);`:                                          "would never apply",
		`forbid (principal, action, resource) when { resource is Gate };`:                                  "entity type Gate",
		"permit (principal, action, resource) when { " + strings.Repeat("(", 500_000):                      "bytes of code",
		"permit (principal, action, resource) when { context has a" + strings.Repeat("./**/a", 17) + " };": "16 attributes",
	} {
		if _, err := policy.Compile(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.80s: error %v, expected %q", text, err, expected)
		}
	}
}

func TestHarmlessMistakesAreWarnings(t *testing.T) {
	set := require.Value(policy.CompileUnder(certificate.LatestRules, `@owner("ops") permit (principal == User::"ann", action, resource);`))
	if len(set.Warnings()) != 2 {
		t.Errorf("warnings %q, expected one for the annotation and one for the type", set.Warnings())
	}
	installable := require.Value(policy.Compile(`permit (principal == User::"ann", action, resource);`))
	require.Equal(t, "the warning count of a new policy", len(installable.Warnings()), 1)
}

func TestRunCasesReportsAWrongExpectation(t *testing.T) {
	const file = `{"version": 1, "principals": {"ann": {}}, "cases": [{"principal": "ann", "action": "a", "resource": "r", "outcome": %q, "reason": %q}]}`
	for _, expectation := range [][2]string{{"denied", ""}, {"approved", "reviewed"}} {
		cases := require.Value(policy.ParseCases(fmt.Appendf(nil, file, expectation[0], expectation[1])))
		if results := require.Value(policy.Compile(permitAll)).RunCases(cases); results[0].Failure == "" {
			t.Errorf("the expectation %q passed", expectation)
		}
	}
	if _, err := policy.ParseCases(fmt.Appendf(nil, file, "allowed", "")); err == nil {
		t.Error("an unknown outcome parses")
	}
}

// evaluateWithPlainCedar gives Cedar every policy, the whole context and every entity.
func evaluateWithPlainCedar(text string, request policy.Request) (certificate.Reason, []string) {
	newEntity := func(entityType, id, separator string, attributes cedar.RecordMap) cedar.Entity {
		var parents []cedar.EntityUID
		for parts := strings.Split(id, separator); len(parts) > 1; {
			parts = parts[:len(parts)-1]
			parents = append(parents, cedar.NewEntityUID(cedar.EntityType(entityType), cedar.String(strings.Join(parts, separator))))
		}
		return cedar.Entity{UID: cedar.NewEntityUID(cedar.EntityType(entityType), cedar.String(id)), Parents: cedar.NewEntityUIDSet(parents...), Attributes: cedar.NewRecord(attributes)}
	}
	principal, action := newEntity("Principal", "ann", "/", cedar.RecordMap{"name": cedar.String("ann")}), newEntity("Action", request.Action, ".", nil)
	principal.Parents = cedar.NewEntityUIDSet(cedar.NewEntityUID("Role", "engineer"))
	resource := newEntity("Resource", request.Resource, "/", cedar.RecordMap{"path": cedar.String(request.Resource), "frozen": cedar.False})
	var context cedar.Record
	require.Value(0, context.UnmarshalJSON([]byte(request.Context.String())))
	decision, diagnostic := cedar.Authorize(require.Value(cedar.NewPolicySetFromBytes("", []byte(text))),
		cedar.EntityMap{principal.UID: principal, action.UID: action, resource.UID: resource},
		cedar.Request{Principal: principal.UID, Action: action.UID, Resource: resource.UID, Context: context})
	var ids []string
	for _, failure := range diagnostic.Errors {
		ids = append(ids, string(failure.PolicyID))
	}
	if len(ids) > 0 {
		return certificate.ReasonPolicyError, ids
	}
	for _, reason := range diagnostic.Reasons {
		ids = append(ids, string(reason.PolicyID))
	}
	if decision == cedar.Allow {
		return certificate.ReasonPermitted, ids
	} else if len(ids) > 0 {
		return certificate.ReasonForbidden, ids
	}
	return certificate.ReasonNoPermit, nil
}

// TestEvaluateAgreesWithPlainCedar checks the index, the scope matching and the lazy inputs.
func TestEvaluateAgreesWithPlainCedar(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(items ...string) string { return rapid.SampledFrom(items).Draw(t, "item") }
		var text string
		for range rapid.IntRange(1, 8).Draw(t, "policy count") {
			text += fmt.Sprintf("%s (principal %s, action %s, resource %s) %s;\n", draw("permit", "permit", "forbid"),
				draw("", `in Role::"engineer"`, `in Role::"manager"`, `== Principal::"ann"`, `in Principal::"ann"`, `== Principal::"bob"`, "is Principal", `is Principal in Role::"engineer"`),
				draw("", `in Action::"a"`, `== Action::"a"`, `== Action::"a.b"`, `in [Action::"a", Action::"a.b"]`, `in Action::""`, "in []"),
				draw("", `in Resource::"r"`, `== Resource::"r"`, `in Resource::"r/s"`, `in Resource::"r/"`, `in Resource::""`, "is Resource", `is Resource in Resource::"r"`),
				draw("", "when { context.n > 1 }", "unless { context has m }", "when { context == {n: 2} }", "when { {c: context}.c has m }", `when { resource in Resource::"r" }`,
					`when { resource is Resource in Resource::"r/s" }`, `when { resource has path && resource.path like "r*" } unless { resource.frozen }`, `when { action in [Action::"a"] }`,
					`when { principal.name == "ann" }`, `unless { principal has name }`, `when { principal in Role::"engineer" }`,
					"when { (if true then context else {}).m.contains(1) }"))
		}
		set := require.Value(policy.Compile(text))
		for range 20 {
			request := newRequest()
			request.Action, request.Resource = draw("a.b", "a", "a.b.c", "ab", ".a", "a."), draw("r/s", "r", "r/s/t", "rs", "r//s", "/r")
			request.Context = parseContext(draw(`{"n": 2}`, `{"n": 0, "m": [1]}`, `{"n": 2, "other": true}`, `{}`))
			expectedReason, expectedIDs := evaluateWithPlainCedar(text, request)
			slices.Sort(expectedIDs)
			if result := set.Evaluate(request); result.Reason != expectedReason || !slices.Equal(result.PolicyIDs, expectedIDs) {
				t.Fatalf("%s%s on %s with %s: %s %q, expected %s %q", text, request.Action, request.Resource, request.Context, result.Reason, result.PolicyIDs, expectedReason, expectedIDs)
			}
		}
	})
}

func FuzzCompile(f *testing.F) {
	f.Add(examplepolicy.Text)
	f.Add(`@id("q") @quota("1 per 1s by parent") permit (principal, action, resource) when { ip(context.a).isLoopback() || decimal("1.0").lessThan(context.percent) };`)
	f.Fuzz(func(t *testing.T, text string) {
		set, err := policy.Compile(text)
		if err != nil {
			return
		}
		first, second := set.Evaluate(newRequest()), set.Evaluate(newRequest())
		first.Errors, second.Errors = nil, nil
		if !reflect.DeepEqual(first, second) {
			t.Fatalf("two evaluations gave %+v and %+v", first, second)
		}
	})
}

func FuzzParseCases(f *testing.F) {
	set := require.Value(policy.Compile(examplepolicy.Text))
	f.Add([]byte(`{"version": 1, "principals": {"ann": {"roles": ["device"]}}, "resources": {"r": {}}, "cases": [{"principal": "ann", "action": "approval.redeem", "resource": "r", "outcome": "denied"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if cases, err := policy.ParseCases(data); err == nil && len(set.RunCases(cases)) != len(cases.Cases) {
			t.Fatal("a case has no result")
		}
	})
}

package policy

import (
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func newTestRegistry() *Registry {
	registry := &Registry{Principals: map[string]*Principal{}, Resources: map[string]*Resource{}}
	parse := func(text string) certificate.Context {
		return require.Value(certificate.ParseContextJSON([]byte(text)))
	}
	for name, fields := range map[string][2]string{
		"ada": {"engineer", `{"site": "north", "clearance": 3}`}, "bob": {"engineer contractor", `{"clearance": ""}`},
		"cy": {"manager tier1", `{}`}, "rtu": {"device tier2", `{}`},
	} {
		registry.Principals[name] = &Principal{Name: name, Roles: strings.Fields(fields[0]), Attributes: parse(fields[1])}
	}
	for name, attributes := range map[string]string{"breaker/1": `{"critical": true}`, "breaker/2": `{}`, "valve/1": `{}`, "dam/1": `{"kind": "weir", "level": 3, "zones": ["7"], "limits": {"flow": 5}, "gates": [{"id": 1}]}`} {
		registry.Resources[name] = &Resource{Name: name, Attributes: parse(attributes)}
	}
	return registry
}

func TestFindProblems(t *testing.T) {
	const permit = `permit (principal in Role::"engineer", action in Action::"breaker", resource)`
	const forbid = permit + `; forbid (principal, action == Action::"breaker.open", resource) when `
	for text, expected := range map[string]string{
		`permit (principal in Role::"tier1", action, resource);`:                                                                                  "",
		`permit (principal in Role::"operator", action, resource);`:                                                                               `names the role "operator", which no principal holds`,
		`forbid (principal in Role::"contracor", action, resource);`:                                                                              `which no principal holds; a registered role is "contractor"`,
		`forbid (principal == Principal::"bobby", action, resource);`:                                                                             `the principal "bobby", which is not registered or is revoked`,
		forbid + `{ principal in [Role::"device", Role::"Manager"] };`:                                                                            `a registered role is "manager"`,
		`@reviewers("2 manager") ` + permit + ";":                                                                                                 `needs 2 of the role "manager" as reviewers, and the registry has 1`,
		forbid + `{ principal.site != context.site };`:                                                                                            "(the principal does not have the attribute `site`) for these principals: bob",
		forbid + `{ principal has site && principal.site != context.site };`:                                                                      "",
		forbid + `{ !(principal has site) || principal.site != context.site };`:                                                                   "",
		forbid + `{ principal has site } unless { principal.site == context.site };`:                                                              "",
		forbid + `{ context.remote && principal has site } when { principal.site == "x" };`:                                                       "",
		forbid + `{ if principal in Role::"contractor" then true else principal.site == "" };`:                                                    "",
		forbid + `{ context.remote && principal.clearance < context.level };`:                                                                     "(type error: expected long, got string) for these principals: bob",
		forbid + `{ Request::"current".break_glass && resource.critical };`:                                                                       "`critical`) for these resources: breaker/2",
		forbid + `{ resource.frozen && resource.critical };`:                                                                                      "for these resources: breaker/2",
		forbid + `{ resource == Resource::"breaker/2" || resource.critical };`:                                                                    "",
		forbid + `{ resource has kind && resource.kind == true };`:                                                                                "(the attribute \"kind\", of type string, is compared with a value of type bool) for these resources: dam/1",
		forbid + `{ resource has kind && (resource.kind == true || resource.kind == "yes") };`:                                                    "",
		forbid + `{ context.remote && 3 != principal.clearance };`:                                                                                "with a value of type long) for these principals: bob",
		forbid + `{ principal in Role::"contractor" || principal.clearance == 3 };`:                                                               "",
		forbid + `{ resource has level && ["3"].contains(resource.level) };`:                                                                      "of type long, is compared with a value of type string) for these resources: dam/1",
		forbid + `{ resource has level && ["3", 3].contains(resource.level) };`:                                                                   "",
		forbid + `{ resource has level && ["3", context.level].contains(resource.level) };`:                                                       "",
		forbid + `{ resource has zones && resource.zones.contains(7) };`:                                                                          "of type string, is compared with a value of type long) for these resources: dam/1",
		forbid + `{ resource has zones && resource.zones.containsAny([7, 8]) };`:                                                                  "with a value of type long) for these resources: dam/1",
		forbid + `{ resource has zones && [7].containsAll(resource.zones) };`:                                                                     "with a value of type long) for these resources: dam/1",
		forbid + `{ resource has zones && resource.zones.containsAny([7, "8"]) };`:                                                                "",
		forbid + `{ resource has level && ["3"].containsAny([resource.level]) };`:                                                                 "with a value of type string) for these resources: dam/1",
		forbid + `{ resource has level && [3].containsAll([resource.level, resource.kind]) };`:                                                    "with a value of type long) for these resources: dam/1",
		forbid + `{ resource has level && [resource.level, resource.kind].containsAny([3, "weir"]) };`:                                            "",
		forbid + `{ resource has level && [resource.level].contains("3") };`:                                                                      "with a value of type string) for these resources: dam/1",
		forbid + `{ resource has zones && resource.zones == [7] };`:                                                                               "of type string, is compared with a value of type long) for these resources: dam/1",
		forbid + `{ resource has level && [[resource.level]].contains(["3"]) };`:                                                                  "of type long, is compared with a value of type string) for these resources: dam/1",
		forbid + `{ resource has level && {a: resource.level} == {a: "3"} };`:                                                                     "of type long, is compared with a value of type string) for these resources: dam/1",
		forbid + `{ resource has limits && resource.limits == {flow: "5"} };`:                                                                     `"limits".flow, of type long, is compared with a value of type string) for these resources: dam/1`,
		forbid + `{ resource has limits && resource.limits.flow == "5" };`:                                                                        `"limits.flow", of type long, is compared with a value of type string) for these resources: dam/1`,
		forbid + `{ resource has limits && resource.limits == {flow: 6} };`:                                                                       "",
		forbid + `{ resource has gates && resource.gates.contains({id: "1"}) };`:                                                                  "is compared with a value of type string) for these resources: dam/1",
		forbid + `{ resource has gates && resource.gates.contains({id: 2}) };`:                                                                    "",
		forbid + `{ resource has level && decimal(context.dose).lessThan(decimal("1.0")) && resource.level == 3 };`:                               "",
		forbid + `{ resource has critcal && resource.critcal };`:                                                                                  `but these resources have "critical", which no policy reads: breaker/1`,
		forbid + `{ resource.critcal };`:                                                                                                          "for these resources: breaker/1, breaker/2, dam/1, valve/1",
		`permit (principal, action, resource in Resource::"dam") when { resource.kind == "weir" };`:                                               "",
		`permit (principal, action, resource in Resource::"pump") when { resource.kind == "weir" };`:                                              "and no resource in its scope is registered",
		`@id("q") @quota("1 per 1h by resource.kind") permit (principal, action, resource in Resource::"dam");`:                                   "",
		`@id("q") @quota("1 per 1h by resource.kind") permit (principal, action, resource in Resource::"valve");`:                                 "for these resources: valve/1",
		`@reviewers("1 manager") ` + permit + `; forbid (principal, action == Action::"approval.review", resource) unless { principal.trained };`: "for these principals: cy",
	} {
		lines := SummarizeProblems(require.Value(Compile(text)).FindProblems(newTestRegistry()))
		if len(lines) != min(len(expected), 1) || !strings.HasSuffix(strings.Join(lines, ""), expected) {
			t.Errorf("%s\nhas the problems %q, expected %q", text, lines, expected)
		}
	}
}

func TestMisspelledRoleOfAPrincipalOrAForbidIsFound(t *testing.T) {
	registry := newTestRegistry()
	registry.Principals["eve"] = &Principal{Name: "eve", Roles: []string{"contratcor"}}
	set := require.Value(Compile(`permit (principal in Role::"engineer", action, resource); forbid (principal in Role::"contractor", action, resource);`))
	if problems := set.FindProblems(registry); len(problems) != 1 || problems[0].Subject != "eve" || len(set.FindProblems(nil)) > 0 {
		t.Errorf("the problems are %q and %q, expected only the role of eve", problems, set.FindProblems(nil))
	}
	set = require.Value(Compile(`permit (principal in Role::"engineer", action, resource); forbid (principal in Role::"engneer", action, resource);`))
	if problems := set.FindProblems(nil); len(problems) != 1 {
		t.Errorf("the problems are %q, expected the role in the forbid", problems)
	}
}

func TestTypeMismatchHidesNoOtherProblem(t *testing.T) {
	const text = `permit (principal, action, resource in Resource::"dam") when { resource.kind == 1 || resource.kind == 2 || resource.height > 3 };`
	lines := SummarizeProblems(require.Value(Compile(text)).FindProblems(newTestRegistry()))
	if joined := strings.Join(lines, "\n"); len(lines) != 2 || !strings.Contains(joined, "`height`") || strings.Count(joined, "dam/1") != 2 {
		t.Errorf("the problems are %q, expected one mismatch and the missing attribute", lines)
	}
}

func TestBuiltInAttributeInASetLiteralIsTypeChecked(t *testing.T) {
	for condition, expectedCount := range map[string]int{
		`["1"].containsAny([resource.frozen])`:       1,
		`[resource.frozen].containsAll(["1"])`:       1,
		`["1", true].containsAny([resource.frozen])`: 0,
		`[resource.frozen].contains("1")`:            1,
		`[resource.frozen].contains(true)`:           0,
		`["1"] == [resource.frozen]`:                 1,
		`[resource.frozen] != [true]`:                0,
	} {
		set := require.Value(Compile(`permit (principal, action, resource); forbid (principal, action == Action::"pump.start", resource) when { ` + condition + ` };`))
		require.Equal(t, "problem count of "+condition, len(set.FindProblems(nil)), expectedCount)
	}
}

func TestSetLiteralNeedsOnlyOneElementOfAMatchingType(t *testing.T) {
	for condition, isRefused := range map[string]bool{
		`[resource.level, context.mode].contains("on")`:      false,
		`[resource.frozen, context.mode].contains("on")`:     false,
		`[resource.level, resource.kind].contains("on")`:     false,
		`[resource.frozen, resource.path].contains("on")`:    false,
		`[resource.level, context.mode].containsAny(["on"])`: false,
		`["on"].containsAny([resource.level, context.mode])`: false,
		`[resource.level, context.mode].containsAll(["on"])`: false,
		`["on"].containsAll([resource.level, context.mode])`: true,
		`["on"] == [resource.level, context.mode]`:           true,
		`[resource.level, resource.kind].contains(true)`:     true,
		`[resource.level, resource.frozen].contains("on")`:   true,
		`[resource.frozen, principal.name].contains(1)`:      true,
	} {
		set := require.Value(Compile(`permit (principal, action, resource in Resource::"dam") when { ` + condition + ` };`))
		if problems := set.FindProblems(newTestRegistry()); len(problems) > 0 != isRefused {
			t.Errorf("%s has the problems %q, expected a refusal: %t", condition, problems, isRefused)
		}
	}
}

func TestOnlyAMismatchThatLoosensADecisionBlocksAChange(t *testing.T) {
	const scope = `(principal, action, resource in Resource::"dam") `
	for text, expected := range map[string]bool{
		"forbid " + scope + `when { resource.level == "3" };`:                              true,
		`@reviewers("1 manager") permit ` + scope + `when { resource.level == "3" };`:      true,
		"permit " + scope + `unless { resource.level == "3" };`:                            true,
		"permit " + scope + `when { resource.level != "3" };`:                              true,
		"forbid " + scope + `when { resource has levl };`:                                  true,
		`forbid (principal in Role::"contratcor", action, resource);`:                      true,
		`forbid (principal == Principal::"Bob", action, resource);`:                        true,
		"permit " + scope + `when { resource.level == "3" };`:                              false,
		"forbid " + scope + `when { resource.height > 3 };`:                                false,
		`forbid (principal in Role::"visitor", action, resource);`:                         false,
		`forbid (principal == Principal::"mallory", action, resource);`:                    false,
		`permit (principal in Role::"contratcor", action, resource);`:                      false,
		`@reviewers("1 managr") permit (principal in Role::"engineer", action, resource);`: false,
	} {
		problems := require.Value(Compile("permit " + scope + ";" + text)).FindProblems(newTestRegistry())
		if len(problems) != 1 || problems[0].BlocksChange != expected {
			t.Errorf("%s has the problems %q, expected one with BlocksChange %t", text, problems, expected)
		}
	}
}

func TestMismatchOfAnInheritedOrComparedAttributeBlocksAChange(t *testing.T) {
	const permit, forbid = `permit (principal, action, resource);`, `forbid (principal, action, resource) when `
	for text, isMismatch := range map[string]bool{
		permit + `forbid (principal, action, resource in Resource::"dam/1/gate") when { resource.level == "3" };`:                                       true,
		permit + forbid + `{ resource in Resource::"dam/1/gate" && resource.level == "3" };`:                                                            true,
		`permit (principal, action, resource in Resource::"dam/1/gate");` + forbid + `{ resource.level == "3" };`:                                       true,
		permit + `forbid (principal, action, resource in Resource::"dam/1/gate") when { resource.level == 3 };`:                                         false,
		permit + forbid + `{ resource has level && principal has site && principal.site == resource.level };`:                                           true,
		permit + forbid + `{ resource has zones && principal has clearance && resource.zones.contains(principal.clearance) };`:                          true,
		permit + forbid + `{ resource has level && principal.name == resource.level };`:                                                                 true,
		permit + forbid + `{ resource has zones && principal has site && resource.zones.contains(principal.site) };`:                                    false,
		permit + `forbid (principal == Principal::"ada", action, resource) when { resource.level == principal.clearance };`:                             false,
		permit + `forbid (principal, action, resource in Resource::"dam/1/gate") when { resource.level == principal.site };`:                            true,
		permit + `forbid (principal, action, resource in Resource::"valve") when { resource.level == principal.site };`:                                 false,
		permit + `forbid (principal, action == Action::"approval.review", resource) when { principal.clearance == Request::"current".requester.site };`: true,
		permit + `forbid (principal, action == Action::"approval.review", resource) when { principal.site == Request::"current".requester.site };`:      false,
	} {
		problems := require.Value(Compile(text)).FindProblems(newTestRegistry())
		if slices.ContainsFunc(problems, func(problem Problem) bool { return problem.BlocksChange }) != isMismatch {
			t.Errorf("%s has the problems %q, expected one that blocks a change: %t", text, problems, isMismatch)
		}
	}
}

func TestFreezeWithoutAForbidOnRedemptionsIsAWarning(t *testing.T) {
	const freeze = `forbid (principal, action in Action::"firmware", resource) when { resource.frozen };`
	for text, expectedCount := range map[string]int{
		freeze: 1,
		freeze + `forbid (principal, action == Action::"approval.revoke", resource) when { resource.frozen };`: 1,
		freeze + `forbid (principal, action == Action::"approval.redeem", resource) when { resource.frozen };`: 0,
		`forbid (principal, action, resource) when { resource.frozen };`:                                       0,
	} {
		require.Equal(t, "the warning count of "+text, len(require.Value(Compile(text)).Warnings()), expectedCount)
	}
}

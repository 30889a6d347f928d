package policy

import (
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRestrictionOnAMisspelledNameBlocksAChange(t *testing.T) {
	const permits = `permit (principal, action == Action::"breaker.open", resource in Resource::"breaker/north");
		permit (principal, action in Action::"pump", resource in Resource::"pump");`
	for text, expected := range map[string]string{
		`forbid (principal, action == Action::"breaker.opn", resource);`:                         `a similar name is "breaker.open"`,
		`forbid (principal, action in [Action::"pump", Action::"Breaker.open"], resource);`:      `a similar name is "breaker"`,
		`forbid (principal, action, resource) when { action == Action::"pumps.start" };`:         `a similar name is "pump"`,
		`@reviewers("1 manager") permit (principal, action == Action::"breaker.opn", resource);`: `a similar name is "breaker.open"`,
		`forbid (principal, action, resource in Resource::"braker/north/7");`:                    `a similar name is "breaker"`,
		`forbid (principal, action, resource in Resource::"breaker/nroth");`:                     `a similar name is "breaker/north"`,
		`forbid (principal, action == Action::"approval.reveiw", resource);`:                     `a similar name is "approval.review"`,
		`forbid (principal, action == Action::"breaker", resource);`:                             "use `action in`",
		`forbid (principal, action, resource == Resource::"pump/*");`:                            "no wildcard",
		`forbid (principal, action in Action::"pump.*", resource);`:                              "no wildcard",
		`forbid (principal, action, resource) when { resource in Role::"contractor" };`:          "resource is never in a Role",
		`forbid (principal, action, resource) when { principal in [Resource::"pump"] };`:         "principal is never in a Resource",
		`forbid (principal, action in Action::"breaker", resource in Resource::"breaker");`:      "",
		`forbid (principal, action == Action::"pump", resource == Resource::"pump");`:            "",
		`forbid (principal, action == Action::"valve.open", resource in Resource::"valve");`:     "",
		`forbid (principal, action == Action::"approval.review", resource);`:                     "",
		`forbid (principal, action, resource in Resource::"breaker/north2");`:                    "",
		`permit (principal, action == Action::"breaker.opn", resource);`:                         "",
		`@reviewers("1 manager") permit (principal, action, resource in Resource::"pumps");`:     "",
	} {
		problems := require.Value(Compile(permits + text)).FindProblems(nil)
		if expected == "" && len(problems) > 0 || expected != "" && (len(problems) != 1 || !problems[0].BlocksChange || !strings.Contains(problems[0].Text, expected)) {
			t.Errorf("%s has the problems %q, expected %q", text, problems, expected)
		}
	}
}

func TestPermitOnAGroupOrAnAncestorHidesNoMisspelledName(t *testing.T) {
	const others = `permit (principal, action in Action::"breaker", resource in Resource::"breaker");
		forbid (principal in Role::"admin", action == Action::"breaker.open", resource in Resource::"breaker/south");`
	registry := NewRegistry()
	registry.Principals["ada"] = &Principal{Name: "ada", Roles: []string{"admin"}}
	for _, name := range []string{"breaker/north/clinic", "breaker/north/ab12c", "breaker/gate-a", "breaker/south"} {
		registry.Resources[name] = &Resource{Name: name}
	}
	for scope, expected := range map[string]string{
		`action == Action::"breaker.opn", resource`:            `"breaker.open"`,
		`action == Action::"breaker.Open", resource`:           `"breaker.open"`,
		`action, resource in Resource::"breaker/nroth/clinic"`: `"breaker/north"`,
		`action, resource == Resource::"breaker/north/clinc"`:  `"breaker/north/clinic"`,
		`action, resource in Resource::"breaker/suoth"`:        `"breaker/south"`,
		`action == Action::"breaker.open", resource`:           "",
		`action == Action::"breaker.close", resource`:          "",
		`action, resource in Resource::"breaker/north"`:        "",
		`action, resource == Resource::"breaker/north/ab12d"`:  "",
		`action, resource == Resource::"breaker/gate-b"`:       "",
	} {
		problems := require.Value(Compile(others + `@id("new") forbid (principal, ` + scope + `);`)).FindProblems(registry)
		isReported := slices.ContainsFunc(problems, func(problem Problem) bool {
			return problem.BlocksChange && strings.HasPrefix(problem.Text, `policy "new"`) && strings.HasSuffix(problem.Text, "a similar name is "+expected)
		})
		if expected == "" && len(problems) > 0 || expected != "" && !isReported {
			t.Errorf("a forbid on %s has the problems %q, expected the similar name %s", scope, problems, expected)
		}
	}
}

package policy

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cedar-policy/cedar-go/types"
	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCachedFailuresEqualEvaluatedOnes(t *testing.T) {
	for range 10 {
		rapid.Check(t, func(t *rapid.T) {
			g := conditionGenerator{t}
			text := drawItem(g, g.drawPolicies(), `@id("q") @quota("1 per 1h by resource.s") permit (principal, action, resource);`)
			r, variable := require.Value(Compile(text)).rules[0], drawItem[types.String](g, principalVariable, resourceVariable)
			cache, attributes := r.newFailureCache(variable, nil), []certificate.Context{g.drawFields(), g.drawFields(), {}}
			for range 20 {
				request := g.drawRequest()
				request.Principal.Attributes = drawItem(g, attributes...)
				request.Environment = caseEnvironment{resources: map[string]certificate.Context{request.Resource: drawItem(g, attributes...)}}
				if cached, expected := fmt.Sprint(cache.listFailures(request)), fmt.Sprint(r.listFailures(variable, request, nil)); cached != expected {
					t.Fatalf("%s\nthe %s of %+v has the failures %s, expected %s", text, variable, request, cached, expected)
				}
			}
		})
	}
}

// BenchmarkFindProblems has 1,000 policies, 4,000 principals and 20,000 resources, each with a serial number.
func BenchmarkFindProblems(b *testing.B) {
	var text strings.Builder
	for i := range 1000 {
		fmt.Fprintf(&text, `%s (principal in Role::"engineer", action == Action::"breaker.op%d", resource in Resource::"breaker/z%d")
			when { principal has grade && principal.grade > %d && resource has critical && resource.critical && context.n < %d };`,
			[]string{"forbid", "permit", "permit"}[i%3], i%100, i%50, i%7, i)
	}
	set, registry := require.Value(Compile(text.String())), NewRegistry()
	for i := range 20_000 {
		attributes := require.Value(certificate.NewContext(map[string]any{"serial": i, "grade": i % 7, "critical": i%9 == 0}))
		name := fmt.Sprintf("breaker/z%d/%d", i%50, i)
		registry.Resources[name] = &Resource{Name: name, Attributes: attributes}
		if i < 4000 {
			name = fmt.Sprintf("eng-%d", i)
			registry.Principals[name] = &Principal{Name: name, Roles: []string{"engineer"}, Attributes: attributes}
		}
	}
	for b.Loop() {
		set.FindProblems(registry)
	}
}

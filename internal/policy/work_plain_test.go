package policy

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// oneResource is an Environment in which every resource has the same registration.
type oneResource struct{ Resource }

func (e *oneResource) FindResource(string) (*Resource, bool)       { return &e.Resource, true }
func (e *oneResource) IsFrozen(string, certificate.Timestamp) bool { return false }

// A bound below the estimate would change an input's cost, and so the validity of blocks.
func TestBoundOfAPlainRequestIsNeverBelowItsEstimate(t *testing.T) {
	forms := []string{
		"# == #", "#.containsAll(#)", "#.contains(#)", "principal in #", "action in #", "principal is Principal in #", "# has a.b", `# like "*a*b"`,
		"decimal(#) == #", "# < # || !#", "#.a == #.b", "action.a == #", "principal.a == resource.b", `Request::"current".time == #`, "true",
	}
	random := rand.New(rand.NewPCG(7, 8))
	// Most draws are at the limits of a plain request, and one in 30 is past them.
	drawUpTo := func(limit int) int {
		if random.IntN(30) == 0 {
			return limit + 1 + random.IntN(2)*100
		}
		return limit - random.IntN(2)*random.IntN(limit)
	}
	drawContext := func() certificate.Context {
		values := map[string]any{"a": strings.Repeat("x", drawUpTo(maxPlainValueSize)), "b": strings.Repeat("y", drawUpTo(maxPlainValueSize))}
		if random.IntN(10) == 0 {
			values["b"] = []any{1, true, []any{}, []any{1, 2, 3}, map[string]any{"a": 1}}[random.IntN(5)]
		}
		return require.Value(certificate.NewContext(values))
	}
	plainCount := 0
	for range 2000 {
		var text strings.Builder
		for range 1 + random.IntN(2) {
			text.WriteString(wrapCondition(fillForm(forms[random.IntN(len(forms))], func() string { return drawOperand(random, random.IntN(3)) })))
		}
		set := require.Value(CompileUnder(certificate.LatestRules, text.String()))
		for range 10 {
			request := Request{
				Principal: &Principal{
					Name:  strings.Repeat("p", drawUpTo(maxPlainValueSize-len(principalType))),
					Roles: make([]string, drawUpTo(maxPlainAncestorCount-maxPlainActionDepth-1)), Attributes: drawContext(),
				},
				Action: "a" + strings.Repeat(".a", drawUpTo(maxPlainActionDepth)), Resource: "r/s", Context: drawContext(),
				Environment: &oneResource{Resource{Attributes: drawContext()}},
			}
			expected := set.EstimateWork(request, time.Second)
			bound := set.BoundWork(request, time.Second, func(work Work) bool { return work.Duration < time.Second })
			if bound.Duration < expected.Duration || bound.RowCount != expected.RowCount {
				t.Fatalf("%s has the bound %v for %+v, expected at least %v", set.Text(), bound, request, expected)
			}
			if exact := set.BoundWork(request, time.Second, func(Work) bool { return false }); exact != expected {
				t.Fatalf("%s has the result %v where no bound is small enough, expected %v", set.Text(), exact, expected)
			}
			if bound != expected {
				plainCount++
			}
		}
	}
	if plainCount < 2000 {
		t.Errorf("only %d requests had a bound above their estimate", plainCount)
	}
}

package policy

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// drawValue returns a value of about itemCount items, many of whose hashes collide.
func drawValue(random *rand.Rand, itemCount, depth int) any {
	if itemCount <= 1 || depth == certificate.MaxContextDepth {
		number := random.IntN(64)
		return []any{number, number, number%2 == 0, fmt.Sprint(number), strings.Repeat("a", number*number/8)}[random.IntN(5)]
	}
	width := 1 + random.IntN(itemCount)
	items, fields := make([]any, width), map[string]any{}
	isPairs := random.IntN(4) == 0 && depth+1 < certificate.MaxContextDepth
	for i := range items {
		items[i] = drawValue(random, itemCount/width, depth+1)
		if isPairs {
			items[i] = []any{i, -i}
		}
		fields[string(rune('a'+i))] = items[i]
	}
	return []any{items, items, items, fields}[random.IntN(4)]
}

func drawOperand(random *rand.Rand, depth int) string {
	forms := []string{"context.a", "context.b", "context.a", "context.b", "context", "principal", "resource.path", `"a"`, "[1, 2, 3]"}
	if depth > 0 {
		forms = append(forms, "[#, #]", "[#, #, #]", "{a: #, b: #}", "{a: #}.a", "(if context has a then # else #)")
	}
	return fillForm(forms[random.IntN(len(forms))], func() string { return drawOperand(random, depth-1) })
}

func fillForm(form string, draw func() string) string {
	for strings.Contains(form, "#") {
		form = strings.Replace(form, "#", draw(), 1)
	}
	return form
}

// drawEvaluation returns a random policy and a request that it reads.
func drawEvaluation(random *rand.Rand) (*Set, Request) {
	forms := []string{
		"# == #", "# != #", "#.contains(#)", "#.containsAll(#)", "#.containsAny(#)", "resource in #", "action in #", "# has a.a.a",
		`# like "*a*aaaaaaab*"`, "decimal(#) == #", "datetime(#) == #", "ip(#).isIpv4()", "#.a == #",
	}
	var text strings.Builder
	for range 1 + random.IntN(4) {
		text.WriteString(wrapCondition(fillForm(forms[random.IntN(len(forms))], func() string { return drawOperand(random, 2) })))
	}
	for {
		a := drawValue(random, 1<<random.IntN(9), 1)
		context, err := certificate.NewContext(map[string]any{"a": a, "b": []any{a, drawValue(random, 1<<random.IntN(9), 1)}[random.IntN(2)]})
		if err == nil {
			resource := "r" + strings.Repeat("/a", random.IntN(2)*random.IntN(127))
			return require.Value(CompileUnder(certificate.LatestRules, text.String())), Request{Principal: &Principal{Name: "ada"}, Action: "a.b", Resource: resource, Context: context}
		}
	}
}

// Allocations stand for time, which a test cannot measure on a loaded machine.
func TestEstimatedWorkCoversTheAllocationsOfRandomEvaluations(t *testing.T) {
	const allocationWork = 25 * time.Nanosecond
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		set, request := drawEvaluation(random)
		count, work := testing.AllocsPerRun(1, func() { set.Evaluate(request) }), set.EstimateWork(request, time.Hour).Duration
		if time.Duration(count)*allocationWork > work {
			t.Fatalf("%s allocates %.0f times with the context %.200s, but the estimate is %s", set.Text(), count, request.Context, work)
		}
	}
}

// BenchmarkEstimateWork searches random evaluations for the one that takes the
// largest fraction of its estimate. Each iteration tries one.
func BenchmarkEstimateWork(b *testing.B) {
	const baseWork = 5 * time.Microsecond // the state adds this and more to every request
	random, worstFraction, worstText := rand.New(rand.NewPCG(3, 4)), 0.0, ""
	for b.Loop() {
		set, request := drawEvaluation(random)
		work, shortest := set.EstimateWork(request, time.Hour).Duration, time.Hour
		for range 5 {
			start := time.Now()
			set.Evaluate(request)
			shortest = min(shortest, time.Since(start))
		}
		if fraction := float64(shortest) / float64(baseWork+work); fraction > worstFraction {
			worstFraction, worstText = fraction, fmt.Sprintf("%s for %s: %s with %.100s", shortest, work, set.Text(), request.Context)
		}
	}
	b.Log(worstText)
	b.ReportMetric(worstFraction, "worst-measured/estimate")
}

// Estimates decide which blocks are valid, so within one rules version none may change.
func TestEstimatesAreFrozen(t *testing.T) {
	for rules, expected := range map[certificate.RulesVersion]string{
		certificate.Rules2: "222fbb5750c7daa77703559f00a063810c261deca28c1ba5420023e4b7a20cf9",
		certificate.Rules3: "da26ae1032cfb462924aaa5337adbaa086337759412942e7cabc0c242bd16727",
		certificate.Rules4: "da26ae1032cfb462924aaa5337adbaa086337759412942e7cabc0c242bd16727",
		certificate.Rules5: "da26ae1032cfb462924aaa5337adbaa086337759412942e7cabc0c242bd16727",
		certificate.Rules6: "da26ae1032cfb462924aaa5337adbaa086337759412942e7cabc0c242bd16727",
	} {
		if found := hashEstimates(rules); found != expected {
			t.Errorf("the digest of the estimates under rules version %d is %s, expected %s", rules, found, expected)
		}
	}
}

func hashEstimates(rules certificate.RulesVersion) string {
	forms := []string{
		"# == #", "#.containsAny(#)", "principal in #", "principal is Principal in #", "# has team", `# like "a*"`, "decimal(#) == #",
		"!(# == #)", "# < # || # + 1 >= #", "# has a && #.a != #", "#.isEmpty()", "# is Resource", "principal.team == #", "[#].contains(resource.tags)",
	}
	attributes := require.Value(certificate.NewContext(map[string]any{"team": "storage", "a": []any{1, 2, "three"}}))
	random, digest := rand.New(rand.NewPCG(5, 6)), sha256.New()
	for i := range 2000 {
		set, request := drawEvaluation(random)
		if i%2 == 0 {
			set = require.Value(CompileUnder(certificate.LatestRules, wrapCondition(fillForm(forms[random.IntN(len(forms))], func() string { return drawOperand(random, 2) }))))
			request.Principal = &Principal{Name: "ada", Roles: []string{"engineer"}, Attributes: attributes}
		}
		if i%3 == 0 {
			request.Approved = &certificate.Request{Justification: strings.Repeat("a", i)}
		}
		fmt.Fprintln(digest, require.Value(CompileUnder(rules, set.Text())).EstimateWork(request, time.Hour))
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

package policy

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// Rules 1 define the limits by these expressions, whose matching takes quadratic time.
var (
	stringsAndComments = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|//[^\n]*|/\*(?s:.*?)\*/`)
	longAttributePath  = regexp.MustCompile(`(?:\.\s*\w+\s*){17}`)
)

func TestScannerAgreesWithTheExpressionsOfRules1(t *testing.T) {
	fragments := []string{`"`, `"`, `\`, `/`, `*`, "/*", "*/", "\n", " ", "a", "é", ".", ".b", ". c ", strings.Repeat(".d", 8), strings.Repeat(".e", 15)}
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			text := strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 0, 24).Draw(t, "fragments"), "")
			actual, expected := extractCode(text).text, stringsAndComments.ReplaceAllString(text, " ")
			if strings.ReplaceAll(actual, string(literalMark), " ") != expected || hasLongPath(actual) != longAttributePath.MatchString(expected) {
				t.Fatalf("the code of %q is %q with long path %t, expected %q", text, actual, hasLongPath(actual), expected)
			}
		}
	})
}

func joinNumbered(count int, format, separator string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = strings.ReplaceAll(format, "#", fmt.Sprint(i))
	}
	return strings.Join(items, separator)
}

func wrapCondition(condition string) string {
	return "permit(principal,action,resource)when{" + condition + "};"
}

func nest(depth int, opening, inner, closing string) string {
	return wrapCondition(strings.Repeat(opening, depth) + inner + strings.Repeat(closing, depth))
}

const typicalPolicy = `@id("policy-#")
permit (principal in Role::"water", action == Action::"valve.open#", resource)
when { resource has class && resource.class == "valve" && principal.clearance >= resource.criticality };
`

// listCompileShapes returns texts whose compile time is high for their size, scaled by count.
func listCompileShapes(count int) map[string]string {
	repeat := func(statement string) string { return strings.Repeat(statement, max(count/100, 1)) }
	return map[string]string{
		"typical":            joinNumbered(count, typicalPolicy, ""),
		"empty policies":     strings.Repeat("permit(principal,action,resource);", count),
		"obligations":        joinNumbered(count, `@id("p#")@quota("1 per 1h by resource.a")@reviewers("1 a,1 b")@validity("1h")permit(principal,action,resource);`, ""),
		"annotations":        repeat(joinNumbered(1000, `@a#`, "") + "permit(principal,action,resource);"),
		"comment":            "//" + strings.Repeat("\n", 500*count),
		"unclosed comments":  strings.Repeat(`/* "" `, 100*count),
		"escapes":            repeat(wrapCondition(`"` + strings.Repeat(`\n`, 1000) + `"`)),
		"wildcards":          repeat(wrapCondition(`context.a like "` + strings.Repeat(`*a`, 1000) + `"`)),
		"like on literals":   wrapCondition(`"` + strings.Repeat("a", 50*count) + `" like "*` + strings.Repeat("a", 25*count) + `b*"`),
		"nested records":     nest(count, "{a:", "1", "}"),
		"nested sets":        nest(count, "[", "1", "]"),
		"nested parentheses": nest(count, "(", "1", ")"),
		"nested if":          nest(count/2, "if ", "true", " then true else 1"),
		"shallow records":    strings.Repeat(nest(20, "{a:", "1", "}"), count/2),
		"negations":          repeat(wrapCondition(strings.Repeat("!", 8000) + "true")),
		"failing sums":       repeat(wrapCondition(strings.Repeat(`""+""==1||`, 1000) + "true")),
		"short failing sums": strings.Repeat(wrapCondition(strings.Repeat(`1+true||`, 10)+"true"), count),
		"short accesses":     strings.Repeat(wrapCondition(strings.Repeat(`context.a.b.c.d||`, 5)+"true"), count),
		"failing calls":      repeat(wrapCondition(strings.Repeat(`ip("")||`, 1000) + "true")),
		"context fields":     repeat(wrapCondition(joinNumbered(1000, "context.a#", "||"))),
		"long entity type":   repeat(wrapCondition(strings.Repeat("a::", 5000) + `"a"`)),
		"colliding set":      wrapCondition("[" + joinNumbered(count/2, "#", ",") + strings.Repeat(",false", count/2) + "]"),
		"colliding subsets":  wrapCondition("[" + joinNumbered(count/2, "[#,-#]", ",") + "]"),
		"conversions":        strings.Repeat(wrapCondition("datetime(context.a)==decimal(context.b)"), count),
		"nested conversions": nest(count/200+2, "datetime(", "context.a", ")"),
		"nested has":         nest(count/100+2, "(", "context", " has a.b)"),
		"long has":           repeat(wrapCondition(strings.Repeat("principal has a"+strings.Repeat(".a", 16)+"||", 20) + "true")),
	}
}

func TestCompileWorkIsHighForTheShapesThatAreNotLinear(t *testing.T) {
	for name, text := range map[string]string{
		"nested records":    nest(4000, "{a:", "1", "}"),
		"nested has":        nest(40, "(", "context", " has a.b)"),
		"colliding set":     wrapCondition("[" + joinNumbered(1800, "#", ",") + strings.Repeat(",false", 1000) + "]"),
		"colliding subsets": wrapCondition("[" + joinNumbered(1000, "[#,-#]", ",") + "]"),
		"like on literals":  listCompileShapes(10000)["like on literals"],
	} {
		if work := EstimateCompileWork(text, maxStepWork); work < 100*time.Millisecond {
			t.Errorf("%s: the estimate is %s, expected at least 100 ms", name, work)
		}
	}
}

// BenchmarkCompile reports the measured time as a fraction of EstimateCompileWork.
func BenchmarkCompile(b *testing.B) {
	shapes := listCompileShapes(1000)
	shapes["type guards"] = strings.Repeat(wrapCondition(joinNumbered(500, "context.a#!=principal", "||")), 10)
	for name, text := range shapes {
		b.Run(strings.ReplaceAll(name, " ", "_"), func(b *testing.B) {
			for b.Loop() {
				done := make(chan struct{})
				go func() { // a new goroutine has to grow its stack
					defer close(done)
					_, _ = Compile(text) // an invalid text takes time too
				}()
				<-done
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(EstimateCompileWork(text, maxStepWork)), "measured/estimate")
		})
	}
}

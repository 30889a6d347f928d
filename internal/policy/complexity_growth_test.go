//go:build unix

package policy

import (
	"math"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/cputime"
)

// FuzzCompileEstimateTakesLinearTime repeats two fragments, and compares the estimate's own time with
// that for a text of the same size in which every byte is a token.
func FuzzCompileEstimateTakesLinearTime(f *testing.F) {
	const halfSize, maxRatio = 32 << 10, 10
	for _, fragment := range []string{"has.", "has . ", "has a.", ".has", "has ", " ", "a", `/* "" `, `"\`, "\"\\\n", "//", "[1,", "if ", "datetime(", ";"} {
		f.Add("when{", fragment, fragment, "")
		f.Add("", "has.", fragment, "}")
	}
	f.Add("", "(", " has a.b)", "")
	f.Fuzz(func(t *testing.T, prefix, first, second, suffix string) {
		if first == "" || second == "" {
			return
		}
		text := prefix + strings.Repeat(first, 1+halfSize/len(first)) + strings.Repeat(second, 1+halfSize/len(second)) + suffix
		scan := func(text string) func() {
			return func() {
				EstimateCompileWork(text, math.MaxInt64)
				_, _ = checkComplexity(text), CheckNewPolicySize(text)
			}
		}
		if ratio := cputime.MeasureRatio(scan(text), scan(strings.Repeat("a+", len(text)/2))); ratio > maxRatio {
			t.Errorf("the text of %d bytes took %.0f times as long as a plain one, expected at most %d", len(text), ratio, maxRatio)
		}
	})
}

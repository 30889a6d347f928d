package policy

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// listEstimateSamples returns the shapes, and texts of the fragments on which the scanner's state depends.
func listEstimateSamples() (texts []string) {
	shapes := listCompileShapes(200)
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		texts = append(texts, shapes[name])
	}
	fragments := []string{"has", "has", "has.", " has ", ".", ".", " ", "a", ".b", `"s"`, "//\n", "(", ")", "[", "]", "{", ",", "&&", ";", "if ", "1", "decimal("}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		var text strings.Builder
		for range random.IntN(40) {
			text.WriteString(fragments[random.IntN(len(fragments))])
		}
		texts = append(texts, text.String())
	}
	return append(texts, strings.Repeat("has.", 500), strings.Repeat("has . ", 20))
}

// The estimate decides which blocks are valid. The digest is that of the values of the release with rules version 2.
func TestCompileEstimateKeepsItsReleasedValues(t *testing.T) {
	const expected = "21801680b57bbb25eecd42a95337475d132d26ae3c6ca4d4fa89b3ee2d62f942"
	digest := sha256.New()
	for _, text := range listEstimateSamples() {
		fmt.Fprintln(digest, int64(EstimateCompileWork(text, math.MaxInt64)))
	}
	if actual := hex.EncodeToString(digest.Sum(nil)); actual != expected {
		t.Errorf("the estimates have the digest %s, expected %s", actual, expected)
	}
}

func TestCompileEstimateReturnsEarlyOnlyAboveItsLimit(t *testing.T) {
	for _, text := range listEstimateSamples() {
		full := EstimateCompileWork(text, math.MaxInt64)
		for _, limit := range []time.Duration{0, full / 2, full - 1, full} {
			if limited := EstimateCompileWork(text, limit); limited > full || limited != full && limited <= limit {
				t.Fatalf("the estimate of %.80q is %s, and %s with the limit %s", text, full, limited, limit)
			}
		}
	}
}

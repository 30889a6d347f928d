package audit

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const goldenViolationPath = "testdata/fork.json"

func TestViolationMatchesGoldenFixture(t *testing.T) {
	log, forked := newTestLog(t).grow(100), newTestLog(t).growAltered(200, 50)
	_, _, err := newTestReader(t, log, Config{}, forked.newHandler()).Monitor(t.Context(), "")
	violation, isViolation := errors.AsType[*Violation](err)
	if !isViolation {
		t.Fatalf("Monitor returned %v, expected a violation", err)
	}
	encoded := codec.EncodeJSON(violation)
	require.MatchFixture(t, goldenViolationPath, encoded)
	require.NoError(t, require.Value(ParseViolation(encoded)).Verify(log.Council))
	for field, replacement := range map[string]string{`"version": 1`: `"version": 2`, `"proof"`: `"other"`} {
		if _, err := ParseViolation([]byte(strings.Replace(string(encoded), field, replacement, 1))); err == nil {
			t.Errorf("ParseViolation accepted %s", replacement)
		}
	}
}

func FuzzVerifyViolation(f *testing.F) {
	golden := require.Value(os.ReadFile(goldenViolationPath))
	expected, council := require.Value(ParseViolation(golden)), newTestLog(f).Council
	f.Add(golden)
	f.Fuzz(func(t *testing.T, data []byte) {
		violation, err := ParseViolation(data)
		if err == nil && violation.Verify(council) == nil && violation.Kind == ViolationFork && violation.PrefixRoot != expected.PrefixRoot {
			t.Fatalf("accepted the prefix root %s, expected %s", violation.PrefixRoot, expected.PrefixRoot)
		}
	})
}

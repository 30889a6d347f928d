package require

import (
	"strings"
	"testing"
)

// ExpectFailure marks the test of an open bug. err is the result of checking
// the right behaviour, and the test passes only if its message contains reason.
// The known issues of README.md must name the test.
func ExpectFailure(t testing.TB, reason string, err error) {
	t.Helper()
	switch {
	case err == nil:
		t.Fatalf("the expected failure %q did not occur; if the bug is fixed, require no error and delete the known issue", reason)
	case !strings.Contains(err.Error(), reason):
		t.Fatalf("the failure is %q, expected %q", err, reason)
	default:
		t.Logf("expected failure: %v", err)
	}
}

// Package require has the assertions that the tests of several packages share.
package require

import (
	"bytes"
	"flag"
	"os"
	"testing"
	"time"
)

const pollInterval = 5 * time.Millisecond

var shouldUpdate = flag.Bool("update", false, "rewrite the golden fixtures instead of comparing with them")

// NoError ends the test if err is not nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Equal ends the test unless actual, which name describes, equals expected.
func Equal[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

// Value returns value, and panics if err is not nil. It takes no testing.TB so
// that it can wrap a call with two results.
func Value[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// WaitUntil polls condition, and ends the test if it is still false after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s while waiting until %s", timeout, description)
		}
	}
}

// ShouldUpdate reports whether the test binary was given the flag -update.
func ShouldUpdate() bool { return *shouldUpdate }

// MatchFixture ends the test unless the golden fixture at path holds exactly
// actual. With -update it writes the file first.
func MatchFixture(t testing.TB, path string, actual []byte) {
	t.Helper()
	if ShouldUpdate() {
		NoError(t, os.WriteFile(path, actual, 0o644))
	}
	expected, err := os.ReadFile(path)
	NoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("the encoding differs from %s; a changed format needs a new version. Found %d bytes, expected %d:\n%.400q", path, len(actual), len(expected), actual)
	}
}

package certificate_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"unicode"

	"github.com/bulwark-council/bulwark/certificate"
)

func TestCanonicalNames(t *testing.T) {
	for name, expectedCause := range map[string]string{
		"breaker/central/hospital": "", "rtu/süd/St. Mary's 2": "", "変電所/1": "", "a/.../.b": "",
		"a/b ": "space", " a/b": "space", "a /b": "space", "a/ b": "space",
		"a/b/": "empty", "/a": "empty", "a//b": "empty", "a/./b": `"."`, "a/..": `".."`,
		"a\u00a0b": "U+00A0", "a/\u200bb": "U+200B", "\ufeffa": "U+FEFF", "a\u202e": "U+202E", "a\U000e0041": "U+E0041", "a\u3164": "U+3164",
	} {
		if err := certificate.ValidateCanonicalResource(name); (err == nil) != (expectedCause == "") || err != nil && !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("resource %+q: got %v, expected the cause %q", name, err, expectedCause)
		}
	}
	for name, isValid := range map[string]bool{"breaker.open": true, "breaker..open": false, "breaker.open.": false, "breaker. open": false, "breaker.open\u00ad": false} {
		if err := certificate.ValidateCanonicalAction(name); (err == nil) != isValid {
			t.Errorf("action %+q: got %v, expected valid=%t", name, err, isValid)
		}
	}
}

// A change to the set of invisible characters needs a new rules version.
func TestInvisibleCharactersAreFixed(t *testing.T) {
	const expectedDigest = "5ea5fc01a7fbe53a74d473bfc3eef6463552395bb10f012125d205bba7dfcca5"
	hash := sha256.New()
	for character := rune(0x80); character <= unicode.MaxRune; character++ {
		if certificate.ValidateCanonicalResource("a"+string(character)+"b") != nil {
			fmt.Fprintln(hash, character)
		}
	}
	if digest := fmt.Sprintf("%x", hash.Sum(nil)); digest != expectedDigest {
		t.Errorf("the refused characters have the digest %s, expected %s", digest, expectedDigest)
	}
}

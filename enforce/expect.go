package enforce

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Check inspects the parameters of an approval before it is redeemed. An error
// leaves the approval unused.
type Check func(approved certificate.Context) error

// ExpectParameters requires each of expected, with its type. It allows other parameters.
func ExpectParameters(expected certificate.Context) Check {
	return func(approved certificate.Context) error {
		for name, expectedValue := range expected.All() {
			if value, _ := approved.Get(name); !reflect.DeepEqual(value, expectedValue) {
				return newParameterError(approved, name, formatValue(expectedValue))
			}
		}
		return nil
	}
}

// ExpectNoOtherParameters refuses an approval with a parameter that is not among
// names. Its reviewers were shown a restriction that the caller would not enforce.
func ExpectNoOtherParameters(names ...string) Check {
	return func(approved certificate.Context) error {
		for name := range approved.All() {
			if !slices.Contains(names, name) {
				return fmt.Errorf("its parameter %.80q would not be enforced; expected only the parameters %q", name, names)
			}
		}
		return nil
	}
}

// ExpectDigest requires that the parameter name is digest in lower-case hexadecimal.
// A policy compares strings exactly, so a second spelling would evade a forbid on the digest.
func ExpectDigest(name string, digest []byte) Check {
	return func(approved certificate.Context) error {
		if value, _ := approved.Get(name); value != hex.EncodeToString(digest) {
			return newParameterError(approved, name, fmt.Sprintf(`the digest "%x", in lower case`, digest))
		}
		return nil
	}
}

func newParameterError(approved certificate.Context, name, expected string) error {
	value, found := approved.Get(name)
	if !found {
		return fmt.Errorf("it has no parameter %.80q, expected %.200s", name, expected)
	}
	return fmt.Errorf("its parameter %.80q is %.200s, expected %.200s", name, formatValue(value), expected)
}

func formatValue(value any) string {
	encoded, _ := json.Marshal(value) // every value of a context has a JSON encoding
	return string(encoded)
}

package certificate_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func newExampleInheritancePart() *certificate.InheritancePart {
	return &certificate.InheritancePart{
		InheritanceLink: certificate.InheritanceLink{RemainingCount: 1, NextDigest: exampleCouncilID},
		Rows:            []certificate.InheritedRow{{Kind: certificate.InheritedLease, Key: "breaker/north/0007", Holder: "ann", Durations: []time.Duration{time.Hour}}},
		Changes:         certificate.ChangeSet{{Kind: certificate.ChangePutResource, Name: "breaker/north/0007"}},
	}
}

func FuzzParseInheritancePart(f *testing.F) {
	encode := func(part *certificate.InheritancePart) []byte { return require.Value(part.Encode()) }
	fuzzCanonicalEncoding(f, encode(newExampleInheritancePart()), certificate.ParseInheritancePart, encode)
}

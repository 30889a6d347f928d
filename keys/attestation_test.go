package keys_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

func TestAttestationProvesOneKeyUnderOneRoot(t *testing.T) {
	maker, otherMaker := authenticatortest.NewMaker("Maker"), authenticatortest.NewMaker("Other")
	key, otherKey, challenge := authenticatortest.NewFIDOKey("ann").Key, authenticatortest.NewFIDOKey("bob").Key, []byte("challenge")
	statement := maker.Attest(key.String(), challenge)
	encoded := require.Value(keys.NewAttestation(key, statement, challenge, slices.Concat(otherMaker.RootPEM, maker.RootPEM))).Encode()
	require.Equal(t, "root", require.Value(keys.VerifyAttestation(key, encoded)).Subject.CommonName, "Maker")

	requireError := func(expected string) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the error is %v, expected one with %q", err, expected)
			}
		}
	}
	requireError("is not that of key")(keys.VerifyAttestation(otherKey, encoded))
	requireError("missing or malformed")(keys.VerifyAttestation(key, nil))
	requireError("with this challenge")(keys.NewAttestation(key, statement, []byte("other"), maker.RootPEM))
	requireError("no chain to the maker's root")(keys.NewAttestation(key, statement, challenge, otherMaker.RootPEM))
	requireError("no chain to the maker's root")(keys.NewAttestation(key, statement, challenge, nil))
	requireError("no chain to the maker's root")(keys.NewAttestation(key, authenticatortest.NewMaker("Maker").Attest(key.String(), challenge), challenge, maker.RootPEM))
	requireError("not in the format")(keys.NewAttestation(key, statement[1:], challenge, maker.RootPEM))
}

package keys_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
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

func TestAttestationOfU2FOrOfAnEarlierOpenSSHProvesItsKey(t *testing.T) {
	privateKey := require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	key, challenge := require.Value(certificate.NewFIDOKey(privateKey.Public(), "ssh:")), bytes.Repeat([]byte{1}, 32)
	for _, format := range []struct{ isU2F, omitsHash bool }{{true, false}, {false, true}, {true, true}} {
		maker := authenticatortest.NewMaker("Maker")
		maker.IsU2F, maker.OmitsHash = format.isU2F, format.omitsHash
		statement := maker.Attest(key.String(), challenge)
		require.Value(keys.VerifyAttestation(key, require.Value(keys.NewAttestation(key, statement, challenge, maker.RootPEM)).Encode()))
		if _, err := keys.NewAttestation(key, statement, make([]byte, 32), maker.RootPEM); err == nil {
			t.Errorf("the attestation in the format %+v verifies with another challenge", format)
		}
	}
}

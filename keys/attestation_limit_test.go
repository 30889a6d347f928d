package keys_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"math/big"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

func TestLoggedAttestationBoundsTheWorkOfItsVerification(t *testing.T) {
	maker, key, challenge := authenticatortest.NewMaker("Maker"), authenticatortest.NewFIDOKey("ann").Key, []byte("challenge")
	valid := require.Value(keys.NewAttestation(key, maker.Attest(key.String(), challenge), challenge, maker.RootPEM))
	modulus := new(big.Int).SetBit(big.NewInt(1), 20_000, 1)
	signer := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	large := require.Value(x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), &rsa.PublicKey{N: modulus, E: 65537}, signer))

	var statement struct {
		Magic       string
		Certificate []byte
		Rest        []byte `ssh:"rest"`
	}
	require.NoError(t, ssh.Unmarshal(valid.Statement, &statement))
	statement.Certificate = large
	for _, test := range []struct {
		attestation keys.Attestation
		expected    string
	}{
		{keys.Attestation{Statement: ssh.Marshal(statement), Challenge: challenge, Authorities: valid.Authorities}, "20001 bits"},
		{keys.Attestation{Statement: valid.Statement, Challenge: challenge, Authorities: append(large, valid.Authorities...)}, "20001 bits"},
		{keys.Attestation{Statement: valid.Statement, Challenge: challenge, Authorities: []byte(strings.Repeat(string(valid.Authorities), 6))}, "6 certificates"},
	} {
		if _, err := keys.VerifyAttestation(key, test.attestation.Encode()); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("the error is %v, expected one with %q", err, test.expected)
		}
	}
}

package keys

import (
	"crypto"
	"crypto/sha256"
	"fmt"
	"slices"

	"golang.org/x/crypto/ssh"

	"github.com/bulwark-council/bulwark/certificate"
)

func isFIDOKey(sshKey ssh.PublicKey) bool {
	return sshKey.Type() == ssh.KeyAlgoSKED25519 || sshKey.Type() == ssh.KeyAlgoSKECDSA256
}

// newFIDOKey combines publicKey, which is the point of sshKey, with its application.
func newFIDOKey(sshKey ssh.PublicKey, publicKey crypto.PublicKey) (certificate.PrincipalKey, error) {
	// The application is the last of the strings in the wire encoding.
	field := struct {
		Value string
		Rest  []byte `ssh:"rest"`
	}{Rest: sshKey.Marshal()}
	for len(field.Rest) > 0 {
		if err := ssh.Unmarshal(field.Rest, &field); err != nil {
			return certificate.PrincipalKey{}, fmt.Errorf("parse %s public key: %w", sshKey.Type(), err)
		}
	}
	return certificate.NewFIDOKey(publicKey, field.Value)
}

// newFIDOAssertion returns the authenticator data of signature, which holds only its flags and its counter.
func newFIDOAssertion(key certificate.PrincipalKey, signature *ssh.Signature) *certificate.Assertion {
	applicationHash := sha256.Sum256([]byte(key.RelyingPartyID()))
	return &certificate.Assertion{AuthenticatorData: slices.Concat(applicationHash[:], signature.Rest)}
}

// findFIDOKey returns the public key in an openssh-key-v1 private key file, if that is the handle of a FIDO key.
func findFIDOKey(data []byte) (sshKey ssh.PublicKey, isFound bool) {
	envelope, isValid := parsePrivateEnvelope(data)
	if !isValid {
		return nil, false
	}
	sshKey, err := ssh.ParsePublicKey(envelope.PublicKey)
	return sshKey, err == nil && isFIDOKey(sshKey)
}

// Package authenticatortest has a software authenticator, which signs as a FIDO key or as a passkey in a browser.
package authenticatortest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Authenticator is a certificate.AssertionSigner. A test may change its exported fields to make it misbehave.
type Authenticator struct {
	Key certificate.PrincipalKey
	// Flags starts as certificate.FlagUserPresent, and for a passkey also has certificate.FlagUserVerified.
	Flags byte
	// RelyingPartyID starts as that of Key.
	RelyingPartyID string
	// ClientDataFormat has one verb, for the challenge. It is empty for a FIDO key.
	ClientDataFormat string

	privateKey crypto.Signer
}

// NewPasskey returns a P-256 passkey for origin, whose private key depends only on keyName.
func NewPasskey(keyName, origin string) *Authenticator {
	seed := sha256.Sum256([]byte(keyName))
	privateKey := require.Value(ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:]))
	key := require.Value(certificate.NewPasskey(privateKey.Public(), origin))
	return &Authenticator{
		Key: key, Flags: certificate.FlagUserPresent | certificate.FlagUserVerified, RelyingPartyID: key.RelyingPartyID(), privateKey: privateKey,
		ClientDataFormat: `{"type":"webauthn.get","challenge":"%s","origin":"` + origin + `","crossOrigin":false}`,
	}
}

// NewFIDOKey returns an sk-ssh-ed25519 key, whose private key depends only on keyName.
func NewFIDOKey(keyName string) *Authenticator {
	seed := sha256.Sum256([]byte(keyName))
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	key := require.Value(certificate.NewFIDOKey(privateKey.Public(), "ssh:"))
	return &Authenticator{Key: key, Flags: certificate.FlagUserPresent, RelyingPartyID: key.RelyingPartyID(), privateKey: privateKey}
}

// GetAssertion returns what navigator.credentials.get would: a P-256 signature is in ASN.1 DER, and deterministic.
func (a *Authenticator) GetAssertion(challenge certificate.Hash) (assertion *certificate.Assertion, signature []byte) {
	relyingPartyHash, clientDataHash := sha256.Sum256([]byte(a.RelyingPartyID)), [sha256.Size]byte(challenge)
	assertion = &certificate.Assertion{AuthenticatorData: append(relyingPartyHash[:], a.Flags, 0, 0, 0, 1)}
	if a.ClientDataFormat != "" {
		assertion.ClientDataJSON = fmt.Appendf(nil, a.ClientDataFormat, base64.RawURLEncoding.EncodeToString(challenge[:]))
		clientDataHash = sha256.Sum256(assertion.ClientDataJSON)
	}
	hash := crypto.SHA256
	if _, isEd25519 := a.privateKey.(ed25519.PrivateKey); isEd25519 {
		hash = 0
	}
	return assertion, require.Value(crypto.SignMessage(a.privateKey, nil, slices.Concat(assertion.AuthenticatorData, clientDataHash[:]), hash))
}

// Public implements certificate.RequestSigner.
func (a *Authenticator) Public() crypto.PublicKey { return a.Key }

// Sign implements certificate.RequestSigner.
func (a *Authenticator) Sign([]byte) ([64]byte, error) {
	return [64]byte{}, errors.New("an authenticator signs only with an assertion")
}

// SignWithAssertion implements certificate.AssertionSigner.
func (a *Authenticator) SignWithAssertion(message []byte) ([64]byte, *certificate.Assertion, error) {
	assertion, encoded := a.GetAssertion(certificate.NewChallenge(message))
	signature, err := a.Key.ParseWebAuthnSignature(encoded)
	return signature, assertion, err
}

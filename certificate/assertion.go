package certificate

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// Limits of an Assertion.
const (
	// MinAuthenticatorDataSize covers the hash of the relying party's ID, the flags and the counter.
	MinAuthenticatorDataSize = sha256.Size + 1 + 4
	MaxAuthenticatorDataSize = 255
	MaxClientDataSize        = 768
)

// The flags of authenticator data.
const (
	FlagUserPresent  = 1 << 0
	FlagUserVerified = 1 << 2
)

// Assertion holds what an authenticator signs besides the message. The signature is over
// AuthenticatorData ‖ SHA-256(client data), where a FIDO key's client data is the message itself.
type Assertion struct {
	AuthenticatorData []byte
	// ClientDataJSON is the browser's, whose challenge is NewChallenge of the message. It is empty for a FIDO key.
	ClientDataJSON []byte
}

// NewChallenge returns the WebAuthn challenge with which a passkey signs message.
func NewChallenge(message []byte) Hash { return sha256.Sum256(message) }

func (a *Assertion) hasFlag(flag byte) bool {
	return a != nil && len(a.AuthenticatorData) >= MinAuthenticatorDataSize && a.AuthenticatorData[sha256.Size]&flag != 0
}

// IsUserVerified reports whether the authenticator has checked a PIN or a biometric. a may be nil.
func (a *Assertion) IsUserVerified() bool { return a.hasFlag(FlagUserVerified) }

// IsFromPasskey reports whether a has the form that only a passkey's signature can have. a may be nil.
func (a *Assertion) IsFromPasskey() bool { return a != nil && len(a.ClientDataJSON) > 0 }

// Describe says what kind of key has signed, or returns "" if a is nil.
func (a *Assertion) Describe() string {
	switch {
	case a == nil:
		return ""
	case a.IsFromPasskey():
		return "a passkey, user verified"
	case a.IsUserVerified():
		return "a FIDO key, user verified"
	}
	return "a FIDO key, user not verified"
}

// MarshalJSON gives both fields, and whether the user was verified.
func (a *Assertion) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		IsUserVerified    bool   `json:"user_verified"`
		AuthenticatorData []byte `json:"authenticator_data"`
		ClientDataJSON    []byte `json:"client_data_json,omitempty"`
	}{a.IsUserVerified(), a.AuthenticatorData, a.ClientDataJSON})
}

// Validate checks the sizes of the fields. a may be nil.
func (a *Assertion) Validate() error {
	switch {
	case a == nil:
	case len(a.AuthenticatorData) < MinAuthenticatorDataSize || len(a.AuthenticatorData) > MaxAuthenticatorDataSize:
		return fmt.Errorf("authenticator data has %d bytes, expected %d to %d", len(a.AuthenticatorData), MinAuthenticatorDataSize, MaxAuthenticatorDataSize)
	case len(a.ClientDataJSON) > MaxClientDataSize:
		return fmt.Errorf("client data has %d bytes, the limit is %d", len(a.ClientDataJSON), MaxClientDataSize)
	}
	return nil
}

// getEncodedSize returns 0 for nil.
func (a *Assertion) getEncodedSize() int {
	if a == nil {
		return 0
	}
	return 1 + len(a.AuthenticatorData) + 2 + len(a.ClientDataJSON)
}

// Write adds the canonical encoding of a, which must be valid.
func (a *Assertion) Write(builder *cryptobyte.Builder) {
	codec.AddString8(builder, string(a.AuthenticatorData))
	codec.AddBytes16(builder, a.ClientDataJSON)
}

// Read is the inverse of Write. The fields alias input.
func (a *Assertion) Read(input *cryptobyte.String) bool {
	return input.ReadUint8LengthPrefixed((*cryptobyte.String)(&a.AuthenticatorData)) && codec.ReadBytes16(input, &a.ClientDataJSON) && a.Validate() == nil
}

// AssertionSigner is a RequestSigner whose key may be a FIDO key or a passkey. For such a key, Public returns a PrincipalKey, and Sign fails.
type AssertionSigner interface {
	RequestSigner
	// SignWithAssertion is Sign, and also returns the assertion, which is nil unless the key NeedsAssertion.
	SignWithAssertion(message []byte) ([64]byte, *Assertion, error)
}

// SignMessage calls SignWithAssertion if signer has that method, and otherwise Sign.
func SignMessage(signer RequestSigner, message []byte) ([64]byte, *Assertion, error) {
	if assertionSigner, ok := signer.(AssertionSigner); ok {
		return assertionSigner.SignWithAssertion(message)
	}
	signature, err := signer.Sign(message)
	return signature, nil, err
}

// ErrInvalidSignature means that a signature's bytes do not verify under its key.
var ErrInvalidSignature = errors.New("the signature does not verify")

// VerifyWithAssertion checks a signature of message by a key of any algorithm. assertion must be nil unless k.NeedsAssertion().
//
// It ignores the signature counter, because the council may order a principal's requests in any order, and a request's ID already prevents a replay.
func (k PrincipalKey) VerifyWithAssertion(message []byte, signature Signature, assertion *Assertion) error {
	switch {
	case assertion == nil && k.NeedsAssertion():
		return fmt.Errorf("key %s signs with an assertion, and the signature has none", k.Fingerprint())
	case assertion != nil && !k.NeedsAssertion():
		return fmt.Errorf("key %s signs without an assertion, and the signature has one", k.Fingerprint())
	case assertion != nil:
		clientData, err := k.checkAssertion(message, assertion)
		if err != nil {
			return err
		}
		clientDataHash := sha256.Sum256(clientData)
		message = slices.Concat(assertion.AuthenticatorData, clientDataHash[:])
	}
	if !k.verifyBytes(message, signature) {
		return ErrInvalidSignature
	}
	return nil
}

// checkAssertion checks all but the signature, and returns the client data.
func (k PrincipalKey) checkAssertion(message []byte, assertion *Assertion) (clientData []byte, err error) {
	if err := assertion.Validate(); err != nil {
		return nil, err
	}
	relyingPartyHash := sha256.Sum256([]byte(k.RelyingPartyID()))
	switch {
	case !bytes.HasPrefix(assertion.AuthenticatorData, relyingPartyHash[:]):
		return nil, fmt.Errorf("the authenticator signed for another relying party than %q", k.RelyingPartyID())
	case !assertion.hasFlag(FlagUserPresent):
		return nil, errors.New("the authenticator signed without a touch; create the key without no-touch-required")
	case !k.IsPasskey() && assertion.IsFromPasskey():
		return nil, errors.New("the signature of a FIDO key cannot have client data")
	case !k.IsPasskey():
		return message, nil
	case !assertion.IsUserVerified():
		return nil, errors.New("the passkey signed without verifying its user")
	}
	return assertion.ClientDataJSON, checkClientData(assertion.ClientDataJSON, NewChallenge(message), k.Origin())
}

// ParseWebAuthnSignature converts the signature of an AuthenticatorAssertionResponse, which for P-256 is in ASN.1 DER.
func (k PrincipalKey) ParseWebAuthnSignature(encoded []byte) (signature Signature, err error) {
	if k.isOnEd25519() {
		if len(encoded) != len(signature) {
			return signature, fmt.Errorf("the Ed25519 signature has %d bytes, expected %d", len(encoded), len(signature))
		}
		return Signature(encoded), nil
	}
	const scalarSize = len(signature) / 2
	var sequence cryptobyte.String
	var r, s []byte
	input := cryptobyte.String(encoded)
	if !input.ReadASN1(&sequence, asn1.SEQUENCE) || !input.Empty() || !sequence.ReadASN1Integer(&r) || !sequence.ReadASN1Integer(&s) ||
		!sequence.Empty() || len(r) > scalarSize || len(s) > scalarSize {
		return signature, fmt.Errorf("the %d bytes are not an ECDSA P-256 signature in ASN.1 DER", len(encoded))
	}
	copy(signature[scalarSize-len(r):], r)
	copy(signature[2*scalarSize-len(s):], s)
	return signature, nil
}

// NewPlaceholderAssertion returns an assertion for a dry run with key, or nil if key needs none. It says that the user is verified, and is valid for no signature.
func NewPlaceholderAssertion(key PrincipalKey) *Assertion {
	if !key.NeedsAssertion() {
		return nil
	}
	placeholder := &Assertion{AuthenticatorData: make([]byte, MinAuthenticatorDataSize)}
	placeholder.AuthenticatorData[sha256.Size] = FlagUserPresent | FlagUserVerified
	if key.IsPasskey() {
		placeholder.ClientDataJSON = []byte("{}")
	}
	return placeholder
}

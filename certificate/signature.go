package certificate

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// PublicKey is an Ed25519 public key. Its text form is hexadecimal.
type PublicKey [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

var (
	// ZIP-215 is the one rule set under which batch and single verification
	// agree on every input.
	zip215 = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

	expandedKeys = cache.NewVerifier(new(keyCache[voi.ExpandedPublicKey]))
)

// PublicKeyOf returns the public half of key.
func PublicKeyOf(key ed25519.PrivateKey) PublicKey { return PublicKey(key[ed25519.SeedSize:]) }

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return (*Hash)(k).UnmarshalText(text) }

// Validate refuses a key that must not be registered: one that is not the
// canonical encoding of a curve point, or one of small order, for which anyone
// can sign.
func (k PublicKey) Validate() error {
	compressed := curve.CompressedEdwardsY(k)
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY(&compressed); err != nil || !compressed.IsCanonicalVartime() {
		return fmt.Errorf("public key %s is not a canonical Ed25519 point", k)
	}
	if point.IsSmallOrder() {
		return fmt.Errorf("public key %s has small order", k)
	}
	return nil
}

// VerifySignature checks one signature under the ZIP-215 rules.
func VerifySignature(key PublicKey, message []byte, signature Signature) bool {
	return expandedKeys.VerifyWithOptions(key[:], message, signature[:], zip215)
}

// SignatureCheck is one signature to verify.
type SignatureCheck struct {
	Key       PublicKey
	Message   []byte
	Signature Signature
}

// VerifyFunc reports for each check whether its signature is valid.
type VerifyFunc func(checks []SignatureCheck) []bool

package certificate

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"sync"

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

	expandedKeys = cache.NewVerifier(&keyCache{keys: map[curve.CompressedEdwardsY]*voi.ExpandedPublicKey{}})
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

var batchPool = sync.Pool{New: func() any { return voi.NewBatchVerifier() }}

// VerifyBatch is the VerifyFunc for the ZIP-215 rules. It gives the results of
// VerifySignature at about half the cost.
func VerifyBatch(checks []SignatureCheck) []bool {
	if len(checks) == 1 {
		return []bool{VerifySignature(checks[0].Key, checks[0].Message, checks[0].Signature)}
	}
	batch := newBatch(checks)
	_, results := batch.Verify(nil)
	batchPool.Put(batch.Reset())
	return results
}

// VerifyAll reports whether checks is not empty and every signature is valid. Unlike VerifyBatch,
// it does not search for the invalid ones, so a failure takes no longer than a success.
func VerifyAll(checks []SignatureCheck) bool {
	batch := newBatch(checks)
	isValid := batch.VerifyBatchOnly(nil)
	batchPool.Put(batch.Reset())
	return isValid
}

func newBatch(checks []SignatureCheck) *voi.BatchVerifier {
	batch, _ := batchPool.Get().(*voi.BatchVerifier)
	for i := range checks {
		expandedKeys.AddWithOptions(batch, checks[i].Key[:], checks[i].Message, checks[i].Signature[:], zip215)
	}
	return batch
}

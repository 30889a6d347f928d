package signer

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync/atomic"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Keyring holds every generation of a member's signing key. It is safe for
// concurrent use. Outside this package it signs only checkpoints, declarations, cuts and manifests.
type Keyring struct {
	councilID certificate.Hash
	self      certificate.MemberID
	keys      atomic.Pointer[[]ed25519.PrivateKey]
}

// NewKeyring returns the keyring of member self.
func NewKeyring(councilID certificate.Hash, self certificate.MemberID, keys []ed25519.PrivateKey) *Keyring {
	keyring := &Keyring{councilID: councilID, self: self}
	keyring.SetKeys(keys)
	return keyring
}

// SetKeys replaces the keys, for a rotation without a restart.
func (k *Keyring) SetKeys(keys []ed25519.PrivateKey) { k.keys.Store(&keys) }

// Has reports whether the keyring holds the private half of key.
func (k *Keyring) Has(key certificate.PublicKey) bool { return k.find(key) != nil }

// SignCheckpoint cosigns the log of a committed header with key. The result is
// a pure function of the header, so it needs no WAL record.
func (k *Keyring) SignCheckpoint(key certificate.PublicKey, header *certificate.Header) (*certificate.SignedStatement, error) {
	return k.sign(key, certificate.CheckpointStatement(header))
}

// SignDeclaration signs a statement of certificate.KindReadiness or a later kind. Those
// conflict with no other statement, and so need no WAL record.
func (k *Keyring) SignDeclaration(key certificate.PublicKey, statement certificate.Statement) (*certificate.SignedStatement, error) {
	if statement.Kind < certificate.KindReadiness {
		return nil, fmt.Errorf("%w: a %s statement is not a declaration", ErrRuleViolation, statement.Kind)
	}
	return k.sign(key, statement)
}

// SignOrdering signs the hash of a manifest, and reports false if the keyring lacks key.
// Safety does not rest on it and it is no evidence, so it needs no WAL record.
func (k *Keyring) SignOrdering(key certificate.PublicKey, hash certificate.Hash) (certificate.Signature, bool) {
	privateKey := k.find(key)
	if privateKey == nil {
		return certificate.Signature{}, false
	}
	return certificate.Signature(voi.Sign(voi.PrivateKey(privateKey), wire.GetOrderingBytes(k.councilID, hash))), true
}

func (k *Keyring) find(key certificate.PublicKey) ed25519.PrivateKey {
	for _, privateKey := range *k.keys.Load() {
		if certificate.PublicKeyOf(privateKey) == key {
			return privateKey
		}
	}
	return nil
}

func (k *Keyring) findSigningKey(statement *certificate.SignedStatement, verify certificate.VerifyFunc) (certificate.PublicKey, bool) {
	var checks []certificate.SignatureCheck
	for _, privateKey := range *k.keys.Load() {
		checks = append(checks, statement.SignatureCheck(k.councilID, certificate.PublicKeyOf(privateKey)))
	}
	if index := slices.Index(verify(checks), true); index >= 0 {
		return checks[index].Key, true
	}
	return certificate.PublicKey{}, false
}

func (k *Keyring) sign(key certificate.PublicKey, statement certificate.Statement) (*certificate.SignedStatement, error) {
	privateKey := k.find(key)
	if privateKey == nil {
		return nil, fmt.Errorf("member %d does not hold the signing key %s", k.self, key)
	}
	signature := voi.Sign(voi.PrivateKey(privateKey), statement.SigningBytes(k.councilID))
	return &certificate.SignedStatement{Statement: statement, Signer: k.self, Signature: certificate.Signature(signature)}, nil
}

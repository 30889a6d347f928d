package certificate

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/big"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/ssh"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// KeyAlgorithm is the signature scheme of a principal's key.
type KeyAlgorithm uint8

// The signature schemes. A P-256 signature is the 32-byte big-endian r and s
// over the SHA-256 hash of the message. FIDO keys and passkeys need Rules5.
const (
	AlgorithmEd25519 KeyAlgorithm = iota + 1
	AlgorithmP256
	AlgorithmFIDOEd25519
	AlgorithmFIDOP256
	AlgorithmPasskeyEd25519
	AlgorithmPasskeyP256
)

const (
	keyIDDomain = "bulwark/key-id/v1\x00"
	p256KeySize = 65 // an uncompressed SEC 1 point
	// maxEncodedKeySize applies to a valid key.
	maxEncodedKeySize = 2 + p256KeySize + 1 + maxScopeSize
)

// KeyID selects one of a principal's keys. It is not a secure fingerprint.
type KeyID uint32

// PrincipalKey is a principal's public key. It is comparable.
type PrincipalKey struct {
	algorithm KeyAlgorithm
	point     string
	// scope is the application of a FIDO key or the origin of a passkey.
	scope string
}

// NewPrincipalKey validates an ed25519.PublicKey, a P-256 *ecdsa.PublicKey or a PrincipalKey.
func NewPrincipalKey(publicKey crypto.PublicKey) (PrincipalKey, error) {
	key, err := convertPublicKey(publicKey)
	if err != nil {
		return key, err
	}
	return key, key.Validate()
}

func convertPublicKey(publicKey crypto.PublicKey) (PrincipalKey, error) {
	switch publicKey := publicKey.(type) {
	case PrincipalKey:
		return publicKey, nil
	case ed25519.PublicKey:
		return PrincipalKey{algorithm: AlgorithmEd25519, point: string(publicKey)}, nil
	case *ecdsa.PublicKey:
		point, err := publicKey.Bytes()
		if err != nil {
			return PrincipalKey{}, fmt.Errorf("encode ECDSA public key: %w", err)
		}
		return PrincipalKey{algorithm: AlgorithmP256, point: string(point)}, nil
	}
	return PrincipalKey{}, fmt.Errorf("unsupported public key type %T, expected Ed25519 or ECDSA P-256", publicKey)
}

// Validate refuses a key that must not be registered.
func (k PrincipalKey) Validate() error {
	if !k.isWellFormed() {
		return fmt.Errorf("public key of %d bytes is neither Ed25519 nor ECDSA P-256", len(k.point))
	}
	if err := k.validateScope(); err != nil {
		return err
	}
	if key, _ := k.Ed25519(); k.isOnEd25519() {
		return key.Validate()
	}
	if _, err := k.parseP256(); err != nil {
		return fmt.Errorf("invalid ECDSA P-256 public key: %w", err)
	}
	return nil
}

func (k PrincipalKey) isWellFormed() bool {
	if k.isOnEd25519() {
		return len(k.point) == ed25519.PublicKeySize
	}
	return (k.algorithm == AlgorithmP256 || k.algorithm == AlgorithmFIDOP256 || k.algorithm == AlgorithmPasskeyP256) && len(k.point) == p256KeySize
}

func (k PrincipalKey) isOnEd25519() bool {
	return k.algorithm == AlgorithmEd25519 || k.algorithm == AlgorithmFIDOEd25519 || k.algorithm == AlgorithmPasskeyEd25519
}

func (k PrincipalKey) parseP256() (*ecdsa.PublicKey, error) {
	return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), []byte(k.point))
}

// Algorithm returns the key's signature scheme.
func (k PrincipalKey) Algorithm() KeyAlgorithm { return k.algorithm }

// Ed25519 returns the key in the form that VerifyBatch takes, if its algorithm is AlgorithmEd25519.
func (k PrincipalKey) Ed25519() (key PublicKey, ok bool) {
	copy(key[:], k.point)
	return key, k.algorithm == AlgorithmEd25519
}

// ID returns the value of Request.KeyID for this key.
func (k PrincipalKey) ID() KeyID {
	hash := hashWithDomain(keyIDDomain, append(append([]byte{byte(k.algorithm)}, k.point...), k.scope...))
	return KeyID(binary.BigEndian.Uint32(hash[:]))
}

// Verify checks a signature of message. It is false if k.NeedsAssertion().
func (k PrincipalKey) Verify(message []byte, signature Signature) bool {
	return !k.NeedsAssertion() && k.verifyBytes(message, signature)
}

func (k PrincipalKey) verifyBytes(message []byte, signature Signature) bool {
	if key, _ := k.Ed25519(); k.isOnEd25519() {
		return VerifySignature(key, message, signature)
	}
	key, err := k.parseP256()
	hash := sha256.Sum256(message)
	return err == nil && ecdsa.Verify(key, hash[:], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:]))
}

func (k PrincipalKey) convertToSSH() (ssh.PublicKey, error) {
	if k.NeedsAssertion() {
		return k.convertFIDOToSSH()
	}
	if k.algorithm == AlgorithmEd25519 {
		return ssh.NewPublicKey(ed25519.PublicKey(k.point))
	}
	key, err := k.parseP256()
	if err != nil {
		return nil, err
	}
	return ssh.NewPublicKey(key)
}

// String returns the key in authorized_keys format, without a comment. A passkey has its type, its point in base64 and its origin.
func (k PrincipalKey) String() string {
	if k.IsPasskey() {
		return k.formatPasskey()
	}
	key, err := k.convertToSSH()
	if err != nil {
		return fmt.Sprintf("invalid key %x", k.point)
	}
	return strings.TrimSpace(string(ssh.MarshalAuthorizedKey(key)))
}

// Fingerprint returns the SHA-256 fingerprint that ssh-keygen -l prints, or for a passkey that of its canonical encoding.
func (k PrincipalKey) Fingerprint() string {
	if k.IsPasskey() {
		return k.getPasskeyFingerprint()
	}
	key, err := k.convertToSSH()
	if err != nil {
		return k.String()
	}
	return ssh.FingerprintSHA256(key)
}

// MarshalText implements encoding.TextMarshaler.
func (k PrincipalKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// Write adds the canonical encoding of k.
func (k *PrincipalKey) Write(builder *cryptobyte.Builder) {
	builder.AddUint8(uint8(k.algorithm))
	codec.AddString8(builder, k.point)
	if k.NeedsAssertion() {
		codec.AddString8(builder, k.scope)
	}
}

// Read is the inverse of Write. It does not call Validate.
func (k *PrincipalKey) Read(input *cryptobyte.String) bool {
	return codec.ReadByte(input, &k.algorithm) && codec.ReadString8(input, &k.point) && k.isWellFormed() &&
		(!k.NeedsAssertion() || codec.ReadString8(input, &k.scope))
}

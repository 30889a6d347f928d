// Package keys loads the keys with which principals sign requests: Ed25519 and
// ECDSA P-256 keys in OpenSSH files, with or without a passphrase, or held by
// ssh-agent, which covers smart cards and FIDO keys.
package keys

import (
	"context"
	"crypto"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"math/big"

	"golang.org/x/crypto/ssh"

	"github.com/bulwark-council/bulwark/certificate"
)

// SignatureSize is the size in bytes of a signature of either key type.
const SignatureSize = 64

// Signer signs messages with one private key. It is safe for concurrent use.
type Signer struct {
	signer    ssh.Signer
	publicKey crypto.PublicKey
	comment   string
	cancel    context.CancelFunc // ends the calls to ssh-agent, or nil
}

// NewSigner returns a Signer for an in-memory Ed25519 or ECDSA P-256 key.
func NewSigner(privateKey crypto.Signer) (*Signer, error) {
	signer, err := ssh.NewSignerFromSigner(privateKey)
	if err != nil {
		return nil, fmt.Errorf("convert %T to an SSH signer: %w", privateKey, err)
	}
	return newSigner(signer, "")
}

func newSigner(signer ssh.Signer, comment string) (*Signer, error) {
	publicKey, err := convertPublicKey(signer.PublicKey())
	if err != nil {
		return nil, err
	}
	return &Signer{signer: signer, publicKey: publicKey, comment: comment}, nil
}

// Public returns an ed25519.PublicKey, a P-256 *ecdsa.PublicKey or, for a FIDO key, a certificate.PrincipalKey.
func (s *Signer) Public() crypto.PublicKey { return s.publicKey }

// Comment returns the comment stored with the key, or "" if there is none.
func (s *Signer) Comment() string { return s.comment }

// Fingerprint returns the SHA-256 fingerprint that ssh-keygen -l prints.
func (s *Signer) Fingerprint() string { return ssh.FingerprintSHA256(s.signer.PublicKey()) }

// Sign returns the Ed25519 signature of message or, for a P-256 key, the
// big-endian r and s of the ECDSA signature of its SHA-256 hash, with s in the
// lower half of its range. It fails for a FIDO key, which needs SignWithAssertion.
func (s *Signer) Sign(message []byte) ([SignatureSize]byte, error) {
	if isFIDOKey(s.signer.PublicKey()) {
		return [SignatureSize]byte{}, fmt.Errorf("FIDO key %s signs only through SignWithAssertion", s.Fingerprint())
	}
	signature, _, err := s.SignWithAssertion(message)
	return signature, err
}

// SignWithAssertion implements certificate.AssertionSigner.
func (s *Signer) SignWithAssertion(message []byte) (signature [SignatureSize]byte, assertion *certificate.Assertion, err error) {
	sshSignature, err := s.signer.Sign(rand.Reader, message)
	if err != nil {
		return signature, nil, fmt.Errorf("sign with key %s: %w", s.Fingerprint(), err)
	}
	signature, err = s.convertSignature(sshSignature)
	if key, isFIDO := s.publicKey.(certificate.PrincipalKey); isFIDO && err == nil {
		assertion = newFIDOAssertion(key, sshSignature)
		err = key.VerifyWithAssertion(message, signature, assertion)
	}
	return signature, assertion, err
}

func (s *Signer) convertSignature(signature *ssh.Signature) ([SignatureSize]byte, error) {
	if keyType := s.signer.PublicKey().Type(); keyType == ssh.KeyAlgoECDSA256 || keyType == ssh.KeyAlgoSKECDSA256 {
		return convertECDSASignature(signature.Blob)
	}
	if len(signature.Blob) != SignatureSize {
		return [SignatureSize]byte{}, fmt.Errorf("signature from key %s has %d bytes, expected %d", s.Fingerprint(), len(signature.Blob), SignatureSize)
	}
	return [SignatureSize]byte(signature.Blob), nil
}

// InterruptSignatures ends the calls to ssh-agent that are in progress. Unlike Close, it leaves the key usable.
func (s *Signer) InterruptSignatures() {
	if remote, isRemote := s.signer.(*agentSigner); isRemote {
		remote.interruptCalls()
	}
}

// Close ends the calls to ssh-agent, if the key is there.
func (s *Signer) Close() error {
	if s.cancel != nil {
		s.cancel()
	}
	return nil
}

// convertECDSASignature converts the two mpints of RFC 5656, section 3.1.2, to
// fixed-width, low-s form.
func convertECDSASignature(blob []byte) (signature [SignatureSize]byte, err error) {
	var scalars struct{ R, S *big.Int }
	if err := ssh.Unmarshal(blob, &scalars); err != nil {
		return signature, fmt.Errorf("parse ECDSA signature: %w", err)
	}
	order := elliptic.P256().Params().N
	for _, scalar := range []*big.Int{scalars.R, scalars.S} {
		if scalar.Sign() <= 0 || scalar.Cmp(order) >= 0 {
			return signature, fmt.Errorf("ECDSA signature scalar %x is outside the P-256 group order", scalar)
		}
	}
	if negated := new(big.Int).Sub(order, scalars.S); negated.Cmp(scalars.S) < 0 {
		scalars.S = negated
	}
	scalars.R.FillBytes(signature[:SignatureSize/2])
	scalars.S.FillBytes(signature[SignatureSize/2:])
	return signature, nil
}

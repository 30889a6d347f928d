package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base32"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"sync/atomic"
	"time"
)

// ErrKeyMismatch reports that the other side presented a key that is not pinned.
var ErrKeyMismatch = errors.New("TLS key is not the pinned key")

const serverNameSuffix = ".bulwark.invalid"

var serverNameEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// ServerName returns the TLS server name that selects key from a Keyring.
func ServerName(key [ed25519.PublicKeySize]byte) string {
	return serverNameEncoding.EncodeToString(key[:]) + serverNameSuffix
}

// NewCertificate returns a self-signed certificate for key. Only its public
// key has a meaning: it has no expiry date (RFC 5280, section 4.1.2.5).
func NewCertificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	if len(key) != ed25519.PrivateKeySize {
		return tls.Certificate{}, fmt.Errorf("private key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: "bulwark"},
		DNSNames:     []string{ServerName(getPublicKey(key))},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create self-signed certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
}

func getPublicKey(key ed25519.PrivateKey) [ed25519.PublicKeySize]byte {
	return [ed25519.PublicKeySize]byte(key[ed25519.SeedSize:])
}

// GetPeerKey returns the Ed25519 key of the certificate that the other side presented.
func GetPeerKey(state tls.ConnectionState) ([ed25519.PublicKeySize]byte, error) {
	if len(state.PeerCertificates) == 0 {
		return [ed25519.PublicKeySize]byte{}, fmt.Errorf("%w: no certificate was presented", ErrKeyMismatch)
	}
	leaf := state.PeerCertificates[0]
	key, ok := leaf.PublicKey.(ed25519.PublicKey)
	if !ok || len(key) != ed25519.PublicKeySize {
		return [ed25519.PublicKeySize]byte{}, fmt.Errorf("%w: algorithm is %v, expected Ed25519", ErrKeyMismatch, leaf.PublicKeyAlgorithm)
	}
	return [ed25519.PublicKeySize]byte(key), nil
}

// NewClientConfig returns a configuration that accepts only a server that holds the expected key.
func NewClientConfig(expected [ed25519.PublicKeySize]byte) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		ServerName:         ServerName(expected),
		InsecureSkipVerify: true, // VerifyConnection replaces chain verification with the pin.
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := GetPeerKey(state)
			if err == nil && key != expected {
				err = fmt.Errorf("%w: got %x, expected %x", ErrKeyMismatch, key, expected)
			}
			return err
		},
	}
}

// A Keyring holds the certificates of a member's transport keys. It is safe for concurrent use.
type Keyring struct {
	certificates atomic.Pointer[map[string]*tls.Certificate] // by server name
}

// NewKeyring returns a keyring that holds keys.
func NewKeyring(keys []ed25519.PrivateKey) (*Keyring, error) {
	keyring := new(Keyring)
	if err := keyring.SetKeys(keys); err != nil {
		return nil, err
	}
	return keyring, nil
}

// ListCertificates returns the certificate of each key, in any order.
func (k *Keyring) ListCertificates() (certificates []*tls.Certificate) {
	for _, certificate := range *k.certificates.Load() {
		certificates = append(certificates, certificate)
	}
	return certificates
}

// SetKeys replaces the keys for later handshakes. On error the keyring is unchanged.
func (k *Keyring) SetKeys(keys []ed25519.PrivateKey) error {
	certificates := make(map[string]*tls.Certificate, len(keys))
	for index, key := range keys {
		certificate, err := NewCertificate(key)
		if err != nil {
			return fmt.Errorf("transport key %d: %w", index, err)
		}
		certificates[ServerName(getPublicKey(key))] = &certificate
	}
	k.certificates.Store(&certificates)
	return nil
}

// FindCertificate returns the certificate of key, if the keyring holds its private key.
func (k *Keyring) FindCertificate(key [ed25519.PublicKeySize]byte) (*tls.Certificate, bool) {
	certificate, ok := (*k.certificates.Load())[ServerName(key)]
	return certificate, ok
}

// NewServerConfig returns a configuration that presents the key that the
// client names, or else the one that getDefaultKey returns. A keyring without that key presents another,
// so that a replaced member can still tell callers about its replacement.
func (k *Keyring) NewServerConfig(getDefaultKey func() [ed25519.PublicKeySize]byte) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if certificate, ok := (*k.certificates.Load())[strings.ToLower(hello.ServerName)]; ok {
				return certificate, nil
			}
			if certificate, ok := k.FindCertificate(getDefaultKey()); ok {
				return certificate, nil
			}
			for _, certificate := range *k.certificates.Load() {
				return certificate, nil
			}
			return nil, errors.New("keyring has no transport key")
		},
	}
}

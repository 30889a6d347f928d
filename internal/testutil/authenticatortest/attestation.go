package authenticatortest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/crypto/ssh"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Maker attests FIDO keys, with a root and an attestation certificate that has expired.
type Maker struct {
	RootPEM []byte
	// IsU2F selects the format fido-u2f, which needs a P-256 key. OmitsHash passes the challenge unhashed, as OpenSSH 8.4 to 8.6 do.
	IsU2F, OmitsHash bool

	attestationKey         *ecdsa.PrivateKey
	attestationCertificate []byte
}

// NewMaker returns a maker with new keys, whose root has commonName.
func NewMaker(commonName string) *Maker {
	rootKey, attestationKey := require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	issuedAt := time.Unix(1e9, 0)
	root := &x509.Certificate{Subject: pkix.Name{CommonName: commonName}, NotBefore: issuedAt, NotAfter: issuedAt.AddDate(1, 0, 0), IsCA: true, BasicConstraintsValid: true}
	leaf := &x509.Certificate{Subject: pkix.Name{CommonName: "Authenticator Attestation"}, NotBefore: root.NotBefore, NotAfter: root.NotAfter}
	return &Maker{
		RootPEM:        pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: require.Value(x509.CreateCertificate(rand.Reader, root, root, rootKey.Public(), rootKey))}),
		attestationKey: attestationKey, attestationCertificate: require.Value(x509.CreateCertificate(rand.Reader, leaf, root, attestationKey.Public(), rootKey)),
	}
}

// Attest returns the file that ssh-keygen -O write-attestation writes for the OpenSSH FIDO key authorizedKey, whose application is "ssh:".
func (m *Maker) Attest(authorizedKey string, challenge []byte) []byte {
	sshKey, _, _, _, err := ssh.ParseAuthorizedKey([]byte(authorizedKey))
	cryptoKey, _ := require.Value(sshKey, err).(ssh.CryptoPublicKey)
	var coseKey map[int]any
	var point []byte
	switch publicKey := cryptoKey.CryptoPublicKey().(type) {
	case ed25519.PublicKey:
		coseKey = map[int]any{1: 1, 3: -8, -1: 6, -2: []byte(publicKey)}
	case *ecdsa.PublicKey:
		point = require.Value(publicKey.Bytes())
		coseKey = map[int]any{1: 2, 3: -7, -1: 1, -2: point[1:33], -3: point[33:]}
	}
	applicationHash, challengeHash := sha256.Sum256([]byte("ssh:")), sha256.Sum256(challenge)
	flagsAndCounter, modelID, credentialID := []byte{0x45, 0, 0, 0, 0}, make([]byte, 16), []byte{0, 2, 'i', 'd'}
	authenticatorData := slices.Concat(applicationHash[:], flagsAndCounter, modelID, credentialID, require.Value(cbor.Marshal(coseKey)))
	clientDataHash := challengeHash[:]
	if m.OmitsHash {
		clientDataHash = challenge
	}
	message := slices.Concat(authenticatorData, clientDataHash)
	if m.IsU2F {
		message = slices.Concat([]byte{0}, applicationHash[:], clientDataHash, credentialID[2:], point)
	}
	signature := require.Value(crypto.SignMessage(m.attestationKey, rand.Reader, message, crypto.SHA256))
	return ssh.Marshal(struct {
		Magic                                     string
		Certificate, Signature, AuthenticatorData []byte
		Flags                                     uint32
		Reserved                                  string
	}{Magic: "ssh-sk-attest-v01", Certificate: m.attestationCertificate, Signature: signature, AuthenticatorData: require.Value(cbor.Marshal(authenticatorData))})
}

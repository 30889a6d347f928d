package keys

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/ssh"

	"github.com/bulwark-council/bulwark/certificate"
)

const attestationMagic = "ssh-sk-attest-v01"

// Any principal can log an attestation, so these bound the work of its verification.
const (
	maxAttestationRSABits = 4096
	maxAuthorityCount     = 5
)

// Attestation proves that an authenticator of one maker has created a FIDO key. Members never verify one, since
// the result of an X.509 check can change with the program's version. The proposer and each reviewer do.
type Attestation struct {
	// Statement is the file that ssh-keygen writes with -O write-attestation, and Challenge the one that it reads with -O challenge.
	Statement, Challenge []byte
	// Authorities holds the maker's root certificate and any intermediate ones, each in DER.
	Authorities []byte
}

// NewAttestation takes the authorities in PEM, and keeps only those that the statement needs. It fails unless the result proves key.
func NewAttestation(key certificate.PrincipalKey, statement, challenge, authoritiesPEM []byte) (*Attestation, error) {
	attestation := &Attestation{Statement: statement, Challenge: challenge}
	for block, rest := pem.Decode(authoritiesPEM); block != nil; block, rest = pem.Decode(rest) {
		attestation.Authorities = append(attestation.Authorities, block.Bytes...)
	}
	chain, err := attestation.verifyChain(key)
	if err != nil {
		return nil, err
	}
	attestation.Authorities = nil
	if err := checkAuthorities(chain[min(1, len(chain)-1):]); err != nil {
		return nil, err
	}
	for _, authority := range chain[min(1, len(chain)-1):] {
		attestation.Authorities = append(attestation.Authorities, authority.Raw...)
	}
	return attestation, nil
}

// Encode returns the value of certificate.Change.Attestation.
func (a *Attestation) Encode() []byte { return ssh.Marshal(a) }

// VerifyAttestation checks that encoded, the result of Attestation.Encode, proves key. It returns the root certificate,
// which is the proposer's choice: the caller must compare it with the one that the maker publishes.
func VerifyAttestation(key certificate.PrincipalKey, encoded []byte) (root *x509.Certificate, err error) {
	var attestation Attestation
	if ssh.Unmarshal(encoded, &attestation) != nil {
		return nil, errors.New("the attestation is missing or malformed")
	}
	authorities, _ := x509.ParseCertificates(attestation.Authorities) // verifyChain reports the error
	if err := checkAuthorities(authorities); err != nil {
		return nil, err
	}
	chain, err := attestation.verifyChain(key)
	if err != nil {
		return nil, err
	}
	return chain[len(chain)-1], nil
}

func checkAuthorities(authorities []*x509.Certificate) error {
	if len(authorities) > maxAuthorityCount {
		return fmt.Errorf("the maker's chain has %d certificates, expected at most %d", len(authorities), maxAuthorityCount)
	}
	for _, authority := range authorities {
		if err := checkKeySize(authority); err != nil {
			return err
		}
	}
	return nil
}

func checkKeySize(parsed *x509.Certificate) error {
	if key, isRSA := parsed.PublicKey.(*rsa.PublicKey); isRSA && key.N.BitLen() > maxAttestationRSABits {
		return fmt.Errorf("the certificate of %.200q has an RSA key of %d bits, expected at most %d", parsed.Subject, key.N.BitLen(), maxAttestationRSABits)
	}
	return nil
}

// verifyChain checks the statement, which is in the packed or the fido-u2f format of WebAuthn, and returns the chain from its certificate to a root.
func (a *Attestation) verifyChain(key certificate.PrincipalKey) ([]*x509.Certificate, error) {
	var statement struct {
		Magic                                     string
		Certificate, Signature, AuthenticatorData []byte
		Reserved                                  []byte `ssh:"rest"`
	}
	if ssh.Unmarshal(a.Statement, &statement) != nil || statement.Magic != attestationMagic {
		return nil, fmt.Errorf("the attestation is not in the format %s of ssh-keygen -O write-attestation", attestationMagic)
	}
	leaf, err := x509.ParseCertificate(statement.Certificate)
	if err != nil {
		return nil, fmt.Errorf("the authenticator has given no attestation certificate that can be parsed: %w", err)
	}
	if err := checkKeySize(leaf); err != nil {
		return nil, err
	}
	var authenticatorData []byte
	if err := cbor.Unmarshal(statement.AuthenticatorData, &authenticatorData); err != nil {
		return nil, fmt.Errorf("parse the attestation's authenticator data: %w", err)
	}
	attested, err := parseAttestedKey(authenticatorData, key.RelyingPartyID())
	if err != nil || attested.key != key {
		return nil, errors.Join(fmt.Errorf("the attestation is not that of key %s", key.Fingerprint()), err)
	}
	algorithm := map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA, x509.Ed25519: x509.PureEd25519}
	for _, message := range a.listSignedMessages(authenticatorData, attested) {
		err = leaf.CheckSignature(algorithm[leaf.PublicKeyAlgorithm], message, statement.Signature)
		if err == nil {
			return a.findChain(leaf)
		}
	}
	return nil, fmt.Errorf("the attestation's signature does not verify with this challenge: %w", err)
}

// listSignedMessages returns what the authenticator may have signed, since ssh-keygen records neither the format nor its own version.
// Each message covers the application and the key.
func (a *Attestation) listSignedMessages(authenticatorData []byte, attested attestedKey) (messages [][]byte) {
	challengeHash := sha256.Sum256(a.Challenge)
	clientDataHashes := [][]byte{challengeHash[:]}
	if len(a.Challenge) == sha256.Size { // OpenSSH 8.4 to 8.6 pass the challenge itself as the hash
		clientDataHashes = append(clientDataHashes, a.Challenge)
	}
	for _, clientDataHash := range clientDataHashes {
		messages = append(messages, slices.Concat(authenticatorData, clientDataHash))
		if attested.point != nil { // the format fido-u2f
			messages = append(messages, slices.Concat([]byte{0}, authenticatorData[:sha256.Size], clientDataHash, attested.credentialID, attested.point))
		}
	}
	return messages
}

func (a *Attestation) findChain(leaf *x509.Certificate) ([]*x509.Certificate, error) {
	authorities, err := x509.ParseCertificates(a.Authorities)
	if err != nil {
		return nil, fmt.Errorf("parse the maker's certificates: %w", err)
	}
	// An authenticator keeps its certificate for life, and a logged proof must not lapse, so the current time does not count.
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(), CurrentTime: leaf.NotBefore, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, authority := range authorities {
		if bytes.Equal(authority.RawSubject, authority.RawIssuer) {
			options.Roots.AddCert(authority)
		} else {
			options.Intermediates.AddCert(authority)
		}
	}
	chains, err := leaf.Verify(options)
	if err != nil {
		return nil, fmt.Errorf("the attestation certificate, issued by %.200q, has no chain to the maker's root: %w", leaf.Issuer, err)
	}
	return chains[0], nil
}

type attestedKey struct {
	key          certificate.PrincipalKey
	credentialID []byte
	// point is the uncompressed point of a P-256 key, and otherwise nil.
	point []byte
}

// parseAttestedKey returns the FIDO key that authenticatorData has created for application.
func parseAttestedKey(authenticatorData []byte, application string) (attested attestedKey, err error) {
	const flagAttestedCredential, counterSize, modelIDSize = 1 << 6, 4, 16
	applicationHash := sha256.Sum256([]byte(application))
	rest, isForApplication := bytes.CutPrefix(authenticatorData, applicationHash[:])
	input := cryptobyte.String(rest)
	var flags uint8
	var credentialID cryptobyte.String
	if !isForApplication || !input.ReadUint8(&flags) || flags&flagAttestedCredential == 0 || !input.Skip(counterSize+modelIDSize) || !input.ReadUint16LengthPrefixed(&credentialID) {
		return attested, fmt.Errorf("its authenticator data has no key for the application %q", application)
	}
	var coseKey struct {
		X []byte `cbor:"-2,keyasint"`
		Y []byte `cbor:"-3,keyasint"`
	}
	if _, err := cbor.UnmarshalFirst(input, &coseKey); err != nil {
		return attested, fmt.Errorf("parse its key: %w", err)
	}
	var publicKey crypto.PublicKey = ed25519.PublicKey(coseKey.X)
	if coseKey.Y != nil {
		const uncompressedPrefix = 4
		attested.point = slices.Concat([]byte{uncompressedPrefix}, coseKey.X, coseKey.Y)
		parsed, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), attested.point)
		if err != nil {
			return attested, fmt.Errorf("parse its key: %w", err)
		}
		publicKey = parsed
	}
	attested.credentialID = credentialID
	attested.key, err = certificate.NewFIDOKey(publicKey, application)
	return attested, err
}

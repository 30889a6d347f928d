package certificate

import (
	"crypto"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/crypto/ssh"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// PasskeyTypePrefix starts the text form of a passkey.
const PasskeyTypePrefix = "passkey-"

const maxScopeSize = 128

var (
	passkeyTypes = map[KeyAlgorithm]string{AlgorithmPasskeyEd25519: PasskeyTypePrefix + "ed25519", AlgorithmPasskeyP256: PasskeyTypePrefix + "p256"}

	// An origin has one spelling, which is the browser's, and needs no escape in JSON. WebAuthn accepts no IP address.
	originPattern      = regexp.MustCompile(`^(https?)://((?:[a-z0-9][a-z0-9-]*\.)*[a-z][a-z0-9-]*)(:[1-9][0-9]{0,4})?$`)
	applicationPattern = regexp.MustCompile(`^ssh:[!-~]*$`)
)

// NewFIDOKey validates the key of an OpenSSH security key: an ed25519.PublicKey or a
// P-256 *ecdsa.PublicKey, with its application, which is "ssh:" by default.
func NewFIDOKey(publicKey crypto.PublicKey, application string) (PrincipalKey, error) {
	return newAuthenticatorKey(publicKey, application, AlgorithmFIDOEd25519, AlgorithmFIDOP256)
}

// NewPasskey validates a WebAuthn credential that signs only on pages of origin, whose host is its relying party's ID.
// publicKey is an ed25519.PublicKey or a P-256 *ecdsa.PublicKey.
func NewPasskey(publicKey crypto.PublicKey, origin string) (PrincipalKey, error) {
	return newAuthenticatorKey(publicKey, origin, AlgorithmPasskeyEd25519, AlgorithmPasskeyP256)
}

func newAuthenticatorKey(publicKey crypto.PublicKey, scope string, ed25519Algorithm, p256Algorithm KeyAlgorithm) (PrincipalKey, error) {
	plain, err := convertPublicKey(publicKey)
	if err != nil {
		return PrincipalKey{}, err
	}
	key := PrincipalKey{algorithm: p256Algorithm, point: plain.point, scope: scope}
	if plain.isOnEd25519() {
		key.algorithm = ed25519Algorithm
	}
	return key, key.Validate()
}

// ParsePasskey is the inverse of String for a passkey. It returns the text after the key as its comment.
func ParsePasskey(text string) (key PrincipalKey, comment string, err error) {
	if fields := strings.Fields(text); len(fields) >= 3 {
		point, decodeErr := base64.StdEncoding.Strict().DecodeString(fields[1])
		for algorithm, name := range passkeyTypes {
			if name == fields[0] && decodeErr == nil {
				key = PrincipalKey{algorithm: algorithm, point: string(point), scope: fields[2]}
				return key, strings.Join(fields[3:], " "), key.Validate()
			}
		}
	}
	return key, "", fmt.Errorf("%.40q is not a passkey of the form %q", text, "passkey-p256 BASE64 https://HOST")
}

// ValidateOrigin checks the origin of a portal: https, or http on localhost, with a host name in lower case and without a path.
func ValidateOrigin(origin string) error {
	match := originPattern.FindStringSubmatch(origin)
	if match == nil || len(origin) > maxScopeSize {
		return fmt.Errorf("origin %.140q must have the form https://HOST or https://HOST:PORT, with a host name in lower case and at most %d bytes", origin, maxScopeSize)
	}
	scheme, host, port := match[1], match[2], match[3]
	if scheme == "http" && host != "localhost" && !strings.HasSuffix(host, ".localhost") {
		return fmt.Errorf("origin %q must use https, unless its host is localhost", origin)
	}
	if scheme == "https" && port == ":443" || scheme == "http" && port == ":80" {
		return fmt.Errorf("origin %q must omit the default port, as a browser does", origin)
	}
	return nil
}

func (k PrincipalKey) validateScope() error {
	switch {
	case k.IsPasskey():
		return ValidateOrigin(k.scope)
	case k.NeedsAssertion() && (len(k.scope) > maxScopeSize || !applicationPattern.MatchString(k.scope)):
		return fmt.Errorf("the application %.140q of a FIDO key must start with \"ssh:\", and be at most %d printable ASCII characters", k.scope, maxScopeSize)
	}
	return nil
}

// NeedsAssertion reports whether k is a FIDO key or a passkey, whose signatures have an Assertion.
func (k PrincipalKey) NeedsAssertion() bool { return k.algorithm >= AlgorithmFIDOEd25519 }

// IsPasskey reports whether k signs through a browser.
func (k PrincipalKey) IsPasskey() bool { return k.algorithm >= AlgorithmPasskeyEd25519 }

// Origin returns the origin of a passkey, and otherwise "".
func (k PrincipalKey) Origin() string {
	if !k.IsPasskey() {
		return ""
	}
	return k.scope
}

// RelyingPartyID returns the host of a passkey's origin, which identifies its portal, or the application of a FIDO key.
func (k PrincipalKey) RelyingPartyID() string {
	if !k.IsPasskey() {
		return k.scope
	}
	_, authority, _ := strings.Cut(k.scope, "://")
	host, _, _ := strings.Cut(authority, ":")
	return host
}

// Describe returns the Fingerprint, and says if k is a FIDO key or a passkey, with its origin.
func (k PrincipalKey) Describe() string {
	switch {
	case k.IsPasskey():
		return fmt.Sprintf("%s (passkey for %q)", k.Fingerprint(), k.scope)
	case k.NeedsAssertion():
		return k.Fingerprint() + " (FIDO)"
	}
	return k.Fingerprint()
}

func (k PrincipalKey) formatPasskey() string {
	scope := k.scope
	if k.validateScope() != nil { // the log may hold a denied proposal with any bytes
		scope = fmt.Sprintf("%q", scope)
	}
	return passkeyTypes[k.algorithm] + " " + base64.StdEncoding.EncodeToString([]byte(k.point)) + " " + scope
}

func (k PrincipalKey) getPasskeyFingerprint() string {
	hash := sha256.Sum256(codec.Encode(maxEncodedKeySize, k.Write))
	return "SHA256:" + base64.RawStdEncoding.EncodeToString(hash[:])
}

// convertFIDOToSSH follows OpenSSH's PROTOCOL.u2f.
func (k PrincipalKey) convertFIDOToSSH() (ssh.PublicKey, error) {
	if k.isOnEd25519() {
		return ssh.ParsePublicKey(ssh.Marshal(struct{ Type, Point, Application string }{ssh.KeyAlgoSKED25519, k.point, k.scope}))
	}
	return ssh.ParsePublicKey(ssh.Marshal(struct{ Type, Curve, Point, Application string }{ssh.KeyAlgoSKECDSA256, "nistp256", k.point, k.scope}))
}

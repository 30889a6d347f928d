package keys

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/ssh"

	"github.com/bulwark-council/bulwark/certificate"
)

// ErrUnsupportedType reports a key that is neither Ed25519 nor ECDSA P-256, in a file or in a FIDO authenticator.
var ErrUnsupportedType = errors.New("unsupported key type")

// ParsePublicKey parses one public key in authorized_keys format, and returns
// an ed25519.PublicKey or a P-256 *ecdsa.PublicKey with the key's comment. For a FIDO
// key, and for a passkey in the form of its String method, it returns a certificate.PrincipalKey.
// It refuses options, such as expiry-time, because no caller enforces them.
func ParsePublicKey(text []byte) (publicKey crypto.PublicKey, comment string, err error) {
	if line := strings.TrimSpace(string(text)); strings.HasPrefix(line, certificate.PasskeyTypePrefix) {
		if strings.Count(line, certificate.PasskeyTypePrefix+"p256 ")+strings.Count(line, certificate.PasskeyTypePrefix+"ed25519 ") > 1 || strings.Contains(line, "\n") {
			return nil, "", errors.New("expected one passkey, found more text after it")
		}
		return certificate.ParsePasskey(line)
	}
	sshKey, comment, options, rest, err := ssh.ParseAuthorizedKey(text)
	if err != nil {
		return nil, "", fmt.Errorf(`expected an OpenSSH public key such as "ssh-ed25519 AAAA...": %w`, err)
	}
	if len(bytes.TrimSpace(rest)) > 0 {
		return nil, "", errors.New("expected one OpenSSH public key, found more text after it")
	}
	if len(options) > 0 {
		return nil, "", fmt.Errorf("the key has the authorized_keys options %.80q, which the council cannot enforce; remove them to register the key without restrictions", strings.Join(options, ","))
	}
	publicKey, err = convertPublicKey(sshKey)
	return publicKey, comment, err
}

// FormatPublicKey returns publicKey in authorized_keys format, without a
// comment or a newline.
func FormatPublicKey(publicKey crypto.PublicKey) (string, error) {
	if key, ok := publicKey.(certificate.PrincipalKey); ok {
		return key.String(), nil
	}
	sshKey, err := ssh.NewPublicKey(publicKey)
	if err != nil {
		return "", fmt.Errorf("encode public key: %w", err)
	}
	return strings.TrimSpace(string(ssh.MarshalAuthorizedKey(sshKey))), nil
}

func convertPublicKey(sshKey ssh.PublicKey) (crypto.PublicKey, error) {
	if keyType := sshKey.Type(); keyType != ssh.KeyAlgoED25519 && keyType != ssh.KeyAlgoECDSA256 && !isFIDOKey(sshKey) {
		return nil, fmt.Errorf("%w %s: expected %s or %s, or a FIDO key of either kind", ErrUnsupportedType, keyType, ssh.KeyAlgoED25519, ssh.KeyAlgoECDSA256)
	}
	// The keys that ssh-agent lists hold only their wire encoding.
	parsed, err := ssh.ParsePublicKey(sshKey.Marshal())
	if err != nil {
		return nil, fmt.Errorf("parse %s public key: %w", sshKey.Type(), err)
	}
	cryptoKey, ok := parsed.(ssh.CryptoPublicKey)
	if !ok {
		return nil, fmt.Errorf("%w %T", ErrUnsupportedType, parsed)
	}
	if isFIDOKey(parsed) {
		return newFIDOKey(parsed, cryptoKey.CryptoPublicKey())
	}
	return cryptoKey.CryptoPublicKey(), nil
}

package keys

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/youmark/pkcs8"
	"golang.org/x/crypto/ssh"

	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
)

const encryptedPKCS8Type = "ENCRYPTED PRIVATE KEY"

// ErrPassphraseRequired reports an encrypted key that is not in ssh-agent when
// Options.Passphrase is nil.
var ErrPassphraseRequired = errors.New("key is protected by a passphrase")

// Options says how Load reaches a key that is not stored in plain text.
type Options struct {
	// AgentSocket is the path of the ssh-agent socket, usually the value of
	// SSH_AUTH_SOCK. If it is empty, ssh-agent is not used.
	AgentSocket string
	// Passphrase returns the passphrase of the key file at path. It is called
	// at most once, and only if ssh-agent does not hold the key.
	Passphrase func(path string) ([]byte, error)
	// ConfirmationTimeout bounds one signature by ssh-agent, which may wait for a
	// confirmation, a PIN or a touch. The default is a minute.
	ConfirmationTimeout time.Duration
	// NotifyWaiting, unless nil, is called when such a signature has taken a second.
	NotifyWaiting func()
}

// Load returns a Signer for the file at path, which holds an OpenSSH private
// key, or the public key of a key in ssh-agent. The caller must close it.
func Load(path string, options Options) (*Signer, error) {
	return LoadContext(context.Background(), path, options)
}

// LoadContext is Load, and the end of ctx interrupts every call to ssh-agent,
// including those of the Signer.
func LoadContext(ctx context.Context, path string, options Options) (*Signer, error) {
	data, err := codec.ReadTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key: %w", err)
	}
	signer, err := loadSigner(ctx, path, data, options)
	if err != nil {
		return nil, fmt.Errorf("load key %s: %w", path, err)
	}
	return signer, nil
}

func loadSigner(ctx context.Context, path string, data []byte, options Options) (*Signer, error) {
	block, rest := pem.Decode(data)
	if block != nil && block.Type == "EC PARAMETERS" { // openssl ecparam writes these before the key
		data = rest
		block, _ = pem.Decode(data)
	}
	if block == nil {
		publicKey, comment, _, _, err := ssh.ParseAuthorizedKey(data)
		if err != nil {
			return nil, errors.New("file is neither an OpenSSH private key nor an OpenSSH public key")
		}
		return loadFromAgent(ctx, options, publicKey, comment)
	}
	if block.Type == encryptedPKCS8Type {
		return loadEncrypted(ctx, path, data, nil, options)
	}
	if publicKey, isFIDO := findFIDOKey(block.Bytes); isFIDO {
		if options.AgentSocket == "" {
			return nil, errors.New("a FIDO key can sign only through ssh-agent, and SSH_AUTH_SOCK is not set")
		}
		return loadFromAgent(ctx, options, publicKey, readPublicComment(path, publicKey))
	}
	signer, err := ssh.ParsePrivateKey(data)
	if encrypted, ok := errors.AsType[*ssh.PassphraseMissingError](err); ok {
		return loadEncrypted(ctx, path, data, encrypted.PublicKey, options)
	}
	if err != nil {
		return nil, err
	}
	comment := readPublicComment(path, signer.PublicKey())
	if comment == "" {
		comment = parsePrivateComment(block.Bytes)
	}
	return newSigner(signer, comment)
}

// loadEncrypted prefers ssh-agent to asking for the passphrase, as ssh does.
// publicKey is nil for the PEM and PKCS #8 formats, which encrypt it too.
func loadEncrypted(ctx context.Context, path string, data []byte, publicKey ssh.PublicKey, options Options) (*Signer, error) {
	errRequired := ErrPassphraseRequired
	if publicKey == nil {
		publicKey, _ = readPublicFile(path)
	}
	if publicKey != nil {
		if _, err := convertPublicKey(publicKey); err != nil {
			return nil, err
		}
		signer, err := loadFromAgent(ctx, options, publicKey, readPublicComment(path, publicKey))
		if err == nil || ctx.Err() != nil {
			return signer, err
		}
		if options.AgentSocket != "" {
			errRequired = fmt.Errorf("%w (%w)", errRequired, err)
		}
	}
	if options.Passphrase == nil {
		return nil, errRequired
	}
	passphrase, err := options.Passphrase(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errRequired, err)
	}
	defer clear(passphrase)
	signer, err := decryptPrivateKey(data, passphrase)
	if err != nil {
		return nil, err
	}
	return newSigner(signer, readPublicComment(path, signer.PublicKey()))
}

func decryptPrivateKey(data, passphrase []byte) (ssh.Signer, error) {
	block, _ := pem.Decode(data)
	if block.Type != encryptedPKCS8Type {
		return ssh.ParsePrivateKeyWithPassphrase(data, passphrase)
	}
	if len(passphrase) == 0 { // package pkcs8 would parse the key as plain text
		return nil, x509.IncorrectPasswordError
	}
	privateKey, err := decryptPKCS8(block.Bytes, passphrase)
	if err != nil {
		return nil, err
	}
	return ssh.NewSignerFromKey(privateKey)
}

// decryptPKCS8 returns an error where package pkcs8 panics: for an IV or a ciphertext of the wrong length.
func decryptPKCS8(der, passphrase []byte) (privateKey any, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the encrypted key is damaged: %v", cause)
		}
	}()
	return pkcs8.ParsePKCS8PrivateKey(der, passphrase)
}

// readPublicFile returns the key and the comment in path + ".pub", or nil if that file has none.
func readPublicFile(path string) (publicKey ssh.PublicKey, comment string) {
	data, err := codec.ReadTextFile(path + ".pub")
	if err != nil {
		return nil, ""
	}
	publicKey, comment, _, _, _ = ssh.ParseAuthorizedKey(data) // both are empty after an error
	return publicKey, comment
}

// readPublicComment returns the comment in path + ".pub", if that file holds publicKey.
func readPublicComment(path string, publicKey ssh.PublicKey) string {
	stored, comment := readPublicFile(path)
	if stored == nil || !areKeysEqual(stored, publicKey) {
		return ""
	}
	return comment
}

// privateEnvelope is the outer structure of an openssh-key-v1 file.
type privateEnvelope struct {
	Cipher, KDF, KDFOptions string
	KeyCount                uint32
	PublicKey, PrivateKey   []byte
}

func parsePrivateEnvelope(data []byte) (envelope privateEnvelope, isValid bool) {
	rest, hasMagic := bytes.CutPrefix(data, []byte("openssh-key-v1\x00"))
	isValid = hasMagic && ssh.Unmarshal(rest, &envelope) == nil
	return envelope, isValid
}

// parsePrivateComment returns the comment of an unencrypted openssh-key-v1
// Ed25519 or ECDSA key, which package ssh parses but does not expose.
func parsePrivateComment(data []byte) string {
	var header struct {
		Check1, Check2 uint32
		KeyType        string
		Rest           []byte `ssh:"rest"`
	}
	if envelope, isValid := parsePrivateEnvelope(data); !isValid || ssh.Unmarshal(envelope.PrivateKey, &header) != nil {
		return ""
	}
	// The comment follows two strings for Ed25519 and three for ECDSA.
	fieldCount := 3
	if header.KeyType == ssh.KeyAlgoECDSA256 {
		fieldCount = 4
	}
	field := struct {
		Value string
		Rest  []byte `ssh:"rest"`
	}{Rest: header.Rest}
	for range fieldCount {
		if ssh.Unmarshal(field.Rest, &field) != nil {
			return ""
		}
	}
	return field.Value
}

// ReadEd25519 returns the unencrypted OpenSSH Ed25519 private key at path.
func ReadEd25519(path string) (ed25519.PrivateKey, error) {
	data, err := codec.ReadTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key: %w", err)
	}
	parsed, err := ssh.ParseRawPrivateKey(data)
	if err != nil {
		return nil, fmt.Errorf("parse key %s: %w", path, err)
	}
	privateKey, ok := parsed.(*ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("key %s: %w %T: expected an OpenSSH Ed25519 key", path, ErrUnsupportedType, parsed)
	}
	return *privateKey, nil
}

// EncodePrivateKey returns privateKey as an OpenSSH private key file. A
// non-empty passphrase encrypts it.
func EncodePrivateKey(privateKey crypto.Signer, comment string, passphrase []byte) ([]byte, error) {
	var block *pem.Block
	var err error
	if len(passphrase) > 0 {
		block, err = ssh.MarshalPrivateKeyWithPassphrase(privateKey, comment, passphrase)
	} else {
		block, err = ssh.MarshalPrivateKey(privateKey, comment)
	}
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	return pem.EncodeToMemory(block), nil
}

// WriteKeyPair stores privateKey at path and its public key at path + ".pub",
// as ssh-keygen does. It fails if either file exists, and leaves no incomplete pair.
func WriteKeyPair(path string, privateKey crypto.Signer, comment string, passphrase []byte) error {
	privateText, err := EncodePrivateKey(privateKey, comment, passphrase)
	if err != nil {
		return err
	}
	publicText, err := FormatPublicKey(privateKey.Public())
	if err != nil {
		return err
	}
	if err := writeNewFile(path, privateText, 0o600); err != nil {
		return err
	}
	if err := writeNewFile(path+".pub", []byte(publicText+" "+comment+"\n"), 0o644); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	// fsync of a new file does not make its directory entry durable.
	return disk.OS{}.SyncDirectory(filepath.Dir(path))
}

func writeNewFile(path string, data []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

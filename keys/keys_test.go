package keys_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"math/big"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh/agent"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

func generateKeys(t *testing.T) map[string]crypto.Signer {
	t.Helper()
	_, edKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	ecKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return map[string]crypto.Signer{"ed25519": edKey, "p256": ecKey}
}

// checkSigner signs often enough to meet ECDSA signatures with a high s.
func checkSigner(t *testing.T, signer *keys.Signer, publicKey crypto.PublicKey, expectedComment string) {
	t.Helper()
	defer signer.Close()
	if signer.Comment() != expectedComment {
		t.Errorf("comment is %q, expected %q", signer.Comment(), expectedComment)
	}
	halfOrder := new(big.Int).Rsh(elliptic.P256().Params().N, 1)
	for i := range byte(32) {
		message := []byte{i}
		signature, err := signer.Sign(message)
		require.NoError(t, err)
		var isValid bool
		switch key := publicKey.(type) {
		case ed25519.PublicKey:
			isValid = key.Equal(signer.Public()) && ed25519.Verify(key, message, signature[:])
		case *ecdsa.PublicKey:
			digest := sha256.Sum256(message)
			r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])
			isValid = key.Equal(signer.Public()) && ecdsa.Verify(key, digest[:], r, s) && s.Cmp(halfOrder) <= 0
		}
		if !isValid {
			t.Fatalf("signature %x of message %d is invalid", signature, i)
		}
	}
}

func usePassphrase(passphrase string) keys.Options {
	return keys.Options{Passphrase: func(string) ([]byte, error) { return []byte(passphrase), nil }}
}

func startAgent(t *testing.T, addedKeys ...agent.AddedKey) string {
	t.Helper()
	keyring := agent.NewKeyring()
	for _, key := range addedKeys {
		require.NoError(t, keyring.Add(key))
	}
	socket := filepath.Join(t.TempDir(), "agent")
	listener, err := net.Listen("unix", socket)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() { _ = agent.ServeAgent(keyring, connection) }()
		}
	}()
	return socket
}

func TestLoadPlainFileWithoutPublicFile(t *testing.T) {
	for name, key := range generateKeys(t) {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, keys.WriteKeyPair(path, key, "eng-0007", nil))
		require.NoError(t, os.Remove(path+".pub"))
		signer, err := keys.Load(path, keys.Options{})
		require.NoError(t, err)
		checkSigner(t, signer, key.Public(), "eng-0007")
		if err := keys.WriteKeyPair(path, key, "other", nil); !errors.Is(err, os.ErrExist) {
			t.Errorf("overwriting %s returned %v, expected os.ErrExist", name, err)
		}
	}
}

func TestLoadEncryptedFile(t *testing.T) {
	for name, key := range generateKeys(t) {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, keys.WriteKeyPair(path, key, "eng-0007", []byte("secret")))
		if _, err := keys.Load(path, keys.Options{}); !errors.Is(err, keys.ErrPassphraseRequired) {
			t.Errorf("no passphrase: got %v, expected ErrPassphraseRequired", err)
		}
		if _, err := keys.Load(path, usePassphrase("wrong")); err == nil || !strings.Contains(err.Error(), "incorrect") {
			t.Errorf("wrong passphrase: got %v", err)
		}
		options := usePassphrase("secret")
		options.AgentSocket = startAgent(t)
		signer, err := keys.Load(path, options)
		require.NoError(t, err)
		checkSigner(t, signer, key.Public(), "eng-0007")
	}
}

func TestLoadFromAgent(t *testing.T) {
	for name, key := range generateKeys(t) {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, keys.WriteKeyPair(path, key, "", []byte("secret")))
		options := keys.Options{AgentSocket: startAgent(t, agent.AddedKey{PrivateKey: key, Comment: "card"})}
		for _, keyPath := range []string{path, path + ".pub"} {
			signer, err := keys.Load(keyPath, options)
			require.NoError(t, err)
			checkSigner(t, signer, key.Public(), "card")
		}
		if _, err := keys.Load(path+".pub", keys.Options{AgentSocket: startAgent(t)}); err == nil || !strings.Contains(err.Error(), "ssh-add") {
			t.Errorf("empty agent: got %v, expected advice to run ssh-add", err)
		}
	}
}

func TestLoadFilesFromSSHKeygen(t *testing.T) {
	if _, err := exec.LookPath("ssh-keygen"); err != nil {
		t.Skip("ssh-keygen is not installed")
	}
	for _, test := range []struct {
		keyType, bits, passphrase string
		expected                  error
	}{
		{"ed25519", "256", "", nil},
		{"ecdsa", "256", "secret", nil},
		{"ecdsa", "384", "", keys.ErrUnsupportedType},
		{"rsa", "2048", "secret", keys.ErrUnsupportedType},
	} {
		path := filepath.Join(t.TempDir(), "key")
		require.NoError(t, exec.Command("ssh-keygen", "-q", "-t", test.keyType, "-b", test.bits, "-N", test.passphrase, "-C", "ada lovelace", "-f", path).Run())
		publicText, err := os.ReadFile(path + ".pub")
		require.NoError(t, err)
		publicKey, _, parseErr := keys.ParsePublicKey(publicText)
		signer, loadErr := keys.Load(path, usePassphrase(test.passphrase))
		if !errors.Is(parseErr, test.expected) || !errors.Is(loadErr, test.expected) {
			t.Fatalf("%+v: ParsePublicKey returned %v and Load returned %v", test, parseErr, loadErr)
		}
		if test.expected == nil {
			checkSigner(t, signer, publicKey, "ada lovelace")
		}
	}
}

func TestLoadEncryptedPEMFormats(t *testing.T) {
	if _, err := exec.LookPath("ssh-keygen"); err != nil {
		t.Skip("ssh-keygen is not installed")
	}
	key := require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	for _, format := range []string{"PEM", "PKCS8"} {
		path := filepath.Join(t.TempDir(), "key")
		require.NoError(t, keys.WriteKeyPair(path, key, "ada", nil))
		require.NoError(t, exec.Command("ssh-keygen", "-q", "-p", "-P", "", "-N", "secret", "-m", format, "-f", path).Run())
		for _, options := range []keys.Options{usePassphrase("secret"), {AgentSocket: startAgent(t, agent.AddedKey{PrivateKey: key})}} {
			signer, err := keys.Load(path, options)
			require.NoError(t, err)
			checkSigner(t, signer, key.Public(), "ada")
		}
		if _, err := keys.Load(path, keys.Options{}); !errors.Is(err, keys.ErrPassphraseRequired) {
			t.Errorf("%s without a passphrase: got %v, expected ErrPassphraseRequired", format, err)
		}
		if _, err := keys.Load(path, usePassphrase("wrong")); err == nil {
			t.Errorf("%s accepts a wrong passphrase", format)
		}
	}
}

func TestLoadKeyAfterCurveParameters(t *testing.T) {
	key := require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	const parameters = "-----BEGIN EC PARAMETERS-----\nBggqhkjOPQMBBw==\n-----END EC PARAMETERS-----\n"
	encodedKey := pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: require.Value(x509.MarshalECPrivateKey(key))})
	path := filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, os.WriteFile(path, append([]byte(parameters), encodedKey...), 0o600))
	signer, err := keys.Load(path, keys.Options{})
	require.NoError(t, err)
	checkSigner(t, signer, key.Public(), "")
}

package keys_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/youmark/pkcs8"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

func TestDamagedEncryptedPKCS8KeyIsAnError(t *testing.T) {
	key := require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	options := &pkcs8.Opts{Cipher: pkcs8.AES256CBC, KDFOpts: pkcs8.PBKDF2Opts{SaltSize: 8, IterationCount: 1, HMACHash: crypto.SHA256}}
	intact := require.Value(pkcs8.MarshalPrivateKey(key, []byte("secret"), options))
	path := filepath.Join(t.TempDir(), "key.pem")
	errorCount := 0
	for index := range intact {
		damaged := slices.Clone(intact)
		damaged[index]-- // a length then still fits its container
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "ENCRYPTED PRIVATE KEY", Bytes: damaged}), 0o600))
		if _, err := keys.Load(path, usePassphrase("secret")); err != nil {
			errorCount++
		}
	}
	// The format has no checksum, and the parser ignores the public key.
	require.Equal(t, "whether most damage is an error", errorCount > len(intact)/2, true)
}

package keys_test

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

func TestFailedWriteKeyPairCanBeRepeated(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "ada"), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	require.NoError(t, os.WriteFile(path+".pub", nil, 0o600))
	if err := keys.WriteKeyPair(path, key, "ada", nil); !errors.Is(err, os.ErrExist) {
		t.Fatalf("WriteKeyPair = %v, expected os.ErrExist for the public key", err)
	}
	require.NoError(t, os.Remove(path+".pub"))
	require.NoError(t, keys.WriteKeyPair(path, key, "ada", nil))
}

package keys

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestFailedWriteKeyPairLeavesOnlyExistingFile(t *testing.T) {
	for _, suffix := range []string{"", ".pub"} {
		path := filepath.Join(t.TempDir(), "ada")
		require.NoError(t, os.WriteFile(path+suffix, []byte("existing"), 0o600))
		err := WriteKeyPair(path, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "ada", nil)
		require.Equal(t, "error is ErrExist", errors.Is(err, os.ErrExist), true)
		require.Equal(t, "file count", len(require.Value(os.ReadDir(filepath.Dir(path)))), 1)
		require.Equal(t, "existing file", string(require.Value(os.ReadFile(path+suffix))), "existing")
	}
}

package memberdir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestDeletedKeysDirectoryIsRestored(t *testing.T) {
	path := t.TempDir()
	_, _, err := GenerateKeys(path)
	require.NoError(t, err)
	generation := require.Value(LoadKeyGenerations(path))[0]
	require.NoError(t, os.RemoveAll(filepath.Join(path, KeysDirectory)))
	_, err = generation.RestoreFiles(path)
	require.ExpectFailure(t, "restore the deleted key", err)
}

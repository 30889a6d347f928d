//go:build unix

package doctor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestKeyFileIsCheckedThroughItsLink(t *testing.T) {
	directory := t.TempDir()
	targetDirectory, linkPath := filepath.Join(directory, "..data"), filepath.Join(directory, "signing-0")
	require.NoError(t, os.Mkdir(targetDirectory, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(targetDirectory, "signing-0"), nil, 0o600))
	require.NoError(t, os.Symlink("..data/signing-0", linkPath))
	for mode, expectedCount := range map[os.FileMode]int{0o400: 0, 0o644: 1} {
		require.NoError(t, os.Chmod(linkPath, mode))
		var keys check
		checkKeyFile(&keys, targetDirectory, os.Getuid())
		checkKeyFile(&keys, linkPath, os.Getuid())
		require.Equal(t, "the number of findings for mode "+mode.String(), len(keys.findings), expectedCount)
	}
}

//go:build unix

package disk_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestUmaskAppliesToNewOutputFileAndPublicFileKeepsItsMode(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	outputPath, publicPath := filepath.Join(t.TempDir(), "approval.cert"), filepath.Join(t.TempDir(), "council.json")
	require.NoError(t, disk.WriteOutputFile(outputPath, nil))
	require.Equal(t, "the mode of a new output file", require.Value(os.Stat(outputPath)).Mode(), 0o600)
	require.NoError(t, disk.WritePublicFile(publicPath, nil))
	require.Equal(t, "the mode of a new public file", require.Value(os.Stat(publicPath)).Mode(), 0o644)
	require.NoError(t, os.Chmod(publicPath, 0o660))
	require.NoError(t, disk.WritePublicFile(publicPath, nil))
	require.Equal(t, "the mode of a replaced public file", require.Value(os.Stat(publicPath)).Mode(), 0o660)
}

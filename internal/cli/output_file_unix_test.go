//go:build unix

package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOutputFileIsReplacedAtomicallyAndKeepsItsMode(t *testing.T) {
	for _, name := range []string{"approval.cert", "link"} {
		directory := t.TempDir()
		target := filepath.Join(directory, "approval.cert")
		require.NoError(t, os.WriteFile(target, []byte("old"), 0o600))
		require.NoError(t, os.Symlink("approval.cert", filepath.Join(directory, "link")))
		previous := require.Value(os.Open(target))
		require.NoError(t, writeOutputFile(filepath.Join(directory, name), []byte("new")))
		require.Equal(t, name+": the mode", require.Value(os.Stat(target)).Mode(), 0o600)
		require.Equal(t, name+": the contents", string(require.Value(os.ReadFile(target))), "new")
		require.Equal(t, name+": the previous file", string(require.Value(io.ReadAll(previous))), "old")
		require.NoError(t, previous.Close())
	}
}

func TestOutputFileMayBeDanglingLinkDeviceOrDescriptor(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("link.target", link))
	require.NoError(t, writeOutputFile(link, []byte("first")))
	require.Equal(t, "the target", string(require.Value(os.ReadFile(link+".target"))), "first")
	require.NoError(t, writeOutputFile(os.DevNull, []byte("discarded")))
	file := require.Value(os.OpenFile(link, os.O_RDWR, 0))
	defer file.Close()
	require.NoError(t, writeOutputFile(fmt.Sprintf("/dev/fd/%d", file.Fd()), []byte("second")))
	require.Equal(t, "the open file", string(require.Value(io.ReadAll(io.NewSectionReader(file, 0, 100)))), "second")
}

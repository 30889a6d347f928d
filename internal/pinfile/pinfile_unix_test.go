//go:build unix

package pinfile_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOnlyWritersOfTheDirectoryCanOpenTheLockFile(t *testing.T) {
	council, owner := chaintest.New(t, 4, []byte("genesis")).Council, os.Getuid()
	if owner == 0 {
		owner = 12345 // root creates the lock file of a device
	}
	for directoryMode, expectedMode := range map[fs.FileMode]fs.FileMode{0o755: 0o600, 0o775: 0o660, 0o777: 0o666, 0o777 | fs.ModeSticky: 0o600} {
		directory := t.TempDir()
		require.NoError(t, os.Chown(directory, owner, -1))
		require.NoError(t, os.Chmod(directory, directoryMode))
		require.Value(pinfile.Store(filepath.Join(directory, "council.json"), council, time.Now()))
		info := require.Value(os.Stat(filepath.Join(directory, "council.json.lock")))
		require.Equal(t, "mode under "+directoryMode.String(), info.Mode(), expectedMode)
		require.Equal(t, "owner", int(info.Sys().(*syscall.Stat_t).Uid), owner)
	}
}

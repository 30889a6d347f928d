package disk_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestFileThatIsAMountPointIsWritten(t *testing.T) {
	directory, hostPath := t.TempDir(), filepath.Join(t.TempDir(), "council.json")
	path := filepath.Join(directory, "council.json")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.WriteFile(hostPath, []byte("first"), 0o600))

	// Only this thread enters the new mount namespace, and it ends with the test.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skipf("cannot create a mount namespace: %v", err)
	}
	require.NoError(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	require.NoError(t, unix.Mount(directory, directory, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
	require.NoError(t, unix.Mount(hostPath, path, "", unix.MS_BIND, ""))

	for _, directoryFlags := range []uintptr{0, unix.MS_RDONLY} {
		require.NoError(t, unix.Mount("", directory, "", unix.MS_REMOUNT|unix.MS_BIND|directoryFlags, ""))
		for _, writeFile := range []func(string, []byte) error{disk.WritePublicFile, disk.WriteOutputFile} {
			for _, text := range []string{"a longer text", "short"} {
				require.NoError(t, writeFile(path, []byte(text)))
				require.Equal(t, "the host's file", string(require.Value(os.ReadFile(hostPath))), text)
			}
		}
		require.Equal(t, "the number of files", len(require.Value(os.ReadDir(directory))), 1)
	}
}

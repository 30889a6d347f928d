package pinfile_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestLockFileOfAnEarlierOwnerIsReplaced(t *testing.T) {
	council, path := chaintest.New(t, 4, []byte("genesis")).Council, filepath.Join(t.TempDir(), "council.json")
	require.NoError(t, os.WriteFile(path+".lock", nil, 0))
	result := make(chan error)
	go func() {
		// Without capabilities, permissions apply to root too. The thread ends with this goroutine.
		runtime.LockOSThread()
		var capabilities [2]unix.CapUserData
		capsetErr := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0])
		_, err := pinfile.Store(path, council, time.Now())
		result <- errors.Join(capsetErr, err)
	}()
	require.NoError(t, <-result)
}

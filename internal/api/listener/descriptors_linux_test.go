package listener

import (
	"net"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestConnectionsLeaveDescriptorsForFiles(t *testing.T) {
	const descriptorLimit = 1024
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	listener := newTestListener()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	for range descriptorLimit {
		conn, _ := net.Pipe()
		listener.addConnection(conn)
	}
	if listener.connectionCount > descriptorLimit/2 {
		t.Errorf("%d connections are open under a limit of %d descriptors", listener.connectionCount, descriptorLimit)
	}
}

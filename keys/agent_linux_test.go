package keys_test

import (
	"net"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/crypto/ssh/agent"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

// Several signers stand for several processes, which cannot share a limit on their connections.
func TestBurstOfSignaturesWaitsForTheAgentsListenQueue(t *testing.T) {
	const backlog, signerCount, signatureCount = 128, 8, 50
	a, socket := startFaultyAgent(t), filepath.Join(t.TempDir(), "b")
	listener := require.Value(net.ListenUnix("unix", &net.UnixAddr{Name: socket}))
	defer listener.Close()
	require.NoError(t, require.Value(listener.SyscallConn()).Control(func(descriptor uintptr) { require.NoError(t, syscall.Listen(int(descriptor), backlog)) }))
	serveConnections := func(count int) {
		for range count {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				_ = agent.ServeAgent(a.keyring, connection)
			}()
		}
	}
	go serveConnections(signerCount)
	var signers []*keys.Signer
	for range signerCount {
		signers = append(signers, require.Value(keys.Load(a.path+".pub", keys.Options{AgentSocket: socket})))
	}
	var group sync.WaitGroup
	for i := range signerCount * signatureCount {
		group.Go(func() {
			if _, err := signers[i%signerCount].Sign([]byte("result")); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(200 * time.Millisecond) // the agent stalls
	go serveConnections(signerCount * signatureCount)
	group.Wait()
}

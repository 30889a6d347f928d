package transport

import (
	"errors"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

// queueListener returns the connections of queue, and then net.ErrClosed.
type queueListener struct {
	net.Listener
	queue []net.Conn
}

func (l *queueListener) Accept() (conn net.Conn, err error) {
	if len(l.queue) == 0 {
		return nil, net.ErrClosed
	}
	conn, l.queue = l.queue[0], l.queue[1:]
	return conn, nil
}

// measureAcceptTime returns the simulated time in which a Transport accepts queue.
func measureAcceptTime(t *testing.T, queue []net.Conn) (elapsed time.Duration) {
	virtualtime.Test(t, func(t *testing.T) {
		transport := &Transport{config: Config{Listener: &queueListener{queue: queue}, Logger: slog.New(slog.DiscardHandler)}}
		var group sync.WaitGroup
		defer group.Wait() // Each handshake fails at once, since its timeout is zero.
		startedAt := time.Now()
		if err := transport.acceptConnections(t.Context(), &group); !errors.Is(err, net.ErrClosed) {
			t.Errorf("acceptConnections returned %v, expected net.ErrClosed", err)
		}
		elapsed = time.Since(startedAt)
	})
	return elapsed
}

// The kernel of a paused member keeps the connections whose dialers have timed out.
func TestOnlyOpenConnectionsWaitForTheHandshakeRate(t *testing.T) {
	for isClosed, expected := range map[bool]time.Duration{true: 0, false: 500 * time.Millisecond} {
		listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = listener.Close() })
		queue := make([]net.Conn, maxOpenHandshakes+handshakeRate/2)
		for i := range queue {
			dialed := require.Value(net.Dial("tcp", listener.Addr().String()))
			t.Cleanup(func() { _ = dialed.Close() })
			require.Value(dialed.Write([]byte("unread hello")))
			if isClosed {
				require.NoError(t, dialed.Close())
			}
			queue[i] = require.Value(listener.Accept())
		}
		if elapsed := measureAcceptTime(t, queue).Round(100 * time.Millisecond); elapsed != expected {
			t.Errorf("accepting %d connections with isClosed %t took %s, expected %s", len(queue), isClosed, elapsed, expected)
		}
	}
}

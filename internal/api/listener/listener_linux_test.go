package listener

import (
	"io"
	"net"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// drainingListener returns its first connection only after the dialer's FIN has arrived.
type drainingListener struct {
	net.Listener
	hasAccepted bool
}

func (l *drainingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && !l.hasAccepted {
		l.hasAccepted = true
		_, err = io.Copy(io.Discard, conn)
	}
	return conn, err
}

// The kernel of a paused member keeps the connections whose dialers have timed out.
func TestClosedConnectionGetsNoHandshake(t *testing.T) {
	listener := newTestListener()
	listener.Listener = &drainingListener{Listener: require.Value(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))}
	defer listener.Close()
	dial := func() net.Conn {
		return require.Value(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	}
	closed, open := dial(), dial()
	defer open.Close()
	require.NoError(t, closed.Close())
	accepted := require.Value(listener.Accept())
	defer accepted.Close()
	if actual, expected := accepted.RemoteAddr().String(), open.LocalAddr().String(); actual != expected {
		t.Errorf("Accept returned the connection from %s, expected the open one from %s", actual, expected)
	}
}

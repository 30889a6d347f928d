package listener

import (
	"net"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRoundTripIsKnownBeforeAnyData(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientSide, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientSide.Close()
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	if roundTrip := getRoundTrip(conn); roundTrip <= 0 || isRemote(conn) {
		t.Errorf("round trip %s and isRemote %t, expected a positive round trip and a local client", roundTrip, isRemote(conn))
	}
}

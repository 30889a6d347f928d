package client

import (
	"context"
	"crypto/ed25519"
	"net"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// A released member offers plain HTTP/2, and would ignore a query frame.
func TestMemberWithoutQueryFramesGetsCalls(t *testing.T) {
	chain := chaintest.New(t, 4)
	member := chain.Council.Membership().Members()[0]
	keyring := require.Value(auth.NewKeyring([]ed25519.PrivateKey{chain.PrivateKey(member.TransportKey)}))
	handler := connect.NewUnaryHandlerSimple(bulwarkv1connect.CouncilServiceGetCouncilProcedure,
		func(context.Context, *bulwarkv1.GetCouncilRequest) (*bulwarkv1.GetCouncilResponse, error) {
			return &bulwarkv1.GetCouncilResponse{IsVoting: true, HasRecentHeader: true}, nil
		})
	server := &http.Server{Handler: handler, TLSConfig: keyring.NewServerConfig(nil), ReadHeaderTimeout: time.Minute}
	socket := require.Value(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	go func() { _ = server.ServeTLS(socket, "", "") }() // it ends with Close
	defer server.Close()

	c := New(chain.Council, Options{Dial: func(ctx context.Context, _ certificate.Member) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", socket.Addr().String())
	}})
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, name := range []string{"a new connection", "an open connection"} {
		require.Equal(t, "whether the member is current on "+name, c.isMemberCurrent(ctx, require.Value(c.getEndpoint(member.ID)), chain.Council), true)
	}
}

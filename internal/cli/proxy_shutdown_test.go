package cli

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

// channelListener accepts the connections that are sent to it.
type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if conn, ok := <-l; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error   { close(l); return nil }
func (l channelListener) Addr() net.Addr { return &net.UnixAddr{Name: "memory"} }

func TestProxyShutdownWaitsForCallsButNotForStalledClients(t *testing.T) {
	for _, readsResponse := range []bool{true, false} {
		virtualtime.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			clientConn, serverConn := net.Pipe()
			defer clientConn.Close()
			listener := make(channelListener, 1)
			listener <- serverConn
			go func() {
				if require.Value(io.WriteString(clientConn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")); readsResponse {
					_, _ = io.Copy(io.Discard, clientConn) // until either side closes
				}
			}()
			var isFinished atomic.Bool
			err := serveProxy(ctx, &boundedListener{Listener: listener, maxSize: maxUnfinishedHeaderSize, maxCount: 8}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				cancel()
				select {
				case <-time.After(time.Hour):
					isFinished.Store(true)
				case <-t.Context().Done():
				}
			}), slog.New(slog.DiscardHandler))
			if !isFinished.Load() || (err == nil) != readsResponse {
				t.Errorf("with readsResponse %t serveProxy returned %v, and isFinished is %t", readsResponse, err, isFinished.Load())
			}
		})
	}
}

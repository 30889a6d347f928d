package cli

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestConnectionsDoNotSetTheRateOfTheProxysLog(t *testing.T) {
	for sentText, expectedLineCount := range map[string]int{"": 0, "not a TLS record": 1} {
		listener := require.Value(openListener(t.Context(), "127.0.0.1:0", "", ""))
		var output bytes.Buffer
		ctx, cancel := context.WithCancel(t.Context())
		served := make(chan error)
		go func() {
			served <- serveProxy(ctx, tls.NewListener(listener, new(tls.Config)), http.NotFoundHandler(), slog.New(slog.NewTextHandler(&output, nil)))
		}()
		for range 20 {
			conn := require.Value(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
			require.Value(io.WriteString(conn, sentText))
			_ = conn.CloseWrite()            // the server may have reset the connection
			_, _ = io.Copy(io.Discard, conn) // the server logs before it closes the connection
			conn.Close()
		}
		cancel()
		require.NoError(t, <-served)
		if lineCount := strings.Count(output.String(), "\n"); lineCount != expectedLineCount {
			t.Errorf("connections that send %q cause %d lines, expected %d:\n%s", sentText, lineCount, expectedLineCount, &output)
		}
	}
}

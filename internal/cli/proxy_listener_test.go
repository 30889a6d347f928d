package cli

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestProxyBoundsAllUnfinishedHeadersTogether(t *testing.T) {
	const headerSize, excessCount = 512 << 10, 16
	listener := require.Value(openListener(t.Context(), "127.0.0.1:0", "", ""))
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err != nil {
			writer.WriteHeader(http.StatusBadRequest)
		}
	})
	group.Go(func() { _ = serveProxy(ctx, listener, handler, slog.New(slog.DiscardHandler)) })

	startedAt := time.Now()
	var closedCount atomic.Int64
	for range maxUnfinishedHeaderSize/headerSize + excessCount {
		conn := require.Value(new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String()))
		defer conn.Close()
		require.Value(io.WriteString(conn, "GET / HTTP/1.1\r\nPadding: "+strings.Repeat("a", headerSize)))
		group.Go(func() {
			if _, _ = io.Copy(io.Discard, conn); time.Since(startedAt) < proxyHeaderTimeout {
				closedCount.Add(1)
			}
		})
	}
	require.WaitUntil(t, proxyHeaderTimeout, "the excess connections are closed", func() bool { return closedCount.Load() >= excessCount })

	// Neither a body nor an earlier request of the connection counts.
	httpClient := &http.Client{Transport: new(http.Transport)}
	defer httpClient.CloseIdleConnections()
	for _, bodySize := range []int{maxUnfinishedHeaderSize + 1, 0, 0} {
		request := require.Value(http.NewRequestWithContext(ctx, http.MethodPut, "http://"+listener.Addr().String(), bytes.NewReader(make([]byte, bodySize))))
		request.Header.Set("Padding", strings.Repeat("a", headerSize))
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		if require.NoError(t, response.Body.Close()); response.StatusCode != http.StatusOK {
			t.Errorf("a complete request with a body of %d bytes got status %d", bodySize, response.StatusCode)
		}
	}
	if count := closedCount.Load(); count > excessCount+3 {
		t.Errorf("%d connections were closed, expected at most %d", count, excessCount+3)
	}
}

func TestProxyClosesTheOldestIdleConnections(t *testing.T) {
	const maxCount, excessCount = 8, 5
	for name, sent := range map[string]string{
		"silent":          "",
		"after a request": "GET / HTTP/1.1\r\nHost: a\r\n\r\n",
		"withheld body":   "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			listener := require.Value(openListener(t.Context(), "127.0.0.1:0", "", ""))
			bounded, _ := listener.(*boundedListener)
			bounded.maxCount = maxCount
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			defer group.Wait()
			defer cancel()
			started, released := make(chan struct{}), make(chan struct{})
			handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/slow" {
					close(started)
					<-released
				}
			})
			group.Go(func() { _ = serveProxy(ctx, listener, handler, slog.New(slog.DiscardHandler)) })
			sendText := func(text string) net.Conn {
				conn := require.Value(new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String()))
				require.Value(io.WriteString(conn, text))
				return conn
			}
			busy := sendText("GET /slow HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
			defer busy.Close()
			<-started

			var closedCount atomic.Int64
			for range maxCount + excessCount {
				conn := sendText(sent)
				defer conn.Close()
				group.Go(func() {
					_, _ = io.Copy(io.Discard, conn)
					closedCount.Add(1)
				})
			}
			require.WaitUntil(t, proxyHeaderTimeout/2, "the excess connections are closed", func() bool { return closedCount.Load() >= excessCount })
			if count := closedCount.Load(); count != excessCount {
				t.Errorf("%d connections were closed, expected %d", count, excessCount)
			}
			close(released)
			if response := require.Value(io.ReadAll(busy)); !bytes.HasPrefix(response, []byte("HTTP/1.1 200")) {
				t.Errorf("the oldest connection, whose handler was running, got %q", response)
			}
		})
	}
}

package enforce

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"syscall"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// queuedBodySize fits in the proxy's send buffer, but not in the receive buffer of openExchange's server.
	queuedBodySize = 200_000
	acceptedHeader = "HTTP/1.1 202 Accepted\r\nContent-Length: 2\r\n\r\n"
)

// openExchange listens on an address that no other test uses, so that its port stays free after a close.
func openExchange(t *testing.T) (*upstreamExchange, net.Listener) {
	listener := require.Value((&net.ListenConfig{Control: limitReceiveBuffer}).Listen(t.Context(), "tcp", "127.0.52.1:0"))
	t.Cleanup(func() { listener.Close() })
	exchange := &upstreamExchange{upstream: &url.URL{Scheme: "http", Host: listener.Addr().String()}, timeout: time.Minute, closeTimeout: time.Minute}
	exchange.checkUnexpired = func(context.Context) error { return nil }
	t.Cleanup(exchange.closeConnection)
	require.NoError(t, exchange.openConnection(t.Context()))
	return exchange, listener
}

func limitReceiveBuffer(_, _ string, raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096) })
	return errors.Join(controlErr, err)
}

func serveRequests(listener net.Listener, serve func(net.Conn, *http.Request)) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
			serve(conn, request)
		}
		conn.Close()
	}
}

func sendUpload(t *testing.T, exchange *upstreamExchange, size int) error {
	response, err := exchange.RoundTrip(require.Value(http.NewRequestWithContext(t.Context(), http.MethodPut, exchange.upstream.String(), bytes.NewReader(make([]byte, size)))))
	if err != nil {
		return err
	}
	require.Equal(t, "status", response.StatusCode, http.StatusAccepted)
	return response.Body.Close()
}

func TestUnacknowledgedBodyIsNoSuccess(t *testing.T) {
	exchange, listener := openExchange(t)
	go serveRequests(listener, func(conn net.Conn, _ *http.Request) {
		fmt.Fprint(conn, acceptedHeader+"ok")
		time.Sleep(200 * time.Millisecond)
	})
	if sendUpload(t, exchange, queuedBodySize) == nil {
		t.Fatal("RoundTrip succeeded for a body that the server did not receive")
	}
}

func TestEarlyHeaderIsRelayedOnceBodyIsAcknowledged(t *testing.T) {
	exchange, listener := openExchange(t)
	go serveRequests(listener, func(conn net.Conn, request *http.Request) {
		fmt.Fprint(conn, acceptedHeader)
		time.Sleep(100 * time.Millisecond)
		_, _ = io.Copy(io.Discard, request.Body) // RoundTrip reports a failure
		<-t.Context().Done()
	})
	require.NoError(t, sendUpload(t, exchange, queuedBodySize))
}

func TestDrainingSendQueueResetsUpstreamTimeout(t *testing.T) {
	t.Parallel()
	exchange, listener := openExchange(t)
	exchange.timeout = 4 * time.Second
	go serveRequests(listener, func(conn net.Conn, request *http.Request) {
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			_, _ = io.CopyN(io.Discard, request.Body, queuedBodySize/50) // RoundTrip reports a failure
		}
		fmt.Fprint(conn, acceptedHeader+"ok")
	})
	require.NoError(t, sendUpload(t, exchange, queuedBodySize))
}

func TestInterimResponseResetsUpstreamTimeout(t *testing.T) {
	t.Parallel()
	exchange, listener := openExchange(t)
	exchange.timeout = 4 * time.Second
	go serveRequests(listener, func(conn net.Conn, _ *http.Request) {
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			fmt.Fprint(conn, "HTTP/1.1 102 Processing\r\n\r\n")
		}
		fmt.Fprint(conn, acceptedHeader+"ok")
	})
	require.NoError(t, sendUpload(t, exchange, 0))
}

func TestCallThatStallsAfterResponseHeaderIsClosed(t *testing.T) {
	t.Parallel()
	exchange, listener := openExchange(t)
	exchange.closeTimeout = time.Second
	go serveRequests(listener, func(conn net.Conn, _ *http.Request) {
		fmt.Fprint(conn, acceptedHeader)
		if wait.Sleep(t.Context(), 30*time.Second) == nil {
			fmt.Fprint(conn, "ok")
		}
	})
	response, err := exchange.RoundTrip(require.Value(http.NewRequestWithContext(t.Context(), http.MethodPut, exchange.upstream.String(), nil)))
	if err == nil {
		defer response.Body.Close()
		_, err = io.ReadAll(response.Body)
	}
	require.Equal(t, "the connection was closed", errors.Is(err, net.ErrClosed), true)
}

func TestRefusedReconnectionIsRetried(t *testing.T) {
	exchange, listener := openExchange(t)
	exchange.connectedAt = time.Now().Add(-2 * maxConnectionIdleTime)
	listener.Close()
	time.AfterFunc(300*time.Millisecond, func() {
		restarted := require.Value(net.Listen("tcp", exchange.upstream.Host))
		context.AfterFunc(t.Context(), func() { restarted.Close() })
		serveRequests(restarted, func(conn net.Conn, _ *http.Request) { fmt.Fprint(conn, acceptedHeader+"ok") })
	})
	require.NoError(t, sendUpload(t, exchange, 0))
}

func TestConnectionThatTheServerHasClosedIsReplaced(t *testing.T) {
	exchange, listener := openExchange(t)
	require.NoError(t, require.Value(listener.Accept()).Close())
	_, err := exchange.socket.Read(make([]byte, 1))
	require.Equal(t, "the close has arrived", errors.Is(err, io.EOF), true)
	exchange.connectedAt = time.Now().Add(time.Hour) // its age must not be the cause of the reconnection
	go serveRequests(listener, func(conn net.Conn, _ *http.Request) { fmt.Fprint(conn, acceptedHeader+"ok") })
	require.NoError(t, sendUpload(t, exchange, 0))
}

func TestExpiryDuringReconnectionSendsNoRequest(t *testing.T) {
	exchange, listener := openExchange(t)
	exchange.connectedAt, exchange.checkUnexpired = time.Time{}, func(context.Context) error { return ErrDenied }
	go serveRequests(listener, func(conn net.Conn, _ *http.Request) { fmt.Fprint(conn, acceptedHeader+"ok") })
	require.Equal(t, "the call is denied", errors.Is(sendUpload(t, exchange, 0), ErrDenied), true)
}

type writeCountingConn struct {
	net.Conn
	writeCount int
}

func (c *writeCountingConn) Write(data []byte) (int, error) {
	c.writeCount++
	return c.Conn.Write(data)
}

func TestSmallRequestIsSentInOneWrite(t *testing.T) {
	exchange, listener := openExchange(t)
	conn := &writeCountingConn{Conn: exchange.conn}
	exchange.conn, exchange.connectedAt = conn, time.Now().Add(time.Hour) // prevents a reconnection
	go serveRequests(listener, func(conn net.Conn, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // RoundTrip reports a failure
		fmt.Fprint(conn, acceptedHeader+"ok")
	})
	require.NoError(t, sendUpload(t, exchange, 100))
	require.Equal(t, "write count", conn.writeCount, 1)
}

package enforce

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// maxConnectionIdleTime is below the time after which servers close a connection that has sent no request.
	maxConnectionIdleTime = time.Second
	// closeCheckTimeout delays each request. A read whose deadline has passed would not look at the socket.
	closeCheckTimeout = 2 * time.Millisecond
	reconnectInterval = 100 * time.Millisecond
	writeChunkSize    = 32 << 10
	// sendBufferSize is small, so that the writes to a socket show the progress of its reader.
	sendBufferSize        = 256 << 10
	maxResponseHeaderSize = 10 << 20
	// maxEarlyResponseSize bounds the part of a response that is buffered until the request has been delivered.
	maxEarlyResponseSize = 64 << 10
)

var (
	errUpstreamTimeout = errors.New("upstream timeout")
	errNotSent         = errors.New("the request was not sent")
)

// upstreamExchange is an http.RoundTripper for one request, on a connection that was opened before the redemption.
// http.Transport would close the connection at the end of the response, even in the middle of the request's body.
type upstreamExchange struct {
	upstream *url.URL
	// timeout bounds the time without progress until RoundTrip returns, and closeTimeout that until the connection is closed.
	timeout, closeTimeout time.Duration
	timer, closeTimer     *time.Timer
	// checkUnexpired runs after a reconnection, which may take seconds.
	checkUnexpired func(context.Context) error

	socket net.Conn
	// conn is socket, or TLS on it.
	conn        net.Conn
	connectedAt time.Time
	// written is closed once writeErr is set, delivered once deliveryErr is, and answered once response or responseErr is.
	written, delivered, answered       chan struct{}
	writeErr, deliveryErr, responseErr error
	response                           *http.Response
	group                              sync.WaitGroup
}

// getAddress returns the host and port of an http or https URL.
func getAddress(target *url.URL) string {
	defaultPort := "80"
	if target.Scheme == "https" {
		defaultPort = "443"
	}
	return net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), defaultPort))
}

// openConnection sends no request. The caller must call closeConnection, also after an error.
func (e *upstreamExchange) openConnection(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, defaultRequestTimeout)
	defer cancel()
	e.socket, err = new(net.Dialer).DialContext(ctx, "tcp", getAddress(e.upstream))
	if err != nil {
		return err
	}
	if socket, ok := e.socket.(*net.TCPConn); ok {
		_ = socket.SetWriteBuffer(sendBufferSize) // the default only measures progress less precisely
	}
	e.conn = e.socket
	if e.upstream.Scheme == "https" {
		conn := tls.Client(e.socket, &tls.Config{ServerName: e.upstream.Hostname(), MinVersion: tls.VersionTLS12})
		e.conn, err = conn, conn.HandshakeContext(ctx)
	}
	e.connectedAt = time.Now()
	return err
}

// reopenConnection retries for defaultRequestTimeout, because the approval is used and no request has been sent.
// A server may refuse a connection until it has released the previous one.
func (e *upstreamExchange) reopenConnection(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, defaultRequestTimeout)
	defer cancel()
	for {
		e.closeConnection()
		if err := e.openConnection(ctx); err == nil {
			return e.checkUnexpired(ctx)
		} else if wait.Sleep(ctx, reconnectInterval) != nil {
			return err
		}
	}
}

// hasServerClosed reports that the server has closed or answered the connection before any request, as in a graceful reload.
func (e *upstreamExchange) hasServerClosed() bool {
	_ = e.conn.SetReadDeadline(time.Now().Add(closeCheckTimeout)) // Read reports a closed connection
	_, err := e.conn.Read(make([]byte, 1))
	return !errors.Is(err, os.ErrDeadlineExceeded) || e.conn.SetReadDeadline(time.Time{}) != nil
}

// closeConnection returns when the request's body is no longer in use.
func (e *upstreamExchange) closeConnection() {
	if e.socket != nil {
		e.conn.Close()
	}
	if e.group.Wait(); e.closeTimer != nil {
		e.closeTimer.Stop()
	}
}

// RoundTrip leaves the call running after errUpstreamTimeout, for discardResponse.
func (e *upstreamExchange) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if time.Since(e.connectedAt) > maxConnectionIdleTime || e.hasServerClosed() {
		if err := e.reopenConnection(ctx); err != nil {
			return nil, fmt.Errorf("%w: %w", errNotSent, err)
		}
	}
	context.AfterFunc(ctx, func() { e.socket.Close() })
	e.timer, e.closeTimer = time.NewTimer(e.timeout), time.AfterFunc(e.closeTimeout, func() { e.socket.Close() })
	request = request.WithContext(ctx) // a shallow copy
	request.Close = true
	e.written, e.delivered, e.answered = make(chan struct{}), make(chan struct{}), make(chan struct{})
	e.group.Go(func() {
		defer close(e.written)
		writer := bufio.NewWriterSize(progressConn{e}, writeChunkSize)
		if err := cmp.Or(request.Write(writer), writer.Flush()); err != nil {
			e.writeErr = fmt.Errorf("write the request: %w", err)
		}
	})
	e.group.Go(func() {
		defer close(e.answered)
		e.responseErr = e.readResponse(request)
	})
	e.group.Go(func() {
		defer close(e.delivered)
		e.deliveryErr = e.watchDelivery()
	})
	select {
	case <-e.answered:
		return e.response, e.responseErr
	case <-e.timer.C:
		return nil, fmt.Errorf("%w: no progress for %s", errUpstreamTimeout, e.timeout)
	}
}

func (e *upstreamExchange) resetTimers() {
	e.timer.Reset(e.timeout)
	e.closeTimer.Reset(e.closeTimeout)
}

// readResponse sets response. The body of one without an error status ends only once the whole request has been delivered.
func (e *upstreamExchange) readResponse(request *http.Request) (err error) {
	limited := &io.LimitedReader{R: progressConn{e}, N: maxResponseHeaderSize}
	var response *http.Response
	for reader := bufio.NewReader(limited); response == nil || response.StatusCode < http.StatusOK; {
		if response, err = http.ReadResponse(reader, request); err != nil { //nolint:bodyclose // closeConnection releases it
			return fmt.Errorf("read the response: %w", err)
		}
	}
	limited.N = math.MaxInt64
	var body io.Reader = response.Body
	if response.StatusCode < http.StatusBadRequest {
		if body, err = e.bufferEarlyResponse(successBody{body, e}); err != nil {
			return err
		}
	}
	response.Body, e.response = io.NopCloser(body), response
	return nil
}

// discardResponse lets the server finish a call that has timed out, for up to disconnectTimeout.
func (e *upstreamExchange) discardResponse(watchResponse func(*http.Response)) (status int, _ error) {
	timer := time.AfterFunc(disconnectTimeout, func() { e.socket.Close() })
	defer timer.Stop()
	if <-e.answered; e.responseErr != nil {
		return 0, e.responseErr
	}
	watchResponse(e.response)
	_, err := io.Copy(io.Discard, e.response.Body)
	return e.response.StatusCode, err
}

// progressConn resets the timers of its exchange after each read and write.
type progressConn struct{ exchange *upstreamExchange }

func (c progressConn) Read(data []byte) (int, error) {
	defer c.exchange.resetTimers()
	return c.exchange.conn.Read(data)
}

func (c progressConn) Write(data []byte) (total int, _ error) {
	for chunk := range slices.Chunk(data, writeChunkSize) {
		size, err := c.exchange.conn.Write(chunk)
		if total += size; err != nil {
			return total, err
		}
		c.exchange.resetTimers()
	}
	return total, nil
}

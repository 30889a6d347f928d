package enforce

import (
	"bufio"
	"bytes"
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
	"sync"
	"time"
)

const (
	// maxConnectionIdleTime is below the time after which servers close a connection that has sent no request.
	maxConnectionIdleTime = time.Second
	// sendBufferSize is small, so that the writes to a socket show the progress of its reader.
	sendBufferSize        = 256 << 10
	maxResponseHeaderSize = 10 << 20
	// maxEarlyResponseSize bounds the part of a response that is buffered until the request has been written.
	maxEarlyResponseSize = 64 << 10
)

var errUpstreamTimeout = errors.New("upstream timeout")

// upstreamExchange is an http.RoundTripper for one request, on a connection that was opened before the redemption.
// http.Transport would close the connection at the end of the response, even in the middle of the request's body.
type upstreamExchange struct {
	upstream *url.URL
	// timeout bounds the time without progress until RoundTrip returns.
	timeout time.Duration

	socket net.Conn
	// conn is socket, or TLS on it.
	conn        net.Conn
	connectedAt time.Time
	// written is closed once writeErr is set, and answered once response or responseErr is.
	written, answered     chan struct{}
	writeErr, responseErr error
	response              *http.Response
	group                 sync.WaitGroup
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
	if e.socket, err = new(net.Dialer).DialContext(ctx, "tcp", getAddress(e.upstream)); err != nil {
		return err
	}
	if socket, ok := e.socket.(*net.TCPConn); ok {
		_ = socket.SetWriteBuffer(sendBufferSize) // the default only measures progress less precisely
	}
	if e.conn = e.socket; e.upstream.Scheme == "https" {
		conn := tls.Client(e.socket, &tls.Config{ServerName: e.upstream.Hostname(), MinVersion: tls.VersionTLS12})
		e.conn, err = conn, conn.HandshakeContext(ctx)
	}
	e.connectedAt = time.Now()
	return err
}

// closeConnection returns when the request's body is no longer in use.
func (e *upstreamExchange) closeConnection() {
	if e.socket != nil {
		e.conn.Close()
	}
	e.group.Wait()
}

// RoundTrip leaves the call running after errUpstreamTimeout, for discardResponse.
func (e *upstreamExchange) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if time.Since(e.connectedAt) > maxConnectionIdleTime {
		e.closeConnection()
		if err := e.openConnection(ctx); err != nil {
			return nil, err
		}
	}
	context.AfterFunc(ctx, func() { e.socket.Close() })
	timer := time.NewTimer(e.timeout)
	defer timer.Stop()
	request = request.WithContext(ctx) // a shallow copy
	if request.Close = true; request.Body != nil {
		request.Body = progressReader{request.Body, func() { timer.Reset(e.timeout) }}
	}
	e.written, e.answered = make(chan struct{}), make(chan struct{})
	e.group.Go(func() {
		defer close(e.written)
		if err := request.Write(e.conn); err != nil {
			e.writeErr = fmt.Errorf("write the request: %w", err)
		}
	})
	e.group.Go(func() {
		defer close(e.answered)
		e.responseErr = e.readResponse(request)
	})
	select {
	case <-e.answered:
		return e.response, e.responseErr
	case <-timer.C:
		return nil, fmt.Errorf("%w: no progress for %s", errUpstreamTimeout, e.timeout)
	}
}

// readResponse sets response. The body of one without an error status ends only once the whole request has been written.
func (e *upstreamExchange) readResponse(request *http.Request) (err error) {
	limited := &io.LimitedReader{R: e.conn, N: maxResponseHeaderSize}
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

// bufferEarlyResponse reads ahead in body while the request is being written, so that a failed write can
// still decide the status. It does not just wait, because a server may read more only after it has written.
func (e *upstreamExchange) bufferEarlyResponse(body io.Reader) (io.Reader, error) {
	var buffer bytes.Buffer
	for chunk := make([]byte, bytes.MinRead); buffer.Len() < maxEarlyResponseSize; {
		select {
		case <-e.written:
			return io.MultiReader(&buffer, body), e.writeErr
		default:
		}
		size, err := body.Read(chunk)
		if buffer.Write(chunk[:size]); errors.Is(err, io.EOF) {
			return &buffer, nil
		} else if err != nil {
			return nil, err
		}
	}
	return io.MultiReader(&buffer, body), nil
}

// discardResponse lets the server finish a call that has timed out, for up to disconnectTimeout.
func (e *upstreamExchange) discardResponse() (status int, _ error) {
	_ = e.socket.SetDeadline(time.Now().Add(disconnectTimeout)) // it fails only on a closed socket
	if <-e.answered; e.responseErr != nil {
		return 0, e.responseErr
	}
	_, err := io.Copy(io.Discard, e.response.Body)
	return e.response.StatusCode, err
}

// successBody withholds the end of a response until the request has been written, and fails if that does.
type successBody struct {
	io.Reader
	exchange *upstreamExchange
}

func (b successBody) Read(data []byte) (int, error) {
	size, err := b.Reader.Read(data)
	if errors.Is(err, io.EOF) {
		if <-b.exchange.written; b.exchange.writeErr != nil {
			return 0, b.exchange.writeErr
		}
	}
	return size, err
}

type progressReader struct {
	io.ReadCloser
	reportProgress func()
}

func (r progressReader) Read(data []byte) (int, error) {
	r.reportProgress()
	return r.ReadCloser.Read(data)
}

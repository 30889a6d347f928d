package archive

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// defaultStallTimeout ends a request that moves no byte in either direction.
const defaultStallTimeout = 30 * time.Second

// newTransport returns a transport whose requests fail after stallTimeout without progress.
func newTransport(isSecure bool, stallTimeout time.Duration) (http.RoundTripper, error) {
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &deadlineConnection{connection, stallTimeout}, nil
	}
	return boundedTransport{transport}, nil
}

// maxDocumentSize bounds a response that is decoded in memory. It holds a page of the longest keys.
const maxDocumentSize = 4 << 20

// boundedTransport bounds every response but that to a range request, which its caller
// streams. Of that, it checks that it has the bytes that were requested.
type boundedTransport struct{ http.RoundTripper }

func (t boundedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	requested, isRange := strings.CutPrefix(request.Header.Get("Range"), "bytes=")
	offset, _, _ := strings.Cut(requested, "-")
	switch {
	case !isRange || response.StatusCode >= http.StatusMultipleChoices:
		response.Body = http.MaxBytesReader(nil, response.Body, maxDocumentSize)
	case offset != "0" && !strings.HasPrefix(response.Header.Get("Content-Range"), "bytes "+offset+"-"):
		_ = response.Body.Close()
		return nil, fmt.Errorf("the server answered a request for bytes %s with status %d and Content-Range %.40q; it must support ranges",
			requested, response.StatusCode, response.Header.Get("Content-Range"))
	}
	return response, nil
}

// deadlineConnection moves both of its deadlines at every read and write, so a
// long upload does not time out the read that waits for its response.
type deadlineConnection struct {
	net.Conn
	timeout time.Duration
}

func (c *deadlineConnection) Read(buffer []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c *deadlineConnection) Write(data []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// transientCodes are the errors that S3 servers send with a status such as 400, although a retry may succeed.
var transientCodes = []string{
	"RequestTimeout", "RequestError", "InternalError", "SlowDown", "SlowDownRead", "SlowDownWrite",
	"Throttling", "ThrottlingException", "RequestThrottled", "RequestLimitExceeded",
}

// IsRefusal reports whether err is a failure that a retry does not change,
// such as unusable credentials or a missing bucket.
func IsRefusal(err error) bool {
	if errors.Is(err, errCredentials) {
		return true
	}
	status := getStatus(err)
	isTransient := status == http.StatusRequestTimeout || status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return status >= http.StatusMultipleChoices && !isTransient && !slices.Contains(transientCodes, response.Code)
}

// getStatus returns the HTTP status of a failed request, or 0 if there was no response.
func getStatus(err error) int {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode
}

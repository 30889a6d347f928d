package archive

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// defaultStallTimeout ends a request that moves no byte in either direction.
const defaultStallTimeout = 30 * time.Second

// newTransport returns a transport whose requests fail after stallTimeout without progress.
func newTransport(isSecure bool, stallTimeout time.Duration) (*http.Transport, error) {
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
	return transport, nil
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

// IsRefusal reports whether err is a response that a retry does not change,
// such as one to wrong credentials or a missing bucket.
func IsRefusal(err error) bool {
	status := getStatus(err)
	isTransient := status == http.StatusRequestTimeout || status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
	return status >= http.StatusMultipleChoices && !isTransient
}

// getStatus returns the HTTP status of a failed request, or 0 if there was no response.
func getStatus(err error) int {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode
}

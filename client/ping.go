package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/url"
	"time"

	"github.com/bulwark-council/bulwark/internal/auth"
)

func (e *endpoint) ReplaceIfSilent(duration time.Duration) {
	silentSince := time.Now().Add(-duration)
	silent := e.dialer.listSilentConnections(silentSince)
	if len(silent) == 0 || !e.isReplacing.CompareAndSwap(false, true) {
		return
	}
	e.client.streams.Go(func() {
		defer e.isReplacing.Store(false)
		if e.testHandshake() != nil {
			return
		}
		for _, conn := range silent {
			if conn.isSilentSince(silentSince) {
				_ = conn.Close() // its calls fail, and dial again
			}
		}
	})
}

// testHandshake reports whether the member answers on a new connection. A member that is merely slow answers on the old one first.
func (e *endpoint) testHandshake() error {
	result := e.dialer.dialOnce()
	if result.err != nil {
		return result.err
	}
	defer result.conn.Close()
	ctx, cancel := context.WithTimeout(e.dialer.lifetime, connectTimeout)
	defer cancel()
	err := tls.Client(result.conn, auth.NewClientConfig(e.member.TransportKey)).HandshakeContext(ctx)
	if errors.Is(err, auth.ErrKeyMismatch) { // the member has rotated its key meanwhile
		return nil
	}
	return err
}

func (e *endpoint) SendPing() {
	e.client.streams.Go(func() {
		err := e.waitForPing()
		e.client.mutex.Lock()
		defer e.client.mutex.Unlock()
		e.client.router.FinishPing(e.route, err == nil, time.Now())
	})
}

// waitForPing sends "OPTIONS *", which an HTTP server answers without running a handler. Any status is an answer.
func (e *endpoint) waitForPing() error {
	ctx, cancel := context.WithTimeout(e.dialer.lifetime, idleTimeout)
	defer cancel()
	request := &http.Request{Method: http.MethodOptions, URL: &url.URL{Scheme: "https", Host: e.member.APIAddress, Path: "*"}, Header: http.Header{}}
	response, err := e.transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

func (e *endpoint) CloseIfSilent(duration time.Duration) bool {
	return e.dialer.closeIfSilent(duration)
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

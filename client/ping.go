package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

func (e *endpoint) ScheduleLivenessCheck(delay time.Duration) {
	if e.livenessTimer != nil {
		e.livenessTimer.Reset(delay)
		return
	}
	e.livenessTimer = time.AfterFunc(delay, func() {
		e.client.mutex.Lock()
		defer e.client.mutex.Unlock()
		e.client.router.CheckLiveness(e.route, time.Now())
	})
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

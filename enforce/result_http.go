package enforce

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// maxFailureDelay bounds the time for which an HTTP response waits until its failure is logged.
	maxFailureDelay = 2 * time.Second
	// statusClientClosedRequest is the status of nginx and of gRPC gateways for a cancelled call.
	statusClientClosedRequest = 499
)

// isKnownFailure reports whether status is the service's own refusal or error. A gateway that has lost the service's answer sends
// 502 or 504, or as Envoy 503 or 408, or as Cloudflare an unregistered status above 511. http.TimeoutHandler sends 503 while its handler runs.
func isKnownFailure(status int) bool {
	switch status {
	case http.StatusRequestTimeout, statusClientClosedRequest, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return false
	}
	return status >= http.StatusBadRequest && status <= http.StatusNetworkAuthenticationRequired
}

// httpReporter reports the result of one HTTP call, at most once.
type httpReporter struct {
	guard    *Guard
	approval *Approval
	once     sync.Once
}

// reportSuccess is for a response that is complete. It ignores the status of a failure.
func (r *httpReporter) reportSuccess(status int) {
	if status < http.StatusBadRequest {
		r.once.Do(func() { r.guard.QueueResult(r.approval, Result{HasSucceeded: true, ExitCode: status}) })
	}
}

// reportErrorStatus is reportFailure if isKnownFailure(status).
func (r *httpReporter) reportErrorStatus(status int) {
	if isKnownFailure(status) {
		r.reportFailure(status)
	}
}

// reportFailure must precede the response. If the approval allows attempts, it waits until a client's immediate retry would be accepted.
func (r *httpReporter) reportFailure(status int) {
	r.once.Do(func() {
		done := r.guard.QueueResult(r.approval, Result{ExitCode: status})
		if r.approval.entry.Decision.Attempts > 0 {
			select {
			case <-done:
			case <-time.After(maxFailureDelay):
			}
		}
	})
}

// watchResponse reports the result of an upstream server's response at the end of its body. It reads
// ahead in a failure that allows a further attempt, whose header must not precede the logged result.
func (r *httpReporter) watchResponse(response *http.Response) {
	var body io.Reader = &reportingBody{body: response.Body, reporter: r, status: response.StatusCode}
	if isKnownFailure(response.StatusCode) && r.approval.entry.Decision.Attempts > 0 {
		body = prefetchBody(body)
	}
	response.Body = io.NopCloser(body) // upstreamExchange.closeConnection releases it
}

type reportingBody struct {
	body     io.Reader
	reporter *httpReporter
	status   int
	// err ends every later Read, since a truncated body of net/http returns io.EOF after its first error.
	err error
}

func (b *reportingBody) Read(data []byte) (size int, _ error) {
	if b.err == nil {
		size, b.err = b.body.Read(data)
	}
	if errors.Is(b.err, io.EOF) {
		b.reporter.reportErrorStatus(b.status)
		b.reporter.reportSuccess(b.status)
	}
	return size, b.err
}

// prefetchedBody is a body whose first part is read in the background.
type prefetchedBody struct {
	// fetched is closed once reader is set.
	fetched chan struct{}
	reader  io.Reader
}

// prefetchBody waits at most maxFailureDelay for the first maxEarlyResponseSize bytes of body, which must repeat its error.
func prefetchBody(body io.Reader) io.Reader {
	prefetched := &prefetchedBody{fetched: make(chan struct{})}
	go func() {
		defer close(prefetched.fetched)
		prefix, _ := io.ReadAll(io.LimitReader(body, maxEarlyResponseSize)) // the next Read returns the error
		prefetched.reader = io.MultiReader(bytes.NewReader(prefix), body)
	}()
	select {
	case <-prefetched.fetched:
	case <-time.After(maxFailureDelay):
	}
	return prefetched
}

func (b *prefetchedBody) Read(data []byte) (int, error) {
	<-b.fetched
	return b.reader.Read(data)
}

// statusWriter records the final status that a handler sets.
type statusWriter struct {
	http.ResponseWriter
	ctx    context.Context
	status int
	// isStatusLate is true if ctx had ended before the status was set. An error may then be only that of a cancelled call, whose action goes on.
	isStatusLate bool
	isHijacked   bool
	// bodySize counts the written bytes, and hasFailed reports an error of any write.
	bodySize  int64
	hasFailed bool
}

// isComplete reports whether the handler has given request a whole response. One that returns after
// the end of w.ctx may have stopped before or during the action, whatever it had written until then.
func (w *statusWriter) isComplete(request *http.Request) bool {
	declaredSize, isDeclared := w.getDeclaredSize(request)
	if w.hasFailed || w.bodySize < declaredSize {
		return false
	}
	// A caller can leave as soon as it has the last declared byte.
	return !hasContextEnded(w.ctx) || w.status != 0 && isDeclared
}

// getDeclaredSize returns 0 if the response to request can have no body, or declares no size.
func (w *statusWriter) getDeclaredSize(request *http.Request) (size int64, isDeclared bool) {
	if request.Method == http.MethodHead || w.status == http.StatusNoContent || w.status == http.StatusNotModified {
		return 0, true
	}
	size, err := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64)
	if err != nil {
		return 0, false
	}
	return size, true
}

// hasContextEnded also checks the deadline, which a connection's own timer can reach first.
func hasContextEnded(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline)
}

func (w *statusWriter) WriteHeader(status int) {
	if w.status == 0 && status >= http.StatusOK {
		w.status, w.isStatusLate = status, hasContextEnded(w.ctx)
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *statusWriter) Write(data []byte) (int, error) {
	w.status = cmp.Or(w.status, http.StatusOK)
	size, err := w.ResponseWriter.Write(data)
	w.bodySize += int64(size)
	w.hasFailed = w.hasFailed || err != nil && !errors.Is(err, http.ErrBodyNotAllowed)
	return size, err
}

// Flush implements http.Flusher.
func (w *statusWriter) Flush() {
	w.status = cmp.Or(w.status, http.StatusOK)
	_ = http.NewResponseController(w.ResponseWriter).Flush() // the interface has no error
}

// Hijack implements http.Hijacker.
func (w *statusWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffer, err := http.NewResponseController(w.ResponseWriter).Hijack()
	w.isHijacked = w.isHijacked || err == nil
	return conn, buffer, err
}

// Unwrap serves http.ResponseController.
func (w *statusWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// serveAndReport reports nothing if handler panics or takes over the connection, and no success without a complete response.
func (r *httpReporter) serveAndReport(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	recorder := &statusWriter{ResponseWriter: writer, ctx: request.Context()}
	handler.ServeHTTP(recorder, request)
	if recorder.isHijacked {
		return
	}
	status := cmp.Or(recorder.status, http.StatusOK)
	if declaredSize, _ := recorder.getDeclaredSize(request); !recorder.isStatusLate && recorder.bodySize >= declaredSize {
		r.reportErrorStatus(status)
	}
	if recorder.isComplete(request) {
		r.reportSuccess(status)
	}
}

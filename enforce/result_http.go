package enforce

import (
	"bufio"
	"cmp"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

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

// reportErrorStatus is reportFailure for a status of 400 or more. With 502 or 504 a gateway says that it does not know the outcome.
func (r *httpReporter) reportErrorStatus(status int) {
	if status >= http.StatusBadRequest && status != http.StatusBadGateway && status != http.StatusGatewayTimeout {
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

// watchResponse reports the result of an upstream server's response: a failure now, and a success at the end of the body.
func (r *httpReporter) watchResponse(response *http.Response) {
	r.reportErrorStatus(response.StatusCode)
	response.Body = &reportingBody{response.Body, r, response.StatusCode}
}

type reportingBody struct {
	io.ReadCloser
	reporter *httpReporter
	status   int
}

func (b *reportingBody) Read(data []byte) (int, error) {
	size, err := b.ReadCloser.Read(data)
	if err == io.EOF {
		b.reporter.reportSuccess(b.status)
	}
	return size, err
}

// statusWriter records the final status that a handler sets.
type statusWriter struct {
	http.ResponseWriter
	status     int
	isHijacked bool
}

func (w *statusWriter) WriteHeader(status int) {
	if w.status == 0 && status >= http.StatusOK {
		w.status = status
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *statusWriter) Write(data []byte) (int, error) {
	w.status = cmp.Or(w.status, http.StatusOK)
	return w.ResponseWriter.Write(data)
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

// serveAndReport reports nothing if handler panics or takes over the connection.
func (r *httpReporter) serveAndReport(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	recorder := &statusWriter{ResponseWriter: writer}
	handler.ServeHTTP(recorder, request)
	if status := cmp.Or(recorder.status, http.StatusOK); !recorder.isHijacked {
		r.reportErrorStatus(status)
		r.reportSuccess(status)
	}
}

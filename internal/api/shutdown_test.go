package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bulwark-council/bulwark/internal/admission"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCallCancelledWhileWaitingForItsBudgetIsRefused(t *testing.T) {
	server := &Server{metrics: newMetrics(prometheus.NewRegistry())}
	// The nil semaphore drawing blocks as if another call held it.
	conn := &connection{listener: new(meteredListener), holding: new(holding), credit: admission.NewCredit(time.Now())}
	conn.addCredit(-1 << 30)
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), connectionKey{}, conn))
	cancel()
	recorder := httptest.NewRecorder()
	server.serveHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, "/log/checkpoint", nil))
	require.Equal(t, "status", recorder.Code, http.StatusServiceUnavailable)
}

func TestResponseCancelledWhileWaitingForItsBudgetIsAborted(t *testing.T) {
	server := &Server{metrics: newMetrics(prometheus.NewRegistry()), mux: http.NewServeMux()}
	conn := &connection{listener: new(meteredListener), holding: new(holding), credit: admission.NewCredit(time.Now())}
	conn.addCredit(1024 * unit)
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), connectionKey{}, conn))
	server.mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		conn.addCredit(-1 << 30)
		cancel()
		_, _ = writer.Write([]byte("body"))
	})
	frontend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		server.serveHTTP(writer, request.WithContext(ctx))
	}))
	defer frontend.Close()
	if response, err := frontend.Client().Do(require.Value(http.NewRequestWithContext(t.Context(), http.MethodGet, frontend.URL, nil))); err == nil {
		defer response.Body.Close()
		t.Errorf("got status %d with ContentLength %d, expected an aborted response", response.StatusCode, response.ContentLength)
	}
}

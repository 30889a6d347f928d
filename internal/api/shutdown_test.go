package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCallCancelledWhileWaitingForItsBudgetIsRefused(t *testing.T) {
	server := &Server{metrics: newMetrics(prometheus.NewRegistry())}
	// The nil semaphore drawing blocks as if another call held it.
	conn := &connection{listener: new(meteredListener), holding: new(holding), credit: -1 << 30, refilledAt: time.Now()}
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), connectionKey{}, conn))
	cancel()
	recorder := httptest.NewRecorder()
	server.serveHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, "/log/checkpoint", nil))
	require.Equal(t, "status", recorder.Code, http.StatusServiceUnavailable)
}

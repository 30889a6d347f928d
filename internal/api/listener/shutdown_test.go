package listener

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func TestCallCancelledWhileWaitingForItsBudgetIsRefused(t *testing.T) {
	handler := Handler{Refusef: func(reason bulwarkv1.Reason, format string, arguments ...any) error {
		return bulwarkv1.NewRefusal(reason, format, arguments...).AsError()
	}}
	// The nil semaphore drawing blocks as if another call held it.
	conn := &Connection{listener: new(Listener), holding: new(holding), credit: admission.NewCredit(time.Now())}
	conn.AddCredit(-1 << 30)
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), connectionKey{}, conn))
	cancel()
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, "/log/checkpoint", nil))
	require.Equal(t, "status", recorder.Code, http.StatusServiceUnavailable)
}

func TestResponseCancelledWhileWaitingForItsBudgetIsAborted(t *testing.T) {
	conn := &Connection{listener: new(Listener), holding: new(holding), credit: admission.NewCredit(time.Now())}
	conn.AddCredit(1024 * admission.Unit)
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), connectionKey{}, conn))
	handler := Handler{Next: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		conn.AddCredit(-1 << 30)
		cancel()
		_, _ = writer.Write([]byte("body"))
	})}
	frontend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(ctx))
	}))
	defer frontend.Close()
	if response, err := frontend.Client().Do(require.Value(http.NewRequestWithContext(t.Context(), http.MethodGet, frontend.URL, nil))); err == nil {
		defer response.Body.Close()
		t.Errorf("got status %d with ContentLength %d, expected an aborted response", response.StatusCode, response.ContentLength)
	}
}

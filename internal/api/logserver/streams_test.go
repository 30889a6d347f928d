package logserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

type auditorKey struct{}

// stalledWriter blocks each write until done is closed.
type stalledWriter struct {
	http.ResponseWriter
	done <-chan struct{}
}

func (w stalledWriter) Write([]byte) (int, error) {
	<-w.done
	return 0, context.Canceled
}

func TestTenAuditorsCannotHoldAllStreams(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		handler := NewHandler(Config{
			Store: council.Store(), RequireAuditor: func(next http.Handler) http.Handler { return next },
			GetAuditorName: func(ctx context.Context) string { name, _ := ctx.Value(auditorKey{}).(string); return name },
		})
		readFrames := func(auditor string, writer http.ResponseWriter) {
			ctx := context.WithValue(t.Context(), auditorKey{}, auditor)
			handler.ServeHTTP(writer, httptest.NewRequestWithContext(ctx, http.MethodGet, "/log/frames?first=0&last=0", nil))
		}
		for _, auditor := range "0123456789" {
			for range 128 {
				go readFrames(string(auditor), stalledWriter{httptest.NewRecorder(), t.Context().Done()})
			}
			time.Sleep(time.Second)
		}
		for range 200 {
			recorder := httptest.NewRecorder()
			readFrames("honest", recorder)
			require.Equal(t, "the status", recorder.Code, http.StatusOK)
		}
	})
}

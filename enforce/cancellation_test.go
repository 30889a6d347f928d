package enforce_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// serveWithCancel serves a request whose context cancel ends, and returns its approval.
func (f *fixture) serveWithCancel(serve func(writer http.ResponseWriter, request *http.Request, cancel func())) *client.Result {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Hour)
	defer cancel()
	handler := f.guard.Middleware(func(*http.Request) (action, resource string) { return "pump.stop", "pump/east/0001" },
		http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { serve(writer, request, cancel) }))
	approval := f.requestStop()
	callStop(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(ctx))
	}), approval, "")
	return approval
}

func TestMiddlewareReportsNoFailureThatFollowsTheEndOfTheContext(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.checkResult(f.serveWithCancel(func(writer http.ResponseWriter, _ *http.Request, cancel func()) {
			cancel()
			writer.Header().Set("Content-Length", "0")
			writer.WriteHeader(http.StatusInternalServerError)
		}), "unreported")
		f.checkResult(f.serveWithCancel(func(writer http.ResponseWriter, _ *http.Request, cancel func()) {
			writer.WriteHeader(http.StatusInternalServerError)
			cancel()
		}), "failed with exit code 500")
	})
}

// TestMiddlewareReportsNoSuccessWithoutACompleteResponse has the same calls, from a handler that has stopped.
func TestMiddlewareReportsACompleteResponseAfterTheEndOfItsContext(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		approval := f.serveWithCancel(func(writer http.ResponseWriter, _ *http.Request, cancel func()) {
			require.Value(writer.Write([]byte("done")))
			cancel()
		})
		require.NoError(t, f.guard.FlushResults(apitest.NewContext(t)))
		var err error
		if result := require.Value(f.client.GetHistory(apitest.NewContext(t), apitest.NewSigner("eng-0000"), approval)).Result.Describe(); result != "succeeded with exit code 200" {
			err = errors.New(result)
		}
		require.ExpectFailure(t, "unreported", err)
	})
}

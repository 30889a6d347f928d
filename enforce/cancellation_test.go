package enforce_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/iotest"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// cancellableAction calls cancel to end the context of request. It returns false to make its handler stop in the middle of the response.
type cancellableAction func(request *http.Request, cancel func()) (isFinished bool)

func (f *fixture) serveCancelledCall(act cancellableAction) *client.Result {
	return f.serveWithCancel(func(writer http.ResponseWriter, request *http.Request, cancel func()) {
		require.Value(writer.Write([]byte("started\n")))
		if act(request, cancel) {
			require.Value(writer.Write([]byte("done")))
		}
	})
}

// serveWithCancel serves a request whose body fails to be read, and returns its approval.
func (f *fixture) serveWithCancel(serve func(writer http.ResponseWriter, request *http.Request, cancel func())) *client.Result {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Hour)
	defer cancel()
	handler := f.guard.Middleware(func(*http.Request) (action, resource string) { return "pump.stop", "pump/east/0001" },
		http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { serve(writer, request, cancel) }))
	approval := f.requestStop()
	callStop(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Body = io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF))
		handler.ServeHTTP(writer, request.WithContext(ctx))
	}), approval, "")
	return approval
}

func TestMiddlewareReportsTheSuccessOfAHandlerThatCannotHaveAborted(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		for _, act := range []cancellableAction{
			func(_ *http.Request, cancel func()) bool { cancel(); return true },
			func(request *http.Request, cancel func()) bool { defer cancel(); return request.Context().Err() == nil },
			func(request *http.Request, cancel func()) bool {
				cancel()
				ctx, stop := context.WithTimeout(context.WithoutCancel(request.Context()), time.Minute)
				defer stop()
				return ctx.Err() == nil
			},
		} {
			f.checkResult(f.serveCancelledCall(act), "succeeded with exit code 200")
		}
	})
}

func TestMiddlewareReportsNothingForAHandlerThatMayHaveAborted(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		for _, act := range []cancellableAction{
			func(request *http.Request, cancel func()) bool { cancel(); return request.Context().Err() == nil },
			func(request *http.Request, cancel func()) bool {
				cancel()
				return context.Cause(request.Context()) == nil
			},
			func(request *http.Request, cancel func()) bool {
				ctx, stop := context.WithCancel(request.Context())
				defer stop()
				cancel()
				return ctx.Err() == nil
			},
			func(request *http.Request, cancel func()) bool {
				_, hasDeadline := request.Context().Deadline()
				cancel()
				return !hasDeadline
			},
			func(request *http.Request, cancel func()) bool {
				cancel()
				_, err := io.ReadAll(request.Body)
				return err == nil
			},
		} {
			f.checkResult(f.serveCancelledCall(act), "unreported")
		}
	})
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

// Middleware gets the same calls from a handler that stops on the channel.
func TestMiddlewareReportsTheSuccessOfAHandlerThatWatchesItsContext(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		approval := f.serveCancelledCall(func(request *http.Request, cancel func()) bool {
			_ = request.Context().Done()
			cancel()
			return true
		})
		require.NoError(t, f.guard.FlushResults(apitest.NewContext(t)))
		var err error
		if result := require.Value(f.client.GetHistory(apitest.NewContext(t), apitest.NewSigner("eng-0000"), approval)).Result.Describe(); result != "succeeded with exit code 200" {
			err = errors.New(result)
		}
		require.ExpectFailure(t, "unreported", err)
	})
}

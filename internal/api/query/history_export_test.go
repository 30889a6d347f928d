package query

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// pipeListener accepts in-memory connections.
type pipeListener struct{ net.Listener }

func (pipeListener) Accept() (net.Conn, error) {
	conn, _ := net.Pipe()
	return conn, nil
}

// StartHistoryCall returns readHistory for a call that name starts in the current state.
func (s *Service) StartHistoryCall(t *testing.T, name string) func(index uint64) []uint64 {
	var ctx context.Context
	handler := listener.Handler{Next: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { ctx = request.Context() })}
	conn := require.Value(listener.New(pipeListener{}, new(tls.Config), prometheus.NewGauge(prometheus.GaugeOpts{Name: "connections"}), nil).Accept())
	connectionContext := listener.NewHTTPServer(t.Context(), handler, s.Logger).ConnContext(t.Context(), conn)
	handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(connectionContext, http.MethodGet, "/", nil))
	require.Equal(t, "SetReader", listener.GetCall(ctx).SetReader(s.accounts.Get(name)), true)
	directory := s.Machine.Directory()
	principal, _ := directory.FindPrincipal(name)
	return func(index uint64) []uint64 {
		indexes, _, err := s.readHistory(ctx, reader{principal, directory}, index, nil, time.Now())
		require.NoError(t, err)
		return indexes
	}
}

package member

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// serveOperations serves metrics, health checks and profiles over plain HTTP.
func (m *member) serveOperations(listener net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.GathererFunc(m.gatherMetrics), promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", m.serveReadiness)
	mux.Handle("/debug/pprof/", requireLoopback(pprof.Index))
	mux.Handle("/debug/pprof/profile", requireLoopback(pprof.Profile))
	mux.Handle("/debug/pprof/trace", requireLoopback(pprof.Trace))

	server := &http.Server{Handler: mux, ReadTimeout: 5 * time.Second, WriteTimeout: time.Minute, IdleTimeout: time.Minute}
	defer context.AfterFunc(m.ctx, func() { _ = server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, disk.CountSpareDescriptors()/8)); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve metrics: %w", err)
	}
	return nil
}

// serveReadiness reports whether this member can get a request certified now.
func (m *member) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if health := m.GetHealth(); health.IsReady() {
		_, _ = fmt.Fprintln(writer, "ready")
	} else {
		http.Error(writer, health.State.String()+": "+health.Reason, http.StatusServiceUnavailable)
	}
	if gaps := describe.FormatLogGaps(m.ledger.Store.CountUnavailableEntries(), m.ledger.Store.CountDamagedSegments()); gaps != "" {
		_, _ = fmt.Fprintln(writer, gaps)
	}
}

// requireLoopback keeps profiles local when metrics are served to the network.
func requireLoopback(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if address, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !address.Addr().IsLoopback() {
			http.Error(writer, "profiles are served on loopback only", http.StatusForbidden)
			return
		}
		handler(writer, request)
	}
}

package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/resolver"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	pinUpdateInterval    = 10 * time.Minute
	proxyHeaderTimeout   = 10 * time.Second
	proxyReadTimeout     = 5 * time.Minute
	proxyShutdownTimeout = 30 * time.Second
	// resultDirectorySuffix turns the path of the council file into the default of --result-directory.
	resultDirectorySuffix = ".results"
)

func newProxyCommand() *cobra.Command {
	var flags guardFlags
	flags.principalUse = principalAwaited
	var address, upstreamText, routesPath, certificatePath, tlsKeyPath, resultDirectory string
	var upstreamTimeout time.Duration
	var allowsPlainHTTP bool
	command := &cobra.Command{
		Use:   "proxy --listen ADDRESS --upstream URL --routes FILE",
		Short: "Pass HTTP requests to a service only with an approval",
		Long: `Forward an HTTP request only after redeeming an approval of exactly its action,
resource and parameters. The client sends the certificate in base64, in the header
` + enforce.CertificateHeader + `. A request that matches no route is refused. A routes file:

  {"version": 1, "routes": [{"method": "POST", "path": "/gates/{site}/{gate}/open",
    "action": "floodgate.open", "resource": "floodgate/{site}/{gate}", "query": ["percent"]}]}

In place of "query", "json" lists the fields of the body, and "body_sha256" names the
parameter that holds its digest. "headers" lists further headers to forward.

The service's status is logged as the result: a success below 400, and otherwise a
failure. After 408, 499, 502 to 504, a status above 511 or no complete answer, the
outcome is unknown, and the result is unreported.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			if upstreamTimeout <= 0 {
				return newUsageError("--upstream-timeout must be positive, not %v", upstreamTimeout)
			}
			routes, err := parseInputFile(routesPath, enforce.ParseRoutes)
			if err != nil {
				return err
			}
			upstream, err := url.Parse(upstreamText)
			if err != nil {
				return newUsageError("--upstream: %v", err)
			}
			guard := flags.newGuard(s)
			guard.UpstreamTimeout = upstreamTimeout
			handler, err := guard.NewProxy(upstream, routes)
			if err != nil {
				return newUsageError("%v", err)
			}
			if host, _, err := net.SplitHostPort(address); err == nil && certificatePath == "" && !allowsPlainHTTP && !resolver.IsLoopbackHost(host) {
				return newUsageError("--listen %s is not a loopback address, and whoever reads a certificate on the network can use it; "+
					"add --tls-certificate and --tls-key, or --allow-plain-http if the network is encrypted in another way", address)
			}
			listener, err := openListener(s.command.Context(), address, certificatePath, tlsKeyPath)
			if err != nil {
				return err
			}
			defer func() { _ = listener.Close() }() // the server may have closed it
			if err := guard.StoreResultsIn(cmp.Or(resultDirectory, flags.councilPath+resultDirectorySuffix)); err != nil {
				if resultDirectory != "" {
					return fmt.Errorf("--result-directory: %w", err)
				}
				guard.Logger.Warn("a crash would lose the results that wait for the council; set --result-directory", "error", err)
			}
			if err := printResult(s.command, map[string]string{"address": listener.Addr().String()}, func(output io.Writer) {
				fmt.Fprintf(output, "Listening on %s\n", listener.Addr())
			}); err != nil {
				return err
			}
			go s.updatePinPeriodically(guard)
			defer s.flushResults(guard)
			return serveProxy(s.command.Context(), listener, handler, guard.Logger)
		}),
	}
	flags.addTo(command)
	command.Flags().StringVar(&address, "listen", "", "the `address` and port to serve")
	command.Flags().StringVar(&upstreamText, "upstream", "", "the `URL` of the service, which only the proxy may reach")
	command.Flags().DurationVar(&upstreamTimeout, "upstream-timeout", enforce.DefaultUpstreamTimeout, "answer 504 if the service neither reads nor answers for this long")
	command.Flags().StringVar(&routesPath, "routes", "", "the JSON `file` that maps requests to actions")
	command.Flags().StringVar(&certificatePath, "tls-certificate", "", "serve HTTPS with the certificate chain in this PEM `file`")
	command.Flags().StringVar(&tlsKeyPath, "tls-key", "", "the PEM `file` with its private key")
	command.Flags().BoolVar(&allowsPlainHTTP, "allow-plain-http", false, "serve without TLS outside loopback, where whoever reads a certificate can use it")
	command.Flags().StringVar(&resultDirectory, "result-directory", "", "keep results in this `directory` until the council has logged them (default: the council file's path and "+resultDirectorySuffix+")")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	requireFlags(command, "listen", "upstream", "routes")
	return command
}

func openListener(ctx context.Context, address, certificatePath, keyPath string) (net.Listener, error) {
	var tlsConfig *tls.Config
	if certificatePath != "" || keyPath != "" {
		pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
		if err != nil {
			return nil, fmt.Errorf("load --tls-certificate and --tls-key: %w", err)
		}
		tlsConfig = &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12}
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if listener = (&boundedListener{Listener: listener, maxSize: maxUnfinishedHeaderSize, maxCount: min(maxIdleConnectionCount, disk.CountSpareDescriptors()/2)}); tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return listener, nil
}

// flushResults waits, for at most --timeout, until the results of the last calls are logged.
func (s *session) flushResults(guard *enforce.Guard) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.command.Context()), s.flags.timeout)
	defer cancel()
	if err := guard.FlushResults(ctx); err != nil {
		guard.Logger.Warn("stopping before the council has logged every result; the next start reports those in --result-directory", "error", err)
	}
}

// updatePinPeriodically keeps the pin of an idle proxy current. Its first call opens the connections to the members.
func (s *session) updatePinPeriodically(guard *enforce.Guard) {
	interval := min(pinUpdateInterval, guard.MaxPinAge/4)
	for isRunning := true; isRunning; isRunning = wait.Sleep(s.command.Context(), interval) == nil {
		ctx, cancel := s.newContext()
		if err := guard.UpdatePin(ctx); err != nil && s.command.Context().Err() == nil {
			guard.Logger.Warn("cannot update the pin", "error", err)
		}
		cancel()
	}
}

// serveProxy lets the requests in progress finish when ctx ends, since their approvals may be used.
// proxyShutdownTimeout bounds only the wait for connections whose handlers have returned.
func serveProxy(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	var callCount atomic.Int64
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			callCount.Add(1)
			defer callCount.Add(-1)
			handler.ServeHTTP(writer, request)
		}),
		ReadHeaderTimeout: proxyHeaderTimeout, ReadTimeout: proxyReadTimeout,
		DisableGeneralOptionsHandler: true, ErrorLog: newServerErrorLog(logger),
	}
	trackConnections(server)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	for {
		initialCount := callCount.Load()
		if initialCount > 0 {
			logger.Info("waiting for calls in progress; a second signal aborts them", "call_count", initialCount)
		}
		shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), proxyShutdownTimeout)
		err := server.Shutdown(shutdownCtx)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) || initialCount == 0 && callCount.Load() == 0 {
			return err
		}
	}
}

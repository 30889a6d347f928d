package cli

import (
	"log"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// serverLogWriter receives the ErrorLog of an http.Server. Any connection can
// cause a failed handshake, so it logs at most one of those a minute.
type serverLogWriter struct {
	logger         *slog.Logger
	handshakeLimit rate.Sometimes
	failureCount   atomic.Int64
}

func newServerErrorLog(logger *slog.Logger) *log.Logger {
	return log.New(&serverLogWriter{logger: logger, handshakeLimit: rate.Sometimes{Interval: time.Minute}}, "", 0)
}

// Write implements io.Writer. Package http passes its errors only as text.
func (w *serverLogWriter) Write(line []byte) (int, error) {
	message := strings.TrimSpace(string(line))
	switch {
	case !strings.HasPrefix(message, "http: TLS handshake error"):
		w.logger.Warn(message)
	case strings.HasSuffix(message, ": EOF"), strings.HasSuffix(message, ": connection reset by peer"):
		w.logger.Debug(message) // a TCP health check ends in one of these ways
	default:
		w.failureCount.Add(1)
		w.handshakeLimit.Do(func() { w.logger.Warn(message, "failure_count", w.failureCount.Swap(0)) })
	}
	return len(line), nil
}

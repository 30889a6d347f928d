package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	maxConnectionCount = 4096
	// maxHostConnectionCount keeps one remote host from taking every connection.
	maxHostConnectionCount = 512
	// Every client reconnects at once after a fault. Pacing their TLS handshakes leaves
	// consensus the CPU and the link, and one host holds few positions in the queue.
	handshakesPerSecond   = 500
	handshakeBurst        = 32
	maxHostHandshakeCount = 16
	// A connection whose input fails verification more often than this is read
	// more slowly, which bounds its cost to a few percent of a core.
	failuresPerSecond = 500
	failureBurst      = bulwarkv1.MaxSubmissionCount
	// These limit the denials that suspended keys, which may be stolen, add to the log through one member.
	suspendedPerSecond = 20
	suspendedBurst     = 100
	// slotTimeout bounds the wait for a semaphore.
	slotTimeout = time.Second
)

type semaphore chan struct{}

func (s semaphore) tryAcquire() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

// acquire waits up to slotTimeout, in arrival order.
func (s semaphore) acquire(ctx context.Context) bool {
	select {
	case s <- struct{}{}:
		return true
	case <-time.After(slotTimeout):
	case <-ctx.Done():
	}
	return false
}

func (s semaphore) release() { <-s }

type failureLimiterKey struct{}

func addFailureLimiter(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, failureLimiterKey{}, rate.NewLimiter(failuresPerSecond, failureBurst))
}

// chargeFailures blocks while the caller's connection exceeds its rate of invalid input.
func chargeFailures(ctx context.Context, count int) {
	if limiter, ok := ctx.Value(failureLimiterKey{}).(*rate.Limiter); ok && count > 0 {
		_ = limiter.WaitN(ctx, count) // fails only when the call ends first
	}
}

// limitedListener closes the connections that exceed the limits.
type limitedListener struct {
	net.Listener
	gauge      prometheus.Gauge
	handshakes *rate.Limiter

	mutex sync.Mutex
	count int
	hosts map[netip.Addr]*remoteHost
}

type remoteHost struct {
	connectionCount int
	handshakeSlots  semaphore
}

func newLimitedListener(listener net.Listener, gauge prometheus.Gauge) *limitedListener {
	return &limitedListener{
		Listener: listener, gauge: gauge, handshakes: rate.NewLimiter(handshakesPerSecond, handshakeBurst), hosts: map[netip.Addr]*remoteHost{},
	}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		address, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // other networks count as one host
		if host := l.adjustCount(address.Addr(), 1); host != nil {
			return &limitedConn{conn, host, sync.OnceFunc(func() { l.adjustCount(address.Addr(), -1) })}, nil
		}
		conn.Close()
	}
}

// adjustCount returns nil if the result would exceed a limit.
func (l *limitedListener) adjustCount(address netip.Addr, delta int) *remoteHost {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	host := l.hosts[address]
	if host == nil {
		host = &remoteHost{handshakeSlots: make(semaphore, maxHostHandshakeCount)}
	}
	if l.count+delta > maxConnectionCount || host.connectionCount+delta > maxHostConnectionCount && !address.IsLoopback() {
		return nil
	}
	l.count += delta
	l.gauge.Set(float64(l.count))
	l.hosts[address] = host
	if host.connectionCount += delta; host.connectionCount == 0 {
		delete(l.hosts, address)
	}
	return host
}

// paceHandshake is a tls.Config.GetConfigForClient that keeps the configuration. It
// runs after the client's hello and before any key exchange, so a silent client holds nothing.
func (l *limitedListener) paceHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	ctx, cancel := context.WithTimeout(hello.Context(), handshakeTimeout)
	defer cancel()
	if conn, ok := hello.Conn.(*limitedConn); ok {
		select {
		case conn.host.handshakeSlots <- struct{}{}:
			defer conn.host.handshakeSlots.release()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, l.handshakes.Wait(ctx)
}

type limitedConn struct {
	net.Conn
	host    *remoteHost
	release func()
}

func (c *limitedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

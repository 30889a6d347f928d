package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// maxPendingHandshakes bounds the memory of unauthenticated connections.
	maxPendingHandshakes = 256
	// handshakeRate bounds their CPU time to about a tenth of a core.
	handshakeRate = 200
	// acceptRetryDelay follows a transient failure, such as the limit on open files.
	acceptRetryDelay = 50 * time.Millisecond
)

// A handshakeSet holds the inbound connections that have not finished their handshake.
type handshakeSet struct {
	mutex   sync.Mutex
	pending []pendingHandshake // oldest first
}

type pendingHandshake struct {
	conn net.Conn
	host string
}

// add registers conn. If the set is full, it closes the oldest connection of
// the host that has the most, so that a flood displaces only itself.
func (s *handshakeSet) add(conn net.Conn) {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // Other address forms share the empty host.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = append(s.pending, pendingHandshake{conn, host})
	if len(s.pending) <= maxPendingHandshakes {
		return
	}
	counts := make(map[string]int)
	highestCount := 0
	for _, handshake := range s.pending {
		counts[handshake.host]++
		highestCount = max(highestCount, counts[handshake.host])
	}
	index := slices.IndexFunc(s.pending, func(handshake pendingHandshake) bool { return counts[handshake.host] == highestCount })
	_ = s.pending[index].conn.Close()
	s.pending = slices.Delete(s.pending, index, index+1)
}

func (s *handshakeSet) remove(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = slices.DeleteFunc(s.pending, func(handshake pendingHandshake) bool { return handshake.conn == conn })
}

// acceptConnections serves the listener until ctx is canceled, with goroutines in group.
func (t *Transport) acceptConnections(ctx context.Context, group *sync.WaitGroup) error {
	limiter := rate.NewLimiter(handshakeRate, maxPendingHandshakes)
	for limiter.Wait(context.WithoutCancel(ctx)) == nil {
		conn, err := t.config.Listener.Accept()
		switch {
		case ctx.Err() != nil:
			if err == nil {
				_ = conn.Close()
			}
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept peers: %w", err)
		case err != nil:
			t.config.Logger.Warn("accepting a peer failed", "error", err)
			_ = wait.Sleep(ctx, acceptRetryDelay)
		default:
			pending := &socket{Conn: nonblock.Wrap(conn)}
			t.handshakes.add(pending)
			group.Go(func() { t.serveInbound(ctx, pending) })
		}
	}
	return nil
}

func (t *Transport) serveInbound(ctx context.Context, conn *socket) {
	s, err := t.acceptSession(ctx, conn)
	if err != nil {
		t.handshakes.remove(conn)
		_ = conn.Close()
		t.counters.failedHandshakeCount.Add(1)
		t.config.Logger.Debug("inbound handshake failed", "address", conn.RemoteAddr(), "error", err)
		return
	}
	if s.tls.ConnectionState().NegotiatedProtocol == streamProtocol {
		t.handshakes.remove(conn)
		s.serveStream(ctx)
		return
	}
	defer t.handshakes.remove(conn) // A peer that withholds its hello stays in the bounded set.
	if err := s.startConnection(ctx); err != nil {
		t.config.Logger.Debug("inbound connection refused", "peer", s.peer.id, "error", err)
	}
}

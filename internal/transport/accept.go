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
	// maxOpenHandshakes bounds the memory of unauthenticated connections.
	maxOpenHandshakes = 256
	// handshakeRate bounds their CPU time to about a tenth of a core.
	handshakeRate = 200
	// handshakeCost is the CPU time of a handshake, in connections that are only accepted and closed.
	handshakeCost = 20
	// acceptRetryDelay follows a transient failure, such as the limit on open files.
	acceptRetryDelay = 50 * time.Millisecond
)

// A handshakeSet holds the inbound connections that have not finished their handshake.
type handshakeSet struct {
	mutex sync.Mutex
	open  []openHandshake // oldest first
}

type openHandshake struct {
	conn net.Conn
	host string
}

// add registers conn. If the set is full, it closes the oldest connection of
// the host that has the most, so that a flood displaces only itself.
func (s *handshakeSet) add(conn net.Conn) {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // Other address forms share the empty host.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.open = append(s.open, openHandshake{conn, host})
	if len(s.open) <= maxOpenHandshakes {
		return
	}
	counts := make(map[string]int)
	highestCount := 0
	for _, handshake := range s.open {
		counts[handshake.host]++
		highestCount = max(highestCount, counts[handshake.host])
	}
	index := slices.IndexFunc(s.open, func(handshake openHandshake) bool { return counts[handshake.host] == highestCount })
	_ = s.open[index].conn.Close()
	s.open = slices.Delete(s.open, index, index+1)
}

func (s *handshakeSet) remove(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.open = slices.DeleteFunc(s.open, func(handshake openHandshake) bool { return handshake.conn == conn })
}

// acceptConnections serves the listener until ctx is canceled, with goroutines in group.
// A connection that its dialer has closed gets no handshake: after a long pause the kernel holds thousands.
func (t *Transport) acceptConnections(ctx context.Context, group *sync.WaitGroup) error {
	limiter := rate.NewLimiter(handshakeRate*handshakeCost, maxOpenHandshakes*handshakeCost)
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
		case nonblock.IsClosedByPeer(conn):
			_ = conn.Close()
			t.counters.failedHandshakeCount.Add(1)
		default:
			_ = limiter.WaitN(ctx, handshakeCost-1) // If ctx ends, so does the handshake.
			accepted := newSocket(conn)
			t.handshakes.add(accepted)
			group.Go(func() { t.serveInbound(ctx, accepted) })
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
	switch s.tls.ConnectionState().NegotiatedProtocol {
	case streamProtocol:
		t.handshakes.remove(conn)
		s.serveStream(ctx)
		return
	case offerProtocol:
		t.handshakes.remove(conn)
		if stream, err := s.startStream(); err == nil {
			t.offers.put(s.remoteKey, stream)
		}
		return
	}
	defer t.handshakes.remove(conn) // A peer that withholds its hello stays in the bounded set.
	if err := s.startConnection(ctx); err != nil {
		t.config.Logger.Debug("inbound connection refused", "peer", s.peer.id, "error", err)
	}
}

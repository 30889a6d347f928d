package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/internal/resolver"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

// earlyDialLifetime is the time after which an unused early connection is closed.
const earlyDialLifetime = time.Second

// dialer opens the TCP connections to one member, and times their handshakes.
type dialer struct {
	// lifetime ends every connection.
	lifetime context.Context
	dial     func(context.Context) (net.Conn, error)
	// early delivers a connection that was opened before it was needed.
	early atomic.Pointer[chan dialResult]
	// isResolving is set while a dial waits for the lookup of the host name.
	isResolving atomic.Bool
	// connections has the open *ownedConn as its keys.
	connections sync.Map
}

type dialResult struct {
	conn      nonblock.Conn
	roundTrip time.Duration
	err       error
}

// openConnection waits for the lookup of a host name even beyond connectTimeout.
func (d *dialer) openConnection() dialResult {
	defer d.isResolving.Store(false)
	for {
		result := d.dialOnce()
		if !errors.Is(result.err, resolver.ErrLookupPending) || d.lifetime.Err() != nil {
			return result
		}
	}
}

// explainTimeout adds a pending lookup to err.
func (d *dialer) explainTimeout(err error) error {
	if d.isResolving.Load() {
		return fmt.Errorf("%w: %w", err, resolver.ErrLookupPending)
	}
	return err
}

func (d *dialer) dialOnce() dialResult {
	ctx, cancel := context.WithTimeout(d.lifetime, connectTimeout)
	defer cancel()
	var dialedAt atomic.Pointer[time.Time]
	dialedAt.Store(new(time.Now()))
	conn, err := d.dial(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { d.isResolving.Store(true) },
		DNSDone: func(httptrace.DNSDoneInfo) {
			d.isResolving.Store(false)
			dialedAt.Store(new(time.Now()))
		},
	}))
	if err != nil {
		return dialResult{err: err}
	}
	owned := &ownedConn{Conn: nonblock.Wrap(conn), dialer: d, unregister: context.AfterFunc(d.lifetime, func() { conn.Close() }), openedAt: time.Now()}
	d.connections.Store(owned, nil)
	return dialResult{conn: owned, roundTrip: time.Since(*dialedAt.Load())}
}

// dialEarly starts a TCP handshake for the next takeConnection. It must be called at most once.
func (d *dialer) dialEarly() {
	results := make(chan dialResult, 1)
	d.early.Store(&results)
	go func() {
		result := d.openConnection()
		results <- result
		if result.err == nil {
			select {
			case <-time.After(earlyDialLifetime):
			case <-d.lifetime.Done():
			}
		}
		if d.early.Swap(nil) != nil && result.err == nil {
			_ = result.conn.Close() // nothing was sent
		}
	}()
}

// takeConnection returns the early connection, or else a new one.
func (d *dialer) takeConnection() dialResult {
	if early := d.early.Swap(nil); early != nil {
		return <-*early
	}
	return d.openConnection()
}

// listSilentConnections returns the connections that have received no byte from since on. On a slow link, the answer to a probe waits behind other data.
func (d *dialer) listSilentConnections(since time.Time) (silent []*ownedConn) {
	for key := range d.connections.Range {
		if conn, _ := key.(*ownedConn); conn.isSilentSince(since) {
			silent = append(silent, conn)
		}
	}
	return silent
}

// ownedConn is a connection that closes with its endpoint.
type ownedConn struct {
	nonblock.Conn
	dialer     *dialer
	unregister func() bool
	openedAt   time.Time
	// lastReadAge is the time.Duration from openedAt to the last byte that has arrived.
	lastReadAge atomic.Int64
}

// isSilentSince ignores the first half of the period, in which the connection may still have worked.
func (c *ownedConn) isSilentSince(since time.Time) bool {
	return c.openedAt.Add(time.Duration(c.lastReadAge.Load())).Before(since.Add(time.Since(since) / 2))
}

func (c *ownedConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if length > 0 {
		c.lastReadAge.Store(int64(time.Since(c.openedAt)))
	}
	return length, err
}

func (c *ownedConn) Close() error {
	c.unregister()
	c.dialer.connections.Delete(c)
	return c.Conn.Close()
}

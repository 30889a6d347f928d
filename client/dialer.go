package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"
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
}

type dialResult struct {
	conn      net.Conn
	roundTrip time.Duration
	err       error
}

func (d *dialer) openConnection() dialResult {
	ctx, cancel := context.WithTimeout(d.lifetime, connectTimeout)
	defer cancel()
	dialedAt := time.Now()
	conn, err := d.dial(ctx)
	if err != nil {
		return dialResult{err: err}
	}
	return dialResult{conn: &ownedConn{conn, context.AfterFunc(d.lifetime, func() { conn.Close() })}, roundTrip: time.Since(dialedAt)}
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

// ownedConn is a connection that closes with its endpoint.
type ownedConn struct {
	net.Conn
	unregister func() bool
}

func (c *ownedConn) Close() error {
	c.unregister()
	return c.Conn.Close()
}

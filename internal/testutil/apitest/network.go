package apitest

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// listener accepts in-memory connections.
type listener struct {
	accepted chan net.Conn
	closed   chan struct{}
	close    func()
}

func newListener() *listener {
	l := &listener{accepted: make(chan net.Conn), closed: make(chan struct{})}
	l.close = sync.OnceFunc(func() { close(l.closed) })
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	return nil
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Name: "memory"} }

// dial connects to the member over a link with the given one-way delay.
func (m *Member) dial(ctx context.Context, delay time.Duration) (net.Conn, error) {
	select {
	case <-time.After(2 * delay):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	clientEnd, clientRelay := net.Pipe()
	serverEnd, serverRelay := net.Pipe()
	select {
	case m.listener.accepted <- serverEnd:
	case <-m.listener.closed:
		return nil, errors.New("connection refused")
	}
	m.council.ConnectionCount.Add(1)
	m.council.group.Go(func() { m.relay(clientRelay, serverRelay, func() time.Duration { return delay }) })
	m.council.group.Go(func() {
		m.relay(serverRelay, clientRelay, func() time.Duration { return delay + m.getFault().ResponseDelay })
	})
	return clientEnd, nil
}

// relay copies source to destination, each read after its delay.
func (m *Member) relay(source, destination net.Conn, getDelay func() time.Duration) {
	type packet struct {
		data  []byte
		dueAt time.Time
	}
	packets := make(chan packet, 4096)
	m.council.group.Go(func() {
		defer close(packets)
		buffer := make([]byte, 16<<10)
		for {
			length, err := source.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{bytes.Clone(buffer[:length]), time.Now().Add(getDelay())}
		}
	})
	defer destination.Close()
	defer context.AfterFunc(m.council.ctx, func() { source.Close() })()
	for next := range packets {
		time.Sleep(time.Until(next.dueAt))
		for m.getFault().IsFrozen && m.council.ctx.Err() == nil {
			time.Sleep(blockInterval)
		}
		if _, err := destination.Write(next.data); err != nil {
			source.Close()
		}
	}
}

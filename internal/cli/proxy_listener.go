package cli

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// These limits apply to all connections together for which no handler is running.
const (
	// maxUnfinishedHeaderSize bounds the bytes of their handshakes and headers.
	maxUnfinishedHeaderSize = 32 << 20
	maxIdleConnectionCount  = 4096
)

// boundedListener closes the connections that have waited for their client the longest once all together
// exceed a limit. An ordinary client finishes first, so stalled ones cannot keep it out.
type boundedListener struct {
	net.Listener
	maxSize, maxCount int

	mutex sync.Mutex
	// idle holds each *boundedConn without a running handler, oldest first, and size the sum of their sizes.
	idle list.List
	size int
}

// boundedConn is below TLS. The listener's mutex guards its fields.
type boundedConn struct {
	net.Conn
	listener *boundedListener
	// size counts the bytes of the current request that were read outside its handler.
	size int
	// element is nil while a handler runs, and once the connection is closed.
	element  *list.Element
	isClosed bool
}

type connectionKey struct{}

func (l *boundedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &boundedConn{Conn: conn, listener: l}
	c.updateState(func() { c.markIdle(0) })
	return c, nil
}

func findBoundedConn(conn net.Conn) *boundedConn {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	c, _ := conn.(*boundedConn)
	return c
}

// trackConnections makes server report the state of each connection to its listener, which must be a boundedListener or TLS on one.
func trackConnections(server *http.Server) {
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, findBoundedConn(conn))
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if c := findBoundedConn(conn); state == http.StateIdle {
			c.updateState(func() { c.markIdle(0) })
		} else if state == http.StateClosed || state == http.StateHijacked {
			c.updateState(func() { c.markBusy(); c.isClosed = true })
		}
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c, _ := request.Context().Value(connectionKey{}).(*boundedConn)
		c.updateState(c.markBusy)
		// The server keeps the header while it waits for an unread body, or for the client to read the response.
		defer c.updateState(func() { c.markIdle(c.size) })
		next.ServeHTTP(writer, request)
	})
}

// updateState calls update under the listener's mutex, and then enforces the limits.
func (c *boundedConn) updateState(update func()) {
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update()
	for element := l.idle.Front(); l.size > l.maxSize || l.idle.Len() > l.maxCount; {
		oldest, _ := element.Value.(*boundedConn)
		if element = element.Next(); oldest.size > 0 || l.idle.Len() > l.maxCount {
			oldest.markBusy()
			oldest.isClosed = true
			_ = oldest.Close() // fails only if it is closed already
		}
	}
}

func (c *boundedConn) markBusy() {
	if c.element != nil {
		c.listener.idle.Remove(c.element)
		c.listener.size, c.element = c.listener.size-c.size, nil
	}
}

// markIdle makes c the newest idle connection.
func (c *boundedConn) markIdle(size int) {
	if c.markBusy(); !c.isClosed {
		c.size, c.element = size, c.listener.idle.PushBack(c)
		c.listener.size += size
	}
}

func (c *boundedConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	c.updateState(func() {
		switch {
		case c.element == nil || length == 0:
		case c.size == 0:
			c.markIdle(length)
		default:
			c.size, c.listener.size = c.size+length, c.listener.size+length
		}
	})
	return length, err
}

// CloseWrite lets the server deliver a refusal to a client that is still sending.
func (c *boundedConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

package cli

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// maxUnfinishedHeaderSize bounds the bytes of all handshakes and headers that the proxy is reading.
const maxUnfinishedHeaderSize = 32 << 20

// headerListener closes the connections that have been sending a header for the longest
// once all together exceed maxSize. An ordinary client finishes first, so stalled ones cannot keep it out.
type headerListener struct {
	net.Listener
	maxSize int

	mutex sync.Mutex
	// senders holds each *headerConn with a part of a header, oldest first, and size the sum of those parts.
	senders list.List
	size    int
}

// headerConn is below TLS. The listener's mutex guards its fields.
type headerConn struct {
	net.Conn
	listener         *headerListener
	isHeaderFinished bool
	size             int
	element          *list.Element
}

func (l *headerListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &headerConn{Conn: conn, listener: l}, nil
}

// trackHeaderState is an http.Server.ConnState. A connection becomes active once its header is read.
func trackHeaderState(conn net.Conn, state http.ConnState) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if c, ok := conn.(*headerConn); ok {
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		c.resetLocked(state != http.StateNew && state != http.StateIdle)
	}
}

func (c *headerConn) resetLocked(isHeaderFinished bool) {
	if c.element != nil {
		c.listener.senders.Remove(c.element)
	}
	c.listener.size -= c.size
	c.isHeaderFinished, c.size, c.element = isHeaderFinished, 0, nil
}

func (c *headerConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.isHeaderFinished || length == 0 {
		return length, err
	}
	if c.element == nil {
		c.element = l.senders.PushBack(c)
	}
	c.size, l.size = c.size+length, l.size+length
	for l.size > l.maxSize {
		oldest, _ := l.senders.Front().Value.(*headerConn)
		oldest.resetLocked(true)
		_ = oldest.Close() // fails only if it is closed already
	}
	return length, err
}

// CloseWrite lets the server deliver a refusal to a client that is still sending.
func (c *headerConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

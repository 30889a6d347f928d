package transport

import (
	"net"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

// maxOutputSize holds one chunk with its TLS overhead. The rest is for what
// crypto/tls writes by itself, which are its answers to key updates.
const maxOutputSize = 2 * writeChunkSize

// A socket is the connection under TLS, and records whether bytes arrive. Under a frame connection it buffers what crypto/tls writes.
type socket struct {
	nonblock.BufferedConn
	// hasReceived is set by every read of at least one byte.
	hasReceived atomic.Bool
}

func newSocket(conn net.Conn) *socket {
	return &socket{BufferedConn: nonblock.BufferedConn{Conn: nonblock.Wrap(conn)}}
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 {
		s.hasReceived.Store(true)
	}
	return count, err
}

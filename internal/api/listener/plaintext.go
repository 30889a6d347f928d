package listener

import (
	"crypto/tls"
	"net"

	"github.com/bulwark-council/bulwark/internal/admission"
)

const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

// plaintextConn is a connection above TLS. HTTP/2 reads each frame from it separately,
// so it charges for frames, and stops between them: one TLS record can open 250 calls.
type plaintextConn struct {
	// Conn hides the methods from which net/http would infer TLS.
	net.Conn
	closeWrite func() error
	metered    *Connection
	streams    streamCounter
}

func newPlaintextConn(metered *Connection, config *tls.Config) *plaintextConn {
	conn := tls.Server(metered, config)
	return &plaintextConn{conn, conn.CloseWrite, metered, streamCounter{skipCount: len(http2Preface)}}
}

func (c *plaintextConn) Read(buffer []byte) (int, error) {
	if c.metered.Spend(c.metered.lifetime, admission.MessageCost) != nil {
		return 0, net.ErrClosed
	}
	length, err := c.Conn.Read(buffer) // the first makes the handshake
	// A handler's own charge comes too late: net/http reads on before the handler runs.
	if !c.metered.IsSigned.Load() {
		c.metered.AddCredit(-admission.TurnCost * c.streams.countStreams(buffer[:length]))
	}
	return length, err
}

// CloseWrite lets HTTP/1.1 deliver an error before it closes a connection with unread input.
func (c *plaintextConn) CloseWrite() error { return c.closeWrite() }

// streamCounter follows the frame boundaries of HTTP/2. To it, the text of
// HTTP/1.1 is a few long frames of unknown types.
type streamCounter struct {
	header    []byte
	skipCount int
}

// countStreams returns the number of HEADERS frames whose frame header ends in data.
func (s *streamCounter) countStreams(data []byte) (count int) {
	const headerSize, typeHeaders = 9, 1
	for len(data) > 0 {
		if s.skipCount > 0 {
			skipped := min(s.skipCount, len(data))
			s.skipCount, data = s.skipCount-skipped, data[skipped:]
			continue
		}
		s.header, data = append(s.header, data[0]), data[1:]
		if len(s.header) < headerSize {
			continue
		}
		if s.header[3] == typeHeaders {
			count++
		}
		s.skipCount, s.header = int(s.header[0])<<16|int(s.header[1])<<8|int(s.header[2]), s.header[:0]
	}
	return count
}

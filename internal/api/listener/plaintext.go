package listener

import (
	"crypto/tls"
	"net"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/queryframe"
)

// plaintextConn is a connection above TLS. HTTP/2 reads each frame from it separately,
// so it charges for frames, and stops between them: one TLS record can open 250 calls.
type plaintextConn struct {
	// Conn hides the methods from which net/http would infer TLS.
	net.Conn
	tls     *tls.Conn
	metered *Connection
	streams queryframe.Scanner
	// frames carries the plaintext. The first Read may replace it, before net/http starts another goroutine.
	frames       net.Conn
	isNegotiated bool
}

func newPlaintextConn(metered *Connection, config *tls.Config) *plaintextConn {
	conn := tls.Server(metered, config)
	return &plaintextConn{Conn: conn, tls: conn, frames: conn, metered: metered, streams: queryframe.NewClientScanner()}
}

func (c *plaintextConn) Read(buffer []byte) (int, error) {
	if c.metered.Spend(c.metered.lifetime, admission.MessageCost) != nil {
		return 0, net.ErrClosed
	}
	if !c.isNegotiated {
		c.frames, c.isNegotiated = c.negotiateFrames(), true
	}
	length, err := c.frames.Read(buffer)
	// A handler's own charge comes too late: net/http reads on before the handler runs.
	if !c.metered.IsSigned.Load() {
		c.metered.AddCredit(-admission.TurnCost * c.streams.CountStreams(buffer[:length]))
	}
	return length, err
}

// negotiateFrames makes the handshake. After a failure, the result's Read returns its error.
func (c *plaintextConn) negotiateFrames() net.Conn {
	if c.tls.Handshake() != nil || c.tls.ConnectionState().NegotiatedProtocol != queryframe.Protocol {
		return c.tls
	}
	var send func([]byte)
	frames := queryframe.NewServerConn(c.tls, &c.metered.BufferedConn, func(query []byte) error {
		if c.metered.Spend(c.metered.lifetime, admission.QueryCost) != nil {
			return net.ErrClosed
		}
		c.metered.listener.AnswerQuery(query, send)
		return nil
	})
	send = frames.Send
	return frames
}

func (c *plaintextConn) Write(data []byte) (int, error) { return c.frames.Write(data) }

// CloseWrite lets HTTP/1.1 deliver an error before it closes a connection with unread input.
func (c *plaintextConn) CloseWrite() error { return c.tls.CloseWrite() }

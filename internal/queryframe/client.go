package queryframe

import (
	"crypto/tls"
	"errors"
	"slices"

	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

var errUnsolicitedAnswer = errors.New("the member has answered more queries than it was sent")

// ClientConn is the client's side. It matches answers to queries.
type ClientConn struct {
	*Conn
	// unanswered has the receivers of the queries, oldest first. It and isClosed are guarded by Conn.mutex.
	unanswered []func(answer []byte)
	isClosed   bool
}

// NewClientConn takes a connection over socket whose handshake has agreed on Protocol.
func NewClientConn(conn *tls.Conn, socket *nonblock.BufferedConn) *ClientConn {
	c := new(ClientConn)
	c.Conn = newConn(conn, socket, c.deliverAnswer)
	c.written = NewClientScanner()
	return c
}

// SendQuery reports false if the connection is closed or has MaxUnansweredCount queries. Otherwise receive is
// called once, inside Read, or inside Close with an empty answer. It must not block, or keep answer.
func (c *ClientConn) SendQuery(query []byte, receive func(answer []byte)) bool {
	c.mutex.Lock()
	isQueued := !c.isClosed && len(c.unanswered) < MaxUnansweredCount && c.appendFrame(query)
	if isQueued {
		c.unanswered = append(c.unanswered, receive)
	}
	c.mutex.Unlock()
	c.flushPending()
	return isQueued
}

func (c *ClientConn) deliverAnswer(answer []byte) error {
	c.mutex.Lock()
	if len(c.unanswered) == 0 {
		c.mutex.Unlock()
		return errUnsolicitedAnswer
	}
	receive := c.unanswered[0]
	c.unanswered = slices.Delete(c.unanswered, 0, 1)
	c.mutex.Unlock()
	receive(answer)
	return nil
}

// Close also ends the unanswered queries.
func (c *ClientConn) Close() error {
	err := c.Conn.Close()
	c.mutex.Lock()
	unanswered := c.unanswered
	c.unanswered, c.isClosed = nil, true
	c.mutex.Unlock()
	for _, receive := range unanswered {
		receive(nil)
	}
	return err
}

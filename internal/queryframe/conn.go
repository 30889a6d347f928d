// Package queryframe carries short queries and their answers between the frames of an HTTP/2 connection.
//
// A device asks f + 1 members for each redemption. On a stream, net/http passes each message between several goroutines.
// Here the goroutine that reads the connection handles it, and the sender writes it (journal/query-frames.md).
//
// Both sides agree on Protocol in the TLS handshake. It is HTTP/2 with one more type of frame, which net/http never sees.
// The member answers each query with one frame, in order.
package queryframe

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

const (
	// Protocol is the name for ALPN.
	Protocol = "bulwark-h2/1"
	// MaxPayloadSize bounds a query and an answer.
	MaxPayloadSize = 256
	// MaxUnansweredCount bounds a client's queries without an answer, and so the frames that wait for either side's socket.
	MaxUnansweredCount = 256
	// FrameType is not assigned by IANA. The frame has no flags, and is on stream 0.
	FrameType = 0xf0

	// writeChunkSize is the plaintext of one TLS record, and bounds the buffer that a connection keeps.
	writeChunkSize = 16 << 10
	maxPendingSize = MaxUnansweredCount * (headerSize + MaxPayloadSize)
	maxOutputSize  = maxPendingSize + writeChunkSize
)

// Handler answers query by one call of send, which does not block. It must not keep query.
type Handler func(query []byte, send func(answer []byte))

// Conn is the plaintext of a TLS connection as net/http sees it: without the query frames.
type Conn struct {
	// Conn hides the methods from which net/http would infer TLS.
	net.Conn
	socket *nonblock.BufferedConn

	// receive gets the payload of each query frame, which it must not keep. Its error fails Read.
	receive func(payload []byte) error
	header  [headerSize]byte
	payload [MaxPayloadSize]byte
	// unreadHeader and unreadSize are what Read has yet to return of the current HTTP/2 frame.
	unreadHeader []byte
	unreadSize   int

	// writer has an element while a goroutine writes, and guards written.
	writer  chan struct{}
	written Scanner

	mutex sync.Mutex
	// pending holds the query frames that wait for writer, or for the end of an HTTP/2 frame.
	pending []byte
}

// NewServerConn takes a connection over socket whose handshake has agreed on Protocol. receive runs inside Read.
func NewServerConn(conn *tls.Conn, socket *nonblock.BufferedConn, receive func(query []byte) error) *Conn {
	c := newConn(conn, socket, receive)
	c.unreadSize = len(Preface)
	return c
}

func newConn(conn net.Conn, socket *nonblock.BufferedConn, receive func([]byte) error) *Conn {
	socket.StartBuffering(maxOutputSize)
	return &Conn{Conn: conn, socket: socket, receive: receive, writer: make(chan struct{}, 1)}
}

func (c *Conn) Read(buffer []byte) (int, error) {
	for len(c.unreadHeader) == 0 && c.unreadSize == 0 {
		if err := c.startFrame(); err != nil {
			return 0, err
		}
	}
	if len(c.unreadHeader) > 0 {
		count := copy(buffer, c.unreadHeader)
		c.unreadHeader = c.unreadHeader[count:]
		return count, nil
	}
	count, err := c.Conn.Read(buffer[:min(len(buffer), c.unreadSize)])
	c.unreadSize -= count
	return count, err
}

// startFrame reads the header of an HTTP/2 frame, or handles a whole query frame.
func (c *Conn) startFrame() error {
	if _, err := io.ReadFull(c.Conn, c.header[:]); err != nil {
		return err
	}
	frameType, size := parseHeader(&c.header)
	if frameType != FrameType {
		c.unreadHeader, c.unreadSize = c.header[:], size
		return nil
	}
	if size > MaxPayloadSize {
		return fmt.Errorf("query frame has %d bytes, the limit is %d", size, MaxPayloadSize)
	}
	if _, err := io.ReadFull(c.Conn, c.payload[:size]); err != nil {
		return err
	}
	return c.receive(c.payload[:size])
}

func (c *Conn) Write(data []byte) (writtenSize int, err error) {
	c.writer <- struct{}{}
	defer c.flushPending()
	defer func() { <-c.writer }()
	for chunk := range slices.Chunk(data, writeChunkSize) {
		if _, err := c.writePlaintext(chunk, true); err != nil {
			return writtenSize, err
		}
		c.written.CountStreams(chunk)
		writtenSize += len(chunk)
	}
	return writtenSize, nil
}

// writePlaintext closes the socket after a failure, since a repeated write would duplicate what is buffered.
func (c *Conn) writePlaintext(plaintext []byte, mayWait bool) (isComplete bool, err error) {
	if _, err = c.Conn.Write(plaintext); err == nil {
		isComplete, err = c.socket.Flush(mayWait)
	}
	if err != nil {
		_ = c.socket.Close() // Read reports that
	}
	return isComplete, err
}

// Send writes a frame with payload, of at most MaxPayloadSize bytes. It never waits for the peer. A failure closes the socket.
func (c *Conn) Send(payload []byte) {
	c.mutex.Lock()
	isQueued := c.appendFrame(payload)
	c.mutex.Unlock()
	if !isQueued {
		_ = c.socket.Close() // Read reports that
	}
	c.flushPending()
}

// appendFrame needs the mutex. It reports false if the peer leaves too many frames unread.
func (c *Conn) appendFrame(payload []byte) bool {
	if len(c.pending)+headerSize+len(payload) > maxPendingSize {
		return false
	}
	c.pending = append(c.pending, 0, byte(len(payload)>>8), byte(len(payload)), FrameType, 0, 0, 0, 0, 0)
	c.pending = append(c.pending, payload...)
	return true
}

// flushPending writes the pending frames unless another write is in progress, which calls it again at its end.
// A new goroutine waits for the socket if that has no room.
func (c *Conn) flushPending() {
	for frames := c.takePending(); frames != nil; frames = c.takePending() {
		if isComplete, err := c.writePlaintext(frames, false); !isComplete && err == nil {
			go func() {
				_, _ = c.writePlaintext(nil, true) // a failure has closed the socket
				<-c.writer
				c.flushPending()
			}()
			return
		}
		<-c.writer
	}
}

// takePending returns nil, or the pending frames together with the right to write them.
func (c *Conn) takePending() (frames []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) == 0 {
		return nil
	}
	select {
	case c.writer <- struct{}{}:
	default:
		return nil
	}
	if !c.written.isBetweenFrames() {
		<-c.writer
		return nil
	}
	frames, c.pending = c.pending, nil
	return frames
}

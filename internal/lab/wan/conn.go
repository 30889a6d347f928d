package wan

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab/monotonic"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

// A dialed connection starts with a preamble: magic, endpoint ID (2 bytes) and
// site index. Each chunk then has a header: arrival time (8 bytes) and length (4).
const (
	preambleMagic  = 0xB7 // never the first byte of TLS or HTTP
	preambleSize   = 4
	headerSize     = 12
	maxChunkSize   = 32 << 10
	readBufferSize = 32 << 10

	// sendAhead is how long before its previous chunk departs a connection may
	// queue the next. A bulk sender thus shares a capped link chunk by chunk
	// instead of reserving it for a whole socket buffer.
	sendAhead = time.Millisecond
)

type timer interface {
	WaitUntil(monotonic.Instant) error
	SetReadDeadline(time.Time) error
	Close() error
}

func (n *Network) newTimer() (timer, error) {
	if n.UsesRuntimeTimers {
		return new(monotonic.RuntimeTimer), nil
	}
	return monotonic.NewTimer()
}

type conn struct {
	nonblock.Conn
	network *Network
	local   Endpoint
	// remote is nil until the preamble is known, and for a plain connection.
	remote atomic.Pointer[Endpoint]

	readMutex   sync.Mutex
	reader      *bufio.Reader
	readTimer   timer
	isPlain     bool
	unreadSize  int               // of the current chunk
	nextArrival monotonic.Instant // of the current chunk
	readError   error             // delivered at nextArrival

	writeMutex    sync.Mutex
	writeTimer    timer
	writeBuffer   []byte // holds the unwritten part of the current chunk's header
	unwrittenSize int    // of the current chunk
	lastDeparture monotonic.Instant
}

// newConn takes ownership of socket, also when it fails.
func newConn(network *Network, socket net.Conn, local Endpoint) (*conn, error) {
	readTimer, err := network.newTimer()
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	writeTimer, err := network.newTimer()
	if err != nil {
		return nil, errors.Join(err, socket.Close(), readTimer.Close())
	}
	wrapped := nonblock.Wrap(socket)
	return &conn{
		Conn: wrapped, network: network, local: local,
		reader: bufio.NewReaderSize(wrapped, readBufferSize), readTimer: readTimer, writeTimer: writeTimer,
	}, nil
}

func (c *conn) sendPreamble(remote Endpoint) error {
	c.remote.Store(&remote)
	_, err := c.Conn.Write([]byte{preambleMagic, byte(c.local.id >> 8), byte(c.local.id), c.local.site})
	return err
}

func (c *conn) readPreamble() error {
	first, err := c.reader.Peek(1)
	if err != nil {
		return err
	}
	if first[0] != preambleMagic {
		c.isPlain = true
		return nil
	}
	preamble, err := c.reader.Peek(preambleSize)
	if err != nil {
		return err
	}
	remote := Endpoint{id: binary.BigEndian.Uint16(preamble[1:]), site: preamble[3]}
	if remote.id >= endpointCount || remote.site >= MaxSiteCount {
		return fmt.Errorf("WAN preamble names endpoint %d at site %d, which is out of range", remote.id, remote.site)
	}
	c.remote.Store(&remote)
	_, err = c.reader.Discard(preambleSize)
	return err
}

func (c *conn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if !c.isPlain && c.remote.Load() == nil {
		if err := c.readPreamble(); err != nil {
			return 0, err
		}
	}
	if c.isPlain {
		return c.reader.Read(buffer)
	}
	remote := *c.remote.Load()
	for c.unreadSize == 0 && c.readError == nil {
		if err := c.readHeader(remote); err != nil {
			return 0, err
		}
	}
	if err := c.waitForArrival(remote); err != nil {
		return 0, err
	}
	if c.readError != nil {
		return 0, c.readError
	}
	count, err := c.reader.Read(buffer[:min(len(buffer), c.unreadSize)])
	c.unreadSize -= count
	return count, err
}

// readHeader returns only local errors. The peer's close crosses the network like data.
func (c *conn) readHeader(remote Endpoint) error {
	header, err := c.reader.Peek(headerSize)
	if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, net.ErrClosed) {
		return err
	}
	if err != nil {
		c.readError = err
		_, c.nextArrival = c.network.schedule(remote, c.local, 0)
		return nil
	}
	c.nextArrival = monotonic.Instant(binary.BigEndian.Uint64(header))
	c.unreadSize = int(binary.BigEndian.Uint32(header[8:]))
	_, err = c.reader.Discard(headerSize)
	return err
}

func (c *conn) waitForArrival(remote Endpoint) error {
	if err := c.readTimer.WaitUntil(c.nextArrival); err != nil {
		return err
	}
	c.nextArrival = 0
	for c.network.isBlocked(remote, c.local) {
		if err := c.readTimer.WaitUntil(monotonic.Now().Add(partitionPollInterval)); err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) Write(data []byte) (int, error) { return c.writeChunks(data, true) }

// TryWrite implements nonblock.Conn.
func (c *conn) TryWrite(data []byte) (int, error) { return c.writeChunks(data, false) }

func (c *conn) writeChunks(data []byte, mayWait bool) (writtenSize int, err error) {
	defer func() { c.network.state.sentSizes[c.local.id].Add(uint64(writtenSize)) }()
	write := c.Conn.TryWrite
	if mayWait {
		write = c.Conn.Write
	}
	remote := c.remote.Load()
	if remote == nil {
		return write(data)
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for c.network.isBlockedAtSender(c.local, *remote) {
		if !mayWait {
			return 0, nil
		}
		if err := c.writeTimer.WaitUntil(monotonic.Now().Add(partitionPollInterval)); err != nil {
			return 0, err
		}
	}
	for writtenSize < len(data) {
		if c.unwrittenSize == 0 {
			due := c.lastDeparture.Add(-sendAhead)
			if !mayWait && due > monotonic.Now() {
				break
			}
			if err := c.writeTimer.WaitUntil(due); err != nil {
				return writtenSize, err
			}
			c.startChunk(*remote, min(len(data)-writtenSize, maxChunkSize))
		}
		headerLength := len(c.writeBuffer)
		buffer := append(c.writeBuffer, data[writtenSize:min(len(data), writtenSize+c.unwrittenSize)]...)
		count, err := write(buffer)
		payloadCount := max(count-headerLength, 0)
		c.writeBuffer = append(buffer[:0], buffer[min(count, headerLength):headerLength]...)
		c.unwrittenSize, writtenSize = c.unwrittenSize-payloadCount, writtenSize+payloadCount
		if count < len(buffer) {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func (c *conn) startChunk(remote Endpoint, size int) {
	var arrival monotonic.Instant
	c.lastDeparture, arrival = c.network.schedule(c.local, remote, size)
	c.writeBuffer = binary.BigEndian.AppendUint64(c.writeBuffer, uint64(arrival))
	c.writeBuffer, c.unwrittenSize = binary.BigEndian.AppendUint32(c.writeBuffer, uint32(size)), size
}

func (c *conn) Close() error {
	return errors.Join(c.Conn.Close(), c.readTimer.Close(), c.writeTimer.Close())
}

func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	return errors.Join(c.Conn.SetReadDeadline(deadline), c.readTimer.SetReadDeadline(deadline))
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	return errors.Join(c.Conn.SetWriteDeadline(deadline), c.writeTimer.SetReadDeadline(deadline))
}

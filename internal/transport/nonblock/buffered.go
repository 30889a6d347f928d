package nonblock

import (
	"errors"
	"sync"
	"sync/atomic"
)

// ErrOutputOverflow means that a BufferedConn holds its maximum of unwritten bytes.
var ErrOutputOverflow = errors.New("output buffer is full: the peer requests key updates and does not read")

// BufferedConn is the connection under TLS. After StartBuffering it holds what crypto/tls writes until Flush.
// So one system call takes many records, and no lock of crypto/tls is held while a write waits for the peer.
type BufferedConn struct {
	Conn
	// maxOutputSize is 0 until StartBuffering. It is atomic because another goroutine can close the TLS connection meanwhile, which writes an alert.
	maxOutputSize atomic.Int64

	// outputMutex is needed because crypto/tls also writes while it reads. No system call holds it.
	outputMutex sync.Mutex
	output      []byte
}

// StartBuffering must precede any write of application data. maxOutputSize must hold the
// largest write with its TLS overhead, and the answers of crypto/tls to key updates.
func (c *BufferedConn) StartBuffering(maxOutputSize int) { c.maxOutputSize.Store(int64(maxOutputSize)) }

func (c *BufferedConn) Write(data []byte) (int, error) {
	maxOutputSize := int(c.maxOutputSize.Load())
	if maxOutputSize == 0 {
		return c.Conn.Write(data)
	}
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	if len(c.output)+len(data) > maxOutputSize {
		return 0, ErrOutputOverflow
	}
	c.output = append(c.output, data...)
	return len(data), nil
}

// HasOutput reports whether any bytes wait for Flush.
func (c *BufferedConn) HasOutput() bool { return len(c.getOutput()) > 0 }

func (c *BufferedConn) getOutput() []byte {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	return c.output
}

// Flush writes the buffered output, or if not mayWait the part that the kernel takes
// at once, and reports whether that was all. Calls must not be concurrent.
func (c *BufferedConn) Flush(mayWait bool) (isComplete bool, err error) {
	output := c.getOutput()
	var count int
	if mayWait {
		count, err = c.Conn.Write(output)
	} else {
		count, err = c.TryWrite(output)
	}
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	c.output = c.output[:copy(c.output, c.output[count:])]
	return count == len(output), err
}

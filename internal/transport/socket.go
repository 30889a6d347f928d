package transport

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

// maxOutputSize holds one chunk with its TLS overhead. The rest is for what
// crypto/tls writes by itself, which are its answers to key updates.
const maxOutputSize = 2 * writeChunkSize

var errOutputOverflow = errors.New("output buffer is full: the peer requests key updates and does not read")

// A socket is the connection under TLS, and records whether bytes arrive. Under a frame connection it
// buffers what crypto/tls writes. So one system call takes many records, and no
// lock of crypto/tls is held while a write waits for the peer.
type socket struct {
	nonblock.Conn
	// hasReceived is set by every read of at least one byte.
	hasReceived atomic.Bool
	// isBuffered is set after the hello, before the connection is shared.
	isBuffered bool

	// outputMutex is needed because crypto/tls also writes while it reads. No system call holds it.
	outputMutex sync.Mutex
	output      []byte
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 {
		s.hasReceived.Store(true)
	}
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffered {
		return s.Conn.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if len(s.output)+len(data) > maxOutputSize {
		return 0, errOutputOverflow
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

func (s *socket) getOutput() []byte {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	return s.output
}

// flush writes the buffered output, or if not mayWait the part that the kernel takes
// at once, and reports whether that was all. Calls must not be concurrent.
func (s *socket) flush(mayWait bool) (isComplete bool, err error) {
	output := s.getOutput()
	var count int
	if mayWait {
		count, err = s.Conn.Write(output)
	} else {
		count, err = s.TryWrite(output)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.output = s.output[:copy(s.output, s.output[count:])]
	return count == len(output), err
}

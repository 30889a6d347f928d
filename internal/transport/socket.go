package transport

import (
	"sync"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/internal/nonblock"
)

// A socket is the connection under TLS. It joins the records of a batch, which
// crypto/tls would write with a system call for every 16 KiB, and records
// whether bytes arrive.
type socket struct {
	nonblock.Conn
	// hasReceived is set by every read of at least one byte.
	hasReceived atomic.Bool

	// writeMutex is needed because crypto/tls also writes while it reads (alerts, key updates).
	writeMutex sync.Mutex
	isBatching bool
	batch      []byte
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 {
		s.hasReceived.Store(true)
	}
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.isBatching {
		return s.Conn.Write(data)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

// beginBatch makes Write buffer its data in buffer until flushBatch.
func (s *socket) beginBatch(buffer []byte) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isBatching, s.batch = true, buffer[:0]
}

// flushBatch writes the buffered data and returns the buffer for reuse.
func (s *socket) flushBatch() ([]byte, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	buffer := s.batch
	s.isBatching, s.batch = false, nil
	_, err := s.Conn.Write(buffer)
	return buffer, err
}

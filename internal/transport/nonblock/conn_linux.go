package nonblock

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxTransferSize bounds the duration of one system call, which the garbage collector must wait for.
const maxTransferSize = 256 << 10

// transfer is one direction of a descriptor. It holds the arguments and results
// of the system call, so that no closure is allocated for each.
type transfer struct {
	// name and trap identify the system call.
	name string
	trap uintptr
	// poll is RawConn.Read or RawConn.Write, and callback is attempt.
	poll     func(func(uintptr) bool) error
	callback func(uintptr) bool

	mutex   sync.Mutex
	buffer  []byte
	mayWait bool
	count   int
	errno   syscall.Errno
}

func newTransfer(name string, trap uintptr, poll func(func(uintptr) bool) error) *transfer {
	t := &transfer{name: name, trap: trap, poll: poll}
	t.callback = t.attempt
	return t
}

func (t *transfer) attempt(descriptor uintptr) (isDone bool) {
	for {
		count, _, errno := syscall.RawSyscall(t.trap, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
		switch errno {
		case 0:
			t.count = int(count)
		case syscall.EINTR:
			continue
		case syscall.EAGAIN:
			return !t.mayWait
		default:
			t.errno = errno
		}
		return true
	}
}

// run transfers a prefix of buffer, which must not be empty. The caller holds the mutex.
func (t *transfer) run(buffer []byte, mayWait bool) (int, error) {
	t.buffer, t.mayWait, t.count, t.errno = buffer[:min(len(buffer), maxTransferSize)], mayWait, 0, 0
	err := t.poll(t.callback)
	t.buffer = nil
	if t.errno != 0 {
		err = &net.OpError{Op: t.name, Net: "tcp", Err: os.NewSyscallError(t.name, t.errno)}
	}
	return t.count, err
}

type socket struct {
	net.Conn
	reader, writer *transfer
}

func wrapSocket(conn *net.TCPConn) Conn {
	raw, err := conn.SyscallConn()
	if err != nil {
		return blockingConn{conn} // whose methods report the error
	}
	return &socket{conn, newTransfer("read", syscall.SYS_READ, raw.Read), newTransfer("write", syscall.SYS_WRITE, raw.Write)}
}

func (s *socket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.reader.mutex.Lock()
	defer s.reader.mutex.Unlock()
	count, err := s.reader.run(buffer, true)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (s *socket) Write(data []byte) (int, error)    { return s.write(data, true) }
func (s *socket) TryWrite(data []byte) (int, error) { return s.write(data, false) }

func (s *socket) write(data []byte, mayWait bool) (writtenSize int, err error) {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	for count := 1; writtenSize < len(data) && count > 0 && err == nil; writtenSize += count {
		count, err = s.writer.run(data[writtenSize:], mayWait)
	}
	return writtenSize, err
}

// IsClosedByPeer reports whether conn is a socket that has received a FIN or a reset, even behind unread data.
func IsClosedByPeer(conn net.Conn) (isClosed bool) {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return false
	}
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(descriptor uintptr) { // fails only after Close
		descriptors := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
		_, err := unix.Poll(descriptors, 0)
		isClosed = err == nil && descriptors[0].Revents&unix.POLLRDHUP != 0
	})
	return isClosed
}

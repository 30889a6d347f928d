// Package nonblock has sockets and timers that cost few thread wake-ups.
//
// Go announces each system call to its scheduler, which wakes the monitor thread
// of an idle process, and each change of a runtime timer wakes another thread.
// Both cost more than sending a vote (journal/run-to-completion.md). On Linux this
// package makes its system calls, none of which can block, without that
// announcement. It still waits in the runtime's poller, so deadlines and Close work as usual.
package nonblock

import "net"

// Conn is a connection that can also be written without waiting.
type Conn interface {
	net.Conn
	// TryWrite writes the prefix of data that needs no wait, which may be empty. The next write
	// must start with the remainder. It must not be called concurrently with another write.
	TryWrite(data []byte) (int, error)
}

// Wrap returns conn as a Conn. If conn is neither a Conn nor a TCP socket on
// Linux, the result's TryWrite writes nothing.
func Wrap(conn net.Conn) Conn {
	switch conn := conn.(type) {
	case Conn:
		return conn
	case *net.TCPConn:
		return wrapSocket(conn)
	}
	return blockingConn{conn}
}

type blockingConn struct{ net.Conn }

func (blockingConn) TryWrite([]byte) (int, error) { return 0, nil }

package listener

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// isRemote reports whether a new connection is from another site, by the round
// trip of its TCP handshake. A client can lengthen that, but cannot shorten it.
func isRemote(conn net.Conn) bool {
	return !getAddressOwner(conn.RemoteAddr()).address.IsLoopback() && getRoundTrip(conn) >= remoteRoundTrip
}

// getRoundTrip returns the kernel's estimate, or 0 if conn is not an open TCP socket.
func getRoundTrip(conn net.Conn) (roundTrip time.Duration) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return 0
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(descriptor uintptr) { // fails only for a closed socket
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	return roundTrip
}

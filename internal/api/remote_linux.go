package api

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// isRemote reports whether a new connection is from another site, by the round
// trip of its TCP handshake. A client can lengthen that, but cannot shorten it.
func isRemote(conn net.Conn) (isRemote bool) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(descriptor uintptr) { // fails only for a closed socket
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isRemote = err == nil && time.Duration(info.Rtt)*time.Microsecond >= remoteRoundTrip
	})
	return isRemote && !getAddressOwner(conn.RemoteAddr()).address.IsLoopback()
}

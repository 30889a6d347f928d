//go:build !linux

package nonblock

import "net"

func wrapSocket(conn *net.TCPConn) Conn { return blockingConn{conn} }

// IsClosedByPeer returns false, since it needs Linux's POLLRDHUP.
func IsClosedByPeer(net.Conn) bool { return false }

//go:build !linux

package nonblock

import "net"

func wrapSocket(conn *net.TCPConn) Conn { return blockingConn{conn} }

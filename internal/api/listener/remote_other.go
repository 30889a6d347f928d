//go:build !linux

package listener

import "net"

// isRemote reports whether a new connection may be from another site. Only Linux reports its round trip.
func isRemote(conn net.Conn) bool {
	address, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	return isTCP && !address.IP.IsLoopback()
}

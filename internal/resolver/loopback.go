package resolver

import (
	"net"
	"strings"
)

// IsLoopbackHost reports whether host is localhost or a loopback address. It looks up no name,
// since the result could change before the host is dialed.
func IsLoopbackHost(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

//go:build !linux

package enforce

import "net"

// getSendQueueSize returns 0, so that data count as delivered once the kernel has accepted them.
func getSendQueueSize(net.Conn) (int, error) { return 0, nil }

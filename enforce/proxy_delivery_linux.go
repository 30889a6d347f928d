package enforce

import (
	"cmp"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// getSendQueueSize returns the number of written bytes that the peer has not acknowledged. It fails if they are lost.
func getSendQueueSize(socket net.Conn) (size int, _ error) {
	conn, ok := socket.(syscall.Conn)
	if !ok {
		return 0, nil
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(fd uintptr) {
		// Unlike SO_ERROR, this leaves the socket's error for its reader. After a failure the size is final.
		_, peerErr := unix.Getpeername(int(fd))
		value, ioctlErr := unix.IoctlGetUint32(int(fd), unix.SIOCOUTQ)
		if ioctlErr != nil {
			return // an emulated kernel may lack SIOCOUTQ
		}
		if size = int(value); size > 0 && peerErr != nil {
			err = fmt.Errorf("the server did not acknowledge the last %d bytes of the request: %w", size, peerErr)
		}
	})
	return size, cmp.Or(controlErr, err)
}

package disk

import (
	"errors"
	"syscall"
)

// ErrReadableAgain stops a member that started without a file that it can now read, and still needs.
var ErrReadableAgain = errors.New("it is readable again; restart the member to use it")

// IsUnreadable reports whether err is that of a bad sector or of a transient fault of the storage,
// which may affect every member. The caller starts without the data, but neither truncates nor
// overwrites it until peers have supplied a replacement.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

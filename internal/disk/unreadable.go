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
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || isCorruptionError(err)
}

// IsPersistentFailure reports whether err is an error of the operating system that a retry would
// repeat. A shortage of descriptors or memory says nothing about the file.
func IsPersistentFailure(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && !errno.Temporary() && errno != syscall.ENOMEM
}

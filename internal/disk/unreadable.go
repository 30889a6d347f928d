package disk

import (
	"errors"
	"syscall"
)

// IsUnreadable reports whether err is that of a bad sector, which a retry does not
// remove. The caller treats the file as damaged.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

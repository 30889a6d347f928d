//go:build unix

package disk

import (
	"io/fs"
	"os"
	"syscall"
)

// copyOwner gives file the owner and group of source as far as the process may, and reports whether it has the group.
func copyOwner(file *os.File, source fs.FileInfo) (hasGroup bool) {
	status, ok := source.Sys().(*syscall.Stat_t)
	return ok && (file.Chown(int(status.Uid), int(status.Gid)) == nil || file.Chown(-1, int(status.Gid)) == nil)
}

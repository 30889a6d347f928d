//go:build unix

package disk

import (
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// copyOwner gives file the owner and group of source as far as the process may, and reports whether it has the group.
// It calls fchown only for a change that the process may make, because a service's system call filter can kill the caller.
func copyOwner(file *os.File, source fs.FileInfo) (hasGroup bool) {
	info, err := file.Stat()
	if err != nil {
		return false
	}
	current, hasCurrent := info.Sys().(*syscall.Stat_t)
	target, hasTarget := source.Sys().(*syscall.Stat_t)
	if !hasCurrent || !hasTarget {
		return false
	}
	isRoot := os.Geteuid() == 0
	if isRoot && current.Uid != target.Uid && file.Chown(int(target.Uid), int(target.Gid)) == nil {
		return true
	}
	if current.Gid == target.Gid {
		return true
	}
	return (isRoot || isInGroup(int(target.Gid))) && file.Chown(-1, int(target.Gid)) == nil
}

func isInGroup(groupID int) bool {
	groupIDs, _ := os.Getgroups() // after a failure, only the effective group counts
	return groupID == os.Getegid() || slices.Contains(groupIDs, groupID)
}

//go:build unix

package disk

import "golang.org/x/sys/unix"

// FindOwner returns the ID of the user who owns the file at path, if that can be read.
func FindOwner(path string) (userID int, isKnown bool) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return int(status.Uid), err == nil
}

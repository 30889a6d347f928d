//go:build unix

package supervisor

import (
	"os"

	"golang.org/x/sys/unix"
)

// isInForeground reports whether process is in the foreground process group of this process's terminal.
func isInForeground(process *os.Process) bool {
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer func() { _ = terminal.Close() }() // only queried
	foregroundGroupID, err := unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPGRP)
	if err != nil {
		return false
	}
	groupID, err := unix.Getpgid(process.Pid)
	return err == nil && groupID == foregroundGroupID
}

func sharesProcessGroup(process *os.Process) bool {
	groupID, err := unix.Getpgid(process.Pid)
	return err == nil && groupID == unix.Getpgrp()
}

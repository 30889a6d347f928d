package localcouncil

import (
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

// memberTimerSlack lets the kernel delay a member's timers. The Go runtime's
// monitor thread sleeps for 20 µs at a time, which in 31 busy processes costs a
// sixth of their CPU time (journal/cpu-per-block.md).
const memberTimerSlack = 500 * time.Microsecond

// startSharingCores starts a member that shares the machine with others. The
// child inherits the timer slack of the calling thread, which must be locked.
func startSharingCores(command *exec.Cmd) error {
	// The slack only saves CPU time, so a refusal is no reason to fail.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(memberTimerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return command.Start()
}

package nonblock

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer is a timerfd. Unlike a runtime timer, which an idle process rounds up to the
// whole milliseconds of epoll_wait, it is precise to a fraction of a millisecond.
type Timer struct {
	file   *os.File
	raw    syscall.RawConn
	reader *transfer
	// expiryCount receives what Wait reads.
	expiryCount [8]byte
}

// NewTimer returns a timer that is not armed. The caller must close it.
func NewTimer() (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Timer{file: file, raw: raw, reader: newTransfer("read", syscall.SYS_READ, raw.Read)}, nil
}

// Reset makes the timer expire once, after duration, and discards an expiry that Wait has not returned.
func (t *Timer) Reset(duration time.Duration) {
	// Control fails only after Close, which Wait reports, and timerfd_settime only for invalid arguments.
	_ = t.raw.Control(func(descriptor uintptr) {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(duration), 1))} // 0 would disarm it
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Wait returns at the next expiry. When interrupted, it returns the error that a socket would.
func (t *Timer) Wait() error {
	t.reader.mutex.Lock()
	defer t.reader.mutex.Unlock()
	_, err := t.reader.run(t.expiryCount[:], true)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return net.ErrClosed
	}
	return err
}

// SetReadDeadline ends each Wait at deadline, unless it is zero.
func (t *Timer) SetReadDeadline(deadline time.Time) error { return t.file.SetReadDeadline(deadline) }

// Close ends the current Wait and all later ones.
func (t *Timer) Close() error { return t.file.Close() }

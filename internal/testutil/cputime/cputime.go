//go:build unix

// Package cputime measures the work of a function, whatever the load of the machine.
package cputime

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Measure returns the CPU time of run. It counts only the calling thread, so run must start no goroutine.
func Measure(run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startedAt := readThreadClock()
	run()
	return readThreadClock() - startedAt
}

// MeasureRatio returns the CPU time of subject divided by that of baseline, each from the fastest of three calls.
func MeasureRatio(subject, baseline func()) float64 {
	measureFastest := func(run func()) float64 { return float64(max(min(Measure(run), Measure(run), Measure(run)), 1)) }
	return measureFastest(subject) / measureFastest(baseline)
}

func readThreadClock() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // fails only for an unknown clock
	return time.Duration(reading.Nano())
}

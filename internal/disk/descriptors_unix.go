//go:build linux || darwin

package disk

import (
	"math"
	"syscall"
)

const (
	// reservedDescriptorCount covers the files of a process and its connections to members.
	reservedDescriptorCount = 512
	minSpareCount           = 64
)

// CountSpareDescriptors returns the part of RLIMIT_NOFILE that a process may divide among its listeners.
func CountSpareDescriptors() int {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for invalid arguments
	return max(int(min(limit.Cur, math.MaxInt32))-reservedDescriptorCount, minSpareCount)
}

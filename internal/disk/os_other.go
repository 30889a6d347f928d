//go:build !linux

package disk

import "runtime"

// Windows cannot flush a directory handle.
const canSyncDirectory = runtime.GOOS != "windows"

func isCorruptionError(error) bool { return false }

//go:build !unix

package cli

import "os"

// isInForeground is true because a console sends Ctrl-C to all of its processes.
func isInForeground(*os.Process) bool { return true }

func sharesProcessGroup(*os.Process) bool { return true }

//go:build !unix

package supervisor

import "os"

// isInForeground is true because a console sends Ctrl-C to all of its processes.
func isInForeground(*os.Process) bool { return true }

func sharesProcessGroup(*os.Process) bool { return true }

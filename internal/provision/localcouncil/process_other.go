//go:build !linux

package localcouncil

import "os/exec"

// bindToParent does nothing on systems without a parent-death signal, where
// the child exits at the end of its standard input.
func bindToParent(*exec.Cmd) {}

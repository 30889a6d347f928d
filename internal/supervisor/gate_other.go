//go:build !linux

package supervisor

import "os/exec"

func startGate(*exec.Cmd) *gate { return nil }

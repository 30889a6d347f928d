//go:build !linux

package localcouncil

import "os/exec"

func startSharingCores(command *exec.Cmd) error { return command.Start() }

//go:build !linux

package membership

import "os/exec"

func applyUnitFilter(command *exec.Cmd) *exec.Cmd { return command }

func runLauncher() {}

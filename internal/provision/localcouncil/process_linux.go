package localcouncil

import (
	"os/exec"
	"syscall"
)

// bindToParent makes the kernel kill the child, even a stopped one, when this
// process dies. The separate process group keeps a terminal's SIGINT from
// reaching the child before its parent.
func bindToParent(command *exec.Cmd) {
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	command.SysProcAttr.Setpgid = true
}

package supervisor

import (
	"io"
	"io/fs"
	"os"
	"os/exec"
	"syscall"
)

// gate is a child process that has joined the process group, and waits before it executes the command. Go has no such hook between fork and execve.
type gate struct {
	command *exec.Cmd
	socket  *os.File
}

// executeCommand returns once the gate has become the command at path, or has ended.
func (g *gate) executeCommand(path string) error {
	_, _ = g.socket.Write([]byte{0}) // a signal may have ended the gate, which Wait reports
	reply, _ := io.ReadAll(g.socket)
	if len(reply) == 0 {
		return nil
	}
	_ = g.command.Wait() // it has run nothing
	return &fs.PathError{Op: "fork/exec", Path: path, Err: syscall.Errno(reply[0])}
}

func (g *gate) closeSocket() { _ = g.socket.Close() } // nothing is buffered

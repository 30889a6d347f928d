package supervisor

import (
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// gateName is argv[0] of a gate. Its socket's descriptor, the command's path and the command's argv follow.
const gateName = "bulwark-exec-gate"

// gatePath is this program, even if its file has been replaced.
var gatePath = "/proc/self/exe"

// A gate runs on the main thread, before the packages that import this one are initialized.
func init() {
	if len(os.Args) > 3 && os.Args[0] == gateName {
		if descriptor, err := strconv.Atoi(os.Args[1]); err == nil {
			runGate(descriptor, os.Args[2], os.Args[3:])
		}
		os.Exit(1)
	}
}

// runGate sends a byte once signals end it as they would end the command, and executes that command when it gets one. If that fails, it sends the errno.
func runGate(descriptor int, path string, arguments []string) {
	// A handler of the Go runtime could take a signal on a thread that execve then ends. Package signal cannot remove it.
	const signalSetSize = 8
	var defaultAction [4]uint64
	for _, handled := range ListHandledSignals() {
		number, _ := handled.(syscall.Signal)
		if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&defaultAction)), 0, signalSetSize, 0, 0); errno != 0 {
			return
		}
	}
	unix.CloseOnExec(descriptor)
	socket := os.NewFile(uintptr(descriptor), gateName)
	if _, err := socket.Write([]byte{0}); err != nil {
		return
	}
	if _, err := socket.Read(make([]byte, 1)); err != nil {
		return
	}
	errno, _ := syscall.Exec(path, arguments, os.Environ()).(syscall.Errno) //nolint:errorlint // it is never wrapped
	_, _ = socket.Write([]byte{byte(errno)})                                // the parent may have ended
}

// startGate returns a gate that is ready to execute child, or nil if it cannot start or has ended.
func startGate(child *exec.Cmd) *gate {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	g := &gate{socket: os.NewFile(uintptr(descriptors[0]), gateName), command: &exec.Cmd{
		Path: gatePath, Args: append([]string{gateName, strconv.Itoa(descriptors[1]), child.Path}, child.Args...), Err: child.Err,
		Env: child.Env, Dir: child.Dir, Stdin: child.Stdin, Stdout: child.Stdout, Stderr: child.Stderr,
	}}
	// ExtraFiles would replace the descriptor 3, which the command may inherit.
	if _, err = unix.FcntlInt(uintptr(descriptors[1]), unix.F_SETFD, 0); err == nil {
		err = g.command.Start()
	}
	_ = unix.Close(descriptors[1]) // it was not used here
	if err == nil {
		if _, err = g.socket.Read(make([]byte, 1)); err == nil {
			return g
		}
		_ = g.command.Wait() // it has run nothing
	}
	g.closeSocket()
	return nil
}

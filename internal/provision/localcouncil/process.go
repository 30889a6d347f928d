package localcouncil

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

// LogFile is the file in a member's directory that receives its output.
const LogFile = "member.log"

// These keep the Go schedulers of members that share a machine from each spinning on all of its cores.
// With one thread a member could not vote while it verifies a block.
const (
	minMemberThreadCount = 2
	maxMemberThreadCount = 4
)

// computeThreadCount returns the GOMAXPROCS of each of memberCount members on coreCount cores: twice its share of them.
func computeThreadCount(memberCount, coreCount int) int {
	return min(max(2*coreCount/memberCount, minMemberThreadCount), maxMemberThreadCount, coreCount)
}

// process is one run of one member.
type process struct {
	command         *exec.Cmd
	isExitRequested atomic.Bool
	exited          chan struct{}
	exitError       error // set before exited is closed; never nil then
}

func startProcess(command *exec.Cmd, directory string, threadCount int, onUnrequestedExit func(error)) (*process, error) {
	logPath := filepath.Join(directory, LogFile)
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }() // only the child writes to it
	if command.Stdout == nil {
		command.Stdout = logFile
	}
	if command.Stderr == nil {
		command.Stderr = logFile
	}
	if command.Stdin == nil {
		// command keeps the write end open until Wait returns.
		if _, err := command.StdinPipe(); err != nil {
			return nil, err
		}
	}
	bindToParent(command)
	if os.Getenv("GOMAXPROCS") == "" {
		command.Env = append(command.Environ(), "GOMAXPROCS="+strconv.Itoa(threadCount))
	}

	p := &process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the forking thread exits,
		// so that thread must last as long as the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := startSharingCores(command)
		started <- err
		if err != nil {
			return
		}
		_ = command.Wait() // ProcessState describes the result
		p.exitError = describeExit(command.ProcessState, logPath)
		removePIDFile(directory, command.Process.Pid)
		close(p.exited)
		if !p.isExitRequested.Load() {
			onUnrequestedExit(p.exitError)
		}
	}()
	return p, <-started
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) requestExit(signal os.Signal) {
	p.isExitRequested.Store(true)
	if p.command.Process.Signal(signal) != nil {
		// Either the process has exited, or this is Windows, which has no SIGTERM.
		_ = p.command.Process.Kill()
	}
}

// describeExit adds the last line of the log, which holds the cause, to the
// state of a member that exited with an error code.
func describeExit(state *os.ProcessState, logPath string) error {
	if state.ExitCode() > 0 {
		if line := readLastLine(logPath); len(line) > 0 {
			return fmt.Errorf("%v: %s", state, line)
		}
	}
	return fmt.Errorf("%v", state)
}

func readLastLine(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	tail := make([]byte, min(info.Size(), 4096))
	byteCount, _ := file.ReadAt(tail, info.Size()-int64(len(tail)))
	tail = bytes.TrimSpace(tail[:byteCount])
	return tail[bytes.LastIndexByte(tail, '\n')+1:]
}

// removePIDFile removes the pid file that a killed member left, unless another
// process has replaced it.
func removePIDFile(directory string, pid int) {
	path := filepath.Join(directory, memberdir.PIDFile)
	if data, err := os.ReadFile(path); err == nil && string(bytes.TrimSpace(data)) == strconv.Itoa(pid) {
		_ = os.Remove(path) // a stale pid file locks nothing
	}
}

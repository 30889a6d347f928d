// Package localcouncil starts, signals and stops the member processes of a
// council on this machine. No member process outlives its parent.
package localcouncil

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// stopTimeout is how long a member has between SIGTERM and SIGKILL.
const stopTimeout = 5 * time.Second

// Options configures a Council.
type Options struct {
	// Directory is a council directory that provision.Init created.
	Directory string
	// Command returns the unstarted command that runs one member. Its standard
	// input is a pipe that closes when this process dies. Standard output and
	// error, if unset, are appended to LogFile in memberDirectory.
	Command func(id certificate.MemberID, memberDirectory string) *exec.Cmd
	// OnExit, if set, is called on its own goroutine when a member exits
	// without Kill or Stop having been called for it.
	OnExit func(id certificate.MemberID, err error)
}

// NewMemberCommand returns an Options.Command that runs the bulwark binary at
// executable.
func NewMemberCommand(executable string) func(certificate.MemberID, string) *exec.Cmd {
	return func(_ certificate.MemberID, memberDirectory string) *exec.Cmd {
		return exec.Command(executable, "member", "run", "--dir", memberDirectory, "--stop-on-eof")
	}
}

// Council is a set of member processes. It is safe for concurrent use.
type Council struct {
	options Options

	mutex     sync.Mutex
	processes map[certificate.MemberID]*process // the latest process of each member
	isClosed  bool
}

// New returns a Council with no running member. The caller must close it.
func New(options Options) *Council {
	return &Council{options: options, processes: map[certificate.MemberID]*process{}}
}

// StartMembers starts members that are not running.
func (c *Council) StartMembers(ids ...certificate.MemberID) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return errors.New("start members: the council is closed")
	}
	threadCount := computeThreadCount(max(len(ids), len(c.processes), 1), runtime.GOMAXPROCS(0))
	for _, id := range ids {
		if previous := c.processes[id]; previous != nil && !previous.hasExited() {
			return fmt.Errorf("start member %d: it is already running as pid %d", id, previous.command.Process.Pid)
		}
		directory := provision.GetMemberPath(c.options.Directory, id)
		started, err := startProcess(c.options.Command(id, directory), directory, threadCount, func(err error) {
			if c.options.OnExit != nil {
				c.options.OnExit(id, err)
			}
		})
		if err != nil {
			return fmt.Errorf("start member %d: %w", id, err)
		}
		c.processes[id] = started
	}
	return nil
}

// ListRunning returns the sorted IDs of the members whose process is alive.
func (c *Council) ListRunning() []certificate.MemberID {
	return slices.Sorted(maps.Keys(c.findRunning(nil)))
}

// Signal sends signal, such as SIGSTOP or SIGCONT, to a running member.
func (c *Council) Signal(id certificate.MemberID, signal os.Signal) error {
	running := c.findRunning([]certificate.MemberID{id})[id]
	if running == nil {
		return fmt.Errorf("send %v to member %d: it is not running", signal, id)
	}
	return running.command.Process.Signal(signal)
}

// Kill sends SIGKILL to the given members, or to all if none is given, and
// then waits until they have exited.
func (c *Council) Kill(ids ...certificate.MemberID) { c.terminateMembers(ids, os.Kill) }

// Stop is Kill with SIGTERM first, and SIGKILL after a timeout.
func (c *Council) Stop(ids ...certificate.MemberID) { c.terminateMembers(ids, syscall.SIGTERM) }

// Close stops every member and refuses later starts.
func (c *Council) Close() {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	c.Stop()
}

func (c *Council) terminateMembers(ids []certificate.MemberID, signal os.Signal) {
	running := c.findRunning(ids)
	for _, process := range running {
		process.requestExit(signal)
	}
	timer := time.AfterFunc(stopTimeout, func() {
		for _, process := range running {
			process.requestExit(os.Kill)
		}
	})
	defer timer.Stop()
	for _, process := range running {
		<-process.exited
	}
}

// findRunning returns the live processes of ids, or of all members if ids is empty.
func (c *Council) findRunning(ids []certificate.MemberID) map[certificate.MemberID]*process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	running := maps.Clone(c.processes)
	maps.DeleteFunc(running, func(id certificate.MemberID, process *process) bool {
		return process.hasExited() || len(ids) > 0 && !slices.Contains(ids, id)
	})
	return running
}

// findFailure returns the error of a member that exited by itself, if any did.
func (c *Council) findFailure() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(c.processes)) {
		if process := c.processes[id]; process.hasExited() && !process.isExitRequested.Load() {
			return fmt.Errorf("member %d stopped: %w", id, process.exitError)
		}
	}
	return nil
}

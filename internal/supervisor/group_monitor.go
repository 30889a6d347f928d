package supervisor

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const (
	// maxSignalReportAge is how long the monitor's report of a signal can precede this process's copy of it.
	maxSignalReportAge = time.Second
	// monitorReplyTimeout bounds the wait for a monitor that is stopped.
	monitorReplyTimeout = 2 * time.Second
	// monitorScript prints the number of each of forwardedSignals that it gets, and echoes its input until EOF.
	monitorScript = `for number in 1 2 3 15; do trap "interrupted=1; echo $number" $number; done
while interrupted=; read line || [ "$interrupted" ]; do echo "$line"; line=; done`
	monitorPing = "ping"
)

// groupMonitor is an idle shell beside the command. A signal that it gets too was sent to the whole
// process group or control group, which a single receiver cannot tell. Without /bin/sh it reports none.
type groupMonitor struct {
	shell *exec.Cmd
	stdin io.Writer
	// replies has a value for each echoed monitorPing, and is closed when the shell exits.
	replies chan struct{}

	mutex       sync.Mutex
	reportTimes map[os.Signal]time.Time
}

// startGroupMonitor returns once the shell has set its traps. The caller must call stopShell.
func startGroupMonitor() *groupMonitor {
	m := &groupMonitor{replies: make(chan struct{}, 1), reportTimes: map[os.Signal]time.Time{}}
	if runtime.GOOS == "windows" {
		return m
	}
	shell := exec.Command("/bin/sh", "-c", monitorScript)
	shell.Env = []string{}
	stdin, stdinErr := shell.StdinPipe()
	stdout, stdoutErr := shell.StdoutPipe()
	if stdinErr == nil && stdoutErr == nil && shell.Start() == nil {
		m.shell, m.stdin = shell, stdin
		go m.readReports(stdout)
		m.waitForReports()
	}
	return m
}

func (m *groupMonitor) readReports(stdout io.Reader) {
	defer close(m.replies)
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if number, err := strconv.Atoi(lines.Text()); err == nil {
			m.mutex.Lock()
			m.reportTimes[syscall.Signal(number)] = time.Now()
			m.mutex.Unlock()
		} else if lines.Text() == monitorPing && len(m.replies) == 0 {
			m.replies <- struct{}{}
		}
	}
}

// waitForReports returns once reportTimes has every signal that the shell has been sent.
func (m *groupMonitor) waitForReports() {
	if m.shell == nil {
		return
	}
	if len(m.replies) > 0 {
		<-m.replies // it came after its timeout
	}
	fmt.Fprintln(m.stdin, monitorPing)
	select {
	case <-m.replies:
	case <-time.After(monitorReplyTimeout):
	}
}

// listReportedSignals returns the signals that the shell has been sent, and that consumeReport has not taken.
func (m *groupMonitor) listReportedSignals() []os.Signal {
	m.waitForReports()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Keys(m.reportTimes))
}

// consumeReport reports whether the shell also got the signal that this process received at receivedAt.
func (m *groupMonitor) consumeReport(received os.Signal, receivedAt time.Time) bool {
	m.waitForReports()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reportedAt, isReported := m.reportTimes[received]
	delete(m.reportTimes, received)
	return isReported && receivedAt.Sub(reportedAt) < maxSignalReportAge
}

func (m *groupMonitor) stopShell() {
	if m.shell != nil {
		_ = m.shell.Process.Kill() // it may have exited
		_ = m.shell.Wait()         // it reports the signal
	}
}

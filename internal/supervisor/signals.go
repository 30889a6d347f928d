package supervisor

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"
	"time"
)

// forwardDelay lets a sender that signals this process first, such as timeout or systemd, signal the rest of its group.
const forwardDelay = 100 * time.Millisecond

// forwardedSignals would otherwise end this process while its child runs.
var forwardedSignals = []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM}

// wasInterruptIgnored is the disposition that this process inherited, before it installed a handler.
var wasInterruptIgnored = signal.Ignored(os.Interrupt)

// RestoreIgnoredInterrupt lets a child inherit an ignored SIGINT, as in a background job of a script.
func RestoreIgnoredInterrupt() {
	if wasInterruptIgnored {
		signal.Ignore(os.Interrupt)
	}
}

// ListHandledSignals omits the ignored forwardedSignals. Under nohup, the child must ignore SIGHUP too.
func ListHandledSignals() []os.Signal {
	return slices.DeleteFunc(slices.Clone(forwardedSignals), signal.Ignored)
}

// Run runs child unless ctx has ended or a signal comes first. The child gets each signal once,
// and decides how to stop safely in the middle of an action. Its failure is an *OrphanError if that applies and the system is Linux.
func Run(ctx context.Context, child *exec.Cmd) error {
	return runForwardingSignals(ctx, child, func(start func() error) error { return start() })
}

// runForwardingSignals starts child through callStart, with which a test sends signals just before and after that.
func runForwardingSignals(ctx context.Context, child *exec.Cmd, callStart func(start func() error) error) error {
	signals := make(chan os.Signal, len(forwardedSignals))
	signal.Notify(signals, ListHandledSignals()...)
	defer signal.Stop(signals)
	monitor := startGroupMonitor()
	defer monitor.stopShell()
	orphans := newOrphanTracker()
	defer orphans.stopTracking()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	started := child
	if err := callStart(func() error {
		g := startGate(child)
		// These may have reached the group before the gate joined it. It gets every later one by itself.
		if early := append(monitor.listReportedSignals(), drainSignals(signals)...); len(early) > 0 {
			if g != nil {
				_ = g.command.Process.Kill() // it may have exited
				_ = g.command.Wait()         // it has run nothing
				g.closeSocket()
			}
			return fmt.Errorf("the signal %q came before its start", early[0])
		}
		if g == nil {
			return child.Start()
		}
		defer g.closeSocket()
		started = g.command
		return g.executeCommand(child.Path)
	}); err != nil {
		return err
	}
	if started == child { // without a gate, these too may have preceded the child
		for _, received := range drainSignals(signals) {
			_ = child.Process.Signal(received) // it may have exited
		}
	}
	orphans.startReaping(started.Process.Pid)
	hasReceivedSignal, err := forwardSignals(started, signals, monitor)
	child.Process, child.ProcessState = started.Process, started.ProcessState
	// The command can exit on a signal to the group before this process has received it, but not before the monitor has.
	if err != nil && (hasReceivedSignal || ctx.Err() != nil || isSignalExitCode(child.ProcessState.ExitCode()) || len(monitor.listReportedSignals()) > 0) {
		if processIDs := orphans.waitForOrphans(); len(processIDs) > 0 {
			return &OrphanError{processIDs, err}
		}
	}
	return err
}

// isSignalExitCode reports whether a signal has ended the command or, by the convention of shells, one of its children.
func isSignalExitCode(code int) bool {
	const shellOffset, maxSignalNumber = 128, 64
	return code < 0 || code > shellOffset && code <= shellOffset+maxSignalNumber
}

func drainSignals(signals <-chan os.Signal) (received []os.Signal) {
	for range len(signals) {
		received = append(received, <-signals)
	}
	return received
}

// forwardSignals returns whether this process has received a signal, and the result of child.Wait.
func forwardSignals(child *exec.Cmd, signals <-chan os.Signal, monitor *groupMonitor) (hasReceivedSignal bool, _ error) {
	exited := make(chan error, 1)
	go func() { exited <- child.Wait() }()
	var pending []os.Signal
	var receivedAt time.Time
	var delay <-chan time.Time
	for {
		select {
		case err := <-exited:
			return hasReceivedSignal, err
		case received := <-signals:
			hasReceivedSignal = true
			// A terminal sends the signals of its keys to the whole foreground process group.
			isFromKeyboard := (received == syscall.SIGINT || received == syscall.SIGQUIT) && isInForeground(child.Process)
			if !isFromKeyboard && !slices.Contains(pending, received) {
				if pending = append(pending, received); len(pending) == 1 {
					receivedAt, delay = time.Now(), time.After(forwardDelay)
				}
			}
		case <-delay:
			for _, received := range pending {
				if !monitor.consumeReport(received, receivedAt) || !sharesProcessGroup(child.Process) {
					_ = child.Process.Signal(received) // it may have exited
				}
			}
			pending = nil
		}
	}
}

package cli

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// forwardedSignals would otherwise end this process while its child runs.
var forwardedSignals = []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM}

// runForwardingSignals runs child unless ctx has ended. The child gets each signal once,
// and decides how to stop safely in the middle of an action.
func runForwardingSignals(ctx context.Context, child *exec.Cmd) error {
	signals := make(chan os.Signal, len(forwardedSignals))
	for _, forwarded := range forwardedSignals {
		if !signal.Ignored(forwarded) { // under nohup, the child must ignore it too
			signal.Notify(signals, forwarded)
		}
	}
	defer signal.Stop(signals)
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if err := child.Start(); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- child.Wait() }()
	for {
		select {
		case err := <-exited:
			return err
		case received := <-signals:
			// A terminal sends the signals of its keys to the whole foreground process group.
			if isFromKeyboard := received == syscall.SIGINT || received == syscall.SIGQUIT; !isFromKeyboard || !isInForeground(child.Process) {
				_ = child.Process.Signal(received) // it may have exited
			}
		}
	}
}

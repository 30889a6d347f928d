//go:build unix

package supervisor

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// groupLeaderVariable is set for the copy of the test that runs in its own process group.
const groupLeaderVariable = "BULWARK_TEST_GROUP_LEADER"

func TestGroupSignalDuringTheStartReachesTheCommandOnce(t *testing.T) {
	if os.Getenv(groupLeaderVariable) != "" && syscall.Getpgrp() == os.Getpid() {
		signalGroupDuringStart(t)
		return
	}
	leader := exec.CommandContext(t.Context(), require.Value(os.Executable()), "-test.run=^"+t.Name()+"$")
	leader.Env, leader.SysProcAttr = append(os.Environ(), groupLeaderVariable+"=1"), &syscall.SysProcAttr{Setsid: true}
	output, err := leader.CombinedOutput()
	if count := bytes.Count(output, []byte("got SIGQUIT")); err != nil {
		t.Fatalf("%v: %s", err, output)
	} else if count != 1 {
		err = fmt.Errorf("the command got the signal %d times", count)
	}
	require.ExpectFailure(t, "the signal 2 times", err)
}

// signalGroupDuringStart sends SIGQUIT once the command has its handlers, and before its start returns.
func signalGroupDuringStart(t *testing.T) {
	child := exec.Command("sh", "-c", `trap 'echo got SIGQUIT >&2; echo' QUIT; trap 'last=1' TERM; last=1200; echo
i=0; while [ $((i += 1)) -lt $last ]; do sleep 0.05 & wait; done; sleep 0.01`)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	child.Stdout, child.Stderr = writer, os.Stderr
	lines := bufio.NewScanner(reader)
	sendSignal := func(pid int, sent syscall.Signal) {
		received := make(chan os.Signal, 1)
		signal.Notify(received, sent)
		defer signal.Stop(received) // it returns once every channel has the signal
		require.NoError(t, syscall.Kill(pid, sent))
		<-received
	}
	require.NoError(t, runForwardingSignals(t.Context(), child, func() error {
		require.NoError(t, child.Start())
		require.NoError(t, writer.Close())
		lines.Scan()
		sendSignal(-os.Getpid(), syscall.SIGQUIT)
		lines.Scan()
		sendSignal(os.Getpid(), syscall.SIGTERM)
		return nil
	}))
}

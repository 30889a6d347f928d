package supervisor

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// groupLeaderVariable is set for the copy of the test that runs in its own process group.
const groupLeaderVariable = "BULWARK_TEST_GROUP_LEADER"

// runInOwnGroup runs test in a copy of this process, and returns its output. In that copy it returns false.
func runInOwnGroup(t *testing.T, test func(*testing.T)) (output string, isParent bool) {
	if os.Getenv(groupLeaderVariable) != "" && syscall.Getpgrp() == os.Getpid() {
		test(t)
		return "", false
	}
	leader := exec.CommandContext(t.Context(), require.Value(os.Executable()), "-test.run=^"+t.Name()+"$")
	leader.Env, leader.SysProcAttr = append(os.Environ(), groupLeaderVariable+"=1"), &syscall.SysProcAttr{Setsid: true}
	combined, err := leader.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, combined)
	}
	return string(combined), true
}

func checkSignalCount(output string) error {
	if count := strings.Count(output, "got SIGQUIT"); count != 1 {
		return fmt.Errorf("the command got the signal %d times", count)
	}
	return nil
}

func TestGroupSignalDuringTheStartReachesTheCommandOnce(t *testing.T) {
	if output, isParent := runInOwnGroup(t, signalGroupDuringStart); isParent {
		require.NoError(t, checkSignalCount(output))
	}
}

func TestGroupSignalDuringAStartWithoutAGateReachesTheCommandOnce(t *testing.T) {
	if output, isParent := runInOwnGroup(t, func(t *testing.T) {
		gatePath = filepath.Join(t.TempDir(), "missing")
		signalGroupDuringStart(t)
	}); isParent {
		require.ExpectFailure(t, "the signal 2 times", checkSignalCount(output))
	}
}

func sendSignal(t *testing.T, pid int, sent syscall.Signal) {
	received := make(chan os.Signal, 1)
	signal.Notify(received, sent)
	defer signal.Stop(received) // it returns once every channel has the signal
	require.NoError(t, syscall.Kill(pid, sent))
	<-received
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
	require.NoError(t, runForwardingSignals(t.Context(), child, func(start func() error) error {
		require.NoError(t, start())
		require.NoError(t, writer.Close())
		lines.Scan()
		sendSignal(t, -os.Getpid(), syscall.SIGQUIT)
		lines.Scan()
		sendSignal(t, os.Getpid(), syscall.SIGTERM)
		return nil
	}))
}

func TestGroupSignalJustBeforeTheStartPreventsIt(t *testing.T) {
	runInOwnGroup(t, func(t *testing.T) {
		child := exec.Command("true")
		err := runForwardingSignals(t.Context(), child, func(start func() error) error {
			require.NoError(t, syscall.Kill(-os.Getpid(), syscall.SIGTERM))
			return start()
		})
		if err == nil || !strings.Contains(err.Error(), "before its start") || child.ProcessState != nil {
			t.Errorf("the error is %v and the state %v, expected a command that has not run", err, child.ProcessState)
		}
	})
}

func TestGatePassesOnTheCommandsEnvironmentDescriptorsAndErrors(t *testing.T) {
	runCommand := func(run func(*exec.Cmd) error) string {
		var output strings.Builder
		child := exec.Command("sh", "-c", `cat /proc/$$/environ /proc/$$/cmdline /proc/$$/limits; grep SigIgn /proc/$$/status; ls /proc/$$/fd; exit 7`)
		child.Env, child.Stdout = []string{"A-B=1", "IFS=x"}, &output
		err := run(child)
		return fmt.Sprint(output.String(), err, child.ProcessState.ExitCode())
	}
	require.Equal(t, "the command's view", runCommand(func(child *exec.Cmd) error { return Run(t.Context(), child) }), runCommand((*exec.Cmd).Run))

	missing := exec.Command(filepath.Join(t.TempDir(), "missing"))
	if err := Run(t.Context(), missing); !errors.Is(err, syscall.ENOENT) || missing.ProcessState != nil {
		t.Errorf("the error is %v and the state %v, expected ENOENT and no state", err, missing.ProcessState)
	}
}

// No signal ends the context here, as when the command's exit precedes its cancellation.
func TestFailureAfterASignalReportsTheOrphans(t *testing.T) {
	runInOwnGroup(t, func(t *testing.T) {
		for name, script := range map[string]string{
			"the command traps a signal to its group": `trap 'exit 1' TERM; kill -TERM 0; sleep 60`,
			"a signal ends a child of the command":    `sh -c 'kill -KILL $$'; exit $?`,
		} {
			err := Run(t.Context(), exec.Command("sh", "-c", `trap '' TERM; sleep 60 & `+script))
			orphaned, isOrphaned := errors.AsType[*OrphanError](err)
			if !isOrphaned {
				t.Errorf("%s: Run returned %v, expected an OrphanError", name, err)
				continue
			}
			for _, id := range orphaned.ProcessIDs {
				require.NoError(t, syscall.Kill(id, syscall.SIGKILL))
			}
		}
	})
}

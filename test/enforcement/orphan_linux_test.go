package enforcement

import (
	"bufio"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestExecLogsNoFailureWhileADescendantOfASignaledCommandRuns(t *testing.T) {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		t.Skip("the kernel does not list children:", err)
	}
	c := startCouncil(t, provision.Options{})
	// The descendant runs until its standard input is closed.
	const descendant = `sh -c 'echo started; exec cat' <&3`
	for name, test := range map[string]struct {
		script         string
		signalsGroup   bool
		exitCode       int
		expectedResult string
	}{
		"a signal to exec":      {descendant + "; true", false, 143, "unreported"},
		"a trapped signal":      {"trap 'exit 7' TERM; " + descendant + " & wait", false, 7, "unreported"},
		"a signal to the group": {descendant + "; true", true, 143, "failed with exit code 143"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			approval := c.submit("eng-0000", certificate.Request{Action: "pump.start", Resource: "pump/east/0001"}, certificate.OutcomeApproved)
			approvalPath, errorPath := t.TempDir()+"/approval.cert", t.TempDir()+"/stderr"
			require.NoError(t, os.WriteFile(approvalPath, approval.Certificate.Encode(), 0o600))
			errorFile := require.Value(os.Create(errorPath))
			defer errorFile.Close()
			input, inputWriter, err := os.Pipe()
			require.NoError(t, err)
			defer input.Close()
			defer inputWriter.Close()
			command := c.newExecCommand(approvalPath, "--", "sh", "-c", "exec 3<&0; "+test.script)
			command.Stdin, command.Stderr, command.SysProcAttr = input, errorFile, &syscall.SysProcAttr{Setsid: true}
			output := bufio.NewReader(require.Value(command.StdoutPipe()))
			require.NoError(t, command.Start())
			require.Equal(t, "the descendant's output", require.Value(output.ReadString('\n')), "started\n")
			targetID := command.Process.Pid
			if test.signalsGroup {
				targetID = -targetID
			}
			require.NoError(t, syscall.Kill(targetID, syscall.SIGTERM))
			_ = command.Wait() // the exit code is checked
			require.Equal(t, "the exit code", command.ProcessState.ExitCode(), test.exitCode)
			require.Equal(t, "whether the descendant has outlived exec", syscall.Kill(-command.Process.Pid, 0) == nil, !test.signalsGroup)
			history := require.Value(c.client.GetHistory(counciltest.NewContext(t), c.signers["eng-0000"], approval))
			require.Equal(t, "the result", history.Result.Describe(), test.expectedResult)
			require.Equal(t, "whether exec names the command that reports it", strings.Contains(string(require.Value(os.ReadFile(errorPath))), "bulwark result --redemption"), !test.signalsGroup)
		})
	}
}

// A zombie would keep a script waiting that polls for the end of a daemon.
func TestExecReapsTheOrphansOfItsCommand(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	const script = `id=$(sleep 0.1 >/dev/null & echo $!); i=0; while kill -0 $id 2>/dev/null; do [ $((i += 1)) -lt 600 ] || exit 1; sleep 0.05; done; echo reaped`
	c.checkExec(0, "reaped", c.approvePumpStart(`{}`), "--", "sh", "-c", script)
}

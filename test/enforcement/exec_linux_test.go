package enforcement

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// approvePumpStart returns the path of a certificate file.
func (c *council) approvePumpStart(parameters string) string {
	request := certificate.Request{Action: "pump.start", Resource: "pump/east/0001", Context: require.Value(certificate.ParseContextJSON([]byte(parameters)))}
	path := filepath.Join(c.t.TempDir(), "approval.cert")
	require.NoError(c.t, os.WriteFile(path, c.submit("eng-0000", request, certificate.OutcomeApproved).Certificate.Encode(), 0o600))
	return path
}

func (c *council) newExecCommand(arguments ...string) *exec.Cmd {
	return c.newCommand("device-0", "exec", slices.Concat([]string{"--timeout", "1m", "--action", "pump.start", "--resource", "pump/east/0001"}, arguments)...)
}

func (c *council) checkExec(expectedCode int, expectedOutput string, arguments ...string) {
	c.t.Helper()
	command := c.newExecCommand(arguments...)
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedOutput) {
		c.t.Errorf("%q: got %v and %.300q, expected exit code %d and %q", arguments, err, output, expectedCode, expectedOutput)
	}
}

func TestExecRefusesParameterThatNoVariableCanHold(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	path := c.approvePumpStart(`{"mode": "test\u0000"}`)
	c.checkExec(1, "BULWARK_APPROVED_CONTEXT_MODE", path, "--", "true")
	require.NoError(t, c.newCommand("device-0", "redeem", "--timeout", "1m", path).Run())
	c.checkExec(1, "the limit is", c.approvePumpStart(`{"mode": "`+strings.Repeat(`\u0001`, 22<<10)+`"}`), "--", "true")
	c.checkExec(0, `{"Mode":"test\u0000"}`, c.approvePumpStart(`{"Mode": "test\u0000"}`), "--", "printenv", "BULWARK_APPROVED_CONTEXT")
}

func TestExecReportsSignalInExitCode(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	c.checkExec(137, "signal: killed", c.approvePumpStart(`{}`), "--", "sh", "-c", "kill -KILL $$")
}

func TestExecLeavesApprovalUnusedIfCommandCannotStart(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	approvalPath, commandPath := c.approvePumpStart(`{}`), filepath.Join(t.TempDir(), "start-pump")
	for contents, expected := range map[string]string{
		"#!/bin/sh\r\ntrue\r\n":          "CRLF",
		"#!/usr/bin/env sh\r\ntrue\r\n":  "CRLF",
		"\ufeff#!/bin/sh\ntrue\n":        "byte order mark",
		"true\n":                         "no #! line",
		"#!\n":                           "names no interpreter",
		"#! /missing/sh -e\n":            "/missing/sh",
		"#!/usr/bin/env missing-shell\n": "missing-shell",
		"#!" + commandPath + "\n":        "nested interpreters",
		"\x7fELF\x02\x01\x01\x00":        "ELF",
		string(bytes.Replace(require.Value(os.ReadFile("/bin/sh")), []byte("/ld-"), []byte("/no-"), 1)): "/no-",
	} {
		require.NoError(t, os.WriteFile(commandPath, []byte(contents), 0o700))
		c.checkExec(1, expected, approvalPath, "--", commandPath)
	}
	require.NoError(t, os.WriteFile(commandPath, []byte("#! /usr/bin/env sh\necho started\n"), 0o700))
	c.checkExec(0, "started", approvalPath, "--", commandPath)
}

func TestExecExportsCopyOfEveryExpectedFile(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	path, contents := filepath.Join(t.TempDir(), "image.bin"), []byte("image ")
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	approvalPath := c.approvePumpStart(fmt.Sprintf(`{"image-sum": "%x", "imageSum": "%[1]x", "image_sum": "%[1]x"}`, sha256.Sum256(contents)))
	c.checkExec(2, "FILE_IMAGE_SUM", "--expect-file", "image-sum="+path, "--expect-file", "image_sum="+path, approvalPath, "--", "true")
	c.checkExec(0, "image image ", "--expect-file", "image-sum="+path, "--expect-file", "imageSum="+path, approvalPath, "--",
		"sh", "-c", `cat "$BULWARK_APPROVED_FILE_IMAGE_SUM" "$BULWARK_APPROVED_FILE_IMAGESUM"`)
}

func openTerminal(t *testing.T) (controller, terminal *os.File) {
	controller = require.Value(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
	t.Cleanup(func() { controller.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number := require.Value(unix.IoctlGetUint32(int(controller.Fd()), unix.TIOCGPTN))
	terminal = require.Value(os.OpenFile(fmt.Sprintf("/dev/pts/%d", number), os.O_RDWR|unix.O_NOCTTY, 0))
	t.Cleanup(func() { terminal.Close() })
	return controller, terminal
}

func TestExecCommandGetsEachSignalOnce(t *testing.T) {
	const script = `trap 'echo INT' INT; trap 'echo HUP' HUP; trap 'trap "echo TERM; exit 7" TERM; echo forwarding' TERM; echo started
i=0; while [ $((i += 1)) -lt 1200 ]; do sleep 0.05 & wait; done`
	c := startCouncil(t, provision.Options{})
	for _, hasTerminal := range []bool{true, false} {
		controller, terminal := openTerminal(t)
		command := c.newExecCommand(c.approvePumpStart(`{}`), "--", "sh", "-c", script)
		command.Stdin, command.SysProcAttr = terminal, &syscall.SysProcAttr{Setsid: true, Setctty: hasTerminal}
		output := bufio.NewScanner(require.Value(command.StdoutPipe()))
		checkLine := func(expected string) {
			t.Helper()
			if output.Scan(); output.Text() != expected {
				t.Fatalf("with hasTerminal %t the command printed %q, expected %q", hasTerminal, output.Text(), expected)
			}
		}
		require.NoError(t, command.Start())
		checkLine("started")
		// exec forwards every signal that it finds right after the start, since the command may have missed it.
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		checkLine("forwarding")
		for range 2 {
			if hasTerminal {
				require.Value(io.WriteString(controller, "\x03"))
			} else {
				require.NoError(t, command.Process.Signal(syscall.SIGINT))
			}
			checkLine("INT")
		}
		if !signal.Ignored(syscall.SIGHUP) { // under nohup the command inherits the disposition
			require.NoError(t, command.Process.Signal(syscall.SIGHUP))
			checkLine("HUP")
		}
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		checkLine("TERM")
		_ = command.Wait() // the exit code is checked
		require.Equal(t, "exit code", command.ProcessState.ExitCode(), 7)
	}
}

// checkGroupSignals fails if the command gets one of groupSignals, which are SIGINT or SIGTERM, twice.
func checkGroupSignals(t *testing.T, groupSignals ...syscall.Signal) error {
	const script = `trap 'echo SIGINT' INT; trap 'echo SIGQUIT' QUIT; trap 'echo SIGTERM' TERM; echo started
i=0; while [ $((i += 1)) -lt 1200 ]; do sleep 0.05 >/dev/null & wait; done`
	c := startCouncil(t, provision.Options{})
	command := c.newExecCommand(c.approvePumpStart(`{}`), "--", "sh", "-c", script)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	output := bufio.NewScanner(require.Value(command.StdoutPipe()))
	require.NoError(t, command.Start())
	pid := command.Process.Pid
	defer func() {
		_ = syscall.Kill(-pid, syscall.SIGKILL) // the group may have exited
		_ = command.Wait()                      // it reports SIGKILL
	}()
	checkSignal := func(target int, sent syscall.Signal) error {
		require.NoError(t, syscall.Kill(target, sent))
		require.Equal(t, "command has output", output.Scan(), true)
		if output.Text() != unix.SignalName(sent) {
			return fmt.Errorf("the command got a second %s", output.Text())
		}
		return nil
	}
	output.Scan()
	require.NoError(t, checkSignal(pid, syscall.SIGQUIT))
	// While exec is stopped, the kernel cannot merge a forwarded signal with the original.
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	require.Value(syscall.Wait4(pid, nil, syscall.WUNTRACED, nil))
	for _, groupSignal := range groupSignals {
		require.NoError(t, checkSignal(-pid, groupSignal))
	}
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	if err := checkSignal(pid, syscall.SIGQUIT); err != nil {
		return err
	}
	return checkSignal(pid, syscall.SIGQUIT) // the first may precede a repeated signal
}

func TestExecDoesNotRepeatProcessGroupSignal(t *testing.T) {
	require.NoError(t, checkGroupSignals(t, syscall.SIGTERM))
}

func TestExecDoesNotRepeatSimultaneousProcessGroupSignals(t *testing.T) {
	require.NoError(t, checkGroupSignals(t, syscall.SIGTERM, syscall.SIGINT))
}

func TestExecLeavesApprovalUnusedForInvalidInterpreterArgument(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	approvalPath, commandPath := c.approvePumpStart(`{}`), filepath.Join(t.TempDir(), "start-pump")
	for contents, expected := range map[string]string{
		"#!/usr/bin/env sh -e\n":                      `"sh -e"`,
		"#!/usr/bin/env -S missing-shell -e\n":        "missing-shell",
		"#!/usr/bin/env -S MODE=test missing-shell\n": "missing-shell",
		"#!/bin/sh -e\r\n":                            "CRLF",
	} {
		require.NoError(t, os.WriteFile(commandPath, []byte(contents), 0o700))
		c.checkExec(1, expected, approvalPath, "--", commandPath)
	}
	c.checkExec(0, "", approvalPath, "--", "true")
}

func TestExecRunsUnusualScriptsThatCanStart(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	wrapperPath, commandPath := filepath.Join(t.TempDir(), "wrapper"), filepath.Join(t.TempDir(), "start-pump")
	require.NoError(t, os.WriteFile(wrapperPath, []byte("echo started\n"), 0o700))
	for _, contents := range []string{"#!/usr/bin/env -S 'sh' -e\necho started\n", "#!/bin/echo started\r\n", "#!/usr/bin/env " + wrapperPath + "\n"} {
		require.NoError(t, os.WriteFile(commandPath, []byte(contents), 0o700))
		c.checkExec(0, "started", c.approvePumpStart(`{}`), "--", commandPath)
	}
}

func TestExecLeavesApprovalUnusedForCommandOpenForWriting(t *testing.T) {
	writer := require.Value(os.OpenFile(filepath.Join(t.TempDir(), "start-pump"), os.O_WRONLY|os.O_CREATE, 0o700))
	defer writer.Close()
	require.Value(writer.WriteString("#!/bin/sh\n"))
	if err := exec.CommandContext(t.Context(), writer.Name(), strings.Repeat("x", 8<<20)).Run(); !errors.Is(err, syscall.ETXTBSY) {
		t.Skipf("this kernel reads the arguments of execve before it opens the file: %v", err)
	}
	c := startCouncil(t, provision.Options{})
	approvalPath := c.approvePumpStart(`{}`)
	c.checkExec(1, "text file busy", approvalPath, "--", writer.Name())
	c.checkExec(0, "", approvalPath, "--", "true")
}

func TestExecRemovesCopiesAfterSignalDuringRedemption(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	path := filepath.Join(t.TempDir(), "image.bin")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	approvalPath, copyDirectory := c.approvePumpStart(fmt.Sprintf(`{"sum": "%x"}`, sha256.Sum256(nil))), t.TempDir()
	c.Kill(c.ListRunning()...)
	command := c.newExecCommand("--as", "device-0", "--expect-file", "sum="+path, approvalPath, "--", "true")
	command.Env = append(os.Environ(), "TMPDIR="+copyDirectory)
	require.NoError(t, command.Start())
	countCopies := func() int { return len(require.Value(os.ReadDir(copyDirectory))) }
	require.WaitUntil(t, counciltest.Timeout, "the copy exists", func() bool { return countCopies() > 0 })
	require.NoError(t, command.Process.Signal(syscall.SIGQUIT))
	require.Equal(t, "exec failed", command.Wait() != nil, true)
	require.Equal(t, "copy count", countCopies(), 0)
}

func TestExecRefusesApprovalThatExpiresWhileFileIsHashed(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	path, contents, copyDirectory := filepath.Join(t.TempDir(), "image"), []byte("image"), t.TempDir()
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	parameters := require.Value(certificate.NewContext(map[string]any{"sum": fmt.Sprintf("%x", sha256.Sum256(contents))}))
	approval := c.submit("eng-0000", certificate.Request{Action: "pump.start", Resource: "pump/east/0001", Context: parameters, ValiditySeconds: 4}, certificate.OutcomeApproved)
	signalMembers := func(sent os.Signal) {
		for _, id := range c.ListRunning() {
			require.NoError(t, c.Signal(id, sent))
		}
	}
	signalMembers(syscall.SIGSTOP)
	defer signalMembers(syscall.SIGCONT)
	command := c.newExecCommand("--as", "device-0", "--expect-file", "sum="+path, "-", "--", "true")
	command.Env, command.Stdin, command.Stderr = append(os.Environ(), "TMPDIR="+copyDirectory), bytes.NewReader(approval.Certificate.Encode()), t.Output()
	require.NoError(t, command.Start())
	// A write lease blocks the second open of path.
	file := require.Value(os.Open(path))
	require.WaitUntil(t, counciltest.Timeout, "the file is copied and leased", func() bool {
		copies := require.Value(filepath.Glob(copyDirectory + "/*/file"))
		if len(copies) == 0 || require.Value(os.Stat(copies[0])).Size() == 0 {
			return false
		}
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return err == nil
	})
	signalMembers(syscall.SIGCONT)
	time.Sleep(time.Until(approval.Entry.ExpiresAt().Time()) + time.Second)
	require.NoError(t, file.Close())
	_ = command.Wait() // the exit code is checked
	require.Equal(t, "exit code", command.ProcessState.ExitCode(), 3)
}

func TestExecRefusesStringThatReadsAsAnotherType(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	c.checkExec(1, `its parameter "level" is the string "7"`, c.approvePumpStart(`{"level": "7"}`), "--", "true")
	path := c.approvePumpStart(`{"force": "true"}`)
	c.checkExec(1, `its parameter "force" is the string "true"`, path, "--", "true")
	c.checkExec(0, "true", "--expect-json", `{"force": "true"}`, path, "--", "printenv", "BULWARK_APPROVED_CONTEXT_FORCE")
	c.checkExec(0, "007", c.approvePumpStart(`{"force": true, "level": "007", "Count": "7"}`), "--", "printenv", "BULWARK_APPROVED_CONTEXT_LEVEL")
}

func TestExecCommandInheritsIgnoredInterrupt(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	command := c.newExecCommand(c.approvePumpStart(`{}`), "--", "sh", "-c", "kill -INT $$; echo finished")
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `trap '' INT; exec "$0" "$@"`}, command.Args...)
	require.Equal(t, "output", string(require.Value(command.Output())), "finished\n")
}

func TestExecCopyIsFoundFromAnyDirectory(t *testing.T) {
	c, directory := startCouncil(t, provision.Options{}), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "image.bin"), []byte("image"), 0o600))
	approvalPath := c.approvePumpStart(fmt.Sprintf(`{"sum": "%x"}`, sha256.Sum256([]byte("image"))))
	command := c.newExecCommand("--expect-file", "sum=image.bin", approvalPath, "--", "sh", "-c", `cd / && cat "$BULWARK_APPROVED_FILE_SUM"`)
	command.Dir, command.Env = directory, append(os.Environ(), "TMPDIR=.")
	require.Equal(t, "output", string(require.Value(command.Output())), "image")
}

package enforcement

import (
	"bufio"
	"bytes"
	"crypto/sha256"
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

	"golang.org/x/sys/unix"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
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
	const script = `trap 'echo INT' INT; trap 'echo HUP' HUP; trap 'echo TERM; exit 7' TERM; echo started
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

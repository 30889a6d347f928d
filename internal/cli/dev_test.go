//go:build unix

package cli_test

import (
	"bufio"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// startUntilLine starts bulwark and waits until it prints a line with prefix.
func startUntilLine(t *testing.T, temporaryDirectory, prefix string, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(counciltest.NewContext(t), counciltest.BuildBinary(t), arguments...)
	command.Env, command.Stderr = []string{"TMPDIR=" + temporaryDirectory}, t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), prefix) {
			return command
		}
	}
	t.Fatalf("%v ended without a line that starts with %q", arguments, prefix)
	return nil
}

// isMemberRunning tests the lock, since an exited process's ID stays valid until it is reaped.
func isMemberRunning(t *testing.T, directory string, id certificate.MemberID) bool {
	t.Helper()
	member, err := memberdir.Load(provision.GetMemberPath(directory, id))
	require.NoError(t, err)
	release, err := member.Lock()
	if err == nil {
		require.NoError(t, release())
	}
	return err != nil
}

func signalMember(t *testing.T, directory string, id certificate.MemberID, signal syscall.Signal) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(provision.GetMemberPath(directory, id), memberdir.PIDFile))
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, signal))
}

func TestMembersDoNotOutliveDev(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "council")
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		dev := startUntilLine(t, t.TempDir(), "ready", "dev", "--dir", directory, "--members", "4")
		signalMember(t, directory, 3, syscall.SIGKILL)
		require.WaitUntil(t, counciltest.Timeout, "member 3 has exited", func() bool { return !isMemberRunning(t, directory, 3) })
		if !isMemberRunning(t, directory, 0) {
			t.Fatal("member 0 stopped with member 3")
		}
		require.NoError(t, dev.Process.Signal(signal))
		if err := dev.Wait(); signal == syscall.SIGTERM && err != nil {
			t.Errorf("dev ended with %v after SIGTERM, expected exit code 0", err)
		}
		for id := range certificate.MemberID(4) {
			require.WaitUntil(t, counciltest.Timeout, "all members have exited", func() bool { return !isMemberRunning(t, directory, id) })
		}
	}
}

func TestDevReportsAPortInUse(t *testing.T) {
	t.Parallel()
	basePort, err := provision.FindFreeBasePort(4)
	require.NoError(t, err)
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(basePort+2*provision.PortsPerMember))
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer listener.Close()

	directory := t.TempDir()
	dev := exec.CommandContext(counciltest.NewContext(t), counciltest.BuildBinary(t), "dev", "--dir", directory, "--members", "4", "--base-port", strconv.Itoa(basePort))
	output, _ := dev.CombinedOutput()
	if dev.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "member 2 stopped") || !strings.Contains(string(output), address+": bind: address already in use") {
		t.Errorf("dev ended with %v and %q, expected exit code 1 and the address %s", dev.ProcessState, output, address)
	}
	if isMemberRunning(t, directory, 0) {
		t.Error("member 0 outlived dev")
	}
}

func TestDemoRemovesItsFiles(t *testing.T) {
	t.Parallel()
	temporaryDirectory := t.TempDir()
	demo := startUntilLine(t, temporaryDirectory, "The new leader is", "demo", "--members", "4")
	require.NoError(t, demo.Wait())
	demo = startUntilLine(t, temporaryDirectory, "Starting", "demo", "--members", "4")
	require.NoError(t, demo.Process.Signal(syscall.SIGINT))
	_ = demo.Wait() // it fails unless it has already finished
	if files, err := os.ReadDir(temporaryDirectory); err != nil || len(files) > 0 {
		t.Errorf("temporary directory holds %v, %v; expected nothing", files, err)
	}
}

func TestMalformedBytesAndForeignRequestsAreNotLogged(t *testing.T) {
	t.Parallel()
	council := counciltest.Start(t, provision.Options{})
	for _, member := range council.Pinned.Membership().Members() {
		for _, address := range []string{member.PeerAddress, member.APIAddress} {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			_, err = connection.Write([]byte(rand.Text()))
			require.NoError(t, err)
			connection.Close()
		}
	}

	councilClient, engineer := council.Connect("eng-0000")
	foreign, err := councilClient.Sign(engineer, newPumpRequest(1))
	require.NoError(t, err)
	require.NoError(t, foreign.Sign(certificate.Hash{1}, engineer))
	if _, err := councilClient.SubmitSigned(counciltest.NewContext(t), foreign); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "signature") {
		t.Errorf("request for another council returned %v, expected a refusal of its signature", err)
	}

	council.WaitUntilReady()
	result := runBulwark(t, council, "eng-0000", 0, "request", "--action", "pump.start", "--resource", "pump/east/0001")
	if expected := council.Pinned.Genesis().LogSize; result.Index != expected {
		t.Errorf("first valid request is at index %d, expected %d", result.Index, expected)
	}
}

package enforcement

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// moveKeyToAgent makes command, which has the key of device-0, sign through a new ssh-agent, which calls onConnection before it answers.
func (c *council) moveKeyToAgent(command *exec.Cmd, onConnection func()) {
	keyPath, keyring, directory := provision.GetKeyPath(c.Directory, "device-0"), agent.NewKeyring(), require.Value(os.MkdirTemp("", "agent"))
	c.t.Cleanup(func() { require.NoError(c.t, os.RemoveAll(directory)) })
	key := require.Value(ssh.ParseRawPrivateKey(require.Value(os.ReadFile(keyPath))))
	require.NoError(c.t, keyring.Add(agent.AddedKey{PrivateKey: key}))
	listener := require.Value(net.Listen("unix", filepath.Join(directory, "socket")))
	c.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				onConnection()
				_ = agent.ServeAgent(keyring, connection)
			}()
		}
	}()
	publicKeyPath := filepath.Join(directory, "device-0.pub")
	require.NoError(c.t, os.WriteFile(publicKeyPath, ssh.MarshalAuthorizedKey(require.Value(ssh.NewSignerFromKey(key)).PublicKey()), 0o600))
	for i, argument := range command.Args {
		if argument == keyPath {
			command.Args[i] = publicKeyPath
		}
	}
	command.Env = append(os.Environ(), "SSH_AUTH_SOCK="+listener.Addr().String())
}

func (c *council) describeResult(approval *certificate.Certificate) string {
	ctx, signer := counciltest.NewContext(c.t), c.signers["eng-0000"]
	_, history, err := c.client.GetWithHistory(ctx, signer, "eng-0000", require.Value(certificate.ParseEntry(approval.Entry)).Request.ID)
	require.NoError(c.t, err)
	return history.Result.Describe()
}

func TestExecReportsASignalWithAKeyInTheAgent(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	path := c.approvePumpStart(`{}`)
	command := c.newExecCommand(path, "--", "sh", "-c", "echo started; exec sleep 600")
	c.moveKeyToAgent(command, func() {})
	output := require.Value(command.StdoutPipe())
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	require.Value(bufio.NewReader(output).ReadString('\n'))
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	_ = command.Wait() // the result has the exit code
	approval := require.Value(certificate.ParseCertificate(require.Value(os.ReadFile(path))))
	require.Equal(t, "the result", c.describeResult(approval), "failed with exit code 143")
}

func TestProxyReportsACallThatEndsAfterASignalWithAKeyInTheAgent(t *testing.T) {
	c, p := startCouncil(t, provision.Options{}), &proxy{}
	processes := make(chan *os.Process, 1)
	logOutput, logInput, err := os.Pipe()
	require.NoError(t, err)
	defer logOutput.Close()
	defer logInput.Close()
	upstream := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		_ = (<-processes).Signal(syscall.SIGTERM)
		for lines := bufio.NewScanner(logOutput); lines.Scan(); {
			if strings.Contains(lines.Text(), "waiting for calls in progress") {
				return
			}
		}
	}))
	defer upstream.Close()
	command := c.newCommand("device-0", "proxy", "--listen", "127.0.0.1:0", "--upstream", upstream.URL, "--routes", "../../examples/routes.json", "--timeout", "1m")
	c.moveKeyToAgent(command, func() {})
	command.Stderr = logInput
	startProcess(t, command, p)
	processes <- command.Process
	approval := c.approveOpening()
	p.checkStatus(t, http.StatusOK, approval, openingPath)
	require.NoError(t, command.Wait())
	require.Equal(t, "the result", c.describeResult(approval), "succeeded with exit code 200")
}

func TestFirstSignalDoesNotEndTheReportOfExec(t *testing.T) {
	c, startedPath := startCouncil(t, provision.Options{}), filepath.Join(t.TempDir(), "started")
	path, processes := c.approvePumpStart(`{}`), make(chan *os.Process, 1)
	command := c.newExecCommand(path, "--", "sh", "-c", `touch "$0"; exit 7`, startedPath)
	// The first signature after the command's start is that of its result.
	c.moveKeyToAgent(command, func() {
		if _, err := os.Stat(startedPath); err != nil {
			return
		}
		if process := <-processes; process != nil {
			close(processes)
			_ = process.Signal(syscall.SIGTERM)
			time.Sleep(100 * time.Millisecond) // for its delivery
		}
	})
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	processes <- command.Process
	_ = command.Wait() // the result has the exit code
	require.Equal(t, "the number of signals not sent", len(processes), 0)
	approval := require.Value(certificate.ParseCertificate(require.Value(os.ReadFile(path))))
	require.Equal(t, "the result", c.describeResult(approval), "failed with exit code 7")
}

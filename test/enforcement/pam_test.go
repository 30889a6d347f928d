package enforcement

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	recipeDirectory = "../../deploy/pam"
	sshdPath        = "/usr/sbin/sshd"
	hostResource    = "host/north/web-1"
	// otherResource is a host for which the same key may redeem, so that only the recipe can refuse it.
	otherResource = "host/north/web-2"
)

// host runs programs in a private mount namespace that has the recipe installed.
type host struct {
	*council
	directory string
}

func startHost(t *testing.T) *host {
	if output, err := exec.Command("unshare", "--mount", "ls", sshdPath, "/usr/bin/ssh", "/usr/bin/sudo").CombinedOutput(); err != nil {
		if os.Getenv("BULWARK_TEST_PAM") != "" {
			t.Fatalf("BULWARK_TEST_PAM is set, but root, openssh-server or sudo is missing: %v: %s", err, output)
		}
		t.Skipf("the test needs root, openssh-server and sudo: %v: %s", err, output)
	}
	h := &host{directory: t.TempDir()}
	hostKey := require.Value(provision.GeneratePrincipalKey(h.getPath("host.key"), "web-1", nil))
	attributes := require.Value(certificate.NewContext(map[string]any{"resource_names": []any{hostResource, otherResource}}))
	h.council = startCouncil(t, provision.Options{
		Policy: examplepolicy.Text + string(require.Value(os.ReadFile(filepath.Join(recipeDirectory, "hosts.cedar")))),
		Changes: certificate.ChangeSet{{
			Kind: certificate.ChangePutPrincipal, Name: "web-1", Roles: []string{examplepolicy.RoleDevice}, Attributes: attributes, Keys: []certificate.PrincipalKey{hostKey},
		}},
	})
	require.NoError(t, provision.WriteCouncil(h.getPath("council.json"), h.Pinned))
	for _, name := range []string{"user", "stranger", "sshd"} {
		counciltest.RunCommand(t, "ssh-keygen", 0, "-q", "-t", "ed25519", "-N", "", "-f", h.getPath(name))
	}
	return h
}

func (h *host) getPath(name string) string { return filepath.Join(h.directory, name) }

func (h *host) newHostCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(h.t.Context(), "unshare", append([]string{"--mount", "--propagation", "private", "sh", "testdata/host.sh"}, arguments...)...)
	command.Env = []string{"PATH=/usr/sbin:/usr/bin:/sbin:/bin", "RECIPE=" + recipeDirectory, "FILES=" + h.directory, "BINARY=" + counciltest.BuildBinary(h.t)}
	return command
}

// approveAction returns an approval of eng-0000.
func (h *host) approveAction(action, resource string) *client.Result {
	return h.approveRequest(certificate.Request{Action: action, Resource: resource})
}

func (h *host) approveRequest(request certificate.Request) *client.Result {
	if request.Action == "sudo.run" {
		return h.submitReview(h.submit("eng-0000", request, certificate.OutcomePending), true)
	}
	return h.submit("eng-0000", request, certificate.OutcomeApproved)
}

// checkGate tries each kind of approval. newAttempt returns a command that prints ADMITTED if the user is admitted.
func (h *host) checkGate(action, otherAction string, approval *client.Result, newAttempt func(user, password string) *exec.Cmd) {
	checkAttempt := func(name, user, password string, expected bool) {
		output, err := newAttempt(user, password).CombinedOutput()
		if isAdmitted := strings.Contains(string(output), "ADMITTED"); isAdmitted != expected || (err == nil) != expected {
			h.t.Errorf("%s: got %v and %q, expected admission: %t", name, err, output, expected)
		}
	}
	revoked := h.approveAction(action, hostResource)
	require.Value(h.client.Revoke(counciltest.NewContext(h.t), h.signers["eng-0000"], revoked.Certificate, ""))
	parameters := require.Value(certificate.NewContext(map[string]any{"command": "systemctl status nginx"}))
	for name, password := range map[string]string{
		"a parameter":    h.approveRequest(certificate.Request{Action: action, Resource: hostResource, Context: parameters}).ID.String(),
		"no ID":          "--help",
		"unknown ID":     h.client.NewRequestID().String(),
		"pending":        h.submit("eng-0000", certificate.Request{Action: "sudo.run", Resource: hostResource}, certificate.OutcomePending).ID.String(),
		"revoked":        revoked.ID.String(),
		"another host":   h.approveAction(action, otherResource).ID.String(),
		"another action": h.approveAction(otherAction, hostResource).ID.String(),
	} {
		checkAttempt(name, "eng-0000", password, false)
	}
	checkAttempt("another user", "eng-0001", approval.ID.String(), false)
	checkAttempt("unused", "eng-0000", approval.ID.String(), true)
	checkAttempt("used", "eng-0000", approval.ID.String(), false)
}

func TestSSHAdmitsOnlyWithUnusedApprovalForTheHost(t *testing.T) {
	h := startHost(t)
	port := strconv.Itoa(require.Value(provision.FindFreeBasePort(certificate.MinMemberCount)))
	server := h.newHostCommand(sshdPath, "-D", "-e", "-h", h.getPath("sshd"), "-o", "ListenAddress=127.0.0.1:"+port, "-o", "AuthorizedKeysFile=/home/keys/all")
	server.Stderr = t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the test's context kills it
	require.WaitUntil(t, counciltest.Timeout, "sshd listens", func() bool {
		conn, err := net.Dial("tcp", "127.0.0.1:"+port)
		return err == nil && conn.Close() == nil
	})
	require.NoError(t, os.WriteFile(h.getPath("askpass"), []byte("#!/bin/sh\necho \"$APPROVAL_ID\"\n"), 0o700))
	newLogin := func(keyName, user, password string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), "ssh", "-F", "none", "-p", port, "-i", h.getPath(keyName), "-o", "IdentitiesOnly=yes", "-o", "NumberOfPasswordPrompts=1",
			"-o", "StrictHostKeyChecking=accept-new", "-o", "UserKnownHostsFile="+h.getPath("known_hosts"), user+"@127.0.0.1", fmt.Sprintf(`test "$(id -un)" = %s && echo ADMITTED`, user))
		command.Env = []string{"SSH_ASKPASS=" + h.getPath("askpass"), "SSH_ASKPASS_REQUIRE=force", "APPROVAL_ID=" + password}
		return command
	}
	approval := h.approveAction("ssh.login", hostResource)
	if newLogin("stranger", "eng-0000", approval.ID.String()).Run() == nil {
		t.Error("an approval admitted another key")
	}
	h.checkGate("ssh.login", "sudo.run", approval, func(user, password string) *exec.Cmd { return newLogin("user", user, password) })
}

func TestSudoAdmitsOnlyWithUnusedApprovalForTheHost(t *testing.T) {
	h := startHost(t)
	h.checkGate("sudo.run", "ssh.login", h.approveAction("sudo.run", hostResource), func(user, password string) *exec.Cmd {
		// The second sudo fails the attempt if the first has left a timestamp.
		command := h.newHostCommand("setpriv", "--reuid", user, "--regid", "sudo", "--clear-groups", "sh", "-c",
			`sudo --stdin sh -c 'test "$(id -u)" = 0 && echo ADMITTED' && ! sudo --non-interactive true`)
		command.Stdin = strings.NewReader(password + "\n")
		return command
	})
}

func TestSudoApprovalAllowsOnlyTheCommandsOfTheHost(t *testing.T) {
	h := startHost(t)
	command := h.newHostCommand("setpriv", "--reuid", "eng-0000", "--regid", "sudo", "--clear-groups", "sudo", "--stdin", "echo", "ADMITTED")
	command.Stdin = strings.NewReader(h.approveAction("sudo.run", hostResource).ID.String() + "\n")
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "is not allowed to execute") {
		t.Errorf("got %v and %q, expected a refusal of a command that /etc/sudoers does not list", err, output)
	}
}

// relocateScript returns bulwark-pam with its paths in directory. That gets the resource file, a
// bulwark that runs bulwarkScript, and a logger that appends to the file syslog and then fails.
func relocateScript(t *testing.T, directory, resourceText, bulwarkScript string) string {
	for name, contents := range map[string]string{
		"resource": resourceText, "syslog": "", "bulwark": "#!/bin/sh\n" + bulwarkScript, "logger": "#!/bin/sh\ncat >>" + directory + "/syslog; exit 1",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o700))
	}
	return strings.NewReplacer("/usr/local/bin", directory, "/etc/bulwark", directory, "/run/", directory+"/").
		Replace(string(require.Value(os.ReadFile(filepath.Join(recipeDirectory, "bulwark-pam")))))
}

func TestScriptTrimsResourceAndLogsErrors(t *testing.T) {
	for _, resourceText := range []string{hostResource + "\n", hostResource + "\r\n", "\ufeff " + hostResource + " \r\n\r\n"} {
		for _, exitCode := range []int{0, 3} {
			directory := t.TempDir()
			script := relocateScript(t, directory, resourceText, fmt.Sprintf(`if [ "$1" = get ]; then touch "$5"; else echo "[$5]" >&2; exit %d; fi`, exitCode))
			command := exec.CommandContext(t.Context(), "sh", "-c", script, "bulwark-pam", "ssh.login")
			command.Env, command.Stdin = []string{"PAM_USER=eng-0000"}, strings.NewReader(certificate.NewRequestID(time.Now()).String())
			_ = command.Run() // the exit code is checked
			require.Equal(t, "exit code", command.ProcessState.ExitCode(), exitCode)
			require.Equal(t, "syslog", string(require.Value(os.ReadFile(filepath.Join(directory, "syslog")))), "["+hostResource+"]\n")
		}
	}
}

func TestPasswordReachesNoArgumentOrOutput(t *testing.T) {
	directory := t.TempDir()
	id, script := certificate.NewRequestID(time.Now()).String(), relocateScript(t, directory, hostResource, `echo "$@" >&2; exit 1`)
	for password, isID := range map[string]bool{
		id: true, strings.ToUpper(id) + " \r": true,
		"Example-Passw0rd": false, "Example-Passw0rd\n" + id: false, id + "Example-Passw0rd": false, "6ba7b810-9dad-41d1-80b4-00c04fd430c8": false, "": false,
	} {
		// With -x the shell prints the arguments of every command.
		command := exec.CommandContext(t.Context(), "sh", "-xc", script, "bulwark-pam", "ssh.login")
		command.Env, command.Stdin = []string{"PAM_USER=eng-0000"}, strings.NewReader(password+"\x00")
		output, _ := command.CombinedOutput() // it always fails
		printed := string(output) + string(require.Value(os.ReadFile(filepath.Join(directory, "syslog"))))
		hasPassword := strings.Contains(printed, "Passw0rd") || strings.Contains(printed, "6ba7b810")
		if hasPassword || strings.Contains(string(output), "get --principal") != isID {
			t.Errorf("password %q: got the output %q, expected a call of bulwark: %t", password, printed, isID)
		}
	}
}

func TestStalledLoggerDoesNotBlockScript(t *testing.T) {
	directory := t.TempDir()
	script := relocateScript(t, directory, hostResource, `if [ "$1" = get ]; then touch "$5"; fi`)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "logger"), []byte("#!/bin/sh\nsleep 30; echo the logger was not stopped"), 0o700))
	command := exec.CommandContext(t.Context(), "sh", "-c", script, "bulwark-pam", "ssh.login")
	command.Env, command.Stdin = []string{"PAM_USER=eng-0000"}, strings.NewReader(certificate.NewRequestID(time.Now()).String())
	require.Equal(t, "output", string(require.Value(command.Output())), "")
}

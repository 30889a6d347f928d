package membership

import (
	"bufio"
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestToolsResumeAfterTheReplacementOfEveryMember(t *testing.T) {
	c, directory := startCouncil(t, 4), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	require.NoError(t, provision.WriteCouncil(getPath("genesis.json"), c.Pinned))
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer receiver.Close()
	flags := []string{"--council", getPath("genesis.json"), "--key", provision.GetKeyPath(c.Directory, "auditor-0"), "--timeout", "1m"}
	runTools := func() {
		t.Helper()
		for _, arguments := range [][]string{
			{"mirror", "--out", getPath("mirror")},
			{"export", "--out", getPath("entries.jsonl")},
			{"export", "--format", "parquet", "--out", getPath("parquet")},
			{"replay", "--cursor", getPath("replay.json")},
			{"monitor", "--state", getPath("monitor.json")},
		} {
			c.runCommand(exitSuccess, append(append([]string{"audit"}, arguments...), flags...)...)
		}
		// Without a cursor, notify prints its first line only once it has reached the council.
		_ = os.Remove(getPath("cursor")) // the first run has none
		notify := exec.CommandContext(counciltest.NewContext(t), counciltest.BuildBinary(t), append([]string{"notify", "--webhook", receiver.URL, "--cursor", getPath("cursor")}, flags...)...)
		notify.Stderr = t.Output()
		output := require.Value(notify.StdoutPipe())
		require.NoError(t, notify.Start())
		require.Value(bufio.NewReader(output).ReadString('\n'))
		require.NoError(t, notify.Process.Signal(os.Interrupt))
		require.NoError(t, notify.Wait())
	}
	for i, founder := range c.Pinned.Membership().Members() {
		c.changeMembership("put-members", c.startJoiner(founder.ID, founder.Site))
		c.waitUntilVoting()
		c.runCommand(exitSuccess, "council", "update", "--council", provision.GetCouncilPath(c.Directory)) // the administrators' file
		if c.Stop(founder.ID); i%2 == 1 {
			runTools()
		} else if i == 2 { // the last founder alone cannot confirm a transition
			for command, exitCode := range map[string]int{"status": exitSuccess, "doctor": exitError} {
				require.WaitUntil(t, counciltest.Timeout, command+" reports the retired membership", func() bool {
					output := c.runCommand(exitCode, command, "--council", getPath("genesis.json"), "--key", provision.GetKeyPath(c.Directory, "auditor-0"))
					return bytes.Contains(output, []byte("membership 0 is retired")) && bytes.Contains(output, []byte("unreachable")) &&
						!bytes.Contains(output, []byte("no request can be certified"))
				})
			}
		}
	}

	// A certificate carries only the transitions that its requester's file lacked.
	transitions := c.client.Council().Transitions()
	for _, pinnedCount := range []int{len(transitions) - 1, len(transitions)} {
		requester := client.New(require.Value(c.Pinned.Follow(transitions[:pinnedCount]...)), client.Options{})
		defer requester.Close()
		approval := require.Value(requester.Submit(counciltest.NewContext(t), c.signer, newActionRequest()))
		require.NoError(t, os.WriteFile(getPath("approval"), approval.Certificate.Encode(), 0o600))
		if output := c.runCommand(exitError, "verify", "--council", getPath("genesis.json"), getPath("approval")); !bytes.Contains(output, []byte("bulwark council update")) {
			t.Errorf("verify with an older council file printed %q, expected the remedy", output)
		}
	}
	if pinned := require.Value(certificate.LoadCouncil(getPath("genesis.json"))); len(pinned.Transitions()) != 0 {
		t.Errorf("the tools added %d transitions to the council file, expected 0", len(pinned.Transitions()))
	}
}

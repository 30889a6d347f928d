package operator

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (c *council) removeFiles(id certificate.MemberID, patterns ...string) {
	for _, pattern := range patterns {
		for _, path := range require.Value(filepath.Glob(c.getMemberPath(id, pattern))) {
			require.NoError(c.t, os.RemoveAll(path))
		}
	}
}

func TestSecondMemberInitIsRefused(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	c.stopMembers(0, 1, 2, 3)
	// Members 1 and 2 have directories of an earlier release, and only member 1 runs this one.
	c.removeFiles(1, "keys/initialized-*")
	c.removeFiles(2, "keys/initialized-*")
	c.startMembers(1)
	c.waitForResponse(1, "/healthz", "^200")
	c.stopMembers(1)
	c.removeFiles(0, "council.json", "data")
	c.removeFiles(1, "council.json", "data")
	c.removeFiles(2, "council.json")
	for id := range certificate.MemberID(3) {
		c.checkMatch("already initialized.*copy council.json",
			c.runCommand(exitFailure, "member", "init", "--dir", c.getMemberPath(id), "--genesis", c.getMemberPath(3), "--council-id", c.pinned.ID().String()))
	}
}

func TestInspectReportsWhatASurvivorLacks(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	// A member stores a membership change after its block, so the log is then durable without the WAL.
	c.approveProposal(c.proposeChange("put-members", c.rotateKeys(1)), exitSuccess)
	require.WaitUntil(t, counciltest.Timeout, "member 0 has stored membership 1", func() bool {
		return bytes.Contains(c.runCommand(exitSuccess, "member", "prune-keys", "--dir", c.getMemberPath(0)), []byte("membership 1"))
	})
	c.stopMembers(0)
	arguments := []string{"member", "inspect", "--dir", c.getMemberPath(0)}
	c.removeFiles(0, "keys")
	// The members log statements after the change, so the stop can leave one in the WAL alone.
	output := c.runCommand(exitSuccess, append(arguments, "--json")...)
	c.checkMatch(`"certified_log_size":\d+(,"missing_height":\d+)?(,"wal_entries":\[.+\])?}`, output)
	var report struct {
		Entries []struct{ Request json.RawMessage } `json:"wal_entries"`
	}
	require.NoError(t, json.Unmarshal(output, &report))
	for _, entry := range report.Entries {
		require.Equal(t, "the request of an entry that only the WAL has", string(entry.Request), "")
	}
	c.removeFiles(0, "data/wal")
	c.checkMatch("WAL is missing or damaged", c.runCommand(exitSuccess, arguments...))
}

func TestKeygenAcceptsANewFileSystem(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	arguments := []string{"member", "keygen", "--dir", directory, "--id", "0", "--peer-address", "127.0.0.1:1", "--api-address", "127.0.0.1:2", "--site"}
	counciltest.RunCommand(t, counciltest.BuildBinary(t), exitFailure, append(arguments, "")...)
	counciltest.RunCommand(t, counciltest.BuildBinary(t), exitSuccess, append(arguments, "north")...)
	for _, name := range []string{"lost+found", provision.DescriptorFile} {
		require.Value(os.Stat(filepath.Join(directory, name)))
	}
}

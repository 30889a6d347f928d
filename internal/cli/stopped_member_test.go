package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/api/checkpoint"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// newStoppedMember returns the directory of a member that has applied the runs of history.
func newStoppedMember(t *testing.T, history *ledgertest.History) (path string) {
	path = t.TempDir()
	for name, data := range map[string][]byte{
		memberdir.ConfigFile:         memberdir.Config{PeerListen: ":1", APIListen: ":2", MetricsListen: ":3"}.Encode(),
		memberdir.CouncilFile:        require.Value(history.Genesis.MarshalJSON()),
		memberdir.GenesisEntriesFile: memberdir.EncodeGenesisEntries(history.GenesisEntries),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), data, 0o600))
	}
	local := require.Value(ledger.Open(disk.OS{}, filepath.Join(path, memberdir.DataDirectory), history.Genesis, history.GenesisEntries, ledger.Options{}))
	for _, run := range history.Runs {
		require.NoError(t, local.Apply(run))
	}
	require.NoError(t, local.Close())
	return path
}

func runInspect(t *testing.T, path string) string {
	var output strings.Builder
	inspect := newMemberInspectCommand()
	inspect.SetOut(&output)
	inspect.SetArgs([]string{"--dir", path})
	require.NoError(t, inspect.Execute())
	return output.String()
}

// runSuccessor names a descriptor that does not exist. It is read after the state has been exported.
func runSuccessor(t *testing.T, path string, flags ...string) error {
	successor := newCouncilSuccessorCommand()
	successor.SetOut(io.Discard)
	successor.SetErr(io.Discard)
	successor.SetArgs(append(flags, "--name", "successor.example", "--from", path, "--out", t.TempDir(), filepath.Join(path, "absent.json")))
	return successor.Execute()
}

func TestSuccessorReplaysALongLogWithoutASnapshot(t *testing.T) {
	stoppedLedgerOptions.SnapshotLag = 10
	t.Cleanup(func() { stoppedLedgerOptions.SnapshotLag = 0 })
	path := newStoppedMember(t, ledgertest.NewHistory(t, 4).Grow(20))
	if output := runInspect(t, path); !strings.Contains(output, "do not give the state") {
		t.Errorf("member inspect printed %q, expected a report of the missing state", output)
	}
	if err := runSuccessor(t, path, "--force"); !errors.Is(err, os.ErrNotExist) || !strings.Contains(err.Error(), "absent.json") {
		t.Errorf("council successor returned %v, expected only the descriptor to be missing", err)
	}
}

func TestInspectReportsALogThatEndsBeforeItsOtherFiles(t *testing.T) {
	history := ledgertest.NewHistory(t, 4).Grow(5)
	path := newStoppedMember(t, history)
	dataPath := filepath.Join(path, memberdir.DataDirectory)
	require.NoError(t, os.WriteFile(filepath.Join(dataPath, checkpoint.FileName), history.Chain.Cosign(), 0o600))
	if output := runInspect(t, path); strings.Contains(output, "ends before") {
		t.Errorf("member inspect printed %q for a checkpoint at the tip", output)
	}
	require.NoError(t, os.WriteFile(filepath.Join(dataPath, checkpoint.FileName), history.Grow(5).Chain.Cosign(), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dataPath, ledger.CouncilName), require.Value(history.RotateKeys(4).Source.Council().MarshalJSON()), 0o600))
	output := runInspect(t, path)
	for _, expected := range []string{"ends before its checkpoint", "ends before the certified membership change"} {
		if !strings.Contains(output, expected) {
			t.Errorf("member inspect printed %q, expected %q", output, expected)
		}
	}
	require.NoError(t, readStoppedMember(path, false, func(_ *ledger.Ledger, report *tipReport) error {
		report.WALError = "" // the directory has no WAL
		require.Equal(t, "council successor needs --force", report.mayLackDecisions(), true)
		return nil
	}))
}

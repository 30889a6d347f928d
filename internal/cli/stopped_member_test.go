package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestSuccessorReplaysALongLogWithoutASnapshot(t *testing.T) {
	stoppedLedgerOptions.SnapshotLag = 10
	t.Cleanup(func() { stoppedLedgerOptions.SnapshotLag = 0 })
	history, path := ledgertest.NewHistory(t, 4).Grow(20), t.TempDir()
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

	var output strings.Builder
	inspect := newMemberInspectCommand()
	inspect.SetOut(&output)
	inspect.SetArgs([]string{"--dir", path})
	if err := inspect.Execute(); err != nil || !strings.Contains(output.String(), "do not give the state") {
		t.Errorf("member inspect returned %v and printed %q, expected a report of the missing state", err, output.String())
	}
	// The descriptors are read after the state has been exported.
	successor := newCouncilSuccessorCommand()
	successor.SetOut(io.Discard)
	successor.SetErr(io.Discard)
	successor.SetArgs([]string{"--name", "successor.example", "--from", path, "--out", t.TempDir(), "--force", filepath.Join(path, "absent.json")})
	if err := successor.Execute(); !errors.Is(err, os.ErrNotExist) || !strings.Contains(err.Error(), "absent.json") {
		t.Errorf("council successor returned %v, expected only the descriptor to be missing", err)
	}
}

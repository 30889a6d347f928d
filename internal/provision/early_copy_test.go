package provision

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMemberInitRefusesKeysCopiedBeforeItsFirstRun(t *testing.T) {
	directory := t.TempDir()
	require.Value(Init(Options{Directory: directory, MemberCount: 4}))
	path := GetMemberPath(directory, 0)
	founder := require.Value(memberdir.Load(path))
	markerName := filepath.Join(memberdir.KeysDirectory, "initialized-"+founder.Council.ID().String())
	for _, name := range []string{memberdir.DataDirectory, memberdir.CouncilFile, memberdir.GenesisEntriesFile, markerName} {
		require.NoError(t, os.RemoveAll(filepath.Join(path, name)))
	}
	_, err := InstallGenesis(path, founder.Council, founder.GenesisEntries)
	if err == nil || !strings.Contains(err.Error(), "may be a copy that has voted") {
		t.Errorf("InstallGenesis = %v, expected a refusal of the copy", err)
	}
	if _, err := os.Stat(founder.DataPath); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("os.Stat(%q) = %v, expected no second voting state", founder.DataPath, err)
	}
}

func TestRotationRefusesAnEmptyKeysDirectory(t *testing.T) {
	path, config := t.TempDir(), memberdir.Config{PeerListen: ":1", APIListen: ":2", MetricsListen: ":3"}
	require.Value(CreateMember(path, MemberOptions{Config: config, Site: "north", PeerAddress: "a:1", APIAddress: "a:2"}))
	keysPath := filepath.Join(path, memberdir.KeysDirectory)
	require.NoError(t, errors.Join(os.RemoveAll(keysPath), os.Mkdir(keysPath, 0o700)))
	if _, err := RotateKeys(path); err == nil || len(require.Value(os.ReadDir(keysPath))) > 0 {
		t.Errorf("RotateKeys = %v, expected an error and no new key", err)
	}
}

package memberdir_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// In base64, a genesis of 48 MiB exceeds the limit of other input files, and `council assemble` writes one of up to 79.
func TestGenesisEntriesFileMayExceedTheSizeOfOtherInputs(t *testing.T) {
	directory := t.TempDir()
	entriesPath := filepath.Join(directory, memberdir.GenesisEntriesFile)
	require.NoError(t, errors.Join(
		os.WriteFile(filepath.Join(directory, memberdir.CouncilFile), require.Value(json.Marshal(chaintest.New(t, 4, []byte("genesis")).Council)), 0o600),
		os.WriteFile(entriesPath, nil, 0o600), os.Truncate(entriesPath, codec.MaxInputSize+1)))
	_, _, err := memberdir.LoadGenesis(directory)
	if err == nil || !strings.HasPrefix(err.Error(), "parse "+entriesPath) {
		t.Errorf("got %v, expected the zeros in the file to reach the parser", err)
	}
}

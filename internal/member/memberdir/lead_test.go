package memberdir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestLoadLeadEndRejectsADamagedFile(t *testing.T) {
	dataPath := t.TempDir()
	require.Equal(t, "the value without a file", require.Value(LoadLeadEnd(disk.OS{}, dataPath)), 0)
	require.NoError(t, SaveLeadEnd(disk.OS{}, dataPath, 7))
	require.Equal(t, "the stored value", require.Value(LoadLeadEnd(disk.OS{}, dataPath)), 7)
	for _, data := range [][]byte{nil, encodeNumber(7)[:8], append([]byte{1}, encodeNumber(7)[1:]...)} {
		require.NoError(t, os.WriteFile(filepath.Join(dataPath, leadFileName), data, 0o600))
		if leadEnd, err := LoadLeadEnd(disk.OS{}, dataPath); err == nil || leadEnd != 0 {
			t.Errorf("the file %x loads as %d, %v; expected 0 and an error", data, leadEnd, err)
		}
	}
}

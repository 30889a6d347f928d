package mirror

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestTruncateCopyKeepsTheFramesAfterDamage(t *testing.T) {
	const goldenSegments = "../../ledger/logstore/testdata/v1/segments"
	first, directory := require.Value(logstore.ListSegmentFiles(goldenSegments))[0], t.TempDir()
	expected := require.Value(os.ReadFile(filepath.Join(goldenSegments, first.FileName())))
	expected[bytes.Index(expected, []byte("BWLF"))+9] ^= 1 // the first byte of the first frame's body
	require.NoError(t, os.WriteFile(logstore.GetActivePath(directory), expected, 0o600))
	require.NoError(t, TruncateCopy(directory, first.End.BlockCount))
	if actual := require.Value(os.ReadFile(logstore.GetActivePath(directory))); !bytes.Equal(actual, expected) {
		t.Errorf("the active file has %d bytes, expected the original %d", len(actual), len(expected))
	}
}

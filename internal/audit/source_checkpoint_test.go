package audit

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/checkpoint"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func exportSourceTiles(t *testing.T, directory string, log *testLog) (*certificate.Checkpoint, error) {
	export := require.Value(require.Value(newSourceReader(t, directory, log.Council, nil)).OpenTileExport(t.TempDir()))
	defer export.Close()
	return export.Update(t.Context(), nil)
}

func TestMemberLogExportsTilesUpToItsCheckpoint(t *testing.T) {
	dataPath := t.TempDir()
	logPath, linkPath, mirrorPath := filepath.Join(dataPath, "log"), filepath.Join(t.TempDir(), "link"), t.TempDir()
	log := newTestLog(t).openOnDisk(logPath).grow(300)
	require.NoError(t, errors.Join(os.WriteFile(filepath.Join(dataPath, checkpoint.FileName), log.Cosign(), 0o600), os.Symlink(logPath, linkPath)))
	log.grow(320)
	require.Value(updateMirror(t.Context(), require.Value(newSourceReader(t, logPath, log.Council, nil)), mirrorPath, nil))
	for _, directory := range []string{logPath, logPath + "/", linkPath, mirrorPath} {
		if exported, err := exportSourceTiles(t, directory, log); err != nil || exported.LogSize != 300 {
			t.Errorf("source %s: checkpoint %v and error %v, expected 300 entries", directory, exported, err)
		}
	}
}

func TestMemberLogReadsItsEvictedSegmentsFromTheArchive(t *testing.T) {
	dataPath := t.TempDir()
	logPath := filepath.Join(dataPath, "log")
	log, archived := newTestLog(t).openOnDisk(logPath).grow(2500), newTestLog(t).grow(2500).store
	require.NoError(t, os.WriteFile(filepath.Join(dataPath, checkpoint.FileName), log.Cosign(), 0o600))
	log.store.SetArchive(archived, log.Council.VerifyQC)
	for _, sealed := range log.store.ListSealed()[:2] {
		require.NoError(t, log.store.Evict(t.Context(), sealed.SegmentRange, ledgertest.NewArchivedCopy(archived)))
	}
	if _, err := exportSourceTiles(t, logPath, log); !errors.Is(err, ErrNoSource) || !strings.Contains(err.Error(), "is evicted") {
		t.Errorf("without the archive the error is %v, expected ErrNoSource for an evicted segment", err)
	}

	reader := require.Value(newSourceReader(t, logPath, log.Council, nil))
	reader.config.Source.SetArchive(archived)
	checkWholeReplay(t, reader, log, ReplayOptions{})
	export := require.Value(reader.OpenTileExport(t.TempDir()))
	defer export.Close()
	require.Equal(t, "the number of exported entries", require.Value(export.Update(t.Context(), nil)).LogSize, log.Tip.LogSize)
}

func TestUnusableMemberCheckpointFailsOnlyTheTileExport(t *testing.T) {
	dataPath := t.TempDir()
	logPath, notePath := filepath.Join(dataPath, "log"), filepath.Join(dataPath, checkpoint.FileName)
	log := newTestLog(t).openOnDisk(logPath).grow(50)
	retired := log.Cosign()
	current := log.grow(60).rotateKeys().grow(100).Cosign()
	log.Append(0, newTestEntry(100, log.Tip.Time))
	for name, note := range map[string][]byte{"missing": nil, "truncated": current[:len(current)/2], "retired": retired, "beyond the tip": log.Cosign()} {
		require.NoError(t, os.RemoveAll(notePath))
		if note != nil {
			require.NoError(t, os.WriteFile(notePath, note, 0o600))
		}
		if _, err := exportSourceTiles(t, logPath, log); !errors.Is(err, errNoCheckpoint) || !strings.Contains(err.Error(), notePath) {
			t.Errorf("%s: error %v, expected errNoCheckpoint with the path %s", name, err, notePath)
		}
		reader := require.Value(newSourceReader(t, logPath, log.Council, nil))
		require.Value(reader.Prove(t.Context(), log.Entries[10], 10))
		require.Value(updateMirror(t.Context(), reader, t.TempDir(), nil))
	}
}

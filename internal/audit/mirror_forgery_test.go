package audit

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// forgeHeaders returns the first logSize entries of log, under headers that differ from forkIndex on.
func forgeHeaders(t *testing.T, log *testLog, forkIndex, logSize int) *testLog {
	forged := newTestLog(t).grow(forkIndex)
	forged.commit(forged.Append(time.Millisecond))
	return forged.growWith(logSize, func(index int, _ certificate.Timestamp) []byte { return log.Entries[index] })
}

// listLogFiles returns the paths in a mirror of log, relative to it: the segments, and then the active file.
func listLogFiles(log *testLog) (paths []string) {
	for _, segment := range log.store.ListSealed() {
		paths = append(paths, filepath.Join(logstore.GetSegmentsPath(""), segment.FileName()))
	}
	return append(paths, logstore.GetActivePath(""))
}

func readLogFiles(t *testing.T, directory string) map[string]string {
	files := readFiles(t, directory)
	delete(files, mirror.ManifestName)
	return files
}

// The forged files are those that a repair from a faulty member has left. Index 4 is the active file.
func TestMirrorIsRepairedAfterAForgedRepair(t *testing.T) {
	for name, test := range map[string]struct {
		forkIndex                  int
		lostIndexes, forgedIndexes []int
	}{
		"active file":           {2100, []int{4}, []int{4}},
		"last segments":         {1100, []int{2, 3, 4}, []int{2, 3}},
		"gap of three segments": {100, []int{0, 1, 2}, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			log := newTestLog(t).grow(test.forkIndex).grow(2500).rotateKeys()
			forged := forgeHeaders(t, log, test.forkIndex, 2400)
			directory, forgedDirectory := newMirror(t, log), newMirror(t, forged)
			expected := readLogFiles(t, directory)
			for _, index := range test.lostIndexes {
				require.NoError(t, os.Remove(filepath.Join(directory, listLogFiles(log)[index])))
			}
			for _, index := range test.forgedIndexes {
				path := listLogFiles(forged)[index]
				require.NoError(t, os.Rename(filepath.Join(forgedDirectory, path), filepath.Join(directory, path)))
			}
			if _, err := updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil); err != nil || !maps.Equal(readLogFiles(t, directory), expected) {
				t.Errorf("the update from honest members has the error %v, expected the original files", err)
			}
		})
	}
}

// A forged segment can have another range, and so another file name, than the one that it should replace.
func TestMirrorDiscardsAForgedSegmentBesideTheAuthenticOne(t *testing.T) {
	log := newTestLog(t).grow(600).grow(2500).rotateKeys()
	directory, forged := newMirror(t, log), forgeHeaders(t, log, 600, 2000)
	expected, name := readLogFiles(t, directory), forged.store.ListSealed()[2].FileName()
	require.NoError(t, os.Link(filepath.Join(exportSegments(t, forged), name), filepath.Join(logstore.GetSegmentsPath(directory), name)))
	result := require.Value(updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil))
	if !maps.Equal(readLogFiles(t, directory), expected) || result.CopiedCount >= 1<<testLayout.SegmentBits {
		t.Errorf("the update copied %d entries, expected the original files and no copied segment", result.CopiedCount)
	}
}

func TestForgeryDeletesNoVerifiedSegmentOfAMirrorWithoutManifest(t *testing.T) {
	log := newTestLog(t).grow(1200)
	directory := newMirror(t, log)
	verifiedPaths := listLogFiles(log)[:2]
	log.grow(2500).rotateKeys()
	require.NoError(t, os.Remove(filepath.Join(directory, mirror.ManifestName)))
	if _, err := updateMirror(t.Context(), serveForgedFrames(t, log, forgeHeaders(t, log, 100, 2400)), directory, nil); err == nil {
		t.Fatal("the forged frames were accepted")
	}
	for _, path := range verifiedPaths {
		_, err := os.Stat(filepath.Join(directory, path))
		require.NoError(t, err)
	}
}

func TestMirrorWithoutManifestIsNotRepairedFromAnotherLog(t *testing.T) {
	for name, test := range map[string]struct{ mirrored, served *testLog }{
		"another council's active file": {newTestLog(t, newTestEntry(1, chaintest.GenesisTime)).grow(400), newTestLog(t).grow(500)},
		"another council's segments":    {newTestLog(t, newTestEntry(1, chaintest.GenesisTime)).grow(1200), newTestLog(t).grow(1500)},
		"an unknown membership":         {newTestLog(t).grow(100).rotateKeys().grow(400), newTestLog(t).grow(100).grow(500)},
	} {
		directory := newMirror(t, test.mirrored)
		require.NoError(t, flipFileBit(filepath.Join(directory, mirror.ManifestName), 1000))
		expected := readFiles(t, directory)
		if _, err := updateMirror(t.Context(), newTestReader(t, test.served, Config{}), directory, nil); !errors.Is(err, mirror.ErrForeignMirror) || !maps.Equal(readFiles(t, directory), expected) {
			t.Errorf("%s: error %v, expected errForeignMirror and unchanged files", name, err)
		}
	}
}

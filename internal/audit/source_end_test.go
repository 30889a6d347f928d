package audit

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMirrorWithoutManifestFailsOnlyReadsOfItsEnd(t *testing.T) {
	log := newTestLog(t).grow(600).rotateKeys().grow(1400)
	directory := newMirror(t, log)
	path := filepath.Join(directory, mirror.ManifestName)
	original := require.Value(os.ReadFile(path))
	for kind, damage := range fileDamage {
		require.NoError(t, errors.Join(os.WriteFile(path, original, 0o600), damage(path, len(original))))
		files := readFiles(t, directory)
		var warnings warningRecorder
		reader, err := newSourceReader(t, directory, log.Council, warnings.record)
		require.NoError(t, err)
		for _, index := range []uint64{100, 1100} {
			checkRangeIsReadable(t, reader, log, index)
			proof := require.Value(reader.Prove(t.Context(), require.Value(reader.ReadEntry(t.Context(), index)), index))
			require.NoError(t, certificate.NewVerifier(log.Council).Verify(require.Value(certificate.ParseCertificate(proof.Encoded))))
		}
		if warnings.takeText() == "" {
			t.Errorf("%s: no warning of the unusable %s", kind, mirror.ManifestName)
		}
		failures := map[string]error{}
		_, failures["search"] = reader.Search(t.Context(), logrecord.Filter{Range: logrecord.Range{ToIndex: 1400}}, func(logrecord.Record) bool { return true })
		_, failures["report"] = reader.Report(t.Context(), logrecord.Filter{Range: logrecord.Range{ToIndex: 100}}, func(*ReportRow) bool { return true })
		_, failures["prove"] = reader.Prove(t.Context(), log.Entries[1399], 1399)
		_, _, failures["monitor"] = reader.Monitor(t.Context(), filepath.Join(t.TempDir(), "state"))
		_, failures["tiles"] = exportTiles(t.Context(), reader, t.TempDir(), nil)
		_, failures["mirror"] = updateMirror(t.Context(), reader, directory, nil)
		for command, err := range failures {
			if _, isFault := errors.AsType[*Fault](err); !isFault {
				t.Errorf("%s: %s returned %v, expected a Fault", kind, command, err)
			}
		}
		if !maps.Equal(readFiles(t, directory), files) {
			t.Errorf("%s: the source has changed", kind)
		}
	}
}

// A mirror refuses a source that ends before it, so one that skipped the frame could not take it from an older copy.
func TestMirrorStopsAtALostFrameAndTakesItFromAnOlderSource(t *testing.T) {
	logPath, directory := t.TempDir(), t.TempDir()
	log := newTestLog(t).openOnDisk(logPath).grow(1300)
	olderPath := newMirror(t, log)
	damageFrameOfEntry(t, log.grow(1500), logPath, 1100)
	damaged := require.Value(newSourceReader(t, logPath, log.Council, nil))
	_, err := updateMirror(t.Context(), damaged, directory, nil)
	if fault, _ := errors.AsType[*Fault](err); fault == nil || fault.Index > 1100 {
		t.Fatalf("error %v, expected a Fault at or before index 1100", err)
	}
	unfinished, err := newSourceReader(t, directory, log.Council, nil)
	require.NoError(t, err)
	checkRangeIsReadable(t, unfinished, log, 100)
	require.Value(updateMirror(t.Context(), require.Value(newSourceReader(t, olderPath, log.Council, nil)), directory, nil))
	require.Equal(t, "entry count", require.Value(updateMirror(t.Context(), damaged, directory, nil)).EntryCount, 1500)
	require.Value(replaySource(t, directory, log.Council))
}

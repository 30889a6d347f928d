package audit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// largeMirror is a mirror of which each update checks one segment in turn.
type largeMirror struct {
	t         *testing.T
	log       *testLog
	directory string
}

func newLargeMirror(t *testing.T, logSize int) *largeMirror {
	m := &largeMirror{t, newTestLog(t).grow(logSize), t.TempDir()}
	m.update(nil)
	return m
}

// update returns the number of repairs. It then gives every segment an old modification time, so that no result depends on the clock.
func (m *largeMirror) update(prepare func(*Mirror)) (repairCount int) {
	var warnings warningList
	reader := newTestReader(m.t, m.log, Config{OnWarning: warnings.add})
	reader.scrubEntryCount = 1
	mirror := require.Value(reader.OpenMirror(m.directory))
	defer mirror.Close()
	if prepare != nil {
		prepare(mirror)
	}
	require.Value(mirror.Update(m.t.Context(), nil))
	for _, segment := range m.listSegments() {
		require.NoError(m.t, os.Chtimes(m.getPath(segment), time.Time{}, time.Unix(1, 0)))
	}
	return strings.Count(warnings.text, "is being repaired")
}

func (m *largeMirror) listSegments() []segment.SegmentRange {
	return require.Value(logstore.ListSegmentFiles(logstore.GetSegmentsPath(m.directory)))
}

func (m *largeMirror) getPath(segment segment.SegmentRange) string {
	return filepath.Join(logstore.GetSegmentsPath(m.directory), segment.FileName())
}

// flipBit damages a segment. With isSilent its modification time stays, as after a fault of the disk.
func (m *largeMirror) flipBit(segment segment.SegmentRange, isSilent bool) {
	data := require.Value(os.ReadFile(m.getPath(segment)))
	data[len(data)/3] ^= 1
	require.NoError(m.t, os.WriteFile(m.getPath(segment), data, 0o600))
	if isSilent {
		require.NoError(m.t, os.Chtimes(m.getPath(segment), time.Time{}, time.Unix(1, 0)))
	}
}

func (m *largeMirror) requireIntact() {
	m.t.Helper()
	require.Equal(m.t, "the entries of the mirror", require.Value(replaySource(m.t, m.directory, m.log.Council)).EntryCount, m.log.Tip.LogSize)
}

func TestUpdateOfALargeMirrorReadsOldSegmentsOnlyInTurn(t *testing.T) {
	t.Parallel()
	m := newLargeMirror(t, 5000)
	segments := m.listSegments()
	m.flipBit(segments[4], true)
	m.flipBit(segments[5], true)
	m.log.grow(5100)
	for turn := range 4 {
		require.Equal(t, fmt.Sprint("the repairs in turn ", turn), m.update(nil), 0)
	}
	require.Equal(t, "the repairs in the turn of the damaged segments", m.update(nil), 2)
	m.requireIntact()
	m.flipBit(segments[0], true)
	repairCount := 0
	for range len(m.listSegments()) {
		repairCount += m.update(nil)
	}
	require.Equal(t, "the repairs in a whole round", repairCount, 1)
}

func TestUpdateOfALargeMirrorRepairsWhatIsModifiedMissingOrNamed(t *testing.T) {
	t.Parallel()
	m := newLargeMirror(t, 8000)
	segments := m.listSegments()
	m.flipBit(segments[8], false)
	require.NoError(t, os.Remove(m.getPath(segments[11])))
	require.Equal(t, "the repairs of a modified and a missing segment", m.update(nil), 2)
	m.flipBit(segments[9], true)
	fault, _ := errors.AsType[*Fault](func() error { _, err := replaySource(t, m.directory, m.log.Council); return err }())
	require.Equal(t, "the repairs at the index of a fault", m.update(func(mirror *Mirror) { mirror.CheckIndex(fault.Index) }), 1)
	m.flipBit(segments[10], true)
	require.Equal(t, "the repairs of a whole check", m.update((*Mirror).CheckAllFiles), 1)
	m.flipBit(segments[12], true)
	require.NoError(t, os.WriteFile(filepath.Join(m.directory, scrubStateName), []byte("damaged"), 0o600))
	require.Equal(t, "the repairs after the loss of the turn", m.update(nil), 1)
	m.requireIntact()
}

func TestDigestsOfOldSegmentsLeaveTheManifestOnce(t *testing.T) {
	t.Parallel()
	mirror := &Mirror{directory: t.TempDir(), manifest: new(mirror.Manifest)}
	checks := make([]segmentCheck, maxManifestSegmentCount+1)
	for i := range checks {
		checks[i].Start.BlockCount, checks[i].End.BlockCount, checks[i].isChecked = uint64(i), uint64(i+1), true
	}
	for range 2 {
		mirror.updateDigests(checks)
		require.NoError(t, mirror.spillDigests())
		lineCount := strings.Count(string(require.Value(os.ReadFile(filepath.Join(mirror.directory, digestsName)))), "  segments/")
		require.Equal(t, "the digests in the manifest", len(mirror.manifest.Segments), maxManifestSegmentCount/2)
		require.Equal(t, "the digests in both files", lineCount+len(mirror.manifest.Segments), len(checks))
	}
}

func TestDailyUpdatesCheckAMirrorWithinThirtyDays(t *testing.T) {
	t.Parallel()
	m := newLargeMirror(t, 20_000)
	segments := m.listSegments()
	const damagedOrdinal = 35
	m.flipBit(segments[damagedOrdinal], true)
	repairCount := 0
	for range 30 {
		require.NoError(t, os.Chtimes(filepath.Join(m.directory, scrubStateName), time.Time{}, time.Now().Add(-24*time.Hour)))
		if repairCount += m.update(nil); repairCount > 0 {
			break
		}
	}
	require.Equal(t, "the repairs in 30 days", repairCount, 1)
	m.requireIntact()
}

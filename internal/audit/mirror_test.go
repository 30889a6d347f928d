package audit

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func updateMirror(ctx context.Context, reader *Reader, directory string, onProgress ProgressFunc) (*MirrorResult, error) {
	mirror, err := reader.OpenMirror(directory)
	if err != nil {
		return nil, err
	}
	defer mirror.Close()
	return mirror.Update(ctx, onProgress)
}

func newMirror(t *testing.T, log *testLog) (directory string) {
	directory = t.TempDir()
	require.Value(updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil))
	return directory
}

func newSourceReader(t *testing.T, directory string, council *certificate.Council, onWarning func(error)) (*Reader, error) {
	source, err := openSource(directory, council, testLayout)
	if err != nil {
		return nil, err
	}
	t.Cleanup(source.Close)
	return newSmallReader(Config{Source: source, OnWarning: onWarning}), nil
}

func replaySource(t *testing.T, directory string, council *certificate.Council) (*ReplayResult, error) {
	reader, err := newSourceReader(t, directory, council, nil)
	if err != nil {
		return nil, err
	}
	return reader.Replay(t.Context(), ReplayOptions{})
}

// readFiles returns the contents of every file under directory, by relative path.
func readFiles(t *testing.T, directory string) map[string]string {
	files := make(map[string]string)
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name] = string(require.Value(os.ReadFile(filepath.Join(directory, name))))
		}
		return err
	}))
	return files
}

// exportSegments writes the sealed segments of log to a new directory, as an archive holds them.
func exportSegments(t *testing.T, log *testLog) (directory string) {
	directory = t.TempDir()
	require.Value(log.store.Sync())
	for _, segment := range log.store.ListSealed() {
		require.NoError(t, log.store.ExportSegment(segment.SegmentRange, func(file *io.SectionReader) error {
			return os.WriteFile(filepath.Join(directory, segment.FileName()), require.Value(io.ReadAll(file)), 0o600)
		}))
	}
	return directory
}

// newSwitchedLog spans a rules switch, a change of policy and of every member key, and two snapshot intervals.
func newSwitchedLog(t *testing.T) *decidedLog {
	log := newDecidedLogWithRules(t, certificate.Rules1)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetSnapshotPeriod, Value: 10_000})
	log.openGates(10, certificate.OutcomeApproved)
	var inputs []*state.Input
	for id := range certificate.MemberID(testMemberCount) {
		inputs = append(inputs, state.NewStatementInput(log.Sign(id, certificate.ReadinessStatement(log.Council.Membership(), certificate.Rules2))))
	}
	log.decideInputs(inputs)
	log.growThroughChanges()
	log.openGates(70, certificate.OutcomeDenied)
	require.Value(log.store.Sync())
	if rules := log.machine.Directory().Rules(); rules != certificate.Rules2 {
		t.Fatalf("the rules are at version %d", rules)
	}
	return log
}

func TestMirrorPassesAFullReplayWithTheGenesisTrustRoot(t *testing.T) {
	log := newSwitchedLog(t).testLog
	directory := newMirror(t, log)
	reader := require.Value(newSourceReader(t, directory, require.Value(certificate.NewCouncil(*log.Council.Genesis())), nil))
	checkWholeReplay(t, reader, log, ReplayOptions{Full: true})
	require.Value(reader.Replay(t.Context(), ReplayOptions{Full: true, Range: logrecord.Range{FromIndex: 4500}}))
	if !maps.Equal(readFiles(t, logstore.GetSegmentsPath(directory)), readFiles(t, exportSegments(t, log))) {
		t.Error("the mirror's segments differ from the member's")
	}
	for _, index := range []uint64{0, 700, log.Tip.LogSize - 1} {
		proof := require.Value(reader.Prove(t.Context(), require.Value(reader.ReadEntry(t.Context(), index)), index))
		require.Value(require.Value(certificate.ParseTlogProof(proof.Encoded)).Verify(log.Council))
	}
}

func TestMirrorResumesAndIsReadWhileItGrows(t *testing.T) {
	log, directory := newTestLog(t).grow(2000), t.TempDir()
	reader := newTestReader(t, log, Config{WorkerCount: 1})
	ctx, cancel := context.WithCancel(t.Context())
	var reportedCount, keptCount uint64
	if _, err := updateMirror(ctx, reader, directory, func(doneCount, _ uint64) {
		if reportedCount = doneCount; doneCount > 1000 {
			cancel()
		}
	}); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected a cancellation", err)
	}
	if _, err := replaySource(t, directory, log.Council); err == nil || !strings.Contains(err.Error(), "has not finished") {
		t.Errorf("an unfinished mirror gives %v", err)
	}
	// Chunks end where the scheduler puts them. Of the frames that were whole, only the last, which the writer held back, may be lost.
	for data, err := range log.store.ReadFrames(t.Context(), 0, log.Tip.Height) {
		if frame := require.Value(segment.ParseFrame(require.Value(data, err))); frame.Last.LogSize < reportedCount {
			keptCount = frame.FirstIndex()
		}
	}
	mirror := require.Value(reader.OpenMirror(directory))
	defer mirror.Close()
	if result := require.Value(mirror.Update(t.Context(), nil)); result.CopiedCount > log.Tip.LogSize-keptCount || result.Root != log.Tip.Root {
		t.Errorf("the resumed update gives %+v, expected it to keep %d of %d reported entries", result, keptCount, reportedCount)
	}
	if _, err := reader.OpenMirror(directory); err == nil {
		t.Error("a second process opened the mirror")
	}
	for _, logSize := range []int{2000, 2001, 2030, 3000} {
		oldSize, opened := log.Tip.LogSize, require.Value(openSource(directory, log.Council, testLayout))
		log.grow(logSize)
		require.Value(mirror.Update(t.Context(), func(uint64, uint64) {
			if result, err := replaySource(t, directory, log.Council); err != nil || result.LogSize != oldSize {
				t.Errorf("during an update: %+v and error %v, expected %d entries", result, err, oldSize)
			}
		}))
		for _, err := range opened.ReadFrames(t.Context(), 0, log.Tip.Height) {
			require.NoError(t, err) // its active file may have been sealed
		}
		opened.current.Load().modifiedAt = time.Time{} // a file system's clock may not have ticked
		checkWholeReplay(t, newSmallReader(Config{Source: opened}), log, ReplayOptions{})
		opened.Close()
	}
}

// fileDamage changes the file at path, which has size bytes.
var fileDamage = map[string]func(path string, size int) error{
	"deleted":   func(path string, _ int) error { return os.Remove(path) },
	"truncated": func(path string, size int) error { return os.Truncate(path, int64(size/2)) },
	"changed":   func(path string, size int) error { return flipFileBit(path, size/2) },
	"end":       func(path string, size int) error { return flipFileBit(path, size-100) },
}

func TestEveryDamagedFileOfAMirrorIsReportedAndRepaired(t *testing.T) {
	log := newSwitchedLog(t).testLog
	directory := newMirror(t, log)
	original, sealed := readFiles(t, directory), log.store.ListSealed()
	stored := require.Value(mirror.LoadManifest(directory, log.Council))
	expectedRanges := map[string]logrecord.Range{
		mirror.ManifestName: {FromIndex: stored.LastFrame.FirstIndex(), ToIndex: stored.LastFrame.FirstIndex() + 1},
		"active":            {FromIndex: sealed[len(sealed)-1].End.LogSize, ToIndex: stored.LastFrame.FirstIndex()},
	}
	for _, segment := range []logstore.SealedSegment{sealed[0], sealed[2], sealed[len(sealed)-1]} {
		expectedRanges["segments/"+segment.FileName()] = logrecord.Range{FromIndex: segment.Start.LogSize, ToIndex: segment.End.LogSize}
	}
	for index := range stored.Snapshots {
		expectedRanges[mirror.GetSnapshotPath("", index)] = logrecord.Range{FromIndex: index, ToIndex: index + 1}
	}
	if len(stored.Snapshots) != 4 {
		t.Fatalf("the mirror has the snapshots %v, expected 4", stored.Snapshots)
	}
	var warnings warningRecorder
	reader := newTestReader(t, log, Config{OnWarning: warnings.record})
	for name, expected := range expectedRanges {
		for kind, damage := range fileDamage {
			require.NoError(t, damage(filepath.Join(directory, name), len(original[name])))
			_, err := replaySource(t, directory, log.Council)
			if fault, _ := errors.AsType[*Fault](err); fault == nil || !expected.Contains(fault.Index, 0) || kind == "deleted" && fault.Index != expected.FromIndex {
				t.Errorf("%s %s: error %v, expected a fault in %+v", name, kind, err, expected)
			}
			require.Value(updateMirror(t.Context(), reader, directory, nil))
			if text := warnings.takeText(); text == "" || !maps.Equal(readFiles(t, directory), original) {
				t.Fatalf("%s %s: the mirror is not repaired, or without a warning: %q", name, kind, text)
			}
		}
	}
}

func TestChangedEntryWithAValidChecksumIsReportedAndRepaired(t *testing.T) {
	log := newTestLog(t).grow(2000)
	directory, sealedSegment := newMirror(t, log), log.store.ListSealed()[1]
	path := filepath.Join(logstore.GetSegmentsPath(directory), sealedSegment.FileName())
	file := require.Value(os.ReadFile(path))
	for data, err := range log.store.ReadFrames(t.Context(), sealedSegment.Start.BlockCount+50, sealedSegment.Start.BlockCount+50) {
		frame := require.Value(segment.ParseFrame(require.Value(data, err)))
		// The file's offsets stay valid only if the frame keeps its size.
		for offset := 0; offset == 0 || len(frame.Encode()) != len(data); offset++ {
			frame = require.Value(segment.ParseFrame(data))
			frame.Entries[3][offset] ^= 1
		}
		require.NoError(t, os.WriteFile(path, bytes.Replace(file, data, frame.Encode(), 1), 0o600))
		_, err := replaySource(t, directory, log.Council)
		if fault, _ := errors.AsType[*Fault](err); fault == nil || fault.Index < frame.FirstIndex() || fault.Index > frame.FirstIndex()+3 {
			t.Errorf("error %v, expected a fault in the frame from index %d", err, frame.FirstIndex())
		}
	}
	require.Value(updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil))
	require.Value(replaySource(t, directory, log.Council))
}

func TestMirrorKeepsItsFilesAgainstAnotherHistory(t *testing.T) {
	directory := newMirror(t, newTestLog(t).grow(1000))
	original := readFiles(t, directory)
	for expected, log := range map[error]*testLog{
		ErrFork:                 newTestLog(t).growAltered(2000, 500),
		ErrNoSource:             newTestLog(t).grow(500),
		mirror.ErrForeignMirror: newTestLog(t, newTestEntry(1, chaintest.GenesisTime)).grow(2000),
	} {
		if _, err := updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil); !errors.Is(err, expected) || !maps.Equal(readFiles(t, directory), original) {
			t.Errorf("error %v, expected %v and no change", err, expected)
		}
	}
	if _, err := newSmallReader(Config{}).OpenMirror(logstore.GetSegmentsPath(directory)); err == nil {
		t.Error("opened a directory with other files")
	}
}

func TestMirrorStoresNothingFromAByzantineMember(t *testing.T) {
	log := newTestLog(t).grow(2000)
	otherLayout := newTestLog(t)
	otherLayout.store = require.Value(logstore.Open(memdisk.New(1), "/log", log.Council, log.Entries[:1], logstore.Options{Layout: segment.Layout{FrameBits: 5, SegmentBits: 9}}))
	for name, byzantine := range map[string]http.Handler{
		"boundaries": otherLayout.grow(2000).newHandler(),
		"QCs": serveAlteredFrames(log, func(frame *segment.Frame) {
			if frame.Certified != nil && frame.FirstIndex() < 100 {
				frame.Certified.QC.Signatures[0][0] ^= 1
			}
		}),
	} {
		directory := t.TempDir()
		reader := newTestReader(t, log, Config{Preferred: new(certificate.MemberID)}, byzantine)
		reader.chunkEntryCount = 2000
		if _, err := updateMirror(t.Context(), reader, directory, nil); err != nil || !maps.Equal(readFiles(t, logstore.GetSegmentsPath(directory)), readFiles(t, exportSegments(t, log))) {
			t.Errorf("wrong %s: error %v, or the segments differ from an honest member's", name, err)
		}
	}
}

func TestMirrorDiscardsHeadersForgedWithRetiredKeys(t *testing.T) {
	log, directory := newTestLog(t).grow(1500).rotateKeys(), t.TempDir()
	forged := newTestLog(t)
	forged.commit(forged.Append(time.Millisecond))
	forged.growWith(1200, func(index int, _ certificate.Timestamp) []byte { return log.Entries[index] })
	reader := newTestReader(t, log, Config{Preferred: new(certificate.MemberID)}, routeByPath("frames", forged.newHandler(), log.newHandler()))
	var warnings warningRecorder
	reader.config.OnWarning = warnings.record
	if _, err := updateMirror(t.Context(), reader, directory, nil); err != nil || !strings.Contains(warnings.takeText(), errRetiredForgery.Error()) {
		t.Fatalf("error %v, expected a warning of the forgery and a copy from the other members", err)
	}
	checkWholeReplay(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, ReplayOptions{})
}

func TestCopyOfTheArchive(t *testing.T) {
	log := newTestLog(t).grow(700).rotateKeys().grow(2000)
	directory, sealed := exportSegments(t, log), log.store.ListSealed()
	reader := require.Value(newSourceReader(t, directory, log.Council, nil))
	result := require.Value(reader.Replay(t.Context(), ReplayOptions{}))
	if result.LogSize <= sealed[len(sealed)-1].Start.LogSize || result.Root != require.Value(chaintest.ComputeRoot(log.store, result.LogSize)) {
		t.Errorf("result %+v", result)
	}
	proof := require.Value(reader.Prove(t.Context(), log.Entries[5], 5))
	require.NoError(t, certificate.NewVerifier(log.Council).Verify(require.Value(certificate.ParseCertificate(proof.Encoded))))
	if _, err := reader.Prove(t.Context(), log.Entries[4], 5); !errors.Is(err, ErrNotInLog) {
		t.Errorf("a wrong entry: error %v", err)
	}
	if mirrored := require.Value(updateMirror(t.Context(), reader, t.TempDir(), nil)); mirrored.Root != result.Root {
		t.Errorf("a mirror of the copy gives %+v", mirrored)
	}

	// Once its keys are retired, the copy counts only up to the seal that council.json has.
	var warnings warningRecorder
	reader = require.Value(newSourceReader(t, directory, log.rotateKeys().Council, warnings.record))
	if result := require.Value(reader.Replay(t.Context(), ReplayOptions{})); result.LogSize != 700 || !strings.Contains(warnings.takeText(), "only retired keys") {
		t.Errorf("under retired keys: result %+v, or no warning", result)
	}
	require.NoError(t, os.Remove(filepath.Join(directory, sealed[1].FileName())))
	_, err := replaySource(t, directory, log.Council)
	if fault, _ := errors.AsType[*Fault](err); fault == nil || fault.Index != sealed[1].Start.LogSize {
		t.Errorf("without a segment: error %v, expected a fault at index %d", err, sealed[1].Start.LogSize)
	}
}

func TestReadStateStartsFromTheNearestSnapshot(t *testing.T) {
	log := newSwitchedLog(t)
	log.openGates(620, certificate.OutcomeDenied) // beyond the deduplication window
	before := log.Tip.Time
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: reviewPolicy})
	directory := newMirror(t, log.testLog)
	check := func(at time.Time, expected string) {
		t.Helper()
		found, _, err := require.Value(newSourceReader(t, directory, log.Council, nil)).ReadState(t.Context(), at)
		if err != nil || found.Policy().Text() != expected {
			t.Errorf("at %s: error %v, or the policy is not %q", at, err, expected)
		}
	}
	check(chaintest.GenesisTime.Time(), lenientPolicy)
	if _, _, err := require.Value(newSourceReader(t, directory, log.Council, nil)).ReadState(t.Context(), chaintest.GenesisTime.Add(-time.Second).Time()); err == nil {
		t.Error("there is a state before the genesis")
	}
	// A reader that started from genesis would fail at this segment.
	require.NoError(t, flipFileBit(filepath.Join(logstore.GetSegmentsPath(directory), log.store.ListSealed()[0].FileName()), 100))
	check(before.Time(), strictPolicy)
	check(log.Tip.Time.Add(-time.Microsecond).Time(), strictPolicy)
	check(log.Tip.Time.Time(), reviewPolicy)

	// A forged snapshot is passed over, although the manifest lists its digest.
	stored := require.Value(mirror.LoadManifest(directory, log.Council))
	indexes := slices.Sorted(maps.Keys(stored.Snapshots))
	last := indexes[len(indexes)-1]
	forged := bytes.Replace(require.Value(os.ReadFile(mirror.GetSnapshotPath(directory, last))), []byte("<= 10"), []byte("<= 99"), 1)
	stored.Snapshots[last] = state.HashSnapshot(forged)
	require.NoError(t, errors.Join(os.WriteFile(mirror.GetSnapshotPath(directory, last), forged, 0o600), stored.Save(directory, log.Council)))
	check(before.Time(), strictPolicy)
}

func TestManifestMatchesItsFixture(t *testing.T) {
	log := newTestLog(t).grow(3)
	directory := newMirror(t, log)
	path := filepath.Join(directory, mirror.ManifestName)
	require.MatchFixture(t, "testdata/mirror-2.json", require.Value(os.ReadFile(path)))
	require.NoError(t, os.WriteFile(path, require.Value(os.ReadFile("testdata/mirror.json")), 0o600))
	require.Equal(t, "log size of version 1", require.Value(mirror.LoadManifest(directory, log.Council)).LastFrame.Last.LogSize, log.Tip.LogSize)
}

package audit

import (
	"errors"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestFailedRepairOfLastSegmentKeepsActiveFile(t *testing.T) {
	log := newTestLog(t).grow(2500)
	sealed, paths := log.store.ListSealed(), listLogFiles(log)
	last, segmentPath := sealed[len(sealed)-1], paths[len(sealed)-1]
	isInLastSegment := func(height uint64) bool { return height == last.Start.BlockCount }
	for kind, damage := range fileDamage {
		directory := newMirror(t, log)
		expected := readLogFiles(t, directory)
		require.NoError(t, flipFileBit(filepath.Join(directory, segmentPath), 123)) // no copy has the first frame
		require.NoError(t, damage(filepath.Join(directory, segmentPath), len(expected[segmentPath])))
		if _, err := updateMirror(t.Context(), newReaderWithOutage(t, log, isInLastSegment), directory, nil); !errors.Is(err, ErrNoSource) {
			t.Fatalf("%s: error %v, expected ErrNoSource", kind, err)
		}
		if actual := readLogFiles(t, directory)["active"]; actual != expected["active"] {
			t.Errorf("%s: the active file has %d bytes, expected the original %d", kind, len(actual), len(expected["active"]))
		}
		require.Value(updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil))
		if !maps.Equal(readLogFiles(t, directory), expected) {
			t.Errorf("%s: the second update has not restored the original files", kind)
		}
	}
}

func TestRepairReplacesActiveFileOfAnotherLog(t *testing.T) {
	log := newTestLog(t).grow(2500)
	directory, paths := newMirror(t, log), listLogFiles(log)
	expected := readLogFiles(t, directory)
	require.NoError(t, os.Remove(filepath.Join(directory, paths[len(paths)-2])))
	require.NoError(t, os.Rename(logstore.GetActivePath(newMirror(t, newTestLog(t).growAltered(2500, 1800))), logstore.GetActivePath(directory)))
	if _, err := updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil); err != nil || !maps.Equal(readLogFiles(t, directory), expected) {
		t.Errorf("error %v, expected the original files", err)
	}
}

func TestReplayCursorPassesNoDamagedFile(t *testing.T) {
	log := newSwitchedLog(t).testLog
	directory := newMirror(t, log)
	original := readFiles(t, directory)
	names := []string{listLogFiles(log)[1]}
	for index := range require.Value(mirror.LoadManifest(directory, log.Council)).Snapshots {
		names = append(names, mirror.GetSnapshotPath("", index))
	}
	for _, name := range names {
		for _, isFull := range []bool{false, true} {
			path, options := filepath.Join(directory, name), ReplayOptions{Full: isFull, CursorPath: filepath.Join(t.TempDir(), "cursor")}
			require.NoError(t, flipFileBit(path, len(original[name])-100))
			for attempt := range 2 {
				_, err := require.Value(newSourceReader(t, directory, log.Council, nil)).Replay(t.Context(), options)
				if _, isFault := errors.AsType[*Fault](err); !isFault {
					t.Errorf("%s, full %t, attempt %d: error %v, expected a fault", name, isFull, attempt, err)
				}
			}
			require.NoError(t, os.WriteFile(path, []byte(original[name]), 0o600))
			checkWholeReplay(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, options)
		}
	}
}

// newReaderWithOutage returns a reader whose members answer 503 to a read of frames from a height for which isUnavailable is true.
func newReaderWithOutage(t *testing.T, log *testLog, isUnavailable func(height uint64) bool) *Reader {
	healthy := log.newHandler()
	handler := routeByPath("frames", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if first, _ := parseHeights(r); isUnavailable(first) {
			http.Error(w, "the archive is unavailable", http.StatusServiceUnavailable)
		} else {
			healthy.ServeHTTP(w, r)
		}
	}), healthy)
	return newTestReader(t, log, Config{}, handler, handler, handler, handler)
}

func TestMirrorGrowsWhileNoSourceHasItsDamagedSegment(t *testing.T) {
	for _, i := range []int{0, 1, 3} { // the last is before the active file
		log := newTestLog(t).grow(2500)
		directory, segment := newMirror(t, log), log.store.ListSealed()[i]
		require.NoError(t, flipFileBit(filepath.Join(directory, listLogFiles(log)[i]), 100))
		reader := newReaderWithOutage(t, log.grow(3500), func(height uint64) bool { return segment.Start.BlockCount <= height && height < segment.End.BlockCount })
		if _, err := updateMirror(t.Context(), reader, directory, nil); !errors.Is(err, ErrNoSource) {
			t.Errorf("segment %d: error %v, expected ErrNoSource", i, err)
		}
		checkRangeIsReadable(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, 3490)
		require.Value(updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil))
		if !maps.Equal(readLogFiles(t, directory), readLogFiles(t, newMirror(t, log))) {
			t.Errorf("segment %d: the repaired files differ from those of a new mirror", i)
		}
	}
}

func TestFailedRepairOfActiveFileKeepsItsIntactFrames(t *testing.T) {
	log := newTestLog(t).grow(2500)
	sealed, directory := log.store.ListSealed(), newMirror(t, log)
	expected, fileCount := readLogFiles(t, directory), len(readFiles(t, directory))
	const damagedOffset = 100
	require.NoError(t, flipFileBit(logstore.GetActivePath(directory), damagedOffset))
	isDamaged := func(height uint64) bool { return height == sealed[len(sealed)-1].End.BlockCount }
	hasIntactFrames := func(data string) bool { return strings.HasSuffix(data, expected["active"][damagedOffset+1:]) }
	for attempt := range 2 {
		if _, err := updateMirror(t.Context(), newReaderWithOutage(t, log, isDamaged), directory, nil); !errors.Is(err, ErrNoSource) {
			t.Fatalf("attempt %d: error %v, expected ErrNoSource", attempt, err)
		}
		if !slices.ContainsFunc(slices.Collect(maps.Values(readFiles(t, directory))), hasIntactFrames) {
			t.Fatalf("attempt %d: no file holds the frames after the damage", attempt)
		}
	}
	require.Value(updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil))
	if !maps.Equal(readLogFiles(t, directory), expected) || len(readFiles(t, directory)) != fileCount {
		t.Error("the last update has not restored exactly the original files")
	}
}

func TestUnreadableManifestIsNotReplaced(t *testing.T) {
	log := newTestLog(t).grow(100)
	directory := newMirror(t, log)
	path := filepath.Join(directory, mirror.ManifestName)
	require.NoError(t, errors.Join(os.Remove(path), os.Symlink(mirror.ManifestName, path)))
	if _, err := updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("error %v, expected that of the read", err)
	}
	_, err := os.Readlink(path)
	require.NoError(t, err)
}

func TestOlderSourceDeletesNoPreservedFrames(t *testing.T) {
	log := newTestLog(t).grow(2500)
	sealed := log.store.ListSealed()
	older := newMirror(t, newTestLog(t).grow(int(sealed[len(sealed)-1].End.LogSize)+20))
	directory := newMirror(t, log)
	active := readLogFiles(t, directory)["active"]
	require.NoError(t, errors.Join(flipFileBit(logstore.GetActivePath(directory), 100), flipFileBit(filepath.Join(directory, mirror.ManifestName), 100)))
	require.Value(updateMirror(t.Context(), require.Value(newSourceReader(t, older, log.Council, nil)), directory, nil))
	hasIntactFrames := func(data string) bool { return strings.HasSuffix(data, active[101:]) }
	if !slices.ContainsFunc(slices.Collect(maps.Values(readFiles(t, directory))), hasIntactFrames) {
		t.Error("no file holds the frames beyond the source's end")
	}
}

func TestRepairJoinsAFrameOfTheSourceToASalvagedQC(t *testing.T) {
	log := newTestLog(t).grow(2500)
	directory, name, healthy := newMirror(t, log), listLogFiles(log)[1], log.newHandler()
	expected, frames := readLogFiles(t, directory), require.Value(logstore.FindIntactFrames(filepath.Join(directory, name)))
	for i, lost := range frames[1:] {
		require.NoError(t, flipFileBit(filepath.Join(directory, name), int(frames[i].Offset)+100))
		handler := routeByPath("frames", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if first, last := parseHeights(r); first <= lost.LastHeight && lost.FirstHeight <= last {
				http.Error(w, "the frame is damaged", http.StatusServiceUnavailable)
			} else {
				healthy.ServeHTTP(w, r)
			}
		}), healthy)
		_, err := updateMirror(t.Context(), newTestReader(t, log, Config{}, handler, handler, handler, handler), directory, nil)
		if err != nil || !maps.Equal(readLogFiles(t, directory), expected) {
			t.Fatalf("frame %d is damaged in the mirror, and the next in the source: error %v, expected the original files", i, err)
		}
	}
}

func TestRepairUsesIntactFramesThatNoSourceHas(t *testing.T) {
	log := newTestLog(t).grow(2500)
	sealed := log.store.ListSealed()
	for name, heights := range map[string][2]uint64{
		"active":             {sealed[len(sealed)-1].End.BlockCount, log.store.Tip().Header.Height},
		listLogFiles(log)[1]: {sealed[1].Start.BlockCount, sealed[1].End.BlockCount},
	} {
		directory, lostHeight, healthy := newMirror(t, log), (heights[0]+heights[1])/2, log.newHandler()
		expected, fileCount := readLogFiles(t, directory), len(readFiles(t, directory))
		require.NoError(t, flipFileBit(filepath.Join(directory, name), 100))
		handler := routeByPath("frames", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if first, last := parseHeights(r); first <= lostHeight && lostHeight <= last {
				http.Error(w, "the frame is damaged", http.StatusServiceUnavailable)
			} else {
				healthy.ServeHTTP(w, r)
			}
		}), healthy)
		_, err := updateMirror(t.Context(), newTestReader(t, log, Config{}, handler, handler, handler, handler), directory, nil)
		if err != nil || !maps.Equal(readLogFiles(t, directory), expected) || len(readFiles(t, directory)) != fileCount {
			t.Errorf("%s: error %v, expected exactly the original files", name, err)
		}
	}
}

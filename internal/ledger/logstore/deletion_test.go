package logstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func readOwnEdge(store *Store) EdgeSource { return store.newBackgroundReader().ReadEdgeHashes }

func deleteBefore(store *Store, minIndex uint64, source EdgeSource) error {
	if err := store.SetMinIndex(minIndex); err != nil {
		return err
	}
	return store.DeleteExpired(context.Background(), source)
}

// requireRetained checks that store has no gap, and proves entries from minIndex on both with frames and with tiles.
func (f *fixture) requireRetained(store *Store, minIndex uint64) {
	f.t.Helper()
	entries, err := store.ReadEntries(minIndex, f.Tip.LogSize)
	if err != nil || !slices.EqualFunc(entries, f.Entries[minIndex:], bytes.Equal) || len(store.Gaps()) > 0 || store.CountMissingEntries() > 0 {
		f.t.Fatalf("the entries from index %d differ, or there are gaps %v: %v", minIndex, store.Gaps(), err)
	}
	tree := tlog.Tree{N: int64(f.Tip.LogSize), Hash: tlog.Hash(f.Tip.Root)}
	for _, index := range []uint64{minIndex, minIndex + 1, (minIndex + f.Tip.LogSize) / 2, f.Tip.LogSize - 1} {
		require.NoError(f.t, require.Value(store.Prove(index)).VerifyInclusion())
		proof, err := tlog.ProveRecord(tree.N, int64(index), tlog.TileHashReader(tree, storeTiles{store}))
		require.NoError(f.t, err)
		require.NoError(f.t, tlog.CheckRecord(proof, tree.N, tree.Hash, int64(index), tlog.RecordHash(f.Entries[index])))
	}
}

// storeTiles implements tlog.TileReader.
type storeTiles struct{ *Store }

func (storeTiles) Height() int                     { return segment.TileHeight }
func (storeTiles) SaveTiles([]tlog.Tile, [][]byte) {}

func (s storeTiles) ReadTiles(tiles []tlog.Tile) (data [][]byte, _ error) {
	for _, tile := range tiles {
		start := uint64(tile.N) * segment.TileWidth
		hashes, err := s.ReadHashes(tile.L*segment.TileHeight, start, start+uint64(tile.W))
		if err != nil {
			return nil, err
		}
		data = append(data, segment.EncodeHashTile(hashes))
	}
	return data, nil
}

func TestDeletionKeepsEveryProofOfTheRetainedLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallLayout, 1).grow(1500, 6)
	fileSystem := f.newFilledDisk()
	store, usedBytes := f.open(fileSystem), fileSystem.UsedBytes()
	for _, minIndex := range []uint64{3, 100, 255, 256, 700, 1024, 1400, f.Tip.LogSize - 20} {
		require.NoError(t, deleteBefore(store, minIndex, readOwnEdge(store)))
		f.requireRetained(store, minIndex)
		store = f.open(fileSystem)
		f.requireRetained(store, minIndex)
		if start := store.GetStart().LogSize; minIndex-start > 1<<smallLayout.SegmentBits+6 {
			t.Fatalf("the log starts at index %d, more than a segment before %d", start, minIndex)
		}
	}
	if _, err := store.Prove(5); !errors.Is(err, ErrDeleted) || fileSystem.UsedBytes() > usedBytes/4 {
		t.Fatalf("a deleted entry gives %v, and the store has %d of %d bytes", err, fileSystem.UsedBytes(), usedBytes)
	}
	if _, err := store.Lookup(certificate.RequestKey{}, f.blocks[1].Time); !errors.Is(err, ErrDeleted) {
		t.Fatalf("a lookup in the deleted part gives %v, expected ErrDeleted", err)
	}
	minIndex := store.GetMinIndex()
	f.grow(1700, 6).requireRetained(f.fill(store), minIndex)
}

func TestCrashAtEveryStepOfADeletionKeepsTheRetainedLog(t *testing.T) {
	t.Parallel()
	const minIndex = 330
	f := newFixture(t, smallLayout, 2).grow(500, 6)
	filled := f.newFilledDisk()
	for _, mode := range crashModes {
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			fileSystem := filled.Clone(rand.Uint64())
			store := f.open(fileSystem)
			fileSystem.FailAfter(operationCount)
			err := deleteBefore(store, minIndex, readOwnEdge(store))
			isComplete = err == nil
			if !isComplete && !errors.Is(err, memdisk.ErrInjected) {
				t.Fatal(err)
			}
			fileSystem.Crash(mode)
			store = f.open(fileSystem)
			f.requireRetained(store, minIndex)
			require.NoError(t, deleteBefore(store, minIndex, readOwnEdge(store)))
			f.requireRetained(store, minIndex)
			if files := listFiles(fileSystem, segment.Extension); len(files) != len(store.ListSealed()) || store.HasSegmentBefore(minIndex) {
				t.Fatalf("a crash after %d operations leaves the files %v", operationCount, files)
			}
		}
	}
}

func TestDeletionNeedsTheRightEdge(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallLayout, 3).grow(600, 6)
	store := f.open(f.newFilledDisk())
	for name, alter := range map[string]func([]segment.Hash) []segment.Hash{
		"a changed hash": func(hashes []segment.Hash) []segment.Hash { hashes[len(hashes)/2][0]++; return hashes },
		"swapped hashes": func(hashes []segment.Hash) []segment.Hash { hashes[2], hashes[3] = hashes[3], hashes[2]; return hashes },
		"a missing hash": func(hashes []segment.Hash) []segment.Hash { return hashes[1:] },
		"an extra hash":  func(hashes []segment.Hash) []segment.Hash { return append(hashes, segment.Hash{}) },
	} {
		err := deleteBefore(store, 400, func(logSize uint64) ([]segment.Hash, error) {
			return alter(require.Value(readOwnEdge(store)(logSize))), nil
		})
		if !errors.Is(err, segment.ErrDamaged) {
			t.Fatalf("an edge with %s gives %v", name, err)
		}
		f.requirePrefix(store)
	}
	if err := store.SetMinIndex(f.Tip.LogSize); !errors.Is(err, ErrOutOfRange) {
		t.Fatalf("a minimum index beyond the log gives %v", err)
	}
}

func TestDamagedLogStartIsAGapUntilItIsDerivedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallLayout, 4).grow(600, 6)
	fileSystem := f.newFilledDisk()
	peer, store := f.open(fileSystem.Clone(1)), f.open(fileSystem)
	require.NoError(t, errors.Join(deleteBefore(store, 400, readOwnEdge(store)), deleteBefore(peer, 400, readOwnEdge(peer))))
	require.NoError(t, disk.WriteFileAtomically(fileSystem, store.getPath(logStartName), []byte("damaged")))
	store = f.open(fileSystem)
	require.Equal(t, "the gap count", len(store.Gaps()), 1)
	require.NoError(t, deleteBefore(store, 400, readOwnEdge(peer)))
	f.requireRetained(store, 400)
}

func TestDamagedSnapshotIsNeverReturnedAndCanBeReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallLayout, 5).grow(600, 6)
	fileSystem := f.newFilledDisk()
	store, data := f.open(fileSystem), []byte("state")
	kept := KeptSnapshot{DigestIndex: 300, Time: f.Tip.Time, Digest: sha256.Sum256(data)}
	require.NoError(t, store.PutSnapshot(kept, disk.WriteBytes(data)))
	store = f.open(fileSystem)
	for candidate, expected := range map[KeptSnapshot]bool{
		{DigestIndex: 257, Time: kept.Time}: false, {DigestIndex: 383, Time: kept.Time}: false, {DigestIndex: 384, Time: kept.Time}: true,
		{DigestIndex: 255, Time: kept.Time}: true, {DigestIndex: 301, Time: kept.Time.Add(snapshotIntervalDuration)}: true,
	} {
		require.Equal(t, fmt.Sprintf("whether %+v is needed", candidate), store.NeedsSnapshot(candidate), expected)
	}
	require.NoError(t, disk.WriteFileAtomically(fileSystem, store.getPath(SnapshotsDirectory, kept.FileName()), []byte("other")))
	require.NoError(t, store.ScrubSnapshots(t.Context(), skipThrottle))
	require.Equal(t, "whether the damaged snapshot is needed", store.NeedsSnapshot(kept), true)
	require.NoError(t, store.PutSnapshot(kept, disk.WriteBytes(data)))
	require.Equal(t, "the snapshot", string(require.Value(store.ReadSnapshot(kept))), "state")
}

// The hold arrives before each check in turn, which includes those after a wait for the edge and for restoreMutex.
func TestHoldStopsADeletionAtEveryStep(t *testing.T) {
	t.Parallel()
	const minIndex = 2400
	f := newFixture(t, smallLayout, 6).grow(2600, 6)
	filled := f.newFilledDisk()
	for checkCount, isHeld := 0, true; isHeld; checkCount++ {
		fileSystem := filled.Clone(1)
		store, remainingCount, heldFileCount := f.open(fileSystem), checkCount, 0
		isHeld = false
		store.SetDeletionLimit(func() certificate.Timestamp {
			if remainingCount--; remainingCount >= 0 {
				return f.Tip.Time
			}
			if !isHeld {
				isHeld, heldFileCount = true, len(listFiles(fileSystem, segment.Extension))
			}
			return 0
		})
		require.NoError(t, deleteBefore(store, minIndex, readOwnEdge(store)))
		if !isHeld {
			require.Equal(t, "whether each segment has had a check", checkCount >= minIndex>>smallLayout.SegmentBits, true)
			break
		}
		require.NoError(t, store.DeleteExpired(t.Context(), readOwnEdge(store)))
		require.Equal(t, "the number of files under the hold", len(listFiles(fileSystem, segment.Extension)), heldFileCount)
		start := store.GetStart().LogSize
		f.requireRetained(f.open(fileSystem), start)
		hiddenCount := slices.IndexFunc(store.ListSealed(), func(sealed SealedSegment) bool { return sealed.End.LogSize > start })
		if hiddenCount > deletionStepCount || store.HasSegmentBefore(store.GetMinIndex()) && hiddenCount == 0 {
			t.Fatalf("%d kept segments precede the start %d, and the minimum index is %d", hiddenCount, start, store.GetMinIndex())
		}
		store.SetDeletionLimit(func() certificate.Timestamp { return f.Tip.Time })
		require.NoError(t, deleteBefore(store, minIndex, readOwnEdge(store)))
		require.Equal(t, "whether a segment outlasts the hold", store.HasSegmentBefore(minIndex), false)
	}
}

func TestDeletionDoesNotFailTheCheckOfTheFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallLayout, 7).grow((openCheckCount+5)<<smallLayout.SegmentBits, 6)
	store := f.open(f.newFilledDisk())
	require.Equal(t, "whether files await their check", store.CountUncheckedEntries() > 0, true)
	require.NoError(t, deleteBefore(store, 1000, readOwnEdge(store)))
	require.NoError(t, store.CheckFiles(t.Context()))
	require.Equal(t, "the unavailable entries", store.CountUnavailableEntries(), 0)
}

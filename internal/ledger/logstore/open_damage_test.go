package logstore

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// readFaultFS fails the next failureCount reads of the files whose names start with one of prefixes.
type readFaultFS struct {
	disk.FS
	prefixes     []string
	failureCount int
}

type readFaultFile struct {
	disk.File
	failureCount *int
}

func (r *readFaultFS) OpenFile(path string, flag int) (disk.File, error) {
	file, err := r.FS.OpenFile(path, flag)
	if err == nil && slices.ContainsFunc(r.prefixes, func(prefix string) bool { return strings.HasPrefix(filepath.Base(path), prefix) }) {
		file = readFaultFile{file, &r.failureCount}
	}
	return file, err
}

func (r readFaultFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if *r.failureCount > 0 {
		*r.failureCount--
		return 0, syscall.EIO
	}
	return r.File.ReadAt(buffer, offset)
}

func (f *fixture) requireTip(store *Store) {
	f.t.Helper()
	if height := store.Tip().Header.Height; height != f.Tip.Height {
		f.t.Fatalf("the tip is at height %d, expected %d", height, f.Tip.Height)
	}
}

// newDamagedDisk returns a filled disk with a flipped bit at byteOffset of each given frame of the active segment.
func (f *fixture) newDamagedDisk(byteOffset int64, ordinals ...int) *memdisk.Disk {
	fileSystem := f.newFilledDisk()
	starts := append([]segment.FrameRecord{{}}, f.open(fileSystem).view.Load().active.Frames...)
	for _, ordinal := range ordinals {
		require.NoError(f.t, fileSystem.FlipBit(filepath.Join(testDirectory, activeName), starts[ordinal].EndOffset+byteOffset, 0))
	}
	return fileSystem
}

func TestTransientReadErrorAtOpenLosesNoBlock(t *testing.T) {
	for _, prefixes := range [][]string{{activeName}, {tailName}, {activeName, tailName}} {
		t.Run(strings.Join(prefixes, " and "), func(t *testing.T) {
			f := newFixture(t, smallLayout, 1)
			emptyPeer := f.open(memdisk.New(1))
			for len(f.Entries) < 140 {
				intact := f.grow(len(f.Entries)+1, 3).newFilledDisk()
				for _, failureCount := range []int{1, 3, math.MaxInt} {
					fileSystem := intact.Clone(1)
					for range 2 {
						if _, err := f.tryOpen(&readFaultFS{fileSystem, prefixes, failureCount}); len(prefixes) == 1 || !errors.Is(err, syscall.EIO) {
							require.NoError(t, err)
						}
					}
					store := f.open(fileSystem)
					f.requireTip(store)
					require.NoError(t, f.restoreAll(store, emptyPeer))
					f.requirePrefix(store)
					if paths := listFiles(fileSystem, tailName); len(paths) != 1 {
						t.Fatalf("the tail files are %v, expected one", paths)
					}
				}
			}
		})
	}
}

func TestActiveSegmentIsRepairedFromItselfOnceReadable(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(115, 3)
	fileSystem := &readFaultFS{f.newFilledDisk(), []string{activeName}, math.MaxInt}
	store := f.open(fileSystem)
	fileSystem.failureCount = 0
	require.NoError(t, f.restoreAll(store, f.open(memdisk.New(1))))
	f.requireTip(store)
	f.requirePrefix(store)
}

func TestSyncFailsOnceANeededTailIsReadable(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(115, 3)
	fileSystem := &readFaultFS{f.newFilledDisk(), []string{tailName}, math.MaxInt}
	store := f.open(fileSystem)
	require.Value(store.Sync())
	fileSystem.failureCount = 0
	if _, err := store.Sync(); !errors.Is(err, disk.ErrReadableAgain) {
		t.Errorf("Sync() = %v, expected ErrReadableAgain", err)
	}
}

func TestLogGrowsAfterAnUnreadableTail(t *testing.T) {
	for logSize := 50; logSize < 80; logSize += 2 {
		f := newFixture(t, smallLayout, 1).grow(logSize, 3)
		intact := f.newFilledDisk()
		store := f.open(&readFaultFS{intact, []string{tailName}, math.MaxInt})
		fileSystem := &readFaultFS{intact, []string{tailName + "-"}, math.MaxInt}
		for _, next := range f.grow(140, 3).listCommitsAfter(store.Tip().Header.Height) {
			require.NoError(t, store.Append(next.blocks, &next.qc))
			require.Value(store.Sync())
			if store = f.open(fileSystem); store.Tip().Header.Height != next.qc.Height {
				t.Fatalf("the tip is at height %d after a restart, expected %d", store.Tip().Header.Height, next.qc.Height)
			}
		}
		f.scrubAll(store)
		f.requirePrefix(store)
	}
}

func TestStoresWithDamagedActiveSegmentsRepairEachOther(t *testing.T) {
	for _, logSize := range []int{55, 115} {
		f := newFixture(t, smallLayout, 1).grow(logSize, 3)
		var ordinals [2][]int
		for ordinal := range f.open(f.newFilledDisk()).view.Load().active.Frames {
			ordinals[ordinal%2] = append(ordinals[ordinal%2], ordinal)
		}
		for _, byteOffset := range []int64{0, 7, 100} { // the magic, the length and the body
			first, second := f.open(f.newDamagedDisk(byteOffset, ordinals[0]...)), f.open(f.newDamagedDisk(byteOffset, ordinals[1]...))
			for _, store := range []*Store{first, second} {
				f.requireTip(store)
				if count := store.CountDamagedSegments(); count != 1 {
					t.Fatalf("Open reports %d damaged segments, expected 1", count)
				}
				f.requireNoWrongAnswer(store)
			}
			require.NoError(t, errors.Join(f.restoreAll(first, second), f.restoreAll(second, first)))
			f.requirePrefix(first)
			f.requirePrefix(second)
		}
	}
}

func TestFramesAfterDamageSurviveWithoutATail(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(115, 3)
	var heights []uint64
	for _, fileSystem := range []*memdisk.Disk{f.newDamagedDisk(100, 1), f.newFilledDisk()} {
		require.NoError(t, fileSystem.Remove(filepath.Join(testDirectory, tailName)))
		heights = append(heights, f.open(fileSystem).Tip().Header.Height)
	}
	if heights[0] != heights[1] {
		t.Errorf("the tip is at height %d, expected %d as without the damage", heights[0], heights[1])
	}
}

func TestSegmentSealedBeforeItsRepairStaysDamaged(t *testing.T) {
	for _, isTransient := range []bool{false, true} {
		f := newFixture(t, segment.Layout{FrameBits: 7, SegmentBits: 10}, 1).grow(700, 20)
		ordinal := slices.IndexFunc(f.open(f.newFilledDisk()).view.Load().active.Frames, func(record segment.FrameRecord) bool { return record.End.LogSize >= segment.TileWidth })
		fileSystem := f.newDamagedDisk(100, ordinal) // it completes the first stored Merkle node
		store := f.open(fileSystem)
		f.requireTip(store)
		if isTransient {
			require.NoError(t, fileSystem.FlipBit(filepath.Join(testDirectory, activeName), store.view.Load().active.Frames[ordinal-1].EndOffset+100, 0))
		}
		f.grow(1800, 20).fill(store)
		f.requireNoWrongAnswer(f.open(fileSystem))
		if _, err := f.open(fileSystem).ReadHashes(segment.TileHeight, 0, 1); !errors.Is(err, segment.ErrDamaged) {
			t.Errorf("ReadHashes() = %v, expected ErrDamaged", err)
		}
		store = f.open(fileSystem)
		f.scrubAll(store)
		require.NoError(t, f.restoreAll(store, f.open(f.newFilledDisk())))
		f.requirePrefix(store)
	}
}

// A request can contain the encoding of a frame, which the search after damage then finds.
func TestForgedFrameWithinDamageIsIgnored(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(115, 3)
	fileSystem, path := f.newFilledDisk(), filepath.Join(testDirectory, activeName)
	peer := f.open(fileSystem.Clone(1))
	records, data := peer.view.Load().active.Frames, readFile(t, fileSystem, path)
	forged := readFrame(t, peer, records[1].End.BlockCount)
	forged.Certified.QC.View++
	clear(data[records[0].EndOffset:records[3].EndOffset])
	copy(data[records[0].EndOffset+50:], forged.Encode())
	require.NoError(t, disk.WriteFileAtomically(fileSystem, path, data))
	store := f.open(fileSystem)
	f.requireTip(store)
	if _, err := fetchFrame(t.Context(), store, forged.FirstHeight()); !errors.Is(err, segment.ErrDamaged) {
		t.Errorf("a read of the forged frame gives %v, expected ErrDamaged", err)
	}
}

func TestEachUnusableActiveSegmentIsKeptWithoutReadingIt(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(100, 3)
	fileSystem := f.newFilledDisk()
	for _, name := range []string{DamagedName, DamagedName + "-1"} {
		expected := readFile(t, fileSystem, filepath.Join(testDirectory, activeName))
		require.NoError(t, fileSystem.Remove(listFiles(fileSystem, segment.Extension)[0]))
		faulty := &readFaultFS{fileSystem, []string{activeName}, math.MaxInt}
		store := f.open(faulty)
		faulty.failureCount = 0
		f.requireTip(store)
		require.NoError(t, f.restoreAll(store, f.open(f.newFilledDisk())))
		if !slices.Equal(readFile(t, fileSystem, filepath.Join(testDirectory, name)), expected) {
			t.Errorf("%s differs from the active segment", name)
		}
	}
}

// staleCacheFS calls onDrop when the cache of the active file is dropped.
type staleCacheFS struct {
	disk.FS
	onDrop func()
}

type staleCacheFile struct {
	disk.File
	onDrop func()
}

func (s staleCacheFS) OpenFile(path string, flag int) (disk.File, error) {
	file, err := s.FS.OpenFile(path, flag)
	if err == nil && filepath.Base(path) == activeName {
		file = staleCacheFile{file, s.onDrop}
	}
	return file, err
}

func (s staleCacheFile) DropCache() { s.onDrop() }

func TestOpenTrustsNoCachedPageOfAFailedWrite(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(20, 3)
	fileSystem, activePath, tailPath := f.newFilledDisk(), filepath.Join(testDirectory, activeName), filepath.Join(testDirectory, tailName)
	durableHeight, durableSize, tail := f.Tip.Height, len(readFile(t, fileSystem, activePath)), readFile(t, fileSystem, tailPath)
	f.grow(55, 3).fill(f.open(fileSystem))
	require.NoError(t, disk.WriteFileAtomically(fileSystem, tailPath, tail))
	store := f.open(staleCacheFS{fileSystem, func() { require.NoError(t, fileSystem.FlipBit(activePath, int64(durableSize), 0)) }})
	require.Equal(t, "the height of the tip", store.Tip().Header.Height, durableHeight)
}

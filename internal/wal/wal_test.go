package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const testDirectory = "/data"

var (
	testOptions = Options{FileSize: 4 * sectorSize}
	crashModes  = []memdisk.CrashMode{memdisk.KeepUnsynced, memdisk.LoseUnsynced, memdisk.TearUnsynced, memdisk.CorruptUnsynced}
)

// makeRecord returns the record of block number height. Every third one spans two sectors.
func makeRecord(height uint64) []byte {
	return append([]byte{byte(height)}, bytes.Repeat([]byte{byte(height) + 1}, []int{5000, 40, 700}[height%3])...)
}

func writeBlock(log *Log, height, storedHeight uint64) error {
	return log.Write(Batch{
		Records:      [][]byte{makeRecord(height)},
		State:        func() [][]byte { return [][]byte{{}} },
		MaxHeight:    height,
		StoredHeight: storedHeight,
	})
}

// createLog returns an open log with blocks 1 to blockCount, which the log
// store follows at a distance of storeLag.
func createLog(t testing.TB, fileSystem disk.FS, blockCount, storeLag uint64) *Log {
	t.Helper()
	require.NoError(t, Create(fileSystem, testDirectory, [][]byte{{0}}, testOptions))
	log, _, err := Open(fileSystem, testDirectory, 0)
	require.NoError(t, err)
	for height := uint64(1); height <= blockCount; height++ {
		require.NoError(t, writeBlock(log, height, height-min(height, storeLag)))
	}
	return log
}

// checkRecords returns the last height in records. They must be intact and
// consecutive, and include every height above storedHeight.
func checkRecords(t testing.TB, records [][]byte, storedHeight uint64) uint64 {
	t.Helper()
	var last uint64
	for _, record := range records {
		if len(record) <= 1 {
			continue
		}
		height := uint64(record[0])
		if !bytes.Equal(record, makeRecord(height)) {
			t.Fatalf("record of height %d is altered", height)
		}
		if height != last+1 && (last != 0 || height > storedHeight+1) {
			t.Fatalf("height %d follows height %d with storedHeight %d", height, last, storedHeight)
		}
		last = height
	}
	return last
}

func TestOpenReturnsEveryBlockAboveStoredHeight(t *testing.T) {
	for _, storeLag := range []uint64{1, 3, 9, 100} {
		for blockCount := range uint64(30) {
			fileSystem := memdisk.New(0)
			createLog(t, fileSystem, blockCount, storeLag)
			fileSystem.Crash(memdisk.LoseUnsynced)
			storedHeight := blockCount - min(blockCount, storeLag)
			_, records, err := Open(fileSystem, testDirectory, storedHeight)
			require.NoError(t, err)
			if last := checkRecords(t, records, storedHeight); last != blockCount {
				t.Fatalf("storeLag %d: last height is %d, expected %d", storeLag, last, blockCount)
			}
		}
	}
}

func TestFilesDoNotGrowWhileStoreKeepsUp(t *testing.T) {
	fileSystem := memdisk.New(0)
	createLog(t, fileSystem, 200, 1)
	if used := fileSystem.UsedBytes(); used != 2*testOptions.FileSize {
		t.Fatalf("the log uses %d bytes, expected %d", used, 2*testOptions.FileSize)
	}
}

func TestStateFollowsRecordsAtFileSwitch(t *testing.T) {
	fileSystem := memdisk.New(0)
	createLog(t, fileSystem, 3, 1)
	_, records, err := Open(fileSystem, testDirectory, 3)
	require.NoError(t, err)
	if !slices.EqualFunc(records, [][]byte{makeRecord(3), {}}, bytes.Equal) {
		t.Fatalf("got %d records, expected block 3 and then the state", len(records))
	}
}

// requireDetection opens a copy of original after each damage. Only the last
// batch may be lost without ErrDamaged.
func requireDetection(t *testing.T, damage func(fileSystem *memdisk.Disk, path string, offset int64)) {
	t.Helper()
	const blockCount, storedHeight = 5, 0
	original := memdisk.New(0)
	createLog(t, original, blockCount, blockCount)
	damagedCount := 0
	for index := range 2 {
		path := getFilePath(testDirectory, index)
		data, err := disk.ReadFile(original, path)
		require.NoError(t, err)
		for offset := range int64(len(data)) {
			fileSystem := original.Clone(0)
			damage(fileSystem, path, offset)
			_, records, err := Open(fileSystem, testDirectory, storedHeight)
			if errors.Is(err, ErrDamaged) {
				damagedCount++
				continue
			}
			require.NoError(t, err)
			if last := checkRecords(t, records, storedHeight); last < blockCount-1 {
				t.Fatalf("damage at %s:%d silently rolled back to height %d", path, offset, last)
			}
		}
	}
	if damagedCount == 0 {
		t.Fatal("no damage was reported")
	}
}

func TestBitFlipAtEveryOffset(t *testing.T) {
	t.Parallel()
	requireDetection(t, func(fileSystem *memdisk.Disk, path string, offset int64) {
		require.NoError(t, fileSystem.FlipBit(path, offset, int(offset%8)))
	})
}

func TestTruncationAtEveryOffset(t *testing.T) {
	t.Parallel()
	requireDetection(t, func(fileSystem *memdisk.Disk, path string, offset int64) {
		file, err := fileSystem.OpenFile(path, os.O_RDWR)
		require.NoError(t, err)
		require.NoError(t, file.Truncate(offset))
	})
}

// The crashes fall in writes, in file switches and in the repair done by Open.
func TestRepeatedCrashesLoseNoAcknowledgedBatch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem := memdisk.New(seed)
		createLog(t, fileSystem, 0, 0)
		var acknowledgedHeight, storedHeight uint64
		for acknowledgedHeight < 40 {
			fileSystem.Crash(crashModes[random.IntN(len(crashModes))])
			fileSystem.FailAfter(random.IntN(14))
			log, records, err := Open(fileSystem, testDirectory, storedHeight)
			if errors.Is(err, memdisk.ErrInjected) {
				continue
			}
			require.NoError(t, err)
			last := checkRecords(t, records, storedHeight)
			if last != acknowledgedHeight && last != acknowledgedHeight+1 {
				t.Fatalf("seed %d: last height is %d after height %d was acknowledged", seed, last, acknowledgedHeight)
			}
			for acknowledgedHeight = last; writeBlock(log, acknowledgedHeight+1, storedHeight) == nil; acknowledgedHeight++ {
				storedHeight += random.Uint64N(acknowledgedHeight - storedHeight + 2)
			}
		}
	}
}

func TestTornFileSwitchIsNotCompletedByLaterOne(t *testing.T) {
	fileSystem := memdisk.New(0)
	log := createLog(t, fileSystem, 1, 1)
	require.NoError(t, writeBlock(log, 3, 1)) // Two sectors: switches files.
	path, offset := getFilePath(testDirectory, 1), int64(2*sectorSize)
	require.NoError(t, fileSystem.FlipBit(path, offset, 0))
	log, _, err := Open(fileSystem, testDirectory, 1)
	require.NoError(t, err)
	require.NoError(t, writeBlock(log, 2, 1)) // One sector: stays in file 0.
	require.NoError(t, fileSystem.FlipBit(path, offset, 0))

	_, records, err := Open(fileSystem, testDirectory, 1)
	require.NoError(t, err)
	if last := checkRecords(t, records, 1); last != 2 {
		t.Fatalf("last height is %d, expected 2", last)
	}
}

func TestCrashInCreateLeavesOldLogNoLogOrNewLog(t *testing.T) {
	for seed := range uint64(400) {
		fileSystem := memdisk.New(seed)
		createLog(t, fileSystem, 2, 2)
		fileSystem.FailAfter(int(seed % 20))
		createError := Create(fileSystem, testDirectory, [][]byte{{7}}, testOptions)
		fileSystem.Crash(crashModes[seed/20%4])
		_, records, err := Open(fileSystem, testDirectory, 0)
		isNew := err == nil && slices.EqualFunc(records, [][]byte{{7}}, bytes.Equal)
		isOld := err == nil && checkRecords(t, records, 0) == 2
		if !isNew && (createError == nil || !isOld && !errors.Is(err, fs.ErrNotExist)) {
			t.Fatalf("seed %d: Create returned %v, then Open returned %d records and %v", seed, createError, len(records), err)
		}
	}
}

func TestOpenRejectsMissingOrForeignSecondFile(t *testing.T) {
	fileSystem, other := memdisk.New(0), memdisk.New(0)
	createLog(t, fileSystem, 1, 1)
	createLog(t, other, 1, 1)
	path := getFilePath(testDirectory, 1)
	foreign, err := disk.ReadFile(other, path)
	require.NoError(t, err)
	require.NoError(t, disk.WriteFileAtomically(fileSystem, path, foreign))
	require.NoError(t, other.Remove(path))
	for _, damaged := range []disk.FS{fileSystem, other} {
		if _, _, err := Open(damaged, testDirectory, 0); !errors.Is(err, ErrDamaged) {
			t.Errorf("Open returned %v, expected ErrDamaged", err)
		}
	}
}

func TestFailureIsPermanent(t *testing.T) {
	fileSystem := memdisk.New(0)
	log := createLog(t, fileSystem, 1, 1)
	fileSystem.FailAfter(1) // The write succeeds and the fsync fails.
	firstError := writeBlock(log, 2, 0)
	fileSystem.SetHook(nil)
	if err := writeBlock(log, 2, 0); !errors.Is(firstError, memdisk.ErrInjected) || !errors.Is(err, memdisk.ErrInjected) {
		t.Fatalf("writes returned %v and %v, expected the fsync error twice", firstError, err)
	}
}

func TestFullDiskStopsGrowthAndLosesNothing(t *testing.T) {
	fileSystem := memdisk.New(0)
	log := createLog(t, fileSystem, 4, 4)
	fileSystem.SetCapacity(fileSystem.UsedBytes())
	if err := writeBlock(log, 5, 0); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Write returned %v, expected ENOSPC", err)
	}
	_, records, err := Open(fileSystem, testDirectory, 0)
	require.NoError(t, err)
	if last := checkRecords(t, records, 0); last != 4 {
		t.Fatalf("last height is %d, expected 4", last)
	}
}

func TestGoldenFixture(t *testing.T) {
	fileSystem := memdisk.New(0)
	createLog(t, fileSystem, 4, 4)
	for index := range 2 {
		path, fixturePath := getFilePath(testDirectory, index), getFilePath("testdata/v1", index)
		if require.ShouldUpdate() {
			data, err := disk.ReadFile(fileSystem, path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(fixturePath, data, 0o600))
		}
		data, err := os.ReadFile(fixturePath)
		require.NoError(t, err)
		require.NoError(t, disk.WriteFileAtomically(fileSystem, path, data))
	}
	_, records, err := Open(fileSystem, testDirectory, 0)
	require.NoError(t, err)
	if last := checkRecords(t, records, 0); last != 4 {
		t.Fatalf("last height is %d, expected 4", last)
	}
}

func TestOperatingSystemFiles(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Create(disk.OS{}, directory, nil, Options{}))
	for height := range uint64(3) {
		log, records, err := Open(disk.OS{}, directory, 0)
		require.NoError(t, err)
		if last := checkRecords(t, records, 0); last != height {
			t.Fatalf("last height is %d, expected %d", last, height)
		}
		require.NoError(t, errors.Join(writeBlock(log, height+1, 0), log.Close()))
	}
}

func FuzzParseFrame(f *testing.F) {
	var salt [saltSize]byte
	f.Add((&frame{generation: 3, records: [][]byte{{1}, {}}}).encode(nil, salt)[:100])
	f.Add(fileHeader{fileSize: minFileSize}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if header, err := parseFileHeader(data); err == nil && !bytes.HasPrefix(data, header.encode()) {
			t.Fatal("the file header does not round-trip")
		}
		if parsed, ok := parseFrame(data, 0, salt); ok {
			again, ok := parseFrame(parsed.encode(nil, salt), 0, salt)
			if !ok || fmt.Sprint(again) != fmt.Sprint(parsed) {
				t.Fatal("the frame does not round-trip")
			}
		}
	})
}

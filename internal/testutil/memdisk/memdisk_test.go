package memdisk_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func readFile(t *testing.T, fileSystem disk.FS, path string) []byte {
	t.Helper()
	data, err := disk.ReadFile(fileSystem, path)
	require.NoError(t, err)
	return data
}

// overwriteFile durably creates /file with oldData, and writes newData over it without a sync.
func overwriteFile(t *testing.T, fileSystem disk.FS, oldData, newData []byte) disk.File {
	t.Helper()
	require.NoError(t, disk.WriteFileAtomically(fileSystem, "/file", oldData))
	file, err := fileSystem.OpenFile("/file", os.O_RDWR)
	require.NoError(t, err)
	_, err = file.WriteAt(newData, 0)
	require.NoError(t, err)
	return file
}

func TestProcessCrashKeepsWritesUntilPowerLoss(t *testing.T) {
	fileSystem := memdisk.New(0)
	file := overwriteFile(t, fileSystem, []byte("old"), []byte("longer"))
	require.NoError(t, file.Truncate(2))
	fileSystem.Crash(memdisk.KeepUnsynced)
	if err := file.Sync(); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("Sync after the crash returned %v, expected fs.ErrClosed", err)
	}
	backup := fileSystem.Clone(0)
	fileSystem.Crash(memdisk.LoseUnsynced)
	backup.Crash(memdisk.LoseUnsynced)
	if data, copied := readFile(t, fileSystem, "/file"), readFile(t, backup, "/file"); string(data) != "old" || string(copied) != "lo" {
		t.Errorf(`the file holds %q and its clone %q, expected "old" and "lo"`, data, copied)
	}
}

func TestNameIsDurableOnlyAfterDirectorySync(t *testing.T) {
	fileSystem := memdisk.New(0)
	require.NoError(t, disk.CreateDirectory(fileSystem, "/durable"))
	require.NoError(t, disk.WriteFileAtomically(fileSystem, "/durable/kept", nil))
	require.NoError(t, fileSystem.MkdirAll("/volatile"))
	require.NoError(t, disk.WriteFileAtomically(fileSystem, "/volatile/lost", nil))
	require.NoError(t, fileSystem.Rename("/durable/kept", "/durable/renamed"))
	fileSystem.Crash(memdisk.LoseUnsynced)
	if paths := fileSystem.ListFiles(); !slices.Equal(paths, []string{"/durable/kept"}) {
		t.Fatalf("the files are %v, expected only /durable/kept", paths)
	}
}

func TestTornWritesAreSeededAndStayInTheirRange(t *testing.T) {
	oldData, newData := bytes.Repeat([]byte{1}, 5000), bytes.Repeat([]byte{2}, 4096)
	for _, mode := range []memdisk.CrashMode{memdisk.TearUnsynced, memdisk.CorruptUnsynced} {
		var hasPartialWrite, hasCorruption bool
		for seed := range uint64(50) {
			var results [2][]byte
			for i := range results {
				fileSystem := memdisk.New(seed)
				overwriteFile(t, fileSystem, oldData, newData)
				fileSystem.Crash(mode)
				results[i] = readFile(t, fileSystem, "/file")
			}
			if !bytes.Equal(results[0], results[1]) || !bytes.Equal(results[0][4096:], oldData[4096:]) {
				t.Fatalf("mode %d, seed %d: the result is not repeatable, or changed bytes that were not written", mode, seed)
			}
			oldCount, newCount := bytes.Count(results[0][:4096], []byte{1}), bytes.Count(results[0], []byte{2})
			hasPartialWrite = hasPartialWrite || oldCount >= 512 && newCount >= 512
			hasCorruption = hasCorruption || oldCount+newCount != 4096
		}
		if !hasPartialWrite || hasCorruption != (mode == memdisk.CorruptUnsynced) {
			t.Errorf("mode %d: hasPartialWrite = %t, hasCorruption = %t", mode, hasPartialWrite, hasCorruption)
		}
	}
}

func TestAtomicReplacementSurvivesCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(300) {
		fileSystem := memdisk.New(seed)
		require.NoError(t, disk.WriteFileAtomically(fileSystem, "/file", []byte("old")))
		fileSystem.FailAfter(int(seed % 6))
		err := disk.WriteFileAtomically(fileSystem, "/file", []byte("new"))
		fileSystem.Crash(memdisk.CorruptUnsynced)
		if data := string(readFile(t, fileSystem, "/file")); data != "new" && (data != "old" || err == nil) {
			t.Fatalf("seed %d: the file holds %q after a write that returned %v", seed, data, err)
		}
	}
}

package wal

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// faultyReadFS changes the reads of file 0.
type faultyReadFS struct {
	disk.FS
	// cleanPages, if not nil, is read in place of the file until DropCache. No fsync writes it.
	cleanPages []byte
	readErr    error
}

type faultyReadFile struct {
	disk.File
	fileSystem *faultyReadFS
}

func (f *faultyReadFS) OpenFile(path string, flag int) (disk.File, error) {
	file, err := f.FS.OpenFile(path, flag)
	if err == nil && path == getFilePath(testDirectory, 0) {
		file = faultyReadFile{file, f}
	}
	return file, err
}

func (f faultyReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	switch pages := f.fileSystem.cleanPages; {
	case f.fileSystem.readErr != nil:
		return 0, f.fileSystem.readErr
	case pages == nil:
		return f.File.ReadAt(buffer, offset)
	default:
		return copy(buffer, pages[offset:]), io.EOF
	}
}

func (f faultyReadFile) DropCache() { f.fileSystem.cleanPages = nil }

// Linux marks the pages of a failed write clean, and a process can be killed before it drops them.
func TestOpenIgnoresABatchThatIsOnlyInCleanPages(t *testing.T) {
	memory := memdisk.New(0)
	log := createLog(t, memory, 1, 0)
	memory.FailAfter(1)
	if err := writeBlock(log, 2, 0); !errors.Is(err, memdisk.ErrInjected) {
		t.Fatalf("the write gave %v, expected a failed fsync", err)
	}
	pages := require.Value(disk.ReadFile(memory, getFilePath(testDirectory, 0)))
	memory.Crash(memdisk.LoseUnsynced)
	_, records, err := Open(&faultyReadFS{FS: memory, cleanPages: pages}, testDirectory, 0)
	require.NoError(t, err)
	require.Equal(t, "the last height", checkRecords(t, records, 0), 1)
}

func TestFailedReadIsNoDamage(t *testing.T) {
	memory := memdisk.New(0)
	createLog(t, memory, 1, 0)
	for readErr, isUnreadable := range map[error]bool{syscall.EIO: true, syscall.ENOMEM: false} {
		_, _, err := Open(&faultyReadFS{FS: memory, readErr: readErr}, testDirectory, 0)
		if !errors.Is(err, readErr) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnreadable) != isUnreadable {
			t.Errorf("Open gave %v, expected %v with isUnreadable=%t", err, readErr, isUnreadable)
		}
	}
}

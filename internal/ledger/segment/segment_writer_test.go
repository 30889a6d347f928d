package segment

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// syncRecordingFile records the most bytes that one Sync flushed.
type syncRecordingFile struct {
	disk.File
	unsyncedBytes, maxSyncedBytes int
}

func (f *syncRecordingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.unsyncedBytes += len(data)
	return f.File.WriteAt(data, offset)
}

func (f *syncRecordingFile) Sync() error {
	f.maxSyncedBytes, f.unsyncedBytes = max(f.maxSyncedBytes, f.unsyncedBytes), 0
	return f.File.Sync()
}

func TestSegmentIndexIsSyncedInParts(t *testing.T) {
	fileSystem := memdisk.New(1)
	writer := require.Value(CreateWriter(fileSystem, "/segment"))
	require.NoError(t, fileSystem.SyncDirectory("/"))
	file := &syncRecordingFile{File: writer.File}
	writer.File, writer.Index.Fingerprints = file, slices.Repeat([]uint32{1}, 1<<DefaultLayout.SegmentBits)
	require.NoError(t, writer.Seal())
	if file.maxSyncedBytes > MaxUnsyncedBytes {
		t.Errorf("one fsync flushed %d bytes, expected at most %d", file.maxSyncedBytes, MaxUnsyncedBytes)
	}
	if fileSystem.Crash(memdisk.LoseUnsynced); !bytes.Equal(require.Value(disk.ReadFile(fileSystem, "/segment")), writer.Index.Encode()) {
		t.Error("the durable file differs from the encoded index")
	}
}

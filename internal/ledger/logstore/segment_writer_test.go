package logstore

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
	writer := require.Value(createSegment(fileSystem, "/segment"))
	require.NoError(t, fileSystem.SyncDirectory("/"))
	file := &syncRecordingFile{File: writer.file}
	writer.file, writer.index.fingerprints = file, slices.Repeat([]uint32{1}, 1<<DefaultLayout.SegmentBits)
	require.NoError(t, writer.seal())
	if file.maxSyncedBytes > maxUnsyncedBytes {
		t.Errorf("one fsync flushed %d bytes, expected at most %d", file.maxSyncedBytes, maxUnsyncedBytes)
	}
	if fileSystem.Crash(memdisk.LoseUnsynced); !bytes.Equal(readFile(t, fileSystem, "/segment"), writer.index.encode()) {
		t.Error("the durable file differs from the encoded index")
	}
}

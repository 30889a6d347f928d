package logstore

import (
	"os"
	"slices"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// maxUnsyncedBytes divides a bulk write into several fsyncs. Every WAL fsync on the
// same disk waits behind a large one, even that of the 6 MB index of a segment.
const maxUnsyncedBytes = 256 << 10

// segmentWriter appends frames to a segment file.
type segmentWriter struct {
	file  disk.File
	index memoryIndex
}

// createSegment creates or empties the file at path. The caller makes its name durable.
func createSegment(fileSystem disk.FS, path string) (*segmentWriter, error) {
	file, err := fileSystem.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return nil, err
	}
	return &segmentWriter{file: file}, nil
}

func (w *segmentWriter) add(frame *Frame, encoded []byte) error {
	if _, err := w.file.WriteAt(encoded, w.index.getDataSize()); err != nil {
		return err
	}
	w.index.add(frame, len(encoded))
	return nil
}

// seal appends the index and syncs the file.
func (w *segmentWriter) seal() error {
	offset := w.index.getDataSize()
	// Open leaves bytes after the indexed frames while a tail is unreadable.
	size, err := w.file.Size()
	if err == nil && size > offset {
		err = w.file.Truncate(offset)
	}
	if err != nil {
		return err
	}
	for part := range slices.Chunk(w.index.encode(), maxUnsyncedBytes) {
		if _, err := w.file.WriteAt(part, offset); err != nil {
			return err
		}
		if err := w.file.Sync(); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	return nil
}

package segment

import (
	"os"
	"slices"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// MaxUnsyncedBytes divides a bulk write into several fsyncs. Every WAL fsync on the
// same disk waits behind a large one, even that of the 6 MB index of a segment.
const MaxUnsyncedBytes = 256 << 10

// Writer appends frames to a segment file.
type Writer struct {
	File  disk.File
	Index MemoryIndex
}

// CreateWriter creates or empties the file at path. The caller makes its name durable.
func CreateWriter(fileSystem disk.FS, path string) (*Writer, error) {
	file, err := fileSystem.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return nil, err
	}
	return &Writer{File: file}, nil
}

// Add appends frame, whose stored form is encoded.
func (w *Writer) Add(frame *Frame, encoded []byte) error {
	if _, err := w.File.WriteAt(encoded, w.Index.GetDataSize()); err != nil {
		return err
	}
	w.Index.Add(frame, len(encoded))
	return nil
}

// Seal appends the index and syncs the file.
func (w *Writer) Seal() error {
	offset := w.Index.GetDataSize()
	// Open leaves bytes after the indexed frames while a tail is unreadable.
	size, err := w.File.Size()
	if err == nil && size > offset {
		err = w.File.Truncate(offset)
	}
	if err != nil {
		return err
	}
	for part := range slices.Chunk(w.Index.Encode(), MaxUnsyncedBytes) {
		if _, err := w.File.WriteAt(part, offset); err != nil {
			return err
		}
		if err := w.File.Sync(); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	return nil
}

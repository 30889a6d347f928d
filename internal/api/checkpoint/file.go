package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// FileName is the name of the stored checkpoint inside a data directory.
const FileName = "checkpoint"

// File stores a member's latest checkpoint, since only a quorum can make another.
// It is safe for concurrent use, except that one goroutine calls Load and Save.
type File struct {
	fileSystem disk.FS
	path       string
	note       atomic.Pointer[[]byte]
}

// NewFile returns the checkpoint file in dataPath. It is empty until Load or Save.
func NewFile(fileSystem disk.FS, dataPath string) *File {
	file := &File{fileSystem: fileSystem, path: filepath.Join(dataPath, FileName)}
	file.note.Store(new([]byte))
	return file
}

// Load reads the stored note, if there is one. After an error the File stays empty and usable.
func (f *File) Load(council *certificate.Council) error {
	note, err := disk.ReadFile(f.fileSystem, f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		// A council that halts at a membership change has only the outgoing membership's checkpoint.
		err = council.CheckCheckpointIntegrity(note)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", f.path, err)
	}
	f.note.Store(&note)
	return nil
}

// Save durably replaces the stored note, unless note is nil, unchanged or of a smaller log.
// It calls syncLog first, because a member that restarts serves no note that is ahead of its log.
func (f *File) Save(note []byte, syncLog func() error) error {
	if stored := *f.note.Load(); bytes.Equal(note, stored) || parseLogSize(note) < parseLogSize(stored) {
		return nil
	}
	if err := syncLog(); err != nil {
		return err
	}
	if err := disk.WriteFileAtomically(f.fileSystem, f.path, note); err != nil {
		return err
	}
	f.note.Store(&note)
	return nil
}

// GetLogSize returns the log size of the stored note, or 0.
func (f *File) GetLogSize() uint64 { return parseLogSize(*f.note.Load()) }

// SelectNote returns the stored note if its log is larger than that of collected, which may be nil,
// and has at most maxLogSize entries. Otherwise it returns collected. The caller must not modify the result.
func (f *File) SelectNote(collected []byte, maxLogSize uint64) []byte {
	stored := *f.note.Load()
	if logSize := parseLogSize(stored); logSize > parseLogSize(collected) && logSize <= maxLogSize {
		return stored
	}
	return collected
}

// parseLogSize returns the size in a well-formed note, and 0 for nil.
func parseLogSize(note []byte) (logSize uint64) {
	_, afterOrigin, _ := bytes.Cut(note, []byte{'\n'})
	_, _ = fmt.Fscanf(bytes.NewReader(afterOrigin), "%d", &logSize) // fails only for nil
	return logSize
}

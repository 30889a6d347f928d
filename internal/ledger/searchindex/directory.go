package searchindex

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	directoryName = "search"
	extension     = ".search"
)

// Directory holds the index files of a log, each named by the first height of its segment. Any of them can be built again.
type Directory struct {
	fileSystem disk.FS
	path       string
}

// NewDirectory returns the Directory of the log in logPath. It does no I/O.
func NewDirectory(fileSystem disk.FS, logPath string) *Directory {
	return &Directory{fileSystem, filepath.Join(logPath, directoryName)}
}

func (d *Directory) getPath(height uint64) string {
	return filepath.Join(d.path, fmt.Sprintf("%012d%s", height, extension))
}

// List returns the first heights of the segments that have an index file.
func (d *Directory) List() (map[uint64]bool, error) {
	names, err := d.fileSystem.List(d.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	heights := make(map[uint64]bool, len(names))
	for _, name := range names {
		if height, err := strconv.ParseUint(strings.TrimSuffix(name, extension), 10, 64); err == nil {
			heights[height] = true
		}
	}
	return heights, nil
}

// Put durably stores the index file of the segment at height.
func (d *Directory) Put(height uint64, file []byte) error {
	if err := disk.CreateDirectory(d.fileSystem, d.path); err != nil {
		return err
	}
	return disk.WriteFileAtomically(d.fileSystem, d.getPath(height), file)
}

// Check returns the root and the size of the index file of the segment at height. It removes a damaged file. For that and a missing one, the error is logstore.IsMissing.
func (d *Directory) Check(height uint64) (root certificate.Hash, size int, err error) {
	file, err := disk.ReadFile(d.fileSystem, d.getPath(height))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return root, 0, segment.ErrUnavailable
	case disk.IsUnreadable(err):
		err = fmt.Errorf("%w: %w", segment.ErrDamaged, err)
	case err == nil:
		root, err = ReadRoot(file)
	}
	if errors.Is(err, segment.ErrDamaged) {
		err = errors.Join(err, d.Remove(height))
	}
	return root, len(file), err
}

// Remove removes the index file of the segment at height.
func (d *Directory) Remove(height uint64) error {
	return d.fileSystem.Remove(d.getPath(height))
}

// BuildAnswer is the function of that name for the file of the segment at height. Without the file, the error is logstore.ErrUnavailable.
func (d *Directory) BuildAnswer(ctx context.Context, height uint64, source FrameSource, query Query, throttle logstore.Throttle) ([]byte, error) {
	file, err := d.fileSystem.OpenFile(d.getPath(height), os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the search index at height %d: %w", height, segment.ErrUnavailable)
	}
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // nothing is written
	return BuildAnswer(ctx, file, source, query, throttle)
}

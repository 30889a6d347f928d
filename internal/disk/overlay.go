package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// Overlay is an FS that reads from a base FS and keeps every change in memory.
// It renames and removes only files.
type Overlay struct {
	base FS

	mutex sync.Mutex
	// files holds the changed paths. A nil value is a removed file.
	files       map[string]*overlayFile
	directories map[string]bool
	baseFiles   []File
}

// NewOverlay returns an overlay that opens the files of base only for reading. The caller must close it.
func NewOverlay(base FS) *Overlay {
	return &Overlay{base: base, files: map[string]*overlayFile{}, directories: map[string]bool{}}
}

// Close closes the base files behind the changed ones.
func (o *Overlay) Close() (err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, file := range o.baseFiles {
		err = errors.Join(err, file.Close())
	}
	return err
}

// OpenFile implements FS.
func (o *Overlay) OpenFile(path string, flag int) (File, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	path = filepath.Clean(path)
	if _, isChanged := o.files[path]; !isChanged && flag == os.O_RDONLY {
		return o.base.OpenFile(path, flag)
	}
	file, err := o.loadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && flag&os.O_CREATE != 0:
		file = new(overlayFile)
		o.files[path] = file
	case err != nil:
		return nil, err
	case flag&os.O_EXCL != 0:
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrExist}
	case flag&os.O_TRUNC != 0:
		return file, file.Truncate(0)
	}
	return file, nil
}

// loadFile returns the changeable form of an existing file. The caller holds mutex.
func (o *Overlay) loadFile(path string) (*overlayFile, error) {
	if file, isChanged := o.files[path]; file != nil {
		return file, nil
	} else if isChanged {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	base, err := o.base.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	o.baseFiles = append(o.baseFiles, base)
	size, err := base.Size()
	if err != nil {
		return nil, err
	}
	o.files[path] = &overlayFile{base: base, baseSize: size}
	return o.files[path], nil
}

// MkdirAll implements FS.
func (o *Overlay) MkdirAll(path string) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for path = filepath.Clean(path); path != filepath.Dir(path); path = filepath.Dir(path) {
		o.directories[path] = true
	}
	return nil
}

// List implements FS.
func (o *Overlay) List(directory string) ([]string, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	directory = filepath.Clean(directory)
	names, err := o.base.List(directory)
	if err != nil && (!errors.Is(err, fs.ErrNotExist) || !o.directories[directory]) {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		_, isChanged := o.files[filepath.Join(directory, name)]
		return isChanged
	})
	for path, file := range o.files {
		if file != nil && filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	for path := range o.directories {
		if filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// Rename implements FS.
func (o *Overlay) Rename(oldPath, newPath string) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	file, err := o.loadFile(filepath.Clean(oldPath))
	if err == nil {
		o.files[filepath.Clean(oldPath)], o.files[filepath.Clean(newPath)] = nil, file
	}
	return err
}

// Remove implements FS.
func (o *Overlay) Remove(path string) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, err := o.loadFile(filepath.Clean(path))
	if err == nil {
		o.files[filepath.Clean(path)] = nil
	}
	return err
}

// SyncDirectory implements FS. No change is durable.
func (*Overlay) SyncDirectory(string) error { return nil }

// overlayFile is the first baseSize bytes of base, followed by suffix.
type overlayFile struct {
	mutex    sync.Mutex
	base     File
	baseSize int64
	suffix   []byte
}

func (f *overlayFile) ReadAt(data []byte, offset int64) (count int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if baseLength := min(int64(len(data)), f.baseSize-offset); baseLength > 0 {
		if count, err = f.base.ReadAt(data[:baseLength], offset); int64(count) < baseLength {
			return count, err
		}
	}
	if count += copy(data[count:], f.suffix[min(max(offset-f.baseSize, 0), int64(len(f.suffix))):]); count < len(data) {
		return count, io.EOF
	}
	return count, nil
}

func (f *overlayFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if offset < f.baseSize {
		copied := make([]byte, f.baseSize-offset)
		if count, err := f.base.ReadAt(copied, offset); count < len(copied) {
			return 0, err
		}
		f.baseSize, f.suffix = offset, slices.Concat(copied, f.suffix)
	}
	f.growTo(offset + int64(len(data)))
	return copy(f.suffix[offset-f.baseSize:], data), nil
}

func (f *overlayFile) Truncate(size int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.growTo(size)
	f.baseSize = min(f.baseSize, size)
	f.suffix = f.suffix[:size-f.baseSize]
	return nil
}

func (f *overlayFile) growTo(size int64) {
	f.suffix = append(f.suffix, make([]byte, max(size-f.baseSize-int64(len(f.suffix)), 0))...)
}

func (f *overlayFile) Size() (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.baseSize + int64(len(f.suffix)), nil
}

func (*overlayFile) Sync() error  { return nil }
func (*overlayFile) Close() error { return nil }

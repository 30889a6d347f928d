// Package volatile is a file system whose page cache dies with the process.
//
// Writes and truncations stay in process memory until Sync, so SIGKILL has the
// effect of a power loss on file contents. Creating, renaming and removing take
// effect at once; the simulator's disk covers the loss of those.
package volatile

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// FS implements disk.FS. The zero value is ready to use.
type FS struct {
	disk.OS
	mutex  sync.Mutex
	inodes map[inodeID]*inode
}

type inodeID struct{ device, number uint64 }

// change is a write, or with nil data a truncation to offset.
type change struct {
	offset int64
	data   []byte
}

// inode is the cached state that all handles of one file share.
type inode struct {
	id          inodeID
	backing     disk.File
	handleCount int // guarded by FS.mutex

	syncMutex sync.Mutex
	mutex     sync.RWMutex
	size      int64
	// changes are the unsynced changes in order. Applying them again to a file
	// that already holds some of them gives the same contents.
	changes []change
}

type file struct {
	*inode
	fileSystem *FS
	closeOnce  sync.Once
}

// OpenFile implements disk.FS.
func (f *FS) OpenFile(path string, flag int) (disk.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// Any handle may sync the changes of another, so the backing file is always writable.
	backing, err := f.OS.OpenFile(path, flag&^(os.O_TRUNC|os.O_WRONLY)|os.O_RDWR)
	if err != nil {
		return nil, err
	}
	id, size, err := statFile(path)
	if err != nil {
		return nil, errors.Join(err, backing.Close())
	}
	node := f.inodes[id]
	if node == nil {
		node = &inode{id: id, backing: backing, size: size}
		if f.inodes == nil {
			f.inodes = map[inodeID]*inode{}
		}
		f.inodes[id] = node
	} else if err := backing.Close(); err != nil {
		return nil, err
	}
	node.handleCount++
	if flag&os.O_TRUNC != 0 {
		node.record(change{})
	}
	return &file{inode: node, fileSystem: f}, nil
}

// Rename implements disk.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	return f.unlink(newPath, func() error { return f.OS.Rename(oldPath, newPath) })
}

// Remove implements disk.FS.
func (f *FS) Remove(path string) error {
	return f.unlink(path, func() error { return f.OS.Remove(path) })
}

// unlink runs operation, which unlinks path, and frees that file's changes if it is closed.
func (f *FS) unlink(path string, operation func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id, _, statError := statFile(path)
	if err := operation(); err != nil {
		return err
	}
	if node := f.inodes[id]; statError == nil && node != nil && node.handleCount == 0 {
		delete(f.inodes, id)
		return node.backing.Close()
	}
	return nil
}

// SyncAll writes every unsynced change, as a clean shutdown of the machine does.
func (f *FS) SyncAll() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var err error
	for _, node := range f.inodes {
		err = errors.Join(err, node.Sync())
	}
	return err
}

func statFile(path string) (inodeID, int64, error) {
	var status syscall.Stat_t
	if err := syscall.Stat(path, &status); err != nil {
		return inodeID{}, 0, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return inodeID{device: uint64(status.Dev), number: status.Ino}, status.Size, nil //nolint:unconvert // Dev is int32 on macOS.
}

// Close keeps unsynced changes visible to later handles.
func (f *file) Close() error {
	err := os.ErrClosed
	f.closeOnce.Do(func() {
		f.fileSystem.mutex.Lock()
		defer f.fileSystem.mutex.Unlock()
		f.mutex.RLock()
		defer f.mutex.RUnlock()
		err = nil
		f.handleCount--
		if f.handleCount == 0 && len(f.changes) == 0 {
			delete(f.fileSystem.inodes, f.id)
			err = f.backing.Close()
		}
	})
	return err
}

func (n *inode) record(next change) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.changes = append(n.changes, next)
	if next.data == nil {
		n.size = next.offset
	} else {
		n.size = max(n.size, next.offset+int64(len(next.data)))
	}
}

func (n *inode) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) > 0 {
		n.record(change{offset: offset, data: slices.Clone(data)})
	}
	return len(data), nil
}

func (n *inode) Truncate(size int64) error {
	n.record(change{offset: size})
	return nil
}

func (n *inode) Size() (int64, error) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.size, nil
}

func (n *inode) ReadAt(buffer []byte, offset int64) (int, error) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	visible := buffer[:min(int64(len(buffer)), max(0, n.size-offset))]
	count, err := n.backing.ReadAt(visible, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	clear(visible[count:])
	for _, change := range n.changes {
		start := change.offset - offset
		switch {
		case start >= int64(len(visible)):
		case change.data == nil:
			clear(visible[max(0, start):])
		case start >= 0:
			copy(visible[start:], change.data)
		case -start < int64(len(change.data)):
			copy(visible, change.data[-start:])
		}
	}
	if len(visible) < len(buffer) {
		return len(visible), io.EOF
	}
	return len(visible), nil
}

// Sync does not block readers and writers. A process killed inside it leaves a torn write.
func (n *inode) Sync() error {
	n.syncMutex.Lock()
	defer n.syncMutex.Unlock()
	n.mutex.RLock()
	changes := n.changes
	n.mutex.RUnlock()
	for _, change := range changes {
		var err error
		if change.data == nil {
			err = n.backing.Truncate(change.offset)
		} else {
			_, err = n.backing.WriteAt(change.data, change.offset)
		}
		if err != nil {
			return err
		}
	}
	if err := n.backing.Sync(); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.changes = slices.Clone(n.changes[len(changes):])
	return nil
}

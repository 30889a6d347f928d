package memdisk

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// unsyncedWrite is a write or a truncation that is not durable, with what is
// needed to undo it.
type unsyncedWrite struct {
	offset       int64 // for a truncation, the new size
	data         []byte
	isTruncation bool
	oldData      []byte
	oldSize      int64
}

func (n *node) resize(size int64) {
	if growth := size - int64(len(n.data)); growth > 0 {
		n.data = append(n.data, make([]byte, growth)...)
	}
	n.data = n.data[:size]
}

func (n *node) store(data []byte, offset int64) {
	n.resize(max(int64(len(n.data)), offset+int64(len(data))))
	copy(n.data[offset:], data)
}

func (n *node) write(data []byte, offset int64) {
	size := int64(len(n.data))
	oldData := n.data[min(offset, size):min(offset+int64(len(data)), size)]
	n.unsyncedWrites = append(n.unsyncedWrites, unsyncedWrite{offset: offset, data: slices.Clone(data), oldData: slices.Clone(oldData), oldSize: size})
	n.store(data, offset)
}

func (n *node) truncate(newSize int64) {
	size := int64(len(n.data))
	n.unsyncedWrites = append(n.unsyncedWrites, unsyncedWrite{offset: newSize, isTruncation: true, oldData: slices.Clone(n.data[min(newSize, size):]), oldSize: size})
	n.resize(newSize)
}

// undoUnsyncedWrites restores the durable contents and returns what it undid.
func (n *node) undoUnsyncedWrites() []unsyncedWrite {
	writes := n.unsyncedWrites
	n.unsyncedWrites = nil
	for _, write := range slices.Backward(writes) {
		n.resize(write.oldSize)
		copy(n.data[min(write.offset, write.oldSize):], write.oldData)
	}
	return writes
}

type file struct {
	disk       *Disk
	node       *node
	path       string
	bootCount  int
	isWritable bool
	isClosed   bool
}

func (f *file) checkOpen() error {
	if f.isClosed || f.bootCount != f.disk.bootCount {
		return &fs.PathError{Op: "use", Path: f.path, Err: fs.ErrClosed}
	}
	return nil
}

// checkChange returns the error of an operation on the range from offset to end.
func (f *file) checkChange(operation Operation, offset, end int64) error {
	if err := f.checkOpen(); err != nil {
		return err
	}
	growth := end - int64(len(f.node.data))
	switch {
	case !f.isWritable:
		return &fs.PathError{Op: string(operation), Path: f.path, Err: fs.ErrPermission}
	case offset < 0:
		return &fs.PathError{Op: string(operation), Path: f.path, Err: fs.ErrInvalid}
	case growth > 0 && f.disk.capacity > 0 && f.disk.computeUsedBytes()+growth > f.disk.capacity:
		return &fs.PathError{Op: string(operation), Path: f.path, Err: syscall.ENOSPC}
	}
	return f.disk.runHook(operation, f.path)
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if err := f.checkOpen(); err != nil {
		return 0, err
	}
	if offset < 0 {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: fs.ErrInvalid}
	}
	count := copy(buffer, f.node.data[min(offset, int64(len(f.node.data))):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if err := f.checkChange(OpWrite, offset, offset+int64(len(data))); err != nil {
		return 0, err
	}
	if len(data) > 0 {
		f.node.write(data, offset)
	}
	return len(data), nil
}

func (f *file) Truncate(size int64) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if err := f.checkChange(OpTruncate, size, size); err != nil {
		return err
	}
	f.node.truncate(size)
	return nil
}

func (f *file) Sync() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if err := f.checkOpen(); err != nil {
		return err
	}
	if err := f.disk.runHook(OpSync, f.path); err != nil {
		return err
	}
	f.node.unsyncedWrites = nil
	return nil
}

func (f *file) Size() (int64, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return int64(len(f.node.data)), f.checkOpen()
}

func (f *file) Close() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	err := f.checkOpen()
	f.isClosed = true
	return err
}

package memdisk

import (
	"errors"
	"io/fs"
	"maps"
)

// sectorSize is the unit in which a write survives a power loss.
const sectorSize = 512

// ErrInjected is the error of operations that FailAfter makes fail.
var ErrInjected = errors.New("injected I/O error")

// Operation is a kind of call that changes a disk.
type Operation string

// The operations that a Hook sees.
const (
	OpCreate        Operation = "create"
	OpWrite         Operation = "write"
	OpTruncate      Operation = "truncate"
	OpSync          Operation = "sync"
	OpRename        Operation = "rename"
	OpRemove        Operation = "remove"
	OpSyncDirectory Operation = "sync directory"
)

// Hook runs before each operation. If it returns an error, the operation fails
// without effect. It must not call the Disk.
type Hook func(operation Operation, path string) error

// CrashMode says what happens to changes that are not durable at a crash.
type CrashMode int

const (
	// KeepUnsynced is a process crash: changes stay visible, but not durable.
	KeepUnsynced CrashMode = iota
	// LoseUnsynced is a power loss that discards every such change.
	LoseUnsynced
	// TearUnsynced is a power loss that keeps a random subset of the
	// directory changes, truncations and written sectors.
	TearUnsynced
	// CorruptUnsynced is TearUnsynced that also stores random bytes in place
	// of some of the written ones.
	CorruptUnsynced
)

// SetHook replaces the hook until the next crash. Nil removes it.
func (d *Disk) SetHook(hook Hook) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hook = hook
}

// FailAfter sets a hook that lets operationCount operations succeed and fails
// all later ones with ErrInjected. With Crash, it stops code at any point.
func (d *Disk) FailAfter(operationCount int) {
	d.SetHook(func(Operation, string) error {
		if operationCount <= 0 {
			return ErrInjected
		}
		operationCount--
		return nil
	})
}

func (d *Disk) runHook(operation Operation, path string) error {
	if d.hook == nil {
		return nil
	}
	if err := d.hook(operation, path); err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

// SetCapacity makes a change fail with syscall.ENOSPC if it would grow the
// files beyond byteCount in total. Zero removes the limit.
func (d *Disk) SetCapacity(byteCount int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacity = byteCount
}

// UsedBytes returns the total size of the files.
func (d *Disk) UsedBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.computeUsedBytes()
}

func (d *Disk) computeUsedBytes() int64 {
	var total int64
	d.root.walk("/", func(_ string, visited *node) { total += int64(len(visited.data)) })
	return total
}

// FlipBit inverts bit number bit (0 to 7) of the byte at offset in a file.
func (d *Disk) FlipBit(path string, offset int64, bit int) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	target, err := d.findNode(path)
	if err != nil {
		return err
	}
	if offset < 0 || offset >= int64(len(target.data)) || bit < 0 || bit > 7 {
		return &fs.PathError{Op: "flip bit", Path: path, Err: fs.ErrInvalid}
	}
	target.data[offset] ^= 1 << bit
	return nil
}

// Crash closes every open file, removes the hook and applies mode.
func (d *Disk) Crash(mode CrashMode) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.bootCount++
	d.hook = nil
	if mode == KeepUnsynced {
		return
	}
	for _, links := range d.unsyncedLinks {
		if mode != LoseUnsynced && d.random.IntN(2) == 0 {
			persistLinks(links)
		}
	}
	d.unsyncedLinks = nil
	d.root.walk("/", func(_ string, visited *node) {
		visited.entries = maps.Clone(visited.durableEntries)
		for _, write := range visited.undoUnsyncedWrites() {
			if mode != LoseUnsynced {
				d.tearWrite(visited, write, mode)
			}
		}
	})
}

// tearWrite applies a random part of write to target.
func (d *Disk) tearWrite(target *node, write unsyncedWrite, mode CrashMode) {
	if write.isTruncation {
		if d.random.IntN(2) == 0 {
			target.resize(write.offset)
		}
		return
	}
	survivalProbability := [...]float64{0, 0.5, 0.9, 1}[d.random.IntN(4)]
	for offset, data := write.offset, write.data; len(data) > 0; {
		sector := data[:min(int64(len(data)), sectorSize-offset%sectorSize)]
		if d.random.Float64() < survivalProbability {
			if mode == CorruptUnsynced && d.random.IntN(4) == 0 {
				for i := d.random.IntN(len(sector)); i < len(sector); i++ {
					sector[i] = byte(d.random.Uint32())
				}
			}
			target.store(sector, offset)
		}
		offset, data = offset+int64(len(sector)), data[len(sector):]
	}
}

package byzantine

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const fsyncPollInterval = 5 * time.Millisecond

// WrapFS returns fileSystem with the fsyncs that the active faults delay, until ctx ends.
func (b *Behavior) WrapFS(ctx context.Context, fileSystem disk.FS) disk.FS {
	return delayedFS{fileSystem, func(directoryPath string) {
		for startedAt := time.Now(); b.isFsyncDelayed(filepath.Base(directoryPath), time.Since(startedAt)); {
			if wait.Sleep(ctx, fsyncPollInterval) != nil {
				return
			}
		}
	}}
}

// isFsyncDelayed reports whether an fsync in the named directory, which has waited for elapsed, must wait longer.
func (b *Behavior) isFsyncDelayed(directoryName string, elapsed time.Duration) bool {
	return slices.ContainsFunc(*b.active.Load(), func(fault faults.Fault) bool {
		return (fault.Directory == "" || fault.Directory == directoryName) &&
			(fault.Kind == faults.StalledFsync || fault.Kind == faults.SlowFsync && elapsed < fault.Delay())
	})
}

type delayedFS struct {
	disk.FS
	delayFsync func(directoryPath string)
}

func (d delayedFS) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.FS.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return delayedFile{file, func() { d.delayFsync(filepath.Dir(path)) }}, nil
}

func (d delayedFS) SyncDirectory(path string) error {
	d.delayFsync(path)
	return d.FS.SyncDirectory(path)
}

type delayedFile struct {
	disk.File
	delayFsync func()
}

func (d delayedFile) Sync() error {
	d.delayFsync()
	return d.File.Sync()
}

func (d delayedFile) DropCache() { disk.DropCache(d.File) }

package signer

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/wal"
)

// batchLog is where a Signer's batches go. state is the one after batch.
type batchLog interface {
	writeBatch(state *State, batch wal.Batch) error
	Close() error
}

type openLog struct{ *wal.Log }

func (l openLog) writeBatch(_ *State, batch wal.Batch) error { return l.Write(batch) }

// unreadableLog stands in for a WAL whose read failed. The error may be transient and hit more than f members,
// so the files stay until a committed rejoin proves that a quorum exists without them. An observer signs nothing meanwhile.
type unreadableLog struct {
	fileSystem disk.FS
	dataPath   string
	options    wal.Options
	// isForeign means that the files are readable, but another member's. Swapped disks can be swapped back.
	isForeign bool
	// replacement is nil until the rejoin.
	replacement *wal.Log
	// pending holds the batches before the rejoin with blocks that are not yet durable in the log store.
	pending []wal.Batch
}

// newVolatileObserver returns a signer whose observer status is not stored.
func newVolatileObserver(keyring *Keyring, log *unreadableLog) *Signer {
	state := State{Observer: true}
	return &Signer{keyring: keyring, log: log, current: state, released: state}
}

func (l *unreadableLog) writeBatch(state *State, batch wal.Batch) (err error) {
	l.pending = slices.DeleteFunc(l.pending, func(earlier wal.Batch) bool { return earlier.MaxHeight <= batch.StoredHeight })
	if state.Epoch == 0 { // only Rejoin raises it
		l.pending = append(l.pending, batch)
		if l.isForeign {
			return nil
		}
		directory := filepath.Join(l.dataPath, WALDirectory)
		if _, err := wal.Read(l.fileSystem, directory, batch.StoredHeight); err == nil {
			return fmt.Errorf("%s: %w", directory, disk.ErrReadableAgain)
		}
		return nil
	}
	if l.replacement == nil {
		l.replacement, _, err = replaceLog(l.fileSystem, l.dataPath, batch.StoredHeight, l.options)
		if err != nil {
			return err
		}
	}
	for _, earlier := range slices.Backward(l.pending) {
		batch.Records, batch.MaxHeight = slices.Concat(earlier.Records, batch.Records), max(earlier.MaxHeight, batch.MaxHeight)
	}
	l.pending = nil
	return l.replacement.Write(batch)
}

func (l *unreadableLog) Close() error {
	if l.replacement == nil {
		return nil
	}
	return l.replacement.Close()
}

// IsWALUnreadable reports that the member is an observer because a read of its WAL failed.
func (s *Signer) IsWALUnreadable() bool {
	_, isUnreadable := s.log.(*unreadableLog)
	return isUnreadable && s.current.Epoch == 0
}

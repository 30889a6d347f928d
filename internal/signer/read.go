package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/wal"
)

// ReadStored returns what Open would restore, but changes no file. If the WAL
// is missing, damaged or unreadable, the result is empty apart from Stored.Loss.
func ReadStored(fileSystem disk.FS, dataPath string, storedHeight uint64) (State, *Stored, error) {
	directory := filepath.Join(dataPath, WALDirectory)
	records, err := wal.Read(fileSystem, directory, storedHeight)
	if isLoss(err) || errors.Is(err, wal.ErrUnreadable) {
		return State{}, &Stored{Loss: err}, nil
	} else if err != nil {
		return State{}, nil, err
	}
	state, stored, err := replayRecords(records)
	if err != nil {
		return State{}, nil, fmt.Errorf("WAL in %s: %w", directory, err)
	}
	return state, stored, nil
}

func isLoss(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, wal.ErrDamaged) }

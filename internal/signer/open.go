package signer

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/wal"
)

// WALDirectory is the name of the WAL's directory inside a data directory.
const WALDirectory = "wal"

// Stored is what a WAL held at start-up besides the signer's State.
type Stored struct {
	Blocks []*certificate.Block
	// Prepares holds this member's recent prepare votes, oldest first.
	Prepares       []*certificate.SignedStatement
	CommitQC       *certificate.QC
	PeerWatermarks []certificate.SignedStatement
	// Loss says why the WAL was replaced by an observer's, or is nil.
	Loss error
}

// Initialize creates the WAL of a founding member, which may vote at once. It
// must never run for a key that has signed before.
func Initialize(fileSystem disk.FS, dataPath string) error {
	return InitializeWith(fileSystem, dataPath, wal.Options{})
}

// InitializeWith is Initialize with the given WAL options.
func InitializeWith(fileSystem disk.FS, dataPath string, options wal.Options) error {
	return createLog(fileSystem, dataPath, State{FirstNonces: map[certificate.MemberID]certificate.Hash{}}, options)
}

func createLog(fileSystem disk.FS, dataPath string, state State, options wal.Options) error {
	if err := disk.CreateDirectory(fileSystem, dataPath); err != nil {
		return err
	}
	return wal.Create(fileSystem, filepath.Join(dataPath, WALDirectory), encodeState(&state, nil, nil), options)
}

// replaceLog durably replaces the WAL by an observer's, and opens that.
func replaceLog(fileSystem disk.FS, dataPath string, storedHeight uint64, options wal.Options) (*wal.Log, [][]byte, error) {
	if err := createLog(fileSystem, dataPath, State{Observer: true}, options); err != nil {
		return nil, nil, err
	}
	return wal.Open(fileSystem, filepath.Join(dataPath, WALDirectory), storedHeight)
}

// Open restores the signer of a data directory. storedHeight is the highest
// block that is durable in the log store. A missing or damaged WAL is durably
// replaced by one with the given options, which makes the member an observer.
// An unreadable WAL, or one of another member, does that too, but is replaced only after Rejoin.
func Open(fileSystem disk.FS, dataPath string, keyring *Keyring, storedHeight uint64, options wal.Options) (*Signer, *Stored, error) {
	directory := filepath.Join(dataPath, WALDirectory)
	log, records, err := wal.Open(fileSystem, directory, storedHeight)
	if errors.Is(err, wal.ErrUnreadable) {
		return newVolatileObserver(keyring, &unreadableLog{fileSystem: fileSystem, dataPath: dataPath, options: options}), &Stored{Loss: err}, nil
	}
	var loss error
	if isLoss(err) {
		loss = err
		log, records, err = replaceLog(fileSystem, dataPath, storedHeight, options)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open the WAL in %s: %w", directory, err)
	}
	state, stored, err := replayRecords(records)
	if err != nil {
		// The checksums held, so another release wrote it. Replacing it would lose votes.
		return nil, nil, errors.Join(fmt.Errorf("WAL in %s: %w", directory, err), log.Close())
	}
	if err := checkOwner(&state, stored, keyring); err != nil {
		foreign := &unreadableLog{fileSystem: fileSystem, dataPath: dataPath, options: options, isForeign: true}
		return newVolatileObserver(keyring, foreign), &Stored{Loss: err}, log.Close()
	}
	stored.Loss = loss
	opened := &Signer{keyring: keyring, log: openLog{log}, current: state, commitQC: stored.CommitQC, peerWatermarks: stored.PeerWatermarks}
	opened.setReleased(state)
	return opened, stored, nil
}

// checkOwner returns an error if another member wrote the WAL. Its votes would cover this member's
// forgotten ones in the rollback check. A WAL without a signature covers none in its epoch.
func checkOwner(state *State, stored *Stored, keyring *Keyring) error {
	statements := append([]*certificate.SignedStatement{state.Commit}, stored.Prepares...)
	if state.ViewChange != nil {
		statements = append(statements, &state.ViewChange.Statement)
	}
	for _, statement := range statements {
		if statement != nil && statement.Signer != keyring.self {
			return fmt.Errorf("the WAL holds the votes of member %d, not of member %d", statement.Signer, keyring.self)
		}
	}
	return nil
}

// Close closes the WAL. No batch may be in flight.
func (s *Signer) Close() error { return s.log.Close() }

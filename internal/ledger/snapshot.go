package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/state"
)

// A snapshot file needs no checksum, because the log holds the digest:
//
//	"BWSN" | version (1) | index of the digest entry (8, big endian) | encoded state
const snapshotPrefix = "BWSN\x01"

// errNoSnapshot means that the snapshot is missing, damaged or ahead of the log.
var errNoSnapshot = errors.New("no usable snapshot")

// A SnapshotFile is an encoded state and the index of the entry that certifies it.
type SnapshotFile struct {
	DigestIndex uint64
	Data        []byte
}

func (s *SnapshotFile) encode() []byte {
	return slices.Concat([]byte(snapshotPrefix), binary.BigEndian.AppendUint64(nil, s.DigestIndex), s.Data)
}

func parseSnapshotFile(data []byte) (*SnapshotFile, error) {
	body, hasPrefix := bytes.CutPrefix(data, []byte(snapshotPrefix))
	if !hasPrefix || len(body) < 8 {
		return nil, fmt.Errorf("%w: the file does not start with %q and an index", errNoSnapshot, snapshotPrefix)
	}
	return &SnapshotFile{DigestIndex: binary.BigEndian.Uint64(body), Data: body[8:]}, nil
}

// Verify checks s against its digest entry, and returns the log size at which it was taken.
func (s *SnapshotFile) Verify(digestEntry []byte) (logSize uint64, err error) {
	entry, err := certificate.ParseEntry(digestEntry)
	if err != nil || entry.Kind != certificate.EntrySnapshot || entry.Snapshot.Digest != state.HashSnapshot(s.Data) {
		return 0, fmt.Errorf("%w: entry %d does not hold its digest", errNoSnapshot, s.DigestIndex)
	}
	return entry.Snapshot.LogSize, nil
}

// ReadSnapshot returns the stored snapshot, verified against the log.
func (l *Ledger) ReadSnapshot() (*SnapshotFile, error) {
	data, err := disk.ReadFile(l.fileSystem, filepath.Join(l.directory, SnapshotName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoSnapshot
	} else if disk.IsUnreadable(err) {
		return nil, fmt.Errorf("%w: %w", errNoSnapshot, err)
	} else if err != nil {
		return nil, err
	}
	snapshot, err := parseSnapshotFile(data)
	if err != nil {
		return nil, err
	}
	if err := l.verifySnapshot(snapshot); err != nil {
		return nil, err
	}
	return snapshot, nil
}

func (l *Ledger) verifySnapshot(snapshot *SnapshotFile) error {
	entries, err := l.Store.ReadEntries(snapshot.DigestIndex, snapshot.DigestIndex+1)
	if errors.Is(err, logstore.ErrOutOfRange) || errors.Is(err, logstore.ErrDeleted) {
		return fmt.Errorf("%w: its digest entry %d is outside the log", errNoSnapshot, snapshot.DigestIndex)
	} else if err != nil {
		return err
	}
	_, err = snapshot.Verify(entries[0])
	return err
}

// SaveSnapshot stores the latest certified snapshot, unless it is stored
// already. It is safe for concurrent use.
func (l *Ledger) SaveSnapshot() error {
	l.snapshotMutex.Lock()
	defer l.snapshotMutex.Unlock()
	snapshot, digestIndex := l.Machine.LatestSnapshot()
	if snapshot == nil || digestIndex <= l.savedDigestIndex || !l.HasState() {
		return nil
	}
	// The digest entry and the membership changes must be durable before the previous snapshot is gone.
	if _, err := l.Sync(); err != nil {
		return err
	}
	file := SnapshotFile{DigestIndex: digestIndex, Data: snapshot.Encode()}
	if err := disk.WriteFileAtomically(l.fileSystem, filepath.Join(l.directory, SnapshotName), file.encode()); err != nil {
		return fmt.Errorf("store the snapshot at log size %d: %w", snapshot.LogSize, err)
	}
	l.savedDigestIndex = digestIndex
	return nil
}

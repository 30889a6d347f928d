package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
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

func encodeSnapshotPrefix(digestIndex uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(snapshotPrefix), digestIndex)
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
	return verifyDigestEntry(digestEntry, s.DigestIndex, state.HashSnapshot(s.Data))
}

func verifyDigestEntry(digestEntry []byte, digestIndex uint64, digest certificate.Hash) (logSize uint64, err error) {
	entry, err := certificate.ParseEntry(digestEntry)
	if err != nil || entry.Kind != certificate.EntrySnapshot || entry.Snapshot.Digest != digest {
		return 0, fmt.Errorf("%w: entry %d does not hold its digest", errNoSnapshot, digestIndex)
	}
	return entry.Snapshot.LogSize, nil
}

// ReadSnapshot returns the stored snapshot, verified against the log.
func (l *Ledger) ReadSnapshot() (*SnapshotFile, error) {
	data, err := disk.ReadFile(l.fileSystem, filepath.Join(l.directory, SnapshotName))
	if err != nil {
		return nil, convertSnapshotReadError(err)
	}
	snapshot, err := parseSnapshotFile(data)
	if err != nil {
		return nil, err
	}
	if err := l.verifySnapshot(snapshot.DigestIndex, state.HashSnapshot(snapshot.Data)); err != nil {
		return nil, err
	}
	return snapshot, nil
}

// OpenSnapshot is ReadSnapshot without the state in memory.
func (l *Ledger) OpenSnapshot(ctx context.Context) (snapshot *logstore.SnapshotReader, digestIndex uint64, err error) {
	snapshot, err = logstore.OpenSnapshotReader(ctx, l.fileSystem, filepath.Join(l.directory, SnapshotName), int64(len(encodeSnapshotPrefix(0))), nil)
	if err != nil {
		return nil, 0, convertSnapshotReadError(err)
	}
	prefix, err := parseSnapshotFile(snapshot.Prefix)
	if err == nil {
		err = l.verifySnapshot(prefix.DigestIndex, snapshot.Digest)
	}
	if err != nil {
		return nil, 0, errors.Join(err, snapshot.Close())
	}
	return snapshot, prefix.DigestIndex, nil
}

func convertSnapshotReadError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return errNoSnapshot
	} else if disk.IsUnreadable(err) {
		return fmt.Errorf("%w: %w", errNoSnapshot, err)
	}
	return err
}

func (l *Ledger) verifySnapshot(digestIndex uint64, digest certificate.Hash) error {
	entries, err := l.Store.ReadEntries(digestIndex, digestIndex+1)
	if errors.Is(err, logstore.ErrOutOfRange) || errors.Is(err, logstore.ErrDeleted) {
		return fmt.Errorf("%w: its digest entry %d is outside the log", errNoSnapshot, digestIndex)
	} else if err != nil {
		return err
	}
	_, err = verifyDigestEntry(entries[0], digestIndex, digest)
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
	write := func(output io.Writer) error {
		if _, err := output.Write(encodeSnapshotPrefix(digestIndex)); err != nil {
			return err
		}
		return snapshot.EncodeTo(output)
	}
	if err := disk.StreamFileInParts(l.fileSystem, filepath.Join(l.directory, SnapshotName), l.makeCancelable(write), segment.MaxUnsyncedBytes); err != nil {
		return fmt.Errorf("store the snapshot at log size %d: %w", snapshot.LogSize, err)
	}
	l.savedDigestIndex = digestIndex
	return nil
}

// CancelSnapshotWrites makes the running and all later writes of a snapshot fail with context.Canceled, and leave the
// stored files as they were. A large state needs hundreds of fsyncs, which would delay a shutdown. It is safe for concurrent use.
func (l *Ledger) CancelSnapshotWrites() { l.isSnapshotWriteCanceled.Store(true) }

// makeCancelable returns write, with a check for CancelSnapshotWrites before each part.
func (l *Ledger) makeCancelable(write func(io.Writer) error) func(io.Writer) error {
	return func(output io.Writer) error { return write(cancelableWriter{output, l}) }
}

type cancelableWriter struct {
	output io.Writer
	ledger *Ledger
}

func (w cancelableWriter) Write(data []byte) (writtenCount int, err error) {
	for part := range slices.Chunk(data, segment.MaxUnsyncedBytes) {
		if w.ledger.isSnapshotWriteCanceled.Load() {
			return writtenCount, context.Canceled
		}
		count, err := w.output.Write(part)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

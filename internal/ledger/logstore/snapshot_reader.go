package logstore

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// snapshotReadSize is the size of each read that hashes a snapshot.
const snapshotReadSize = 256 << 10

// SnapshotReader reads an encoded state from an open file.
type SnapshotReader struct {
	*io.SectionReader
	io.Closer
	// Prefix has the bytes of the file before the state. It is shorter than expected if the file is.
	Prefix []byte
	// Digest is the SHA-256 of the state.
	Digest segment.Hash
}

// OpenSnapshotReader opens and hashes the file at path, whose state starts after prefixSize bytes. throttle may be nil.
func OpenSnapshotReader(ctx context.Context, fileSystem disk.FS, path string, prefixSize int64, throttle Throttle) (_ *SnapshotReader, err error) {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = file.Close() // nothing is written
		}
	}()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	input, prefix := io.NewSectionReader(file, 0, size), make([]byte, min(prefixSize, size))
	if _, err := io.ReadFull(input, prefix); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	hash, buffer := sha256.New(), make([]byte, min(size, snapshotReadSize))
	for offset := prefixSize; offset < size; offset += snapshotReadSize {
		part := buffer[:min(size-offset, snapshotReadSize)]
		if _, err := io.ReadFull(input, part); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		hash.Write(part)
		if throttle != nil {
			if err := throttle(ctx, len(part)); err != nil {
				return nil, err
			}
		}
	}
	return &SnapshotReader{io.NewSectionReader(file, prefixSize, max(size-prefixSize, 0)), file, prefix, segment.Hash(hash.Sum(nil))}, nil
}

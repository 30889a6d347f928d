// Package wal is the write-ahead log of a member's signer.
//
// The log is two preallocated files that are overwritten in turn, so a write
// costs one fdatasync and no file system journal commit. Each pass over a file
// is a generation; generation g is in file g mod 2. The first batch of a
// generation ends with the signer's full state, so the other file matters only
// while it holds blocks that the log store has not yet made durable.
//
// Integers are big-endian, and checksums are CRC-32C. Each file starts with
// one 4,096-byte sector:
//
//	"BWLKWAL" | version u8 = 1 | salt [16] | preallocated size u64 | checksum u32
//
// Batches follow, each padded with zeros to a whole number of sectors:
//
//	salt [16] | checksum of the rest, without padding u32 |
//	generation u64 | own offset u64 | highest block u64 |
//	end offset u64 and highest block u64 of the preceding generation |
//	payload length u32 | payload: (record length u32 | record)...
//
// The salt is random and never leaves the disk, so client data inside a record
// cannot be mistaken for a batch.
//
// Invariants:
//
//  1. At most one batch is not yet durable. So an invalid batch before a valid
//     one is damage, and an invalid last batch may be a torn write.
//  2. A file is overwritten only when the log store or the other file holds all its blocks.
//  3. After a failed write or fsync, every later Write fails.
//
// A corrupted last batch is indistinguishable from a torn one and is dropped.
// The caller must detect that rollback by asking its peers.
package wal

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/internal/disk"
)

const (
	defaultFileSize = 8 << 20
	minFileSize     = 2 * sectorSize
	maxBatchSize    = 1 << 30
)

// ErrDamaged reports that data which was durable is missing or altered.
var ErrDamaged = errors.New("WAL is damaged")

// ErrUnreadable reports an I/O error of a read, which may be transient.
var ErrUnreadable = errors.New("WAL is unreadable")

// Options configures a new log. An existing log keeps its settings.
type Options struct {
	// FileSize is the preallocated size of each file. Zero means 8 MiB.
	FileSize int64
}

// Batch is a group of records that becomes durable atomically.
type Batch struct {
	Records [][]byte
	// State returns records that restore the caller's whole state after
	// Records, except blocks. It is called only when the log switches files.
	State func() [][]byte
	// IsBlock reports whether a stored record is a block. If it is nil, no block is moved between the files.
	IsBlock func(record []byte) bool
	// MaxHeight is the height of the highest block in Records, or zero.
	MaxHeight uint64
	// StoredHeight is the highest block that is durable in the log store.
	StoredHeight uint64
}

// Log is an open write-ahead log. It is not safe for concurrent use.
type Log struct {
	header     fileHeader
	files      [2]disk.File
	generation uint64
	current    extent
	previous   extent
	buffer     []byte
	failure    error
	// idleBytes is the size of the batches without a block since the log store reached storedHeight.
	idleBytes    int64
	storedHeight uint64
}

// Create durably replaces any log in directory with one that holds
// firstRecords. It keeps the old files with the suffix ".damaged". After a
// crash the directory holds the old log, no log, or the new log.
func Create(fileSystem disk.FS, directory string, firstRecords [][]byte, options Options) error {
	header := fileHeader{fileSize: max(alignToSector(cmp.Or(options.FileSize, defaultFileSize)), minFileSize)}
	if _, err := rand.Read(header.salt[:]); err != nil {
		return err
	}
	if err := disk.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	// A log exists while file 0 does, so that is removed first and written last.
	for index := range 2 {
		path := getFilePath(directory, index)
		if err := fileSystem.Rename(path, path+damagedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := fileSystem.SyncDirectory(directory); err != nil {
			return err
		}
	}
	contents := make([]byte, header.fileSize)
	copy(contents, header.encode())
	if err := disk.WriteFileAtomically(fileSystem, getFilePath(directory, 1), contents); err != nil {
		return err
	}
	first := frame{offset: sectorSize, records: firstRecords}
	contents = append(contents[:sectorSize], first.encode(nil, header.salt)...)
	return disk.WriteFileAtomically(fileSystem, getFilePath(directory, 0), contents[:max(int64(len(contents)), header.fileSize)])
}

// Write makes batch durable. When the current file is full it switches to the
// other one, unless that still holds a block above batch.StoredHeight, in
// which case the current file grows. In a halt, those blocks are moved to the current file.
func (l *Log) Write(batch Batch) error {
	if l.failure == nil {
		l.failure = l.writeBatch(batch)
	}
	return l.failure
}

func (l *Log) writeBatch(batch Batch) error {
	if err := l.moveBlocksIfHalted(batch); err != nil {
		return err
	}
	records := batch.Records
	isFull := l.current.end+computeFrameSize(records) > l.header.fileSize
	if isFull && batch.State != nil && l.previous.maxHeight <= batch.StoredHeight {
		records = slices.Concat(records, batch.State())
		l.generation++
		l.previous, l.current = l.current, extent{end: sectorSize}
	}
	return l.appendFrame(records, batch.MaxHeight)
}

// moveBlocksIfHalted frees the previous file once batches without a block have filled a file's size. Its
// blocks may stay uncommitted for days, and the current file would grow meanwhile.
func (l *Log) moveBlocksIfHalted(batch Batch) error {
	if batch.StoredHeight != l.storedHeight || l.previous.maxHeight <= batch.StoredHeight {
		l.idleBytes, l.storedHeight = 0, batch.StoredHeight
	} else if batch.MaxHeight == 0 {
		l.idleBytes += computeFrameSize(batch.Records)
	}
	if l.idleBytes <= l.header.fileSize || batch.IsBlock == nil {
		return nil
	}
	l.idleBytes = 0
	blocks, isComplete := l.readPreviousBlocks(batch.IsBlock)
	if !isComplete || computeFrameSize(blocks) > maxBatchSize {
		return nil // the file stays in use
	}
	// One frame holds the blocks and stops naming the previous file, so a crash keeps both changes or neither.
	maxHeight := l.previous.maxHeight
	l.previous = extent{}
	return l.appendFrame(blocks, maxHeight)
}

func (l *Log) readPreviousBlocks(isBlock func([]byte) bool) (blocks [][]byte, isComplete bool) {
	data := make([]byte, l.previous.end)
	count, _ := l.files[(l.generation-1)%2].ReadAt(data, 0)
	for offset := int64(sectorSize); offset < l.previous.end; {
		found, ok := parseFrame(data, offset, l.header.salt)
		if !ok || count < len(data) || found.generation != l.generation-1 {
			return nil, false
		}
		offset += computeFrameSize(found.records)
		blocks = append(blocks, slices.DeleteFunc(found.records, func(record []byte) bool { return !isBlock(record) })...)
	}
	return blocks, true
}

func (l *Log) appendFrame(records [][]byte, maxHeight uint64) error {
	if size := computeFrameSize(records); size > maxBatchSize {
		return fmt.Errorf("WAL batch of %d bytes exceeds the limit of %d", size, maxBatchSize)
	}
	next := frame{generation: l.generation, offset: l.current.end, maxHeight: maxHeight, previous: l.previous, records: records}
	l.buffer = next.encode(l.buffer, l.header.salt)
	file := l.files[l.generation%2]
	if _, err := file.WriteAt(l.buffer, next.offset); err != nil {
		return fmt.Errorf("write WAL: %w", err)
	}
	if err := file.Sync(); err != nil {
		return fmt.Errorf("sync WAL: %w", err)
	}
	l.current = extent{end: next.offset + int64(len(l.buffer)), maxHeight: max(l.current.maxHeight, maxHeight)}
	return nil
}

// Close closes the files. It writes nothing.
func (l *Log) Close() error {
	var err error
	for _, file := range l.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

const damagedSuffix = ".damaged"

func getFilePath(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprintf("wal-%d", index))
}

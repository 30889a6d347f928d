package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// Open returns the log in directory and its records in write order.
//
// storedHeight is the highest block that is durable in the log store. The
// records of the older file are returned only if it holds a higher block.
// A torn last batch is dropped. Everything returned is durable.
//
// The error matches fs.ErrNotExist if there is no log, and ErrDamaged if a
// batch that was durable is missing or altered. It matches ErrUnreadable if a read failed.
func Open(fileSystem disk.FS, directory string, storedHeight uint64) (*Log, [][]byte, error) {
	log := new(Log)
	dropCleanPages(fileSystem, directory)
	records, frames, err := log.readRecords(fileSystem, directory, storedHeight)
	if err != nil {
		return nil, nil, fmt.Errorf("open WAL in %s: %w", directory, err)
	}
	if err := log.openFiles(fileSystem, directory, frames); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open WAL in %s: %w", directory, err), log.Close())
	}
	return log, records, nil
}

// dropCleanPages makes the next read return only what is on the disk or will be after an fsync.
// Linux marks the pages of a failed write clean. It leaves any error to that read.
func dropCleanPages(fileSystem disk.FS, directory string) {
	for index := range 2 {
		if file, err := fileSystem.OpenFile(getFilePath(directory, index), os.O_RDONLY); err == nil {
			disk.DropCache(file)
			_ = file.Close() // nothing was written
		}
	}
}

// Read returns the records and errors of Open, but changes no file. Beside a
// writer it may report damage that a later call does not find.
func Read(fileSystem disk.FS, directory string, storedHeight uint64) ([][]byte, error) {
	records, _, err := new(Log).readRecords(fileSystem, directory, storedHeight)
	if err != nil {
		return nil, fmt.Errorf("read WAL in %s: %w", directory, err)
	}
	return records, nil
}

func (l *Log) readRecords(fileSystem disk.FS, directory string, storedHeight uint64) (records [][]byte, frames [2][]frame, err error) {
	l.header, frames, err = readFrames(fileSystem, directory)
	if err == nil {
		records, err = l.replayFrames(frames, storedHeight)
	}
	return records, frames, err
}

// openFiles opens both files for writing and makes them durable: after a
// process crash the last batch may be only in the page cache, and the caller
// may release signatures from it.
func (l *Log) openFiles(fileSystem disk.FS, directory string, frames [2][]frame) (err error) {
	for index := range l.files {
		l.files[index], err = fileSystem.OpenFile(getFilePath(directory, index), os.O_RDWR)
		if err != nil {
			return err
		}
		// Erase the header of a torn file switch. A later torn switch could
		// otherwise complete that batch, whose state would be stale by then.
		if len(frames[index]) == 0 || frames[index][0].offset != sectorSize {
			if _, err := l.files[index].WriteAt(make([]byte, batchHeaderSize), sectorSize); err != nil {
				return err
			}
		}
		if err := l.files[index].Sync(); err != nil {
			return err
		}
		// Reading the file cached it in folios of up to 2 MiB, and Linux visits
		// every block of a folio to write or flush one (journal/cpu-per-block.md).
		disk.DropCache(l.files[index])
	}
	return fileSystem.SyncDirectory(directory)
}

// readFrames returns every valid frame of both files, of any generation.
func readFrames(fileSystem disk.FS, directory string) (header fileHeader, frames [2][]frame, err error) {
	for index := range frames {
		data, err := disk.ReadFile(fileSystem, getFilePath(directory, index))
		if index == 1 && errors.Is(err, fs.ErrNotExist) {
			return header, frames, fmt.Errorf("%w: file 1 is missing", ErrDamaged)
		}
		if disk.IsUnreadable(err) {
			return header, frames, fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		if err != nil {
			return header, frames, err
		}
		parsed, err := parseFileHeader(data)
		if err != nil {
			return header, frames, fmt.Errorf("file %d: %w", index, err)
		}
		if index == 1 && parsed != header {
			return header, frames, fmt.Errorf("%w: the two files belong to different logs", ErrDamaged)
		}
		header = parsed
		for offset := int64(sectorSize); offset < int64(len(data)); offset += sectorSize {
			if found, ok := parseFrame(data, offset, header.salt); ok {
				frames[index] = append(frames[index], found)
			}
		}
	}
	return header, frames, nil
}

// replayFrames positions l after the last batch and returns the live records.
func (l *Log) replayFrames(frames [2][]frame, storedHeight uint64) ([][]byte, error) {
	for _, fileFrames := range frames {
		for _, found := range fileFrames {
			if found.generation >= l.generation {
				l.generation, l.previous = found.generation, found.previous
			}
		}
	}
	records, current, err := collectGeneration(frames, l.generation)
	if err != nil {
		return nil, err
	}
	if current.end == sectorSize {
		return nil, fmt.Errorf("%w: no valid batch", ErrDamaged)
	}
	l.current = current
	if l.previous.maxHeight <= storedHeight {
		return records, nil
	}
	olderRecords, older, err := collectGeneration(frames, l.generation-1)
	if err != nil {
		return nil, err
	}
	if older != l.previous {
		return nil, fmt.Errorf("%w: generation %d ends at offset %d, expected %d", ErrDamaged, l.generation-1, older.end, l.previous.end)
	}
	return append(olderRecords, records...), nil
}

// collectGeneration returns the records of one generation, whose batches must
// be contiguous from the start of its file.
func collectGeneration(frames [2][]frame, generation uint64) ([][]byte, extent, error) {
	var records [][]byte
	span := extent{end: sectorSize}
	for _, found := range frames[generation%2] {
		if found.generation != generation {
			continue
		}
		if found.offset != span.end {
			return nil, span, fmt.Errorf("%w: generation %d has an invalid batch at offset %d before a valid one at offset %d",
				ErrDamaged, generation, span.end, found.offset)
		}
		records = append(records, found.records...)
		span = extent{end: span.end + computeFrameSize(found.records), maxHeight: max(span.maxHeight, found.maxHeight)}
	}
	return records, span, nil
}

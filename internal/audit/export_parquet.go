package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// parquetCursorName starts with an underscore, so that Spark passes over it.
const parquetCursorName = "_export.json"

// ParquetExport is a directory of Parquet files, locked against other exports.
//
// Part N holds the entries whose index divided by the size of a segment is N, in
// one file for each UTC day: day=DATE/part-N.parquet. An entry therefore has one
// possible file, and writing a part again can neither lose nor repeat it.
type ParquetExport struct {
	reader    *Reader
	directory string
	filter    logrecord.Filter
	file      stateFile[parquetCursor]
	schedule  recheckSchedule
	// removalWarning is for the missing files of deleted entries.
	removalWarning sync.Once
	*fileLock

	// mutex guards the fields below while parts are written.
	mutex   sync.Mutex
	cursor  *parquetCursor
	savedAt time.Time
}

type parquetCursor struct {
	// LogSize and Root describe a log that holds every exported entry.
	LogSize uint64                 `json:"log_size"`
	Root    certificate.Hash       `json:"root"`
	Parts   map[uint64]parquetPart `json:"parts"`
	// EndIndex is the index before which a range with a time limit ends, once the log has reached that time.
	EndIndex uint64 `json:"end,omitzero"`
}

type parquetPart struct {
	// FromIndex is where the retained log started when the part was written.
	FromIndex uint64 `json:"from,omitzero"`
	// ToIndex is the index before which the part ends.
	ToIndex uint64 `json:"to"`
	// RowCount counts each entry once.
	RowCount uint64 `json:"row_count"`
	// Version is the ParquetVersion of the files, or 0 for version 2.
	Version int `json:"version,omitzero"`
	// Files has the SHA-256 of each file, by its path in the export.
	Files map[string]certificate.Hash `json:"files"`
}

// OpenParquetExport creates and locks the directory at path. The caller must close the result.
func (r *Reader) OpenParquetExport(path string, filter logrecord.Filter) (_ *ParquetExport, err error) {
	if err := export.CreateDirectories(disk.OS{}, filepath.Clean(path)); err != nil {
		return nil, err
	}
	e := &ParquetExport{reader: r, directory: path, filter: filter}
	e.file = stateFile[parquetCursor]{filepath.Join(path, parquetCursorName), r.config.Council().ID(), describeTask("export parquet", filter)}
	e.fileLock, err = lockFile(filepath.Join(path, lockExtension))
	if err != nil {
		return nil, err
	}
	e.cursor, err = e.file.load()
	if err == nil && e.cursor == nil {
		e.cursor = &parquetCursor{Parts: make(map[uint64]parquetPart)}
		err = e.checkNoOtherFiles()
	}
	if err != nil {
		e.Close()
		return nil, err
	}
	return e, nil
}

// Update writes the parts that are new or have grown. The first call, and later
// ones from time to time, also write again those with a missing or changed file.
// If the council has deleted the entries of such a part, it writes the other parts, and returns ErrDeleted.
func (e *ParquetExport) Update(ctx context.Context, onProgress ProgressFunc) (*ExportResult, error) {
	r := e.reader
	tip, err := r.fetchTipForRange(ctx, e.filter.Range)
	if err != nil {
		return nil, err
	}
	if err := e.checkNoGap(ctx, tip); err != nil {
		return nil, fmt.Errorf("%s: %w", e.directory, err)
	}
	if err := e.followTip(ctx, tip); err != nil {
		return nil, err
	}
	if err := r.checkHeldRuns(ctx, tip, e.filter.Range); err != nil {
		return nil, err
	}
	start, end, err := r.findBounds(ctx, tip, e.filter.Range)
	if err != nil {
		return nil, err
	}
	if !e.filter.Until.IsZero() && e.filter.IsEndedBy(tip.LogSize, tip.Time) && end.LogSize > r.getStart().LogSize {
		e.cursor.EndIndex = end.LogSize
	}
	var failures map[uint64][]fileFailure
	if err := e.schedule.runIfDue(func() (err error) {
		failures, err = e.findDamagedFiles(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	isRepairable, lossErr := e.classifyDamage(failures)
	if len(isRepairable) > 0 { // the repair may fail
		e.schedule = recheckSchedule{}
	}
	var parts []logrecord.Range
	var totalCount uint64
	outdatedCount := 0
	for index, bits := start.LogSize, r.layout.SegmentBits; index < end.LogSize; index = (index>>bits + 1) << bits {
		part, written := logrecord.Range{FromIndex: index, ToIndex: min((index>>bits+1)<<bits, end.LogSize)}, e.cursor.Parts[index>>bits]
		isOutdated := written.ToIndex != 0 && written.Version < export.ParquetVersion
		if isOutdated {
			outdatedCount++
		}
		isIncomplete := written.ToIndex < part.ToIndex || e.getFirstIndex(index>>bits) > max(part.FromIndex, e.filter.FromIndex)
		if isOutdated || isIncomplete || isRepairable[index>>bits] {
			// Writing the part again would drop the rows that the council has deleted since.
			if retained := r.getStart(); written.ToIndex != 0 && e.getFirstIndex(index>>bits) < retained.LogSize {
				return nil, fmt.Errorf("%w; export the later entries to a new directory", retained.newDeletedError(fmt.Sprintf("the start of part %d", index>>bits)))
			}
			parts, totalCount = append(parts, part), totalCount+part.ToIndex-part.FromIndex
		}
	}
	if outdatedCount > 0 {
		r.config.OnWarning(fmt.Errorf("writing %d parts of an earlier release again, with a row for each resource of a fleet", outdatedCount))
	}
	if err := errors.Join(e.writeParts(ctx, tip, parts, totalCount, onProgress), e.file.save(e.cursor), lossErr); err != nil {
		return nil, err
	}
	result := &ExportResult{Coverage: r.checkCoverage(ctx, tip, e.filter.Range)}
	for _, part := range e.cursor.Parts {
		result.EntryCount += part.RowCount
	}
	return result, e.checkNoOtherFiles()
}

// followTip checks that tip's log holds the exported one, and saves the cursor
// before any file is written.
func (e *ParquetExport) followTip(ctx context.Context, tip *certificate.Header) error {
	if e.cursor.LogSize > 0 {
		if err := e.reader.checkCursorRoot(ctx, tip, &cursor{Next: position{LogSize: e.cursor.LogSize}, Root: e.cursor.Root}); err != nil {
			return fmt.Errorf("%s: %w", e.directory, err)
		}
	}
	e.cursor.LogSize, e.cursor.Root = tip.LogSize, tip.Root
	return e.file.save(e.cursor)
}

// checkNoOtherFiles refuses a Parquet file whose rows a query would count with the export's.
func (e *ParquetExport) checkNoOtherFiles() error {
	isOwn := make(map[string]bool)
	for _, part := range e.cursor.Parts {
		for name := range part.Files {
			isOwn[name] = true
		}
	}
	return walkExportDirectory(os.DirFS(e.directory), func(name string) error {
		if strings.HasSuffix(name, ".parquet") && !isOwn[name] {
			return fmt.Errorf("%s is not listed in %s; remove it, or export to an empty directory", filepath.Join(e.directory, name), e.file.path)
		}
		return nil
	})
}

// walkExportDirectory calls visit for each path in directory. It passes over an unreadable lost+found, which the root of an ext4 volume has.
func walkExportDirectory(directory fs.FS, visit func(name string) error) error {
	return fs.WalkDir(directory, ".", func(name string, _ fs.DirEntry, err error) error {
		switch {
		case name == "lost+found" && errors.Is(err, fs.ErrPermission):
			return nil
		case err != nil:
			return err
		}
		return visit(name)
	})
}

func (e *ParquetExport) writeParts(ctx context.Context, tip *certificate.Header, parts []logrecord.Range, totalCount uint64, onProgress ProgressFunc) error {
	workerCount, doneCount := e.reader.config.WorkerCount, uint64(0)
	mode := newReadMode(&e.filter)
	// A part is no segment, so only a scan of consecutive parts can use the search index.
	runs := slices.Collect(slices.Chunk(parts, 1))
	if mode.query != nil {
		runs = joinConsecutiveParts(parts)
	}
	mode.leavesActions, mode.workerCount = true, max(workerCount/max(len(runs), 1), 1)
	recordPart := func(writer *partWriter) error {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.cursor.Parts[writer.number] = writer.part
		doneCount += writer.selection.ToIndex - writer.selection.FromIndex
		if onProgress != nil {
			onProgress(doneCount, totalCount)
		}
		if time.Since(e.savedAt) < cursorSaveInterval {
			return nil
		}
		e.savedAt = time.Now()
		return e.file.save(e.cursor)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for _, run := range runs {
		group.Go(func() error { return e.writeRun(ctx, tip, run, mode, recordPart) })
	}
	return group.Wait()
}

func joinConsecutiveParts(parts []logrecord.Range) (runs [][]logrecord.Range) {
	for i, part := range parts {
		if i == 0 || parts[i-1].ToIndex != part.FromIndex {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], part)
	}
	return runs
}

// writeRun writes consecutive parts with one scan, and calls recordPart for each.
func (e *ParquetExport) writeRun(ctx context.Context, tip *certificate.Header, parts []logrecord.Range, mode readMode, recordPart func(*partWriter) error) error {
	start, end, err := e.reader.findBounds(ctx, tip, logrecord.Range{FromIndex: parts[0].FromIndex, ToIndex: parts[len(parts)-1].ToIndex})
	if err != nil {
		return err
	}
	if start.LogSize > parts[0].FromIndex {
		return fmt.Errorf("%w (the retained log now starts at index %d)", errDeletionRace, start.LogSize)
	}
	writer := e.newPartWriter(parts[0])
	err = e.reader.newLinker(&e.filter).scanRecords(ctx, tip, start, end, mode, func(records []logrecord.Record, next *chunk) func() error {
		return func() error {
			// A writer ignores the entries of other parts.
			for len(parts) > 0 {
				if err := writer.addChunk(records, next.entries); err != nil || next.last.LogSize < parts[0].ToIndex {
					return err
				}
				if err := writer.commitDay(); err != nil {
					return err
				}
				if err := recordPart(writer); err != nil {
					return err
				}
				parts = parts[1:]
				if len(parts) > 0 {
					writer = e.newPartWriter(parts[0])
				}
			}
			return nil
		}
	})
	if writer.file != nil {
		writer.file.Discard()
	}
	return err
}

func (e *ParquetExport) newPartWriter(selection logrecord.Range) *partWriter {
	writer := &partWriter{directory: e.directory, filter: e.filter, selection: selection, number: selection.FromIndex >> e.reader.layout.SegmentBits}
	writer.filter.FromIndex, writer.filter.ToIndex = max(e.filter.FromIndex, selection.FromIndex), min(cmp.Or(e.filter.ToIndex, segment.MaxLogSize), selection.ToIndex)
	writer.part = parquetPart{FromIndex: e.reader.getStart().LogSize, ToIndex: selection.ToIndex, Version: export.ParquetVersion, Files: make(map[string]certificate.Hash)}
	return writer
}

package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// followInterval is the pause between the passes of an export that follows the log.
const followInterval = time.Second

// ExportOptions configures Export.
type ExportOptions struct {
	Filter logrecord.Filter
	Format export.Format
	// OutputPath is the file to write. If it is empty, Output is written instead.
	OutputPath string
	Output     io.Writer
	// CursorPath, if set, is the file from which a later call resumes. Each entry
	// then reaches OutputPath exactly once, and Output at least once.
	CursorPath string
	// Follow keeps exporting new entries until the range or ctx ends.
	Follow     bool
	OnProgress ProgressFunc
}

// ExportResult describes an export, including the calls that it resumed.
type ExportResult struct {
	EntryCount uint64 `json:"entry_count"`
	Coverage
}

type exporter struct {
	ExportOptions
	reader *Reader
	linker *linker
	file   stateFile[cursor]
	cursor *cursor
	// output is nil if Output is written.
	output   *export.OutputFile
	coverage Coverage
}

// Export writes the matching entries in log order. It fails if another export
// has the output or the cursor, or if anything else has changed the output.
func (r *Reader) Export(ctx context.Context, options ExportOptions) (*ExportResult, error) {
	for _, path := range []string{options.OutputPath, options.CursorPath} {
		if path == "" {
			continue
		}
		if target, err := filepath.EvalSymlinks(path); err == nil {
			path = target
		}
		lock, err := lockFile(path + lockExtension)
		if err != nil {
			return nil, err
		}
		defer lock.Close()
	}
	task := describeTask("export "+string(options.Format), options.Filter)
	e := &exporter{ExportOptions: options, reader: r, linker: r.newLinker(&options.Filter), file: stateFile[cursor]{options.CursorPath, r.config.Council().ID(), task}}
	err := e.open(ctx)
	if e.output != nil {
		defer e.output.File.Close() //nolint:errcheck // every write has been synced
	}
	if err == nil {
		err = e.run(ctx)
	}
	if errors.Is(err, export.ErrOutputChanged) {
		err = fmt.Errorf("%w; restore it, or export to a new file with a new cursor: the entries before index %d were written", err, e.cursor.Next.LogSize)
	}
	if err != nil {
		return nil, err
	}
	return &ExportResult{e.cursor.EntryCount, e.coverage}, nil
}

// open loads the cursor and opens the output file, and says what may be repeated or missing.
func (e *exporter) open(ctx context.Context) (err error) {
	e.cursor, err = e.file.load()
	if err != nil {
		return err
	}
	if err := e.checkSuffixRetained(ctx); err != nil {
		return err
	}
	warn := func(format string, arguments ...any) { e.reader.config.OnWarning(fmt.Errorf(format, arguments...)) }
	if e.OutputPath != "" {
		var droppedSize int64
		var progress *export.Progress
		if e.cursor != nil {
			progress = &e.cursor.Progress
		}
		e.output, droppedSize, err = export.OpenOutputFile(e.OutputPath, progress)
		if err != nil {
			return err
		}
		if droppedSize > 0 {
			warn("removed the last %d bytes of %s, which its cursor does not cover; continuing from index %d", droppedSize, e.OutputPath, e.cursor.Next.LogSize)
		}
	}
	switch {
	case e.cursor == nil:
		if e.CursorPath != "" && e.output == nil {
			warn("there is no cursor %s, so the export starts at the beginning of its range", e.CursorPath)
		}
		e.cursor = &cursor{RecordVersion: export.RecordVersion}
	case e.cursor.IsWriting:
		warn("the previous export stopped during a write, so entries from index %d may repeat", e.cursor.Next.LogSize)
	case e.cursor.RecordVersion == 0 && (e.Format == export.FormatCSV || !e.Filter.SelectsAll()):
		warn("an earlier release began this export, so it lacks the newer CSV columns, and the reviews, uses and changes that a filter now finds; export to a new file for those")
	}
	// Saved first, so that no crash leaves an output without a cursor.
	e.cursor.IsWriting = false
	if err := e.file.save(e.cursor); err != nil || e.Format != export.FormatCSV || e.cursor.OutputSize > 0 {
		return err
	}
	if err := e.writeOutput([]byte(strings.Join(export.CSVColumns[:e.countColumns()], ",") + "\r\n")); err != nil {
		return err
	}
	return e.file.save(e.cursor)
}

// checkSuffixRetained fails if the output has bytes after the cursor, which open removes, and the council has deleted their entries.
func (e *exporter) checkSuffixRetained(ctx context.Context) error {
	if e.cursor == nil || e.cursor.Next.Height == 0 || e.OutputPath == "" {
		return nil
	}
	if info, err := os.Stat(e.OutputPath); err != nil || info.Size() <= e.cursor.OutputSize {
		return nil //nolint:nilerr // OpenOutputFile reports the error
	}
	for {
		tip, err := e.reader.fetchTipOrHeldTip(ctx, e.Filter.Range)
		if err == nil {
			err = e.reader.checkNotDeleted(ctx, tip, e.cursor.Next.LogSize)
		}
		if !e.Follow || !errors.Is(err, ErrNoSource) {
			return err
		}
		e.reader.config.OnWarning(err)
		if err := wait.Sleep(ctx, followInterval); err != nil {
			return err
		}
	}
}

func (e *exporter) countColumns() int {
	switch e.cursor.RecordVersion {
	case 0:
		return export.FirstColumnCount
	case 2:
		return export.SecondColumnCount
	}
	return len(export.CSVColumns)
}

func (e *exporter) run(ctx context.Context) error {
	for {
		hasEnded, err := e.exportToTip(ctx)
		if e.Follow && errors.Is(err, ErrNoSource) {
			e.reader.config.OnWarning(err)
			hasEnded, err = false, nil
		}
		if err == nil && e.output != nil {
			err = e.output.CheckUnchanged(&e.cursor.Progress)
		}
		if err != nil || hasEnded || !e.Follow {
			return err
		}
		if err := wait.Sleep(ctx, followInterval); err != nil {
			return err
		}
	}
}

// exportToTip reports whether the log has grown past the end of the range.
func (e *exporter) exportToTip(ctx context.Context) (hasEnded bool, err error) {
	tip, err := e.reader.fetchTipOrHeldTip(ctx, e.Filter.Range)
	if err != nil {
		return false, err
	}
	remainder := e.Filter
	remainder.FromIndex = max(remainder.FromIndex, e.cursor.Next.LogSize)
	start, end, err := e.findBounds(ctx, tip, remainder.Range)
	if err != nil {
		return false, err
	}
	e.coverage = e.reader.checkCoverage(ctx, tip, e.Filter.Range)
	if err := e.reader.limitCoverage(ctx, tip, &e.coverage, e.cursor.StartHeight, e.Filter.Range); err != nil {
		return false, err
	}
	columnCount := e.countColumns()
	mode := newReadMode(&e.Filter)
	return e.Filter.IsEndedBy(tip.LogSize, tip.Time), e.linker.scanRecords(ctx, tip, start, end, mode, func(records []logrecord.Record, next *chunk) func() error {
		last := &next.last
		records = remainder.SelectRecords(records)
		text, rest, err := e.Format.EncodeRecords(records, &e.Filter, columnCount)
		recordCount := uint64(len(records))
		return func() error {
			for ; err == nil && len(text) > 0; text, rest, err = e.Format.EncodeRecords(rest, &e.Filter, columnCount) {
				if err := e.writeOutput(text); err != nil {
					return err
				}
			}
			if err != nil || last.LogSize < e.cursor.Next.LogSize {
				return err
			}
			e.cursor.advance(last, recordCount)
			e.OnProgress.report(start, end, last)
			return e.file.save(e.cursor)
		}
	})
}

// findBounds resumes by the cursor's index if retired keys may have forged its header.
func (e *exporter) findBounds(ctx context.Context, tip *certificate.Header, remainder logrecord.Range) (start, end position, err error) {
	if height := e.cursor.Next.Height; height == 0 || !e.reader.isUnderRetiredKeys(height-1) {
		return e.reader.findRemainder(ctx, tip, remainder, e.cursor)
	}
	if err := e.reader.checkCursorRoot(ctx, tip, e.cursor); err != nil {
		return start, end, err
	}
	return e.reader.findBounds(ctx, tip, remainder)
}

// writeOutput writes text. The caller then saves the cursor.
func (e *exporter) writeOutput(text []byte) (err error) {
	switch {
	case len(text) == 0:
	case e.output != nil:
		err = e.output.AppendText(&e.cursor.Progress, text)
	default:
		writing := *e.cursor
		writing.IsWriting = true
		if err = e.file.save(&writing); err == nil {
			_, err = e.Output.Write(text)
		}
	}
	e.cursor.OutputSize += int64(len(text))
	return err
}

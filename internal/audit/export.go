package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// followInterval is the pause between the passes of an export that follows the log.
const followInterval = time.Second

// ExportOptions configures Export.
type ExportOptions struct {
	Filter Filter
	Format Format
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

type exporter struct {
	ExportOptions
	reader *Reader
	file   stateFile[cursor]
	cursor *cursor
	// syncOutput makes what was written to Output durable.
	syncOutput func() error
}

// Export writes the matching entries in log order, and returns how many this
// call and those before it have written.
func (r *Reader) Export(ctx context.Context, options ExportOptions) (entryCount uint64, err error) {
	task := describeTask("export "+string(options.Format), options.Filter)
	e := &exporter{ExportOptions: options, reader: r, file: stateFile[cursor]{options.CursorPath, r.config.Council().ID(), task}}
	if e.cursor, err = e.file.load(); err != nil {
		return 0, err
	}
	e.syncOutput = func() error { return nil }
	if e.OutputPath != "" {
		output, err := e.openOutput()
		if err != nil {
			return 0, err
		}
		defer output.Close() //nolint:errcheck // every write has been synced
		e.Output, e.syncOutput = output, output.Sync
	}
	if e.cursor == nil {
		// Saved first, so that no crash leaves an output without a cursor.
		e.cursor = new(cursor)
		if err := e.file.save(e.cursor); err != nil {
			return 0, err
		}
	}
	for {
		hasEnded, err := e.exportToTip(ctx)
		if e.Follow && errors.Is(err, ErrNoSource) {
			r.config.OnWarning(err)
			hasEnded, err = false, nil
		}
		if err != nil || hasEnded || !e.Follow {
			return e.cursor.EntryCount, err
		}
		if err := wait.Sleep(ctx, followInterval); err != nil {
			return e.cursor.EntryCount, err
		}
	}
}

// openOutput opens the output file, and drops what the cursor does not cover.
func (e *exporter) openOutput() (*os.File, error) {
	output, err := os.OpenFile(e.OutputPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := output.Stat()
	switch {
	case err != nil:
	case e.cursor == nil && info.Size() > 0:
		err = fmt.Errorf("%s is not empty and has no cursor to resume from; remove it or choose another file", e.OutputPath)
	case e.cursor != nil && info.Size() < e.cursor.OutputSize:
		err = fmt.Errorf("%s has %d bytes, but cursor %s covers %d", e.OutputPath, info.Size(), e.CursorPath, e.cursor.OutputSize)
	case e.cursor != nil:
		err = os.Truncate(e.OutputPath, e.cursor.OutputSize)
	}
	if err == nil {
		err = disk.OS{}.SyncDirectory(filepath.Dir(e.OutputPath))
	}
	if err != nil {
		return nil, errors.Join(err, output.Close())
	}
	return output, nil
}

// exportToTip reports whether the log has grown past the end of the range.
func (e *exporter) exportToTip(ctx context.Context) (hasEnded bool, err error) {
	if header := e.Format.getHeader(); header != "" && e.cursor.OutputSize == 0 {
		if err := e.writeOutput([]byte(header)); err != nil {
			return false, err
		}
	}
	tip, err := e.reader.FetchTip(ctx)
	if err != nil {
		return false, err
	}
	start, end, err := e.reader.findRemainder(ctx, tip, e.Filter.Range, e.cursor)
	if err != nil {
		return false, err
	}
	return end.Height <= tip.Height, e.reader.scanBlocks(ctx, tip, start, end, keepBlocks, func(next *chunk) func() error {
		records, err := e.Filter.selectRecords(next.blocks)
		var text []byte
		if err == nil {
			text, err = e.Format.encodeRecords(records)
		}
		recordCount, last := uint64(len(records)), next.last
		return func() error {
			if err != nil {
				return err
			}
			if err := e.writeOutput(text); err != nil {
				return err
			}
			e.cursor.advance(&last, recordCount)
			e.OnProgress.report(start, end, &last)
			return e.file.save(e.cursor)
		}
	})
}

func (e *exporter) writeOutput(text []byte) error {
	if _, err := e.Output.Write(text); err != nil {
		return err
	}
	e.cursor.OutputSize += int64(len(text))
	return e.syncOutput()
}

package audit

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
)

// partWriter writes the files of one part.
type partWriter struct {
	directory string
	number    uint64
	selection logrecord.Range
	filter    logrecord.Filter
	part      parquetPart
	// file, at name in the export, takes the entries before dayEnd. It is nil between days.
	file   *export.ParquetFile
	name   string
	dayEnd certificate.Timestamp
}

// addChunk merges linked records and unparsed actions.
func (w *partWriter) addChunk(records []logrecord.Record, actions []indexedEntry) (err error) {
	for err == nil && len(records)+len(actions) > 0 {
		if len(actions) == 0 || len(records) > 0 && records[0].Index < actions[0].index {
			err, records = w.addRecord(&records[0]), records[1:]
		} else {
			err, actions = w.addAction(actions[0]), actions[1:]
		}
	}
	return err
}

func (w *partWriter) addAction(entry indexedEntry) error {
	var action certificate.ActionSummary
	if !w.filter.SelectsAll() || !certificate.PeekAction(entry.data, &action) {
		record, err := logrecord.ParseRecord(entry.index, entry.data)
		if err != nil {
			return err
		}
		return w.addRecord(&record)
	}
	if !w.filter.Contains(entry.index, action.Time) {
		return nil
	}
	if err := w.startRow(action.Time); err != nil {
		return err
	}
	return w.file.AddAction(entry.index, &action)
}

func (w *partWriter) addRecord(record *logrecord.Record) error {
	if !w.filter.SelectsRecord(record) {
		return nil
	}
	if err := w.startRow(record.Time); err != nil {
		return err
	}
	return w.file.AddRecord(record)
}

// startRow counts a row, and opens the file of its day.
func (w *partWriter) startRow(blockTime certificate.Timestamp) (err error) {
	const day = 24 * time.Hour
	if blockTime >= w.dayEnd {
		if err := w.commitDay(); err != nil {
			return err
		}
		dayStart := blockTime.Time().Truncate(day)
		w.name, w.dayEnd = fmt.Sprintf("day=%s/part-%06d.parquet", dayStart.Format(time.DateOnly), w.number), certificate.TimestampOf(dayStart.Add(day))
		w.file, err = export.CreateParquetFile(filepath.Join(w.directory, w.name))
		if err != nil {
			return err
		}
	}
	w.part.RowCount++
	return nil
}

func (w *partWriter) commitDay() (err error) {
	if w.file != nil {
		w.part.Files[w.name], err = w.file.Commit()
		if err == nil {
			w.file = nil
		}
	}
	return err
}

package audit

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// warningRecorder collects the text of what Config.OnWarning receives.
type warningRecorder struct {
	mutex sync.Mutex
	text  string
}

func (r *warningRecorder) record(warning error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.text += warning.Error() + "\n"
}

func (r *warningRecorder) takeText() (text string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	text, r.text = r.text, ""
	return text
}

func newFileExport(t *testing.T, format export.Format) ExportOptions {
	path := filepath.Join(t.TempDir(), "export")
	return ExportOptions{Format: format, OutputPath: path, CursorPath: path + ".cursor"}
}

func flipFileBit(path string, offset int) error {
	data := require.Value(os.ReadFile(path))
	data[offset] ^= 1
	return os.WriteFile(path, data, 0o600)
}

func TestSecondExportIsRefused(t *testing.T) {
	reader, options := newTestReader(t, newTestLog(t).grow(100), Config{}), newFileExport(t, export.FormatJSONLines)
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(options.OutputPath, link))
	options.OnProgress = func(uint64, uint64) {
		for _, second := range []ExportOptions{{OutputPath: options.OutputPath}, {OutputPath: link}, {CursorPath: options.CursorPath, Output: io.Discard}} {
			if _, err := reader.Export(t.Context(), second); err == nil || !strings.Contains(err.Error(), "another process") {
				t.Errorf("a second export to %+v: error %v", second, err)
			}
		}
	}
	require.Value(reader.Export(t.Context(), options))
	checkEachIndexOnce(t, readExportedIndexes(t, options.Format, require.Value(os.ReadFile(options.OutputPath))), 100)

	directory := t.TempDir()
	defer require.Value(reader.OpenTileExport(directory)).Close()
	if _, err := reader.OpenTileExport(directory); err == nil {
		t.Error("a second tile export opened the directory")
	}
}

func TestExportNoticesEveryChangeOfItsFile(t *testing.T) {
	edit := func(path string) error {
		return errors.Join(flipFileBit(path, 50), os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute)))
	}
	for name, change := range map[string]func(path string) error{
		"deleted": os.Remove,
		"rotated": func(path string) error {
			return errors.Join(os.Rename(path, path+".1"), os.WriteFile(path, nil, 0o600))
		},
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"edited":    edit,
		"replaced": func(path string) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, make([]byte, 1<<20), 0o600))
		},
	} {
		// After the last chunk, no further write would notice.
		for _, isLastChunk := range []bool{false, true} {
			reader, options := newTestReader(t, newTestLog(t).grow(1000), Config{}), newFileExport(t, export.FormatCSV)
			options.OnProgress = func(doneCount, totalCount uint64) {
				if isLastChunk == (doneCount == totalCount) {
					require.NoError(t, change(options.OutputPath))
				}
			}
			for _, run := range []string{"running", "resumed"} {
				if _, err := reader.Export(t.Context(), options); !errors.Is(err, export.ErrOutputChanged) {
					t.Errorf("%s file, %s export: error %v, expected errOutputChanged", name, run, err)
				}
				options.OnProgress = nil
			}
		}
	}
}

type failingWriter struct{}

func (failingWriter) Write(data []byte) (int, error) { return len(data) / 2, io.ErrClosedPipe }

func TestExportToAStreamSaysWhenItMayRepeat(t *testing.T) {
	var warnings warningRecorder
	reader := newTestReader(t, newTestLog(t).grow(100), Config{OnWarning: warnings.record})
	options := ExportOptions{Format: export.FormatJSONLines, CursorPath: filepath.Join(t.TempDir(), "cursor"), Output: failingWriter{}}
	for _, expected := range []string{"there is no cursor", "may repeat", "^$"} {
		_, err := reader.Export(t.Context(), options)
		if text := warnings.takeText(); (err == nil) != (options.Output == io.Discard) || !regexp.MustCompile(expected).MatchString(text) {
			t.Errorf("error %v and warnings %q, expected %q", err, text, expected)
		}
		options.Output = io.Discard
	}
}

func TestCSVExportOfTheFirstReleaseResumesWithItsColumns(t *testing.T) {
	var warnings warningRecorder
	reader, options := newTestReader(t, newTestLog(t).grow(100), Config{OnWarning: warnings.record}), newFileExport(t, export.FormatCSV)
	require.NoError(t, os.WriteFile(options.OutputPath, require.Value(os.ReadFile("testdata/v1/export.csv")), 0o600))
	unbounded := bytes.Replace(require.Value(os.ReadFile("testdata/v1/export.json")), []byte(`\"to\":2`), nil, 1)
	require.NoError(t, os.WriteFile(options.CursorPath, unbounded, 0o600))
	require.Value(reader.Export(t.Context(), options))
	checkEachIndexOnce(t, readExportedIndexes(t, export.FormatCSV, require.Value(os.ReadFile(options.OutputPath))), 100)
	if text := warnings.takeText(); !strings.Contains(text, "an earlier release") {
		t.Errorf("warnings %q", text)
	}
}

func TestStaleSourceIsReported(t *testing.T) {
	log := newTestLog(t).grow(100)
	for _, test := range []struct {
		age       time.Duration
		selection logrecord.Range
		isStale   bool
	}{
		{time.Second, logrecord.Range{}, false},
		{time.Minute, logrecord.Range{}, true},
		{time.Minute, logrecord.Range{Since: log.Tip.Time.Add(time.Second).Time()}, true},
		{time.Minute, logrecord.Range{ToIndex: 101}, true},
		{time.Minute, logrecord.Range{ToIndex: 100}, false},
		{time.Minute, logrecord.Range{Until: log.Tip.Time.Time()}, false},
	} {
		var warnings warningRecorder
		newReader := func() *Reader {
			reader := newTestReader(t, log, Config{OnWarning: warnings.record})
			reader.readClock = log.Tip.Time.Add(test.age).Time
			return reader
		}
		require.Value(newReader().Search(t.Context(), logrecord.Filter{Range: test.selection}, func(logrecord.Record) bool { return true }))
		result := require.Value(newReader().Export(t.Context(), ExportOptions{Filter: logrecord.Filter{Range: test.selection}, Output: io.Discard}))
		if text := warnings.takeText(); result.IsStale != test.isStale || test.isStale != (strings.Count(text, "stale") == 2) {
			t.Errorf("%+v: result %+v and warnings %q", test, result, text)
		}
	}
}

func TestTileExportRepairsItsFiles(t *testing.T) {
	var warnings warningRecorder
	reader, directory := newTestReader(t, newTestLog(t).grow(800), Config{OnWarning: warnings.record}), t.TempDir()
	require.Value(exportTiles(t.Context(), reader, directory, nil))
	for name, index := range map[string]int{"entries/000": 0, "entries/002": 512, "0/001": 256, "entries/003.p/32": 768, "1/000.p/3": -1} {
		path := filepath.Join(directory, "tile", name)
		expected := require.Value(os.ReadFile(path))
		for _, change := range []func(string) error{os.Remove, func(path string) error { return flipFileBit(path, 40) }, func(path string) error { return os.Truncate(path, 32) }} {
			require.NoError(t, change(path))
			require.Value(exportTiles(t.Context(), reader, directory, nil))
			actual, _ := os.ReadFile(path)
			if text := warnings.takeText(); !bytes.Equal(actual, expected) || index >= 0 && !strings.Contains(text, fmt.Sprintf("first at index %d;", index)) {
				t.Errorf("%s has %d bytes, expected %d; warnings %q", name, len(actual), len(expected), text)
			}
		}
	}
}

func TestCSVHasNoFormulaUnderAnyDelimiter(t *testing.T) {
	for _, text := range []string{"=1", " +1", "x;=1+1;", `x;"=1`, "x; @A", "x;;-1", "x\t=1", "x,=1", "x;'=1", "x;＝1"} {
		request := &certificate.Request{Kind: certificate.RequestAction, Justification: text, Context: require.Value(certificate.NewContext(map[string]any{"note": text}))}
		records := []logrecord.Record{{BlockTime: chaintest.GenesisTime.Time(), Entry: &certificate.Entry{Kind: certificate.EntryRequest, Request: request}}}
		line := string(encodeAllRecords(t, export.FormatCSV, records))
		row := require.Value(csv.NewReader(strings.NewReader(line)).Read())
		for _, cell := range slices.Concat(row, strings.Split(line, ";"), strings.Split(line, "\t")) {
			if strings.IndexAny(strings.TrimLeft(cell, `" `), "=+-@＝") == 0 {
				t.Errorf("%q gives the cell %q", text, cell)
			}
		}
		if context := require.Value(certificate.ParseContextJSON([]byte(row[8]))); context != request.Context {
			t.Errorf("%q gives the context %s", text, context)
		}
	}
}

func TestNoCSVCellExceedsTheLimitOfASpreadsheet(t *testing.T) {
	for _, text := range []string{strings.Repeat(";", 25_000), strings.Repeat("é<", 8_000)} {
		changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: text + text}}
		request := &certificate.Request{Kind: certificate.RequestAction, Context: require.Value(certificate.NewContext(map[string]any{"note": text}))}
		records := []logrecord.Record{
			{Entry: &certificate.Entry{Kind: certificate.EntryRequest, Request: request}},
			{Entry: &certificate.Entry{Kind: certificate.EntryGenesis}, Changes: changes},
		}
		rows := require.Value(csv.NewReader(bytes.NewReader(encodeAllRecords(t, export.FormatCSV, records))).ReadAll())
		require.Equal(t, "whether the context says that it is truncated", strings.HasSuffix(rows[0][8], "(truncated, see the JSON form)"), true)
		for _, cell := range slices.Concat(rows...) {
			if len(cell) > 32_767 || !utf8.ValidString(cell) {
				t.Errorf("a cell has %d bytes, expected at most 32767 of valid UTF-8", len(cell))
			}
		}
	}
}

func TestLongReplayDoesNotMakeItsSourceStale(t *testing.T) {
	log := newTestLog(t).grow(100)
	reader := newTestReader(t, log, Config{})
	onProgress := func(uint64, uint64) { reader.readClock = log.Tip.Time.Add(time.Hour).Time }
	if result := require.Value(reader.Replay(t.Context(), ReplayOptions{OnProgress: onProgress})); result.IsStale {
		t.Errorf("result %+v", result)
	}
}

package audit

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestSearch(t *testing.T) {
	log := newTestLog(t).grow(1500)
	reader := newTestReader(t, log, Config{})
	since, until := chaintest.GenesisTime.Add(5*time.Second).Time(), chaintest.GenesisTime.Add(20*time.Second).Time()
	for _, test := range []struct {
		filter  logrecord.Filter
		isMatch func(index int, blockTime time.Time) bool
	}{
		{logrecord.Filter{Range: logrecord.Range{FromIndex: 333, ToIndex: 777}}, func(i int, _ time.Time) bool { return i >= 333 && i < 777 }},
		{logrecord.Filter{Range: logrecord.Range{Since: since, Until: until}}, func(_ int, at time.Time) bool { return !at.Before(since) && at.Before(until) }},
		{logrecord.Filter{Range: logrecord.Range{Since: until.Add(time.Hour)}}, func(int, time.Time) bool { return false }},
		{logrecord.Filter{Principal: "eng-3", Outcome: certificate.OutcomeDenied}, func(i int, _ time.Time) bool { return i%7 == 3 && i%5 == 0 }},
		{logrecord.Filter{Action: "floodgate.*", Resource: "floodgate/south/*"}, func(i int, _ time.Time) bool { return i%2 == 1 }},
		{logrecord.Filter{Resource: "floodgate/south"}, func(i int, _ time.Time) bool { return i%2 == 1 }},
		{logrecord.Filter{Resource: "floodgate/*"}, func(int, time.Time) bool { return true }},
		{logrecord.Filter{Resource: "floodgate/sou"}, func(int, time.Time) bool { return false }},
		{logrecord.Filter{BreakGlass: true}, func(int, time.Time) bool { return false }},
	} {
		var found, expected []int
		for index, entry := range log.Entries {
			if test.isMatch(index, require.Value(certificate.PeekEntry(entry)).Time.Time()) {
				expected = append(expected, index)
			}
		}
		_, err := reader.Search(t.Context(), test.filter, func(record logrecord.Record) bool {
			found = append(found, int(record.Index))
			return true
		})
		if err != nil || !slices.Equal(found, expected) {
			t.Errorf("filter %+v: error %v and indexes %v, expected %v", test.filter, err, found, expected)
		}
	}
	callCount := 0
	if _, err := reader.Search(t.Context(), logrecord.Filter{}, func(logrecord.Record) bool { callCount++; return false }); err != nil || callCount != 1 {
		t.Errorf("stopped search: %d calls, error %v", callCount, err)
	}
}

func readExportedIndexes(t *testing.T, format export.Format, data []byte) (indexes []int) {
	if format == export.FormatCSV {
		for _, row := range require.Value(csv.NewReader(bytes.NewReader(data)).ReadAll())[1:] {
			if justification := row[9]; justification != `'=HYPERLINK("x"), line two` {
				t.Fatalf("justification %q is not neutralized", justification)
			}
			indexes = append(indexes, require.Value(strconv.Atoi(row[0])))
		}
		return indexes
	}
	for line := range bytes.Lines(data) {
		var record struct{ Index int }
		indexes = append(indexes, require.Value(&record, json.Unmarshal(line, &record)).Index)
	}
	return indexes
}

func checkEachIndexOnce(t *testing.T, indexes []int, logSize int) {
	t.Helper()
	for expected, index := range indexes {
		if index != expected {
			t.Fatalf("record %d has index %d", expected, index)
		}
	}
	if len(indexes) != logSize {
		t.Fatalf("%d records, expected %d", len(indexes), logSize)
	}
}

func TestInterruptedExportLosesAndRepeatsNothing(t *testing.T) {
	for _, format := range []export.Format{export.FormatJSONLines, export.FormatCSV} {
		log, path := newTestLog(t).grow(3000), filepath.Join(t.TempDir(), "export")
		reader := newTestReader(t, log, Config{WorkerCount: 1})
		options := ExportOptions{Format: format, OutputPath: path, CursorPath: path + ".cursor"}
		for range 3 {
			// The process dies after a write and before the cursor that covers it.
			ctx, cancel := context.WithCancel(t.Context())
			var cursorAtCrash []byte
			chunkCount := 0
			options.OnProgress = func(uint64, uint64) {
				if chunkCount++; chunkCount == 2 {
					cursorAtCrash = require.Value(os.ReadFile(options.CursorPath))
					cancel()
				}
			}
			if _, err := reader.Export(ctx, options); !errors.Is(err, context.Canceled) {
				t.Fatalf("error %v, expected a cancellation", err)
			}
			cancel()
			tornOutput := append(require.Value(os.ReadFile(path)), "half a rec"...)
			if err := errors.Join(os.WriteFile(options.CursorPath, cursorAtCrash, 0o600), os.WriteFile(path, tornOutput, 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		options.OnProgress = nil
		for _, logSize := range []int{3000, 3000, 3100} {
			log.grow(logSize)
			if count := require.Value(reader.Export(t.Context(), options)).EntryCount; count != uint64(logSize) {
				t.Fatalf("exported %d entries, expected %d", count, logSize)
			}
			checkEachIndexOnce(t, readExportedIndexes(t, format, require.Value(os.ReadFile(path))), logSize)
		}

		if err := os.Truncate(path, 100); err != nil {
			t.Fatal(err)
		}
		for cursorPath, expected := range map[string]string{options.CursorPath: "has 100 bytes", path + ".other": "is not empty"} {
			options.CursorPath = cursorPath
			if _, err := reader.Export(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error %v, expected %q", err, expected)
			}
		}
	}
}

func TestExportFollowsUntilTheRangeEnds(t *testing.T) {
	log := newTestLog(t).grow(100)
	var output bytes.Buffer
	options := ExportOptions{Filter: logrecord.Filter{Range: logrecord.Range{ToIndex: 250}}, Format: export.FormatCSV, Output: &output, Follow: true}
	options.OnProgress = func(uint64, uint64) { log.grow(300) }
	require.Value(newTestReader(t, log, Config{}).Export(t.Context(), options))
	checkEachIndexOnce(t, readExportedIndexes(t, export.FormatCSV, output.Bytes()), 250)
}

func exportTiles(ctx context.Context, reader *Reader, path string, onProgress ProgressFunc) (*certificate.Checkpoint, error) {
	export, err := reader.OpenTileExport(path)
	if err != nil {
		return nil, err
	}
	defer export.Close()
	return export.Update(ctx, onProgress)
}

func TestExportTilesResumesAndMatchesTheMembers(t *testing.T) {
	log, directory := newTestLog(t).grow(3000), filepath.Join(t.TempDir(), "static", "log")
	reader := newTestReader(t, log, Config{WorkerCount: 1})
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := exportTiles(ctx, reader, directory, func(uint64, uint64) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected a cancellation", err)
	}
	for _, logSize := range []int{3000, 3000, 3072, 3500} {
		handler := log.grow(logSize).newHandler()
		require.Value(exportTiles(t.Context(), reader, directory, nil))
		paths := []string{"checkpoint"}
		for _, tile := range tlog.NewTiles(segment.TileHeight, 0, int64(logSize)) {
			if paths = append(paths, segment.FormatTilePath(tile)); tile.L == 0 {
				tile.L = segment.BundleLevel
				paths = append(paths, segment.FormatTilePath(tile))
			}
		}
		for _, path := range paths {
			if !bytes.Equal(require.Value(os.ReadFile(filepath.Join(directory, path))), serveRequest(handler, path, "").Body.Bytes()) {
				t.Errorf("size %d: %s differs from the member's", logSize, path)
			}
		}
	}
	forked := newTestLog(t).growAltered(4000, 10)
	if _, err := exportTiles(t.Context(), newTestReader(t, forked, Config{}), directory, nil); err == nil {
		t.Error("extended the directory with another history")
	}
}

func TestExportedTilesGetTheModeOfTheirDirectory(t *testing.T) {
	log, directory := newTestLog(t).grow(100), filepath.Join(t.TempDir(), "static")
	reader := newTestReader(t, log, Config{})
	checkMode := func(path string, expected os.FileMode) {
		t.Helper()
		if mode := require.Value(os.Stat(filepath.Join(directory, path))).Mode().Perm(); mode != expected {
			t.Errorf("%s has mode %v, expected %v", path, mode, expected)
		}
	}
	require.Value(exportTiles(t.Context(), reader, directory, nil))
	checkMode("checkpoint", 0o600)
	require.NoError(t, os.Chmod(directory, 0o750))
	log.grow(300)
	require.Value(exportTiles(t.Context(), reader, directory, nil))
	checkMode("checkpoint", 0o640)
	checkMode("tile/1", 0o750)
}

func encodeAllRecords(t *testing.T, format export.Format, records []logrecord.Record) []byte {
	t.Helper()
	text, rest, err := format.EncodeRecords(records, &logrecord.Filter{}, len(export.CSVColumns))
	if err != nil || len(rest) > 0 {
		t.Fatalf("%d records are left, with the error %v", len(rest), err)
	}
	return text
}

func TestExportEscapesControlCharacters(t *testing.T) {
	const text = "a\x1b[2J\r\u009b\u202e"
	request := &certificate.Request{Kind: certificate.RequestAction, Justification: text, Context: require.Value(certificate.NewContext(map[string]any{"note": text}))}
	records := []logrecord.Record{{Entry: &certificate.Entry{Kind: certificate.EntryRequest, Request: request}}}
	for _, format := range []export.Format{export.FormatJSONLines, export.FormatCSV} {
		line := strings.TrimSpace(string(encodeAllRecords(t, format, records)))
		if strings.ContainsAny(line, "\x1b\r\u009b\u202e") || strings.Count(line, `[2J\r\u009b\u202e`) != 2 {
			t.Errorf("the %s line is %q, expected the justification and the context with escapes", format, line)
		}
	}
}

func TestExportTilesOfAHaltedCouncilWarns(t *testing.T) {
	log := newTestLog(t).grow(300)
	lastNote := log.Cosign()
	log.grow(400).setNote(lastNote)
	var warning error
	checkpoint, err := exportTiles(t.Context(), newTestReader(t, log, Config{OnWarning: func(err error) { warning = err }}), t.TempDir(), nil)
	if err != nil || checkpoint.LogSize != 300 || warning == nil || !strings.Contains(warning.Error(), "300 to 399") {
		t.Errorf("checkpoint %+v, warning %v, error %v", checkpoint, warning, err)
	}
}

func TestStateFileFixtures(t *testing.T) {
	log := newTestLog(t).grow(100)
	reader, directory := newTestReader(t, log, Config{}), t.TempDir()
	require.Value(reader.Replay(t.Context(), ReplayOptions{CursorPath: filepath.Join(directory, "replay.json")}))
	require.Value(reader.Export(t.Context(), ExportOptions{
		Filter: logrecord.Filter{Range: logrecord.Range{ToIndex: 2}}, Format: export.FormatCSV,
		OutputPath: filepath.Join(directory, "export.csv"), CursorPath: filepath.Join(directory, "export.json"),
	}))
	require.Value(reader.Export(t.Context(), ExportOptions{Filter: logrecord.Filter{Range: logrecord.Range{ToIndex: 2}}, Format: export.FormatJSONLines, OutputPath: filepath.Join(directory, "export.jsonl")}))
	if _, _, err := reader.Monitor(t.Context(), filepath.Join(directory, "monitor.json")); err != nil {
		t.Fatal(err)
	}
	for _, file := range require.Value(os.ReadDir(directory)) {
		require.MatchFixture(t, filepath.Join("testdata", file.Name()), require.Value(os.ReadFile(filepath.Join(directory, file.Name()))))
	}
}

func FuzzParseStateFile(f *testing.F) {
	f.Add(require.Value(os.ReadFile("testdata/monitor.json")))
	file := stateFile[Observation]{councilID: newTestLog(f).Council.ID(), task: "monitor"}
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := file.parse(data)
		if err != nil {
			return
		}
		again, err := file.parse(file.encode(state))
		if err != nil || again.LogSize != state.LogSize || again.Root != state.Root || !again.Time.Equal(state.Time) {
			t.Fatalf("%+v does not survive a round trip: %+v, %v", state, again, err)
		}
	})
}

func TestCSVHasARowForEachResourceOfAFleet(t *testing.T) {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: reviewPolicy})
	log.requireDecision(certificate.OutcomeAccepted, "bob", require.Value(certificate.NewApprovalRequest(certificate.RequestRevoke, log.approveFleet())))
	var output bytes.Buffer
	require.Value(newTestReader(t, log.testLog, Config{}).Export(t.Context(), ExportOptions{Format: export.FormatCSV, Output: &output}))
	var matches []string
	for _, row := range require.Value(csv.NewReader(&output).ReadAll()) {
		getCell := func(name string) string { return row[slices.Index(export.CSVColumns, name)] }
		if getCell("resource") == "pump/2" || getCell("target_resource") == "pump/2" {
			matches = append(matches, getCell("request_kind")+" "+getCell("context"))
		}
	}
	if expected := []string{`action {"percent":20}`, "revoke {}"}; !slices.Equal(matches, expected) {
		t.Errorf("the rows of pump/2 are %q, expected %q", matches, expected)
	}
}

// Any principal can log such fleets, which are denied.
func TestCSVOfLargeFleetsIsBoundedAndResumes(t *testing.T) {
	const fleetCount, maxRowSize = 24, 600
	log, names := newDecidedLog(t), make([]string, certificate.MaxFleetSize)
	for i := range names {
		names[i] = fmt.Sprintf("pump/%s/%04d", strings.Repeat("a", 200), i)
	}
	directory := t.TempDir()
	options := ExportOptions{Format: export.FormatCSV, OutputPath: filepath.Join(directory, "log.csv"), CursorPath: filepath.Join(directory, "cursor")}
	for range 2 {
		for range fleetCount {
			log.decideRequests("ada", &certificate.Request{
				Kind: certificate.RequestAction, Action: "unknown", Resources: require.Value(certificate.NewResourceSet(names)),
				Context: require.Value(certificate.NewContext(map[string]any{"note": strings.Repeat("a", 4000)})),
			})
		}
		require.Value(newTestReader(t, log.testLog, Config{}).Export(t.Context(), options))
	}
	data := require.Value(os.ReadFile(options.OutputPath))
	if count := bytes.Count(data, []byte(","+names[7]+",")); count != 2*fleetCount || len(data) > 2*fleetCount*len(names)*maxRowSize {
		t.Errorf("a resource has %d rows in %d bytes, expected %d rows of at most %d bytes each", count, len(data), 2*fleetCount, maxRowSize)
	}
	if count := bytes.Count(data, bytes.Repeat([]byte("a"), 4000)); count != 2*fleetCount {
		t.Errorf("%d rows have the context, expected the first of each of %d fleets", count, 2*fleetCount)
	}

	record := searchRecords(t, newTestReader(t, log.testLog, Config{}), logrecord.Filter{Action: "unknown"})[0]
	if text, rest, err := export.FormatCSV.EncodeRecords(slices.Repeat([]logrecord.Record{record}, 100), &logrecord.Filter{}, len(export.CSVColumns)); err != nil || len(rest) == 0 || len(text) > 2*export.MaxEncodedSize {
		t.Errorf("one call encoded %d bytes and left %d records, with the error %v; expected about %d bytes", len(text), len(rest), err, export.MaxEncodedSize)
	}
}

package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func exportParquet(ctx context.Context, reader *Reader, directory string, filter logrecord.Filter, onProgress ProgressFunc) (*ExportResult, error) {
	export, err := reader.OpenParquetExport(directory, filter)
	if err != nil {
		return nil, err
	}
	defer export.Close()
	return export.Update(ctx, onProgress)
}

// readParquetRows also checks that each row is in the partition of its day.
func readParquetRows(t *testing.T, directory string) (rows []export.ParquetRow, indexes []int) {
	for _, path := range require.Value(filepath.Glob(filepath.Join(directory, "*", "*.parquet"))) {
		for _, row := range require.Value(parquet.ReadFile[export.ParquetRow](path)) {
			if day := "day=" + certificate.Timestamp(row.Time).Time().Format(time.DateOnly); day != filepath.Base(filepath.Dir(path)) {
				t.Fatalf("%s holds a row of %s", path, day)
			}
			rows, indexes = append(rows, row), append(indexes, int(row.Index))
		}
	}
	return rows, indexes
}

func TestParquetExportHoldsEachEntryOnce(t *testing.T) {
	var warnings warningRecorder
	log, directory := newTestLog(t).grow(700), t.TempDir()
	log.commit(log.Append(24 * time.Hour))
	reader := newTestReader(t, log.grow(1500), Config{WorkerCount: 1, OnWarning: warnings.record})
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := exportParquet(ctx, reader, directory, logrecord.Filter{}, func(uint64, uint64) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected a cancellation", err)
	}
	check := func(logSize int, expectedWarning string) {
		t.Helper()
		result := require.Value(exportParquet(t.Context(), reader, directory, logrecord.Filter{}, nil))
		_, indexes := readParquetRows(t, directory)
		checkEachIndexOnce(t, indexes, logSize)
		if text := warnings.takeText(); result.EntryCount != uint64(logSize) || !strings.Contains(text, expectedWarning) || expectedWarning == "" && text != "" {
			t.Errorf("result %+v and warnings %q, expected %d entries and %q", result, text, logSize, expectedWarning)
		}
	}
	for _, logSize := range []int{1500, 1500, 1510, 2100} {
		log.grow(logSize)
		check(logSize, "")
	}
	path := filepath.Join(directory, "day=2027-01-02", "part-000001.parquet")
	for _, damage := range fileDamage {
		require.NoError(t, damage(path, int(require.Value(os.Stat(path)).Size())))
		check(2100, "from index 512")
	}

	requireFailure := func(reader *Reader, filter logrecord.Filter, expected string) {
		t.Helper()
		if _, err := exportParquet(t.Context(), reader, directory, filter, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
	requireFailure(reader, logrecord.Filter{BreakGlass: true}, "it belongs to")
	requireFailure(newTestReader(t, newTestLog(t).grow(2500), Config{}), logrecord.Filter{}, ErrFork.Error())
	require.NoError(t, os.Link(path, path+".copy.parquet"))
	requireFailure(reader, logrecord.Filter{}, "copy.parquet is not listed")
	require.NoError(t, errors.Join(os.Remove(path+".copy.parquet"), os.Remove(filepath.Join(directory, parquetCursorName))))
	requireFailure(reader, logrecord.Filter{}, "is not listed")
}

func TestParquetColumns(t *testing.T) {
	reader, directory := newTestReader(t, newReviewedLog(t).testLog, Config{}), t.TempDir()
	require.Value(exportParquet(t.Context(), reader, directory, logrecord.Filter{Resource: "rtu/2"}, nil))
	rows, _ := readParquetRows(t, directory)
	if len(rows) != 3 {
		t.Fatalf("%d rows, expected a request, its review and its decision", len(rows))
	}
	request, review, decision := rows[0], rows[1], rows[2]
	if string(request.Context) != `{"percent":99}` || request.Outcome != "pending" || !slices.Equal(request.PolicyIDs, []string{"firmware"}) ||
		review.Verdict != "deny" || review.TargetID != request.ID || review.TargetResource != "rtu/2" || review.RelatedIndex != request.Index ||
		decision.Kind != "decision" || !slices.Equal(decision.Reviewers, []string{"bob"}) {
		t.Errorf("rows %+v", rows)
	}
	require.MatchFixture(t, "testdata/parquet.schema", []byte(parquet.SchemaOf(export.ParquetRow{}).String()+"\n"))
}

// A filter makes the export parse each action, which it otherwise avoids.
func TestParquetRowsDoNotDependOnTheFilter(t *testing.T) {
	for _, log := range []*testLog{newTestLog(t).grow(300), newReviewedLog(t).testLog} {
		var files [2][]parquet.Row
		for i, filter := range []logrecord.Filter{{Range: logrecord.Range{FromIndex: 10, ToIndex: 200}}, {Range: logrecord.Range{FromIndex: 10, ToIndex: 200}, Action: "*"}} {
			directory := t.TempDir()
			require.Value(exportParquet(t.Context(), newTestReader(t, log, Config{}), directory, filter, nil))
			data := require.Value(os.ReadFile(filepath.Join(directory, "day=2027-01-01", "part-000000.parquet")))
			files[i] = make([]parquet.Row, 190)
			if count, _ := parquet.NewReader(bytes.NewReader(data)).ReadRows(files[i]); count != 190 {
				t.Fatalf("%d rows, expected 190", count)
			}
		}
		if !slices.EqualFunc(files[0], files[1], parquet.Row.Equal) {
			t.Errorf("the rows start with %v without a filter, and %v with one", files[0][0], files[1][0])
		}
	}
}

func TestParquetHasARowForEachResourceOfAFleet(t *testing.T) {
	var warnings warningRecorder
	log, directory := newDecidedLog(t), t.TempDir()
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: reviewPolicy})
	fleet := log.approveFleet()
	for _, outcome := range []certificate.Outcome{certificate.OutcomeAccepted, certificate.OutcomeDenied} {
		log.requireDecision(outcome, "bob", require.Value(certificate.NewApprovalRequest(certificate.RequestRevoke, fleet)))
	}
	reader := newTestReader(t, log.testLog, Config{OnWarning: warnings.record})
	check := func(expectedWarning string) {
		t.Helper()
		result := require.Value(exportParquet(t.Context(), reader, directory, logrecord.Filter{}, nil))
		rows, indexes := readParquetRows(t, directory)
		var matches, listed []string
		for _, row := range rows {
			if string(row.Resource) == "pump/2" || row.TargetResource == "pump/2" {
				matches = append(matches, row.RequestKind+" "+row.Outcome)
			}
			if slices.Contains(row.Resources, "pump/2") {
				listed = append(listed, row.RequestKind+" "+row.Outcome)
			}
		}
		if expected := []string{"action approved", "revoke accepted", "revoke denied"}; !slices.Equal(matches, expected) || !slices.Equal(listed, expected) {
			t.Errorf("the columns give %q and the list gives %q, expected %q", matches, listed, expected)
		}
		checkEachIndexOnce(t, slices.Compact(indexes), int(result.EntryCount))
		if text := warnings.takeText(); !strings.Contains(text, expectedWarning) || expectedWarning == "" && text != "" {
			t.Errorf("warnings %q, expected %q", text, expectedWarning)
		}
	}
	check("")

	// The parts of the first Parquet release have no version, and its cursor no checksum.
	cursorPath := filepath.Join(directory, parquetCursorName)
	cursor := bytes.ReplaceAll(require.Value(os.ReadFile(cursorPath)), fmt.Appendf(nil, `"version": %d,`, export.ParquetVersion), nil)
	cursor = regexp.MustCompile(`"checksum": \d+,`).ReplaceAll(cursor, nil)
	require.NoError(t, os.WriteFile(cursorPath, cursor, 0o600))
	check("of an earlier release again")
	check("")
}

func TestParquetRepeatsNoLargeCellForAFleet(t *testing.T) {
	log, directory := newDecidedLog(t), t.TempDir()
	log.decideRequests("ada", &certificate.Request{
		Kind: certificate.RequestAction, Action: "pump.start", Resources: require.Value(certificate.NewResourceSet([]string{"pump/1", "pump/2", "pump/3"})),
		Context: require.Value(certificate.NewContext(map[string]any{"note": strings.Repeat("x", 2*export.MaxRepeatedCellSize)})),
	})
	require.Value(exportParquet(t.Context(), newTestReader(t, log.testLog, Config{}), directory, logrecord.Filter{Action: "pump.start"}, nil))
	rows, _ := readParquetRows(t, directory)
	require.Equal(t, "the number of rows", len(rows), 3)
	for i, row := range rows {
		require.Equal(t, "whether a row has the context", len(row.Context) > export.MaxRepeatedCellSize, i == 0)
	}
}

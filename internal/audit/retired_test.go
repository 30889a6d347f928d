package audit

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// serveForgedFrames returns a reader of log whose only source of frames serves those of forged.
func serveForgedFrames(t *testing.T, log, forged *testLog) *Reader {
	return newTestReader(t, log, Config{Member: new(certificate.MemberID)}, routeByPath("frames", forged.newHandler(), log.newHandler()))
}

func TestRetiredKeysProveNothingWhileTheTipIsTheirSeal(t *testing.T) {
	log := newTestLog(t).grow(1000).rotateKeys()
	_, err := serveForgedFrames(t, log, newTestLog(t).growAltered(1000, 40)).Search(t.Context(), logrecord.Filter{Range: logrecord.Range{ToIndex: 100}}, func(record logrecord.Record) bool {
		if !bytes.Equal(record.Encode(), log.Entries[record.Index]) {
			t.Errorf("the search gave a forged entry at index %d", record.Index)
		}
		return true
	})
	if _, isFault := errors.AsType[*Fault](err); !isFault {
		t.Errorf("error %v, expected a fault", err)
	}
}

func TestRetiredKeysCannotHideEntriesBehindForgedTimes(t *testing.T) {
	log := newTestLog(t).grow(1000).rotateKeys()
	forged := newTestLog(t)
	forged.commit(forged.Append(2 * time.Second))
	forged.growWith(1000, func(index int, _ certificate.Timestamp) []byte { return log.Entries[index] })
	selection := logrecord.Range{Until: chaintest.GenesisTime.Add(10 * time.Second).Time()}
	if _, err := serveForgedFrames(t, log, forged).Search(t.Context(), logrecord.Filter{Range: selection}, func(logrecord.Record) bool { return true }); !errors.Is(err, errRetiredForgery) {
		t.Errorf("error %v, expected errRetiredForgery", err)
	}
	if records := searchRecords(t, newTestReader(t, log, Config{}), logrecord.Filter{Range: selection}); len(records) != 442 {
		t.Errorf("honest members give %d records, expected 442", len(records))
	}
}

// forgeTimes returns the first logSize entries of log in blocks that are an hour later.
func forgeTimes(t *testing.T, log *testLog, logSize int) *testLog {
	forged := newTestLog(t)
	forged.commit(forged.Append(time.Hour))
	return forged.growWith(logSize, func(index int, _ certificate.Timestamp) []byte { return log.Entries[index] })
}

func TestRetiredKeysCannotEndAReportEarly(t *testing.T) {
	log := newTestLog(t).grow(1000).rotateKeys()
	filter := logrecord.Filter{Range: logrecord.Range{Until: chaintest.GenesisTime.Add(20 * time.Second).Time()}}
	if _, err := serveForgedFrames(t, log, forgeTimes(t, log, 1000)).Report(t.Context(), filter, func(*ReportRow) bool { return true }); !errors.Is(err, errRetiredForgery) {
		t.Errorf("error %v, expected errRetiredForgery", err)
	}
}

func TestEntriesBetweenBoundsOfOneHeightAreNotSkipped(t *testing.T) {
	log := newTestLog(t).grow(1000).rotateKeys()
	reader, start, end := newTestReader(t, log, Config{}), position{Height: 50, LogSize: 100}, position{Height: 50, LogSize: 400}
	_, _, executeErr := reader.executeBlocks(t.Context(), &log.Tip, start, end, false, nil)
	for _, err := range []error{reader.scanBlocks(t.Context(), &log.Tip, start, end, discardBlocks, nil), executeErr} {
		if !errors.Is(err, errRetiredForgery) {
			t.Errorf("error %v, expected errRetiredForgery", err)
		}
	}
}

func TestCursorWithAForgedHeaderResumesFromHonestMembers(t *testing.T) {
	log, directory := newTestLog(t).grow(1000).rotateKeys(), t.TempDir()
	runBoth := func(reader *Reader, name string) (*ReplayResult, string, error) {
		path := filepath.Join(directory, name)
		result, replayErr := reader.Replay(t.Context(), ReplayOptions{CursorPath: path + ".replay"})
		_, exportErr := reader.Export(t.Context(), ExportOptions{Format: export.FormatCSV, OutputPath: path, CursorPath: path + ".cursor"})
		return result, string(require.Value(os.ReadFile(path))), errors.Join(replayErr, exportErr)
	}
	if _, output, err := runBoth(serveForgedFrames(t, log, forgeTimes(t, log, 1000)), "resumed"); err == nil || strings.Count(output, "\n") < 200 {
		t.Fatalf("the forged frames gave %v, expected an error after a chunk", err)
	}
	honest := newTestReader(t, log, Config{})
	result, resumed, err := runBoth(honest, "resumed")
	require.NoError(t, err)
	if _, single, err := runBoth(honest, "single"); err != nil || resumed != single || result.EntryCount != 1000 {
		t.Errorf("the resumed export has %d bytes of %d, and the replay %d entries of 1000: %v", len(resumed), len(single), result.EntryCount, err)
	}
}

func TestRotationDuringAScanAccusesNoMember(t *testing.T) {
	log := newTestLog(t).grow(970)
	tip := log.Tip
	reader := newTestReader(t, log.grow(975).grow(1200).rotateKeys(), Config{OnWarning: func(err error) { t.Error(err) }})
	if _, err := reader.readChunk(t.Context(), &tip, tip.Height, tip.Height+1, discardBlocks); err != nil {
		t.Error(err)
	}
}

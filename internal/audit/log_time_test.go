package audit

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// setClockBehind makes the tip of log an hour ahead of the reader's clock, which advances by the result.
func setClockBehind(reader *Reader, log *testLog) (elapsed *atomic.Int64) {
	startedAt, elapsed := log.Tip.Time.Time().Add(-time.Hour), new(atomic.Int64)
	reader.maxLogLead, reader.readClock = defaultMaxLogLead, func() time.Time { return startedAt.Add(time.Duration(elapsed.Load())) }
	return elapsed
}

func checkStaleness(t *testing.T, reader *Reader, expected bool) {
	t.Helper()
	require.Equal(t, "IsStale", require.Value(reader.Search(t.Context(), logrecord.Filter{}, func(logrecord.Record) bool { return true })).IsStale, expected)
}

func TestHaltedLogThatIsAheadIsStale(t *testing.T) {
	var warnings warningRecorder
	log := newTestLog(t).grow(100)
	reader := newTestReader(t, log, Config{OnWarning: warnings.record})
	reader.progressTimeout = retryDelay
	setClockBehind(reader, log)
	if checkStaleness(t, reader, true); !strings.Contains(warnings.takeText(), "no later block") {
		t.Error("no warning says that the log does not grow")
	}
}

// newGrowingLogReader returns a reader of log, which has 100 entries and gains a block while the reader measures its lead.
func newGrowingLogReader(t *testing.T, log *testLog) *Reader {
	laterLog := newTestLog(t).grow(100).grow(101)
	laterLog.logTime, laterLog.isRestarted = log.logTime, log.isRestarted
	var tipCount atomic.Int64
	tips := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if tipCount.Add(1) <= 2 { // for the search, and for the start of the measurement
			log.newHandler().ServeHTTP(w, r)
		} else {
			laterLog.newHandler().ServeHTTP(w, r)
		}
	})
	return newTestReader(t, laterLog, Config{Member: new(laterLog.Council.Membership().Members()[0].ID)}, routeByPath("tip", tips, laterLog.newHandler()))
}

func TestBlocksAgeByTheMeasuredLead(t *testing.T) {
	log := newTestLog(t).grow(100)
	reader := newGrowingLogReader(t, log)
	elapsed := setClockBehind(reader, log)
	checkStaleness(t, reader, false)
	reader.progressTimeout = 0
	// After an hour the clock has reached the last block, and alone would take it for a new one.
	for _, haltDuration := range []time.Duration{2 * maxTipAge, time.Hour} {
		elapsed.Store(int64(haltDuration))
		checkStaleness(t, reader, true)
	}
}

// newAheadMirror returns a mirror that was updated when the last block of the returned log was new, and an hour ahead of the clock.
func newAheadMirror(t *testing.T) (string, *testLog) {
	log, directory := newTestLog(t).grow(100).grow(101), t.TempDir()
	reader := newTestReader(t, log, Config{})
	setClockBehind(reader, log)
	reader.lead = logLead{duration: time.Hour, measuredAt: reader.readClock()}
	require.Value(updateMirror(t.Context(), reader, directory, nil))
	return directory, log
}

func TestMirrorThatIsAheadAgesFromItsLastNewBlock(t *testing.T) {
	original, log := newAheadMirror(t)
	// The copy is made when the clock has reached the last block, so its files and that block both look new.
	copied, sourceReader := t.TempDir(), require.Value(newSourceReader(t, original, log.Council, nil))
	setClockBehind(sourceReader, log).Store(int64(time.Hour))
	require.Value(updateMirror(t.Context(), sourceReader, copied, nil))
	for _, directory := range []string{original, copied} {
		reader := require.Value(newSourceReader(t, directory, log.Council, nil))
		elapsed := setClockBehind(reader, log)
		for age, isStale := range map[time.Duration]bool{0: false, 2 * maxTipAge: true, time.Hour: true} {
			elapsed.Store(int64(age))
			checkStaleness(t, reader, isStale)
		}
	}
}

func TestMirrorOfVersion1HasAnUnknownAge(t *testing.T) {
	directory, log := newAheadMirror(t)
	stored := require.Value(mirror.LoadManifest(directory, log.Council))
	stored.TailCommittedAt = time.Time{}
	require.NoError(t, os.WriteFile(filepath.Join(directory, mirror.ManifestName), stored.Encode(1), 0o600))
	modifiedAt := log.Tip.Time.Time().Add(-time.Hour)
	require.NoError(t, os.Chtimes(directory, modifiedAt, modifiedAt))
	reader := require.Value(newSourceReader(t, directory, log.Council, nil))
	var warnings warningRecorder
	reader.config.OnWarning, reader.staleWarning.Every = warnings.record, 1
	elapsed := setClockBehind(reader, log)
	// The age of the files counts until the clock reaches the last block, after an hour, and then the age of that block.
	for fileAge, expected := range map[time.Duration]string{
		0: "the source may be stale", 2 * maxTipAge: "the source is stale",
		time.Hour: "the source may be stale", time.Hour + 2*maxTipAge: "the source is stale",
	} {
		elapsed.Store(int64(fileAge))
		checkStaleness(t, reader, true)
		if text := warnings.takeText(); !strings.Contains(text, expected) {
			t.Errorf("files of age %s give the warnings %q, expected %q", fileAge, text, expected)
		}
	}
}

func TestManifestCannotMakeAnOldMirrorCurrent(t *testing.T) {
	directory, log := newAheadMirror(t)
	reader := require.Value(newSourceReader(t, directory, log.Council, nil))
	setClockBehind(reader, log).Store(int64(2 * time.Hour))
	reader.config.Source.current.Load().manifest.TailCommittedAt = reader.readClock()
	checkStaleness(t, reader, true)
}

func TestHaltBeforeARestartOfAllMembersHasAnUnknownAge(t *testing.T) {
	log := newTestLog(t).grow(100)
	log.isRestarted = true
	halted := newTestReader(t, log, Config{})
	halted.progressTimeout = 0
	for reader, isStale := range map[*Reader]bool{halted: true, newGrowingLogReader(t, log): false} {
		setClockBehind(reader, log).Store(int64(time.Hour + time.Second))
		checkStaleness(t, reader, isStale)
	}
}

func TestFastClockMakesNoCurrentLogStale(t *testing.T) {
	log := newTestLog(t).grow(100)
	for latestAge, isStale := range map[time.Duration]bool{0: false, 2 * maxTipAge: true} {
		latest := certificate.CertifiedHeader{Header: certificate.Header{Time: log.Tip.Time.Add(latestAge)}}
		reader := newTestReader(t, log, Config{FetchLatestHeader: func(context.Context) (*certificate.CertifiedHeader, error) { return &latest, nil }})
		setClockBehind(reader, log).Store(int64(2 * time.Hour))
		checkStaleness(t, reader, isStale)
	}
}

func TestNewReaderDetectsAHaltOnceItsClockHasReachedTheLastBlock(t *testing.T) {
	const year = 365 * 24 * time.Hour
	log := newTestLog(t).grow(100)
	tipTime := log.Tip.Time.Time()
	for logTime, isStale := range map[time.Time]bool{
		tipTime.Add(maxTipAge / 2):              false,
		tipTime.Add(time.Hour):                  true,
		tipTime.Add(200 * year).Add(200 * year): true, // beyond the range of time.Duration
	} {
		t.Run(logTime.String(), func(t *testing.T) {
			log.logTime = logTime
			reader := newTestReader(t, log, Config{})
			reader.progressTimeout = 0
			setClockBehind(reader, log).Store(int64(time.Hour + time.Second))
			checkStaleness(t, reader, isStale)
		})
	}
}

func TestReportedTimeIsIgnoredWhileTheLogGrows(t *testing.T) {
	log := newTestLog(t).grow(100)
	log.logTime = log.Tip.Time.Time().Add(time.Hour)
	reader := newGrowingLogReader(t, log)
	setClockBehind(reader, log).Store(int64(time.Hour))
	checkStaleness(t, reader, false)
}

func TestUpdateWithoutNewBlocksLeavesAMirrorStaleInALogThatIsAhead(t *testing.T) {
	directory, log := newAheadMirror(t)
	updater := newTestReader(t, log, Config{})
	setClockBehind(updater, log).Store(int64(time.Hour))
	require.Value(updateMirror(t.Context(), updater, directory, nil))
	reader, tipTime := require.Value(newSourceReader(t, directory, log.Council, nil)), log.Tip.Time.Time()
	reader.maxLogLead = defaultMaxLogLead
	require.Equal(t, "age", require.Value(reader.MeasureAge(t.Context(), tipTime, tipTime, maxTipAge)), time.Hour)
}

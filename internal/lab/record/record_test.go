package record_test

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func newRecord(number byte, scheduledMilliseconds, completedMilliseconds int, outcome record.Outcome) *record.Record {
	result := &record.Record{
		Principal: "eng-0000", ID: certificate.MakeRequestID(time.Unix(1, 0), [10]byte{9: number}), Outcome: outcome,
		Scheduled: certificate.Timestamp(scheduledMilliseconds * 1000), Completed: certificate.Timestamp(completedMilliseconds * 1000),
	}
	if outcome == record.Approved {
		result.Decision = &record.Decision{Index: uint64(number), Policies: []string{"p"}}
	}
	return result
}

func TestAFailureIsAnInfiniteWait(t *testing.T) {
	records := []*record.Record{newRecord(0, 0, 1, record.Refused), newRecord(200, 0, 1, record.Conflict)}
	for i := 1; i < 100; i++ {
		records = append(records, newRecord(byte(i), 0, i, record.Approved))
	}
	expected := record.Statistics{
		OfferedCount: 101, CertifiedCount: 99, FailedCount: 1, ConflictCount: 1, CertifiedPerSecond: 49.5,
		P50: 50, P99: 99, P999: record.InfiniteMilliseconds, Max: record.InfiniteMilliseconds,
	}
	if actual := record.Summarize(records, 2*time.Second); actual != expected {
		t.Errorf("statistics are %+v, expected %+v", actual, expected)
	}
	if rate := record.Summarize(records, time.Millisecond).CertifiedPerSecond; rate != 1000 {
		t.Errorf("the rate with a backlog is %v, expected 1000", rate)
	}
}

func TestDeduplicateKeepsTheFirstCertificate(t *testing.T) {
	records := []*record.Record{
		newRecord(1, 0, 5, record.Conflict), newRecord(1, 0, 30, record.Approved), newRecord(1, 1, 20, record.Approved),
		newRecord(2, 0, 5, record.Conflict), newRecord(2, 0, 9, record.Unknown),
	}
	if actual := record.Deduplicate(records); !reflect.DeepEqual(actual, []*record.Record{records[2], records[4]}) {
		t.Errorf("kept %v, expected records 2 and 4", actual)
	}
}

func TestLongestGapIgnoresIdleTimeAndFailures(t *testing.T) {
	records := []*record.Record{
		newRecord(1, 0, 10, record.Approved),
		newRecord(2, 1000, 1200, record.Unknown), newRecord(3, 1100, 1300, record.Approved), newRecord(4, 1100, 1450, record.Approved),
	}
	if gap := record.FindLongestGap(records); gap != 300*time.Millisecond {
		t.Errorf("the longest gap is %v, expected 300ms", gap)
	}
}

func TestHistoryRoundTrip(t *testing.T) {
	records := []*record.Record{newRecord(1, 0, 10, record.Approved), newRecord(2, 0, 10, record.Unknown)}
	for _, name := range []string{"history.jsonl", "history.jsonl.gz"} {
		path := filepath.Join(t.TempDir(), name)
		if err := record.Write(path, records); err != nil {
			t.Fatal(err)
		}
		if actual, err := record.Read(path); err != nil || !reflect.DeepEqual(actual, records) {
			t.Errorf("%s: read %v, %v; expected %v", name, actual, err, records)
		}
	}
}

func FuzzRead(f *testing.F) {
	path := filepath.Join(f.TempDir(), "history.jsonl")
	require.NoError(f, record.Write(path, []*record.Record{newRecord(1, 0, 10, record.Approved), newRecord(2, 0, 10, record.Unknown)}))
	f.Add(require.Value(os.ReadFile(path)))
	f.Add([]byte(`null {"outcome": "approved", "context": {"a": [1]}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		records, err := record.Read(path)
		if err != nil {
			return
		}
		record.Summarize(record.Deduplicate(records), time.Second)
		record.FindLongestGap(records)
		require.NoError(t, record.Write(path, records))
		if again, err := record.Read(path); err != nil || !reflect.DeepEqual(again, records) {
			t.Errorf("the rewritten history reads as %v, %v; expected %v", again, err, records)
		}
	})
}

package audit

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

// serveForgedFrames returns a reader of log whose only source of frames serves those of forged.
func serveForgedFrames(t *testing.T, log, forged *testLog) *Reader {
	return newTestReader(t, log, Config{Member: new(certificate.MemberID)}, routeByPath("frames", forged.newHandler(), log.newHandler()))
}

func TestRetiredKeysProveNothingWhileTheTipIsTheirSeal(t *testing.T) {
	log := newTestLog(t).grow(1000).rotateKeys()
	_, err := serveForgedFrames(t, log, newTestLog(t).growAltered(1000, 40)).Search(t.Context(), Filter{Range: Range{ToIndex: 100}}, func(record Record) bool {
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
	selection := Range{Until: chaintest.GenesisTime.Add(10 * time.Second).Time()}
	if _, err := serveForgedFrames(t, log, forged).Search(t.Context(), Filter{Range: selection}, func(Record) bool { return true }); !errors.Is(err, errRetiredForgery) {
		t.Errorf("error %v, expected errRetiredForgery", err)
	}
	if records := searchRecords(t, newTestReader(t, log, Config{}), Filter{Range: selection}); len(records) != 442 {
		t.Errorf("honest members give %d records, expected 442", len(records))
	}
}

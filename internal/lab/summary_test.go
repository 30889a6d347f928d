package lab

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

func TestRecoveryEndsWithLastSlowInterval(t *testing.T) {
	const duration, normalLatency = 10 * time.Second, 50 * time.Millisecond
	origin := certificate.TimestampOf(time.Unix(1e9, 0))
	for slowOffset, expected := range map[time.Duration]float64{
		3 * time.Second: 0, 4 * time.Second: 500, 6200 * time.Millisecond: 2500, 9900 * time.Millisecond: record.InfiniteMilliseconds,
	} {
		var records []*record.Record
		for offset := time.Duration(0); offset < duration; offset += 100 * time.Millisecond {
			latency := normalLatency
			if offset == slowOffset {
				latency *= 3
			}
			records = append(records, &record.Record{Scheduled: origin.Add(offset), Completed: origin.Add(offset + latency), Decision: new(record.Decision)})
		}
		if recovery := *summarizeFault(records, origin, duration, faults.Fault{StartSeconds: 2, EndSeconds: 4}).Recovery; recovery != expected {
			t.Errorf("with a slow request at %s, recovery_ms is %v, expected %v", slowOffset, recovery, expected)
		}
	}
}

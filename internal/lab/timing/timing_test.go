package timing

import (
	"compress/gzip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/tracing"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	testStart   = certificate.Timestamp(1_800_000_000_000_000)
	millisecond = 1000
)

// writeTestTrace writes the trace of one of four members, whose links take 5 ms and whose clock is 20 ms ahead of that of the previous ID.
// Member 0 cuts a block at 100 ms and another at 200 ms. Member 1 admits a request at 190 ms. Member N takes 2N ms to build a block.
func writeTestTrace(t *testing.T, id int64) (path string) {
	var events []tracing.Event
	clockOffset := 20 * millisecond * id
	addEvent := func(kind tracing.Kind, milliseconds, key, value int64) {
		events = append(events, tracing.Event{Kind: kind, Time: testStart + certificate.Timestamp(milliseconds*millisecond+clockOffset), Key: key, Value: value})
	}
	for peer := range int64(4) {
		processStart := int64(testStart) - peer*time.Minute.Microseconds() + clockOffset
		if peer == id {
			addEvent(tracing.OwnClock, 0, id, processStart)
		} else {
			addEvent(tracing.PeerClock, 0, peer, processStart+9*millisecond)
			addEvent(tracing.PeerClock, 50, peer, processStart+5*millisecond)
		}
	}
	if id == 1 {
		addEvent(tracing.Submission, 190, 0, 0)
	}
	for height := int64(1); height <= 2; height++ {
		cutAt := 100 * height
		if id == 0 {
			addEvent(tracing.CutSent, cutAt, height, 0)
		} else {
			addEvent(tracing.CutReceived, cutAt+6, height, 0)
		}
		addEvent(tracing.PrepareVote, cutAt+7+2*id, height, millisecond)
		addEvent(tracing.CommitVote, cutAt+20+id, height, 3*millisecond)
		addEvent(tracing.Commit, cutAt+30, height, 10*height)
	}
	path = filepath.Join(t.TempDir(), tracing.FileName)
	file := require.Value(os.Create(path))
	defer file.Close()
	for part := range slices.Chunk(events, 10) {
		require.NoError(t, tracing.WriteEvents(file, gzip.NewWriter(file), part))
		// A power loss has cut off the next stream, and left zeros.
		require.Value(file.Write([]byte{0x1f, 0x8b, 8, 0, 0, 0}))
	}
	return path
}

func TestPhasesAndLimitOfARequestDoNotDependOnTheClocks(t *testing.T) {
	var run Run
	for id := range int64(4) {
		require.NoError(t, run.AddTrace(certificate.Member{ID: certificate.MemberID(id), Site: "central"}, writeTestTrace(t, id)))
	}
	const clientClock = testStart - 70*millisecond
	history := []*record.Record{{
		Site: "central", Scheduled: clientClock + 186*millisecond, DispatchMicroseconds: millisecond, Completed: clientClock + 233*millisecond,
		Decision: &record.Decision{Index: 10, Member: 1},
	}}
	members := alignClocks(run.traces, testStart, testStart.Add(time.Second))
	requests := traceRequests([][]*record.Record{history}, members, listBlocks(members, members, 3))
	require.Equal(t, "the request count", len(requests), 1)
	convertToMicroseconds := func(durations phaseDurations) phaseDurations {
		for index := range durations {
			durations[index] *= millisecond
		}
		return durations
	}
	require.Equal(t, "the phases", requests[0].actual, convertToMicroseconds(phaseDurations{1, 3, 10, 6, 4, 1, 8, 3, 8, 3}))
	// The best origin is the leader.
	require.Equal(t, "the limit", requests[0].limit, convertToMicroseconds(phaseDurations{0, 5, 0, 5, 0, 1, 5, 1, 5, 5}))
}

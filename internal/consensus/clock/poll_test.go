package clock_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	faultLimit = 2
	quorumSize = 5
)

var startTime = certificate.TimestampOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))

// makeReading returns the reading at elapsed after startTime, of a wall clock with the error wallOffset.
func makeReading(elapsed, wallOffset time.Duration) clock.Reading {
	return clock.Reading{Monotonic: time.Second + elapsed, Wall: startTime.Add(elapsed + wallOffset)}
}

// pollPeers runs a round without delay. Each peer's times are startTime plus its element of offsets.
func pollPeers(councilClock *clock.Clock, now clock.Reading, tipTime certificate.Timestamp, offsets []time.Duration) {
	var poll clock.Poll
	poll.StartRound(councilClock, now, tipTime)
	for index, offset := range offsets {
		peerTime := startTime.Add(offset)
		poll.AddSample(now, clock.Sample{Peer: certificate.MemberID(index), RequestedAt: now.Monotonic, ReceivedAt: now.Monotonic, Steady: peerTime, Council: peerTime})
		poll.ConfirmStep(councilClock, now, tipTime, faultLimit)
		poll.AlignLead(councilClock, now, tipTime, faultLimit, quorumSize)
	}
}

func TestPeersConfirmAStepOnlyUpToAnHonestClock(t *testing.T) {
	const hour = time.Hour
	for name, test := range map[string]struct {
		step, expected time.Duration
		peerOffsets    []time.Duration
	}{
		"f peers agree":             {hour, 0, []time.Duration{hour, hour, 0, 0, 0, 0}},
		"f + 1 peers agree":         {hour, hour, []time.Duration{hour, hour, hour}},
		"f + 1 peers agree, back":   {-hour, -hour, []time.Duration{-hour, -hour, -hour}},
		"peers are beyond the step": {hour / 2, 0, []time.Duration{hour, hour, hour, hour}},
		"a small step":              {time.Second, time.Second / 4, []time.Duration{time.Second, time.Second, time.Second / 4, 0, 0, 0}},
	} {
		councilClock, now := clock.New(makeReading(0, 0)), makeReading(0, test.step)
		pollPeers(&councilClock, now, startTime.Add(-2*hour), test.peerOffsets)
		require.Equal(t, name, councilClock.CouncilTime(now).Sub(startTime), test.expected)
	}
}

func TestLeadIgnoresFalseAndWrongPeerTimes(t *testing.T) {
	const hour, later = time.Hour, 2 * time.Hour
	for name, test := range map[string]struct {
		expected    time.Duration
		peerOffsets []time.Duration
	}{
		"f peers are later":           {hour, []time.Duration{later, later, hour, hour}},
		"f peers are earlier":         {hour, []time.Duration{hour - time.Second, hour - time.Second, hour, hour}},
		"f + 1 peers have bad clocks": {hour, []time.Duration{later, later, later, hour, hour, hour}},
		"a quorum is later":           {later, []time.Duration{later, later, later, later}},
	} {
		now, tipTime := makeReading(0, 0), startTime.Add(hour)
		councilClock := clock.New(now)
		pollPeers(&councilClock, now, tipTime, []time.Duration{hour, hour, hour, hour})
		pollPeers(&councilClock, now, tipTime, test.peerOffsets)
		require.Equal(t, name, councilClock.FollowLog(now, tipTime).Sub(startTime), test.expected)
	}
}

func TestPollTakesOneTimelySampleOfEachPeer(t *testing.T) {
	var poll clock.Poll
	councilClock, now := clock.New(makeReading(0, 0)), makeReading(0, time.Hour)
	require.Equal(t, "a round without a step", poll.StartRound(&councilClock, makeReading(0, 0), startTime), false)
	require.Equal(t, "a round after a step", poll.StartRound(&councilClock, now, startTime), true)
	require.Equal(t, "a sample of another round", poll.AddSample(now, clock.Sample{RequestedAt: now.Monotonic - 1}), false)
	require.Equal(t, "a first sample", poll.AddSample(now, clock.Sample{RequestedAt: now.Monotonic}), true)
	require.Equal(t, "a second sample", poll.AddSample(now, clock.Sample{RequestedAt: now.Monotonic}), false)
	require.Equal(t, "a late sample", poll.AddSample(makeReading(time.Second, time.Hour), clock.Sample{Peer: 1, RequestedAt: now.Monotonic}), false)
}

package timing

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/tracing"
)

const (
	// The clocks are compared in the period itself, extended by narrowMargin, because they drift.
	narrowMargin = 3 * time.Second
	// wideMargin applies to a link that has failed, or whose least delay has risen by maxQueueing: peers read a flooding member seconds late.
	wideMargin  = time.Minute
	maxQueueing = 5 * time.Millisecond
)

// memberTrace is the trace of one member. Once alignClocks has returned it, its times are those of the reference member's clock.
type memberTrace struct {
	certificate.Member
	events map[tracing.Kind][]tracing.Event
	// delays holds the least one-way delay to each member, in microseconds: half of the least round trip.
	delays map[certificate.MemberID]int64
}

// selectEvents returns the events of one kind from start until before end.
func (m *memberTrace) selectEvents(kind tracing.Kind, start, end certificate.Timestamp) []tracing.Event {
	findIndex := func(limit certificate.Timestamp) int {
		index, _ := slices.BinarySearchFunc(m.events[kind], limit, func(event tracing.Event, limit certificate.Timestamp) int {
			return cmp.Compare(event.Time, limit)
		})
		return index
	}
	return m.events[kind][findIndex(start):findIndex(max(start, end))]
}

// measureTransit returns the least difference between the receiver's wall clock at the arrival of a heartbeat and the sender's at its departure.
func measureTransit(sender, receiver *memberTrace, start, end certificate.Timestamp) (microseconds int64, found bool) {
	own := sender.selectEvents(tracing.OwnClock, start, end)
	if len(own) == 0 {
		return 0, false
	}
	// The monotonic clock starts with the process, so only the heartbeats of the sender's last process count.
	processStart := own[len(own)-1].Value
	for _, event := range own {
		if event.Value > processStart-time.Second.Microseconds() {
			processStart = min(processStart, event.Value)
		}
	}
	microseconds = math.MaxInt64
	for _, event := range receiver.selectEvents(tracing.PeerClock, start, end) {
		if event.Key == int64(sender.ID) && event.Value > processStart-time.Second.Microseconds() {
			microseconds = min(microseconds, event.Value-processStart)
		}
	}
	return microseconds, microseconds != math.MaxInt64
}

// link holds the least one-way delay between two members, and how far the second one's clock is ahead, in microseconds.
type link struct{ delay, clockOffset int64 }

// measureLink assumes that the least delay is the same in both directions.
func measureLink(first, second *memberTrace, start, end certificate.Timestamp) (_ link, exists bool) {
	outbound, hasOutbound := measureTransit(first, second, start, end)
	inbound, hasInbound := measureTransit(second, first, start, end)
	if !hasOutbound || !hasInbound {
		return link{}, false
	}
	return link{delay: (outbound + inbound) / 2, clockOffset: (outbound - inbound) / 2}, true
}

// alignClocks returns copies of the traces on the clock of the member with the most peers.
// It leaves out the members that exchanged no heartbeats with that one.
func alignClocks(traces []*memberTrace, start, end certificate.Timestamp) (aligned []*memberTrace) {
	// offsets[a][b] is how far the clock of b is ahead of that of a.
	offsets := map[certificate.MemberID]map[certificate.MemberID]int64{}
	var reference *memberTrace
	for _, first := range traces {
		first.delays, offsets[first.ID] = map[certificate.MemberID]int64{first.ID: 0}, map[certificate.MemberID]int64{first.ID: 0}
		for _, second := range traces {
			wide, exists := measureLink(first, second, start.Add(-wideMargin), end.Add(wideMargin))
			if !exists {
				continue
			}
			chosen, exists := measureLink(first, second, start.Add(-narrowMargin), end.Add(narrowMargin))
			if !exists || chosen.delay > wide.delay+maxQueueing.Microseconds() {
				chosen = wide
			}
			first.delays[second.ID], offsets[first.ID][second.ID] = chosen.delay, chosen.clockOffset
		}
		if reference == nil || len(first.delays) > len(reference.delays) {
			reference = first
		}
	}
	for _, trace := range traces {
		offset, exists := offsets[reference.ID][trace.ID]
		if !exists {
			continue
		}
		shifted := &memberTrace{Member: trace.Member, events: map[tracing.Kind][]tracing.Event{}, delays: trace.delays}
		for kind := range trace.events {
			events := slices.Clone(trace.selectEvents(kind, start.Add(-time.Second), end.Add(maxWait)))
			for index := range events {
				events[index].Time -= certificate.Timestamp(offset)
			}
			shifted.events[kind] = events
		}
		aligned = append(aligned, shifted)
	}
	return aligned
}

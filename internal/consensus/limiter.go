package consensus

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/routing"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// What the reader of a peer's connection does besides following its Limiter.
const (
	// A peer has one frame above LargeFrameSize in the event queue at a time,
	// which bounds the memory that the queue holds.
	LargeFrameSize = 32 << 10
	// MalformedFrameDelay is the pause in reading after a frame that does not decode.
	MalformedFrameDelay = 100 * time.Millisecond
	// PenaltyDelay is the pause in reading from a peer that the replica ignores.
	PenaltyDelay = time.Second
)

const (
	// For each forged request, reading pauses for many times what the work cost.
	forgedRequestDelay = 5 * time.Millisecond

	// Between two members of which neither leads, honest traffic is a few hundred
	// small frames a second. Reading slows to followerByteRate, with frameCost added
	// to each frame, once the sender is followerBurst ahead of that.
	followerByteRate = 2 << 20
	followerBurst    = 2 * time.Second
	frameCost        = 2 << 10
	// A sender that is floodThreshold ahead stops being a relay, before a pause can delay its QCs.
	floodThreshold = followerBurst / 4
	// Blocks, proposals and forwards that this member needs cost this many times less.
	bulkDiscount = 16
	// A relay sends two QCs a block, and blocks can be 4 ms apart.
	qcDiscount = 4
)

// ReaderState is the part of a replica's state that the readers of its peers' connections need.
type ReaderState struct {
	Leader      certificate.MemberID
	Route       routing.Route
	IsQueueOpen bool
}

// Limiter decides how fast one peer's connection is read, so that a flood waits in its
// sender's socket. It belongs to that connection's reader, and its zero value is ready to use.
type Limiter struct {
	// busyUntil is when the peer's frames so far would have arrived at followerByteRate.
	busyUntil time.Duration
	// nextReportAt is when a flood may next be reported.
	nextReportAt time.Duration
}

// Screen runs before the replica receives message. It verifies the requests for a leader's
// queue and removes the forged ones. Timed requests are mostly duplicates, which the replica
// drops unverified. The reader waits for pause, and then passes on message if isAccepted.
func (*Limiter) Screen(reader ReaderState, machine *state.Machine, message wire.Message) (isAccepted bool, pause time.Duration) {
	forward, isForward := message.(*wire.Forward)
	if !isForward || forward.Mode != wire.ForwardToLeader && forward.Mode != wire.ForwardViaPeer {
		return true, 0
	}
	if forward.Mode == wire.ForwardToLeader && !reader.IsQueueOpen {
		return false, 0
	}
	inputs := forward.Inputs
	forward.Inputs = inputs[:0]
	for i, err := range machine.Authenticate(inputs) {
		if err == nil {
			forward.Inputs = append(forward.Inputs, inputs[i])
		}
	}
	return true, time.Duration(len(inputs)-len(forward.Inputs)) * forgedRequestDelay
}

// Charge counts a frame of size bytes at the monotonic time now, and returns the pause before
// the next read. If isFlood, the reader passes that on to Replica.ReportFlood.
func (l *Limiter) Charge(now time.Duration, reader ReaderState, from certificate.MemberID, message wire.Message, size int) (pause time.Duration, isFlood bool) {
	if from == reader.Leader {
		return 0, false
	}
	cost := size + frameCost
	switch message.(type) {
	case *wire.Blocks:
		cost /= bulkDiscount
	case *wire.Proposal:
		if reader.Route.UsesRelay(from) {
			cost = size/bulkDiscount + frameCost
		}
	case *wire.QC:
		cost /= qcDiscount
	case *wire.Forward:
		if reader.IsQueueOpen {
			cost /= bulkDiscount
		}
	}
	l.busyUntil = max(l.busyUntil, now) + time.Duration(cost)*time.Second/followerByteRate
	lead := l.busyUntil - now
	if isFlood = lead > floodThreshold && now >= l.nextReportAt; isFlood {
		l.nextReportAt = now + floodThreshold
	}
	if excess := lead - followerBurst; excess > 0 {
		pause = max(excess, MalformedFrameDelay) // few long pauses cost less than many short ones
	}
	return pause, isFlood
}

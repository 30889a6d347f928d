package replica

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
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
	PenaltyDelay = pacemaker.PenaltyDuration
)

const (
	// Between two members, honest traffic is a few hundred
	// small frames a second. Reading slows to readByteRate, with frameCost added
	// to each frame, once the sender is readBurst ahead of that.
	readByteRate = 2 << 20
	readBurst    = 2 * time.Second
	frameCost    = 2 << 10
	// A sender that is floodThreshold ahead stops being a relay, before a pause can delay its QCs.
	floodThreshold = readBurst / 4
	// Blocks, proposals and forwards that this member needs cost this many times less.
	bulkDiscount = 16
	// A relay sends two QCs a block, which can be 4 ms apart, or a bundle for each late vote of its site.
	qcDiscount = 4
)

// ReaderState is the part of a replica's state that the readers of its peers' connections need.
type ReaderState struct {
	Leader      certificate.MemberID
	Route       wire.Route
	IsQueueOpen bool
}

// Needs reports whether message is worth passing to the replica.
func (r ReaderState) Needs(message wire.Message) bool {
	forward, isForward := message.(*mempool.Forward)
	return !isForward || r.IsQueueOpen || forward.Mode == wire.ForwardTimedBroadcast
}

// Limiter decides how fast one peer's connection is read, so that a flood waits in its
// sender's socket. It belongs to that connection's reader, and its zero value is ready to use.
type Limiter struct {
	budget byteBudget
	// nextReportAt is when a flood may next be reported.
	nextReportAt time.Duration
}

// Charge counts a frame of size bytes at the monotonic time now, and returns the pause before
// the next read. If isFlood, the reader passes that on to Replica.ReportFlood.
func (l *Limiter) Charge(now time.Duration, reader ReaderState, from certificate.MemberID, message wire.Message, size int) (pause time.Duration, isFlood bool) {
	cost := size + frameCost
	switch message := message.(type) {
	case *wire.Blocks:
		cost /= bulkDiscount
	case *wire.Proposal:
		if from == reader.Leader || reader.Route.UsesRelay(from) {
			cost = size/bulkDiscount + frameCost
		}
	case *wire.QC, *wire.Bundle:
		cost /= qcDiscount
	case *mempool.Forward:
		if message.Mode == wire.ForwardTimedBroadcast {
			cost /= 2 // an honest member then uses at most a third of its rate for these
		} else if reader.IsQueueOpen {
			cost = (2*size + frameCost) / bulkDiscount
		}
	}
	lead := l.budget.spend(now, cost, byteRate{readByteRate, readBurst})
	if isFlood = lead > floodThreshold && now >= l.nextReportAt; isFlood {
		l.nextReportAt = now + floodThreshold
	}
	if excess := lead - readBurst; excess > 0 {
		pause = max(excess, MalformedFrameDelay) // few long pauses cost less than many short ones
	}
	return pause, isFlood
}

package replica

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// A peer has one frame above largeFrameSize in the event queue at a time,
	// which bounds the memory that the queue holds.
	largeFrameSize = 32 << 10
	// minReadPause is the shortest pause in reading, and the one after a frame that does not decode.
	minReadPause = 100 * time.Millisecond
	// penaltyPauseInterval is the least time between two pauses for a penalty. The frames of an ignored
	// peer must still be read, or its conflicting votes would wait behind its flood for minutes.
	penaltyPauseInterval = 8 * peers.PenaltyDuration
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
	// Blocks, cuts and batches cost this many times less.
	bulkDiscount = 16
	// A relay sends two QCs a block, which can be 4 ms apart.
	qcDiscount = 4
)

// FrameAction is what a reader does with a decoded frame.
type FrameAction uint8

// The actions for a frame.
const (
	// PostFrame queues the frame for Replica.Receive.
	PostFrame FrameAction = iota
	// PostFrameAndWait is PostFrame, and reads nothing more until Replica.Receive has returned.
	PostFrameAndWait
)

// ChooseFrameAction returns the action for a frame of size bytes.
func ChooseFrameAction(size int) FrameAction {
	if size > largeFrameSize {
		return PostFrameAndWait
	}
	return PostFrame
}

// Reader is the goroutine that reads one peer's connection, in a member or in the simulator.
type Reader interface {
	// Now returns the reader's monotonic time, which Sleep advances.
	Now() time.Duration
	Sleep(duration time.Duration)
	// IsPenalized reports that Replica.IsIgnoring held after one of the peer's frames since ClearPenalty.
	IsPenalized() bool
	ClearPenalty()
	// ReportFlood queues a call of Replica.ReportFlood.
	ReportFlood()
}

// Limiter decides how fast one peer's connection is read, so that a flood waits in its
// sender's socket. It belongs to that connection's reader, and its zero value is ready to use.
type Limiter struct {
	budget byteBudget
	// nextReportAt is when a flood may next be reported.
	nextReportAt time.Duration
	// nextPenaltyPauseAt is when a penalty may next pause the reading.
	nextPenaltyPauseAt time.Duration
}

// FinishFrame follows each frame of size bytes. message is nil if the frame does not decode. It sleeps
// through the start of the peer's penalty, reports a flood, and returns the further pause before the next read.
func (l *Limiter) FinishFrame(reader Reader, message wire.Message, size int) (pause time.Duration) {
	if message == nil {
		return minReadPause
	}
	if reader.IsPenalized() {
		if reader.Now() >= l.nextPenaltyPauseAt {
			reader.Sleep(peers.PenaltyDuration)
			l.nextPenaltyPauseAt = reader.Now() + penaltyPauseInterval
		}
		reader.ClearPenalty()
	}
	now := reader.Now()
	lead := l.budget.spend(now, computeFrameCost(message, size), byteRate{readByteRate, readBurst})
	if lead > floodThreshold && now >= l.nextReportAt {
		l.nextReportAt = now + floodThreshold
		reader.ReportFlood()
	}
	if excess := lead - readBurst; excess > 0 {
		return max(excess, minReadPause) // few long pauses cost less than many short ones
	}
	return 0
}

// computeFrameCost returns the bytes that a frame of size bytes counts for against readByteRate.
func computeFrameCost(message wire.Message, size int) int {
	cost := size + frameCost
	switch message.(type) {
	case *wire.Blocks:
		cost /= bulkDiscount
	case *wire.Cut, *wire.Batch:
		cost = size/bulkDiscount + frameCost
	case *wire.QC:
		cost /= qcDiscount
	case *wire.Forward: // an origin sends one for each turn that has admitted a request
		cost = (2*size + frameCost) / bulkDiscount
	}
	return cost
}

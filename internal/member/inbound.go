package member

import (
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// A peer has one frame above largeFrameSize in the event queue at a time,
	// which bounds the memory that the queue holds.
	largeFrameSize = 32 << 10
	// After a malformed frame, or for each forged request, the member stops reading
	// from the peer for many times what the work cost.
	malformedFrameDelay = 100 * time.Millisecond
	forgedRequestDelay  = 5 * time.Millisecond
	// penaltyDelay is the pause in reading from a peer that consensus has penalized.
	penaltyDelay = time.Second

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

// inboundState belongs to one peer's goroutine.
type inboundState struct {
	// busyUntil is when the peer's frames so far would have arrived at followerByteRate.
	busyUntil time.Time
	// reportedAt is when consensus last learned that the peer floods.
	reportedAt time.Time
	// isPenalized is set by the consensus goroutine.
	isPenalized atomic.Bool
}

// Receive implements transport.Handler.
func (m *member) Receive(from certificate.MemberID, frame []byte) {
	message, err := wire.Decode(frame)
	if err != nil {
		m.metrics.malformedFrames.Inc()
		m.logger.Warn("refused a malformed frame", "peer", from, "error", err)
		m.sleep(malformedFrameDelay)
		return
	}
	defer m.throttlePeer(from, message, len(frame))
	if m.options.Interceptor != nil && !m.options.Interceptor.FilterIncoming(from, message) {
		return
	}
	switch message := message.(type) {
	case *wire.Cosignature:
		m.checkpoints.Receive(from, message.SignedStatement)
		return
	case *wire.Forward:
		if message.Mode == wire.ForwardToLeader && !m.isQueueOpen.Load() {
			return
		}
		m.authenticateForward(message)
	}
	receive := func(replica *consensus.Replica, now clock.Reading) {
		replica.Receive(now, from, message)
		if replica.IsIgnoring(from) {
			m.inbound[from].isPenalized.Store(true)
		}
	}
	if len(frame) <= largeFrameSize {
		m.postEvent(receive)
		return
	}
	handled := make(chan struct{})
	m.postEvent(func(replica *consensus.Replica, now clock.Reading) {
		receive(replica, now)
		close(handled)
	})
	select {
	case <-handled:
	case <-m.ctx.Done():
	}
}

// throttlePeer delays the next read from a peer that is penalized or sends too
// much, so that a flood waits in its sender's socket and costs this member nothing.
func (m *member) throttlePeer(from certificate.MemberID, message wire.Message, size int) {
	inbound := &m.inbound[from]
	if inbound.isPenalized.Load() {
		m.sleep(penaltyDelay)
		inbound.isPenalized.Store(false)
	}
	if from == m.status.Load().Leader {
		return
	}
	cost := size + frameCost
	switch message.(type) {
	case *wire.Blocks:
		cost /= bulkDiscount
	case *wire.Proposal:
		if m.route.Load().UsesRelay(from) {
			cost = size/bulkDiscount + frameCost
		}
	case *wire.QC:
		cost /= qcDiscount
	case *wire.Forward:
		if m.isQueueOpen.Load() {
			cost /= bulkDiscount
		}
	}
	now := time.Now()
	if inbound.busyUntil.Before(now) {
		inbound.busyUntil = now
	}
	inbound.busyUntil = inbound.busyUntil.Add(time.Duration(cost) * time.Second / followerByteRate)
	lead := inbound.busyUntil.Sub(now)
	if lead > floodThreshold && now.Sub(inbound.reportedAt) > floodThreshold {
		inbound.reportedAt = now
		m.postEvent(func(replica *consensus.Replica, now clock.Reading) { replica.ReportFlood(now, from) })
	}
	if excess := lead - followerBurst; excess > 0 {
		m.sleep(max(excess, malformedFrameDelay)) // few long pauses cost less than many short ones
	}
}

// authenticateForward verifies the requests for a leader's queue and removes the
// forged ones. Timed requests are mostly duplicates, which consensus drops unverified.
func (m *member) authenticateForward(forward *wire.Forward) {
	if forward.Mode != wire.ForwardToLeader && forward.Mode != wire.ForwardViaPeer {
		return
	}
	inputs := forward.Inputs
	forward.Inputs = inputs[:0]
	for i, err := range m.ledger.Machine.Authenticate(inputs) {
		if err == nil {
			forward.Inputs = append(forward.Inputs, inputs[i])
		}
	}
	m.sleep(time.Duration(len(inputs)-len(forward.Inputs)) * forgedRequestDelay)
}

func (m *member) sleep(duration time.Duration) {
	if duration > 0 {
		_ = wait.Sleep(m.ctx, duration) // callers continue either way
	}
}

// Connected implements transport.Handler.
func (m *member) Connected(id certificate.MemberID) {
	m.postEvent(func(replica *consensus.Replica, now clock.Reading) { replica.SetConnected(now, id, true) })
	if cosignature, found := m.checkpoints.OwnCosignature(); found {
		message := &wire.Cosignature{SignedStatement: cosignature}
		m.sendEncoded(id, message, wire.Encode(message))
	}
}

// Disconnected implements transport.Handler.
func (m *member) Disconnected(id certificate.MemberID) {
	m.postEvent(func(replica *consensus.Replica, now clock.Reading) { replica.SetConnected(now, id, false) })
}

package member

import (
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// inboundState belongs to one peer's goroutine.
type inboundState struct {
	limiter replica.Limiter
	// isPenalized is set by the consensus goroutine.
	isPenalized atomic.Bool
}

// Receive implements transport.Handler.
func (m *member) Receive(from certificate.MemberID, frame []byte) {
	message, err := mempool.DecodeMessage(frame)
	if err != nil {
		m.metrics.malformedFrames.Inc()
		m.logger.Warn("refused a malformed frame", "peer", from, "error", err)
		m.sleep(replica.MalformedFrameDelay)
		return
	}
	defer m.throttlePeer(from, message, len(frame))
	if m.options.Interceptor != nil && !m.options.Interceptor.FilterIncoming(from, message) {
		return
	}
	if cosignature, isCosignature := message.(*wire.Cosignature); isCosignature {
		m.checkpoints.Receive(from, cosignature.SignedStatement)
	}
	if !m.getReaderState().Needs(message) {
		return
	}
	receive := func(r *replica.Replica, now clock.Reading) {
		r.Receive(now, from, message)
		if r.IsIgnoring(from) {
			m.inbound[from].isPenalized.Store(true)
		}
	}
	if len(frame) <= replica.LargeFrameSize {
		m.runEvent(receive)
		return
	}
	handled := make(chan struct{})
	m.runEvent(func(r *replica.Replica, now clock.Reading) {
		receive(r, now)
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
		m.sleep(replica.PenaltyDelay)
		inbound.isPenalized.Store(false)
	}
	pause, isFlood := inbound.limiter.Charge(time.Since(m.startedAt), m.getReaderState(), from, message, size)
	if isFlood {
		m.postEvent(func(r *replica.Replica, now clock.Reading) { r.ReportFlood(now, from) })
	}
	m.sleep(pause)
}

func (m *member) getReaderState() replica.ReaderState {
	return replica.ReaderState{Leader: m.status.Load().Leader, Route: *m.route.Load(), IsQueueOpen: m.isQueueOpen.Load()}
}

func (m *member) sleep(duration time.Duration) {
	if duration > 0 {
		_ = wait.Sleep(m.ctx, duration) // callers continue either way
	}
}

// Connected implements transport.Handler.
func (m *member) Connected(id certificate.MemberID) {
	m.postEvent(func(r *replica.Replica, now clock.Reading) { r.SetConnected(now, id, true) })
	if cosignature, found := m.checkpoints.OwnCosignature(); found {
		message := &wire.Cosignature{SignedStatement: cosignature}
		m.sendEncoded(id, message, wire.Encode(message))
	}
}

// Disconnected implements transport.Handler.
func (m *member) Disconnected(id certificate.MemberID) {
	m.postEvent(func(r *replica.Replica, now clock.Reading) { r.SetConnected(now, id, false) })
}

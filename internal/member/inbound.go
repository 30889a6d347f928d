package member

import (
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// peerReader implements replica.Reader. It belongs to one peer's goroutine.
type peerReader struct {
	member  *member
	from    certificate.MemberID
	limiter replica.Limiter
	// isPenalized is set by the consensus goroutine.
	isPenalized atomic.Bool
}

func (r *peerReader) Now() time.Duration           { return time.Since(r.member.startedAt) }
func (r *peerReader) Sleep(duration time.Duration) { r.member.sleep(duration) }
func (r *peerReader) IsPenalized() bool            { return r.isPenalized.Load() }
func (r *peerReader) ClearPenalty()                { r.isPenalized.Store(false) }

func (r *peerReader) ReportFlood() {
	r.member.postEvent(func(target *replica.Replica, now clock.Reading) { target.ReportFlood(now, r.from) })
}

// Receive implements transport.Handler.
func (m *member) Receive(from certificate.MemberID, frame []byte) {
	reader := &m.readers[from]
	message, err := wire.Decode(frame)
	if err != nil {
		m.metrics.malformedFrames.Inc()
		m.logger.Warn("refused a malformed frame", "peer", from, "error", err)
		message = nil
	} else {
		m.dispatchMessage(from, message, len(frame))
	}
	m.sleep(reader.limiter.FinishFrame(reader, message, len(frame)))
}

// dispatchMessage passes a message from a frame of size bytes to the parts that need it.
func (m *member) dispatchMessage(from certificate.MemberID, message wire.Message, size int) {
	if m.options.Interceptor != nil && !m.options.Interceptor.FilterIncoming(from, message) {
		return
	}
	if cosignature, isCosignature := message.(*wire.Cosignature); isCosignature {
		m.checkpoints.Receive(from, cosignature.SignedStatement)
	}
	if qc, isQC := message.(*wire.ManifestQC); isQC && qc.Origin == from && m.status.Load().Leader == m.self {
		m.manifestQCs.preverify(m.readers[from].Now(), m.directory.Council.ID(), m.ledger.Machine.Membership(), qc)
	}
	var deliverReply event
	if reply, isReply := message.(*wire.RecoveryReply); isReply {
		deliverReply = m.newRecoveryEvent(from, reply)
	}
	receive := func(r *replica.Replica, now clock.Reading) {
		if deliverReply != nil {
			deliverReply(r, now)
		} else if m.admitMessage(message) {
			r.Receive(now, from, message)
		}
		if r.IsIgnoring(from) {
			m.readers[from].isPenalized.Store(true)
		}
	}
	if replica.ChooseFrameAction(size) == replica.PostFrame {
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

func (m *member) sleep(duration time.Duration) {
	if duration > 0 {
		_ = wait.Sleep(m.ctx, duration) // callers continue either way
	}
}

// Connected implements transport.Handler.
func (m *member) Connected(id certificate.MemberID) {
	m.dialStates[id].connectionCount.Add(1)
	m.confirmation.peerConnected[id].Notify()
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

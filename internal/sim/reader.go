package sim

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// delivery is a frame on its way to one process.
type delivery struct {
	from  *node
	frame []byte
	// message is nil if frame is malformed. All receivers share it.
	message wire.Message
	// witnessed is the receiver's highest watermark that the sender held.
	witnessed *certificate.SignedStatement
}

// reader is the goroutine that reads one peer's connection. It implements replica.Reader.
type reader struct {
	process *process
	from    *node
	limiter replica.Limiter
	// unreadSize is the bytes that the peer has sent and this reader has not taken.
	unreadSize int
	arrived    []delivery
	// isBusy is true while the reader waits for an event that resumes it.
	isBusy      bool
	readyAt     time.Duration
	isPenalized bool
}

func (p *process) getReader(from *node) *reader {
	if p.readers[from.index] == nil {
		p.readers[from.index] = &reader{process: p, from: from}
	}
	return p.readers[from.index]
}

// expectFrame schedules the arrival of a frame, unless the connection is full.
func (r *reader) expectFrame(delay time.Duration, sent delivery) {
	if r.unreadSize+len(sent.frame) > connectionCapacity {
		return
	}
	r.unreadSize += len(sent.frame)
	s := r.process.sim
	s.scheduleAfter(delay, func() {
		if passedAt := r.process.node.port.passFrame(s.now, len(sent.frame)); passedAt > s.now {
			s.scheduleAt(passedAt, func() { r.addFrame(sent) })
		} else {
			r.addFrame(sent)
		}
	})
}

func (r *reader) addFrame(sent delivery) {
	r.arrived = append(r.arrived, sent)
	if !r.isBusy {
		r.readNextFrame()
	}
}

func (r *reader) readNextFrame() {
	p, s := r.process, r.process.sim
	r.isBusy = len(r.arrived) > 0 && p.node.process == p
	if !r.isBusy {
		return
	}
	if s.now < r.readyAt {
		s.scheduleAt(r.readyAt, r.readNextFrame)
		return
	}
	next := r.arrived[0]
	r.arrived[0], r.arrived, r.unreadSize = delivery{}, r.arrived[1:], r.unreadSize-len(next.frame)
	r.readyAt = p.reserveReadTime(next)
	if next.message == nil {
		r.finishFrame(next)
		return
	}
	if action := replica.ChooseFrameAction(len(next.frame)); r.readyAt-s.now <= wakeUpDelay { // one event fewer for most frames
		r.postFrame(next, action)
	} else {
		s.scheduleAt(r.readyAt, func() { r.postFrame(next, action) })
	}
}

// postFrame passes a frame to the consensus goroutine, and waits for it if the frame is large or the queue is full.
func (r *reader) postFrame(next delivery, action replica.FrameAction) {
	p := r.process
	isBlocking := action == replica.PostFrameAndWait || len(p.cpu.events) >= eventQueueLength
	p.handleEvent(func() {
		p.chargeMessage(next.message)
		p.receiveMessage(next)
		r.isPenalized = r.isPenalized || p.replica.IsIgnoring(next.from.id)
		if isBlocking {
			p.sim.scheduleAfter(0, func() { r.finishFrame(next) })
		}
	})
	if !isBlocking {
		r.finishFrame(next)
	}
}

func (r *reader) Now() time.Duration           { return r.readyAt - r.process.startedAt }
func (r *reader) Sleep(duration time.Duration) { r.readyAt += duration }
func (r *reader) IsPenalized() bool            { return r.isPenalized }
func (r *reader) ClearPenalty()                { r.isPenalized = false }

func (r *reader) ReportFlood() {
	p := r.process
	p.handleEvent(func() { p.replica.ReportFlood(p.readClocks(), r.from.id) })
}

func (r *reader) finishFrame(read delivery) {
	p := r.process
	r.readyAt = max(r.readyAt, p.sim.now)
	pause := r.limiter.FinishFrame(r, read.message, len(read.frame))
	r.readyAt += pause
	if pause > 0 && read.from.isHonest() {
		p.sim.count(CounterThrottledPeer)
		p.sim.tracef("%s stops reading from the honest %s for %s, with %d bytes unread", p.node, read.from, roundDuration(pause), r.unreadSize)
	}
	r.readNextFrame()
}

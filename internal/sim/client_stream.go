package sim

import (
	"cmp"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/internal/failover"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/replica"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// handshakeRoundTripCount covers TCP, TLS and the first message of a stream.
const handshakeRoundTripCount = 3

// memberLink is a client's connection to one member, and a failover.Connection. Of all partitions only a siteCutOff affects it.
type memberLink struct {
	client *client
	route  *failover.Endpoint
	member *node
	// delay is that of one direction.
	delay  time.Duration
	stream *clientStream
	// resumesAt is the time of the retransmission that ends the connection's outage.
	resumesAt time.Duration
}

// clientStream is a client's end of a stream, and a failover.Sender.
type clientStream struct {
	link  *memberLink
	route *failover.Stream
	// server is nil if the member was not running when the stream was opened.
	server *apiStream
	// isSending is set from Wake to the end of the pause after the batch. isWoken asks for another batch.
	isSending, isWoken bool
	isClosed           bool
}

// OpenStream implements failover.Connection.
func (l *memberLink) OpenStream(route *failover.Stream) failover.Sender {
	r, s := l.client.run, &clientStream{link: l, route: route}
	l.stream, l.resumesAt = s, l.findDeliveryTime(initialSYNTimeout)
	p := l.member.process
	if p == nil {
		r.scheduleAfter(2*l.delay, s.fail)
		return s
	}
	s.server = r.getPort(p).openStream(s)
	if !l.client.isConnecting {
		s.isSending = true
		l.exchangeMessages(2*(handshakeRoundTripCount-1)*l.delay, func(isAnswered bool) {
			if !isAnswered || !s.server.port.keepsStreams() {
				s.fail()
				return
			}
			l.client.router.MarkReady(route, r.getTime())
			l.client.router.ReceiveMessage(route, s.server.takeLoadReport(), r.getTime())
			s.sendBatch()
		})
	}
	return s
}

// exchangeMessages sends the member a message after delay, and calls finish with its answer. A paused member answers when it resumes.
func (l *memberLink) exchangeMessages(delay time.Duration, finish func(isAnswered bool)) {
	r := l.client.run
	r.scheduleAfter(delay+l.getSendDelay(), func() {
		p := l.member.process
		if p == nil {
			r.scheduleAfter(l.delay, func() { finish(false) })
			return
		}
		r.getPort(p).runTask(2*streamMessageCost, func() {
			r.scheduleAfter(l.getSendDelay(), func() { l.client.runTask(2*streamMessageCost, func() { finish(true) }) })
		})
	})
}

// SendPing implements failover.Connection.
func (l *memberLink) SendPing() {
	c := l.client
	l.exchangeMessages(0, func(isAnswered bool) { c.router.FinishPing(l.route, isAnswered, c.run.getTime()) })
}

// ReplaceIfSilent implements failover.Connection.
func (l *memberLink) ReplaceIfSilent(time.Duration) {
	if s := l.stream; s != nil && s.server != nil && s.server.port.hasEnded() {
		l.client.run.scheduleAfter(2*l.delay, s.fail)
	} else if r, connectedAt := l.client.run, l.findDeliveryTime(initialSYNTimeout); s != nil && connectedAt < min(l.resumesAt, r.now+connectTimeout) {
		r.scheduleAt(connectedAt+4*l.delay, s.fail)
	}
}

// DialEarly implements failover.Connection. Only reads need it.
func (*memberLink) DialEarly() {}

// Close implements failover.Connection. The membership of a liveness run does not change.
func (*memberLink) Close() {}

func (s *clientStream) fail() {
	c := s.link.client
	c.router.CloseStream(s.route, errConnectionLost, c.run.getTime())
}

// Close implements failover.Sender.
func (s *clientStream) Close(error) { s.isClosed, s.link.stream = true, nil }

// Wake implements failover.Sender.
func (s *clientStream) Wake() {
	s.isWoken = true
	if !s.isSending {
		s.isSending = true
		s.link.client.run.scheduleAfter(0, s.sendBatch)
	}
}

func (s *clientStream) sendBatch() {
	s.isSending = s.isWoken && s.server != nil && !s.isClosed
	if !s.isSending {
		return
	}
	c, r := s.link.client, s.link.client.run
	var message streamMessage
	var pause time.Duration
	s.isWoken = false
	message.queriesLoad, pause = c.router.TakeBatch(s.route, func(a *failover.Attempt) {
		route := a.GetCall()
		sent, _ := route.GetCaller().(*call)
		message.submissions = append(message.submissions, submission{route.GetTag(), sent.input})
		sent.submissionCount, sent.firstMember = sent.submissionCount+1, cmp.Or(sent.firstMember, s.link.member)
	}, r.getTime())
	if len(message.submissions) == 0 && !message.queriesLoad {
		r.scheduleAfter(pause, s.sendBatch)
		return
	}
	r.load.submissionCount += len(message.submissions)
	if message.queriesLoad {
		r.load.queryCount++
	}
	c.runTask(streamMessageCost, func() {
		r.scheduleAfter(s.link.getSendDelay(), func() {
			if !s.server.port.keepsStreams() {
				r.scheduleAfter(s.link.delay, s.fail)
			} else {
				s.server.receiveMessage(message)
			}
		})
		if pause == 0 && !s.isWoken {
			s.isSending = false
		} else {
			r.scheduleAfter(pause, s.sendBatch)
		}
	})
}

// receiveResponse takes the answers that the member sends now.
func (s *clientStream) receiveResponse(answers []apiAnswer, report *bulwarkv1.LoadReport) {
	c, r := s.link.client, s.link.client.run
	r.scheduleAfter(s.link.getSendDelay(), func() {
		c.runTask(s.measureVerification(answers), func() {
			if s.isClosed {
				return
			}
			now := r.getTime()
			c.router.ReceiveMessage(s.route, report, now)
			attempts := make([]*failover.Attempt, len(answers))
			for i, answer := range answers {
				attempts[i] = c.router.ReceiveAnswer(s.route, answer.tag, now)
			}
			for i, a := range attempts {
				if a != nil {
					s.deliverAnswer(a, answers[i])
				}
			}
		})
	})
}

// measureVerification returns the client's CPU time for a message. It verifies each QC once, and only for a call that still waits.
func (s *clientStream) measureVerification(answers []apiAnswer) time.Duration {
	c, cost := s.link.client, streamMessageCost
	if c.host == nil {
		return 0
	}
	for _, answer := range answers {
		sent := c.run.load.waiting[answer.key]
		if answer.header == nil || sent == nil || sent.route == nil {
			continue
		}
		cost += entryCost
		height := answer.header.Height
		if slot := &c.verifiedHeights[height%uint64(len(c.verifiedHeights))]; *slot != height {
			*slot = height
			cost += batchCost + signatureCost*time.Duration(c.run.memberships[0].QuorumSize())
			c.run.load.verifiedQCCount++
		}
	}
	return cost
}

func (s *clientStream) deliverAnswer(a *failover.Attempt, answer apiAnswer) {
	r := s.link.client.run
	sent, _ := a.GetCall().GetCaller().(*call)
	verified := failover.Answer{Err: answer.err, IsShed: errors.Is(answer.err, mempool.ErrOverloaded)}
	switch {
	case verified.IsShed:
		r.load.refusalCount++
		sent.refusalCount++
	case answer.err != nil && !errors.Is(answer.err, replica.ErrNotReady) && !errors.Is(answer.err, errWaitTimeout):
		verified.Claim = "refused"
	}
	sent.receiveAnswer(a, verified)
}

package failover

import (
	"errors"
	"slices"
	"time"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// maxBatchSize leaves room in a message for one more request of the largest size.
	maxBatchSize = bulwarkv1.MaxRequestMessageSize / 2
	// A stream with busyCallCount calls outstanding sends every batchInterval, so
	// that requests share system calls and signature batches (journal/client-api.md).
	busyCallCount = 64
	batchInterval = 2 * time.Millisecond
	// While a member or the client is overloaded, a stream holds new submissions until it has heldCallCount, or for up
	// to maxHoldTime. They then share a message and a QC, whose verification is most of the cost of a lone call.
	heldCallCount = 16
	maxHoldTime   = 200 * time.Millisecond
	// A client with fewer recent calls than busyClientCallCount would gain nothing by that.
	busyClientCallCount = 3
)

var (
	// ErrIdle closes a stream that is outside the pool, and has no calls.
	ErrIdle     = errors.New("stream is idle")
	errReplaced = errors.New("the membership has changed")
)

// Stream is one stream of submissions to a member.
type Stream struct {
	endpoint *Endpoint
	sender   Sender
	openedAt time.Time

	// isReady is set by the member's first message. Submissions do not wait for it.
	isReady bool
	// hasSubmitted is set by the first submission. That goes alone, because a member
	// reads little from a connection until it has shown a valid signature.
	hasSubmitted bool
	// unanswered holds the attempts that this stream has not answered, and byTag indexes them.
	unanswered attemptList
	byTag      map[uint64]*Attempt
	// queue holds the tags that wait for the sender. Those of calls that have ended are skipped.
	queue  []uint64
	report report
	// sentAt is the time of the last message with submissions. The queue waits until heldUntil, unless that is zero.
	sentAt, heldUntil time.Time
	// isQueryDue has the sender ask for a load report in its next message.
	isQueryDue bool
}

func (r *Router) enqueue(s *Stream, a *Attempt, now time.Time) {
	// The queue of a member that does not read stays in proportion to the calls in progress.
	if len(s.queue) > 2*s.unanswered.length {
		s.queue = slices.DeleteFunc(s.queue, func(tag uint64) bool { return s.byTag[tag] == nil })
	}
	s.queue = append(s.queue, a.call.tag)
	if s.byTag[a.call.tag] == nil { // a member that has lost a submission gets the same attempt again
		s.byTag[a.call.tag] = a
		s.unanswered.add(a)
	}
	s.heldUntil = s.sentAt.Add(r.getHoldTime(s))
	if a.call.isUrgent || r.callRate.countRecent(now) < busyClientCallCount || len(s.queue) >= heldCallCount || s.heldUntil.Before(now) {
		s.heldUntil = now
	}
	r.scheduleTick(s.releaseQueue(now), now)
}

// getHoldTime returns the least time between two small messages on s.
func (r *Router) getHoldTime(s *Stream) time.Duration {
	if s.report.isOverloaded {
		return maxHoldTime
	}
	return r.getOwnHoldTime()
}

func (r *Router) getOwnHoldTime() time.Duration { return min(r.GetOwnDelay(), maxHoldTime) }

// releaseQueue wakes the sender if the queue has been held for long enough, and otherwise returns when that will be.
func (s *Stream) releaseQueue(now time.Time) (dueAt time.Time) {
	if !s.heldUntil.IsZero() && !now.Before(s.heldUntil) {
		s.heldUntil = time.Time{}
		s.sender.Wake()
	}
	return s.heldUntil
}

// removeAttempt returns the unanswered attempt with tag, or nil.
func (s *Stream) removeAttempt(tag uint64) *Attempt {
	a := s.byTag[tag]
	if a != nil {
		delete(s.byTag, tag)
		s.unanswered.remove(a)
	}
	return a
}

// openStream does nothing if e has a stream, or has just failed.
func (r *Router) openStream(e *Endpoint, now time.Time) {
	if e.stream != nil || now.Before(e.retryAt) || r.isClosed {
		return
	}
	e.stream = &Stream{endpoint: e, openedAt: now, byTag: map[uint64]*Attempt{}}
	e.stream.sender = e.connection.OpenStream(e.stream)
	r.rankedAt = time.Time{}
}

// CloseStream ends s, unless it has ended, and hands err to its calls, which then go to other members.
func (r *Router) CloseStream(s *Stream, err error, now time.Time) {
	e := s.endpoint
	if e.stream != s {
		return
	}
	s.sender.Close(err)
	e.stream, s.isReady, s.queue = nil, false, nil
	for s.unanswered.first != nil {
		a := s.removeAttempt(s.unanswered.first.call.tag)
		a.isAnswered = true
		a.call.caller.FailAttempt(a, err)
	}
	e.probedAt, e.isFrozen, r.rankedAt = time.Time{}, false, time.Time{}
	if errors.Is(err, ErrIdle) {
		return
	}
	backoff := computeBackoff(timelyLatency, e.failureCount)
	e.retryAt = now.Add(backoff - r.drawDuration(backoff/2))
	e.failureCount++
	r.pool.hasFailure = true
	r.MarkWarm()
	r.driver.AnnounceStream()
	r.scheduleTick(e.retryAt, now)
}

// MarkReady takes the member's first message on s, before ReceiveMessage does.
func (r *Router) MarkReady(s *Stream, now time.Time) {
	if s.endpoint.stream != s {
		return
	}
	s.isReady, s.endpoint.failureCount = true, 0
	s.endpoint.probedAt = time.Time{} // a handshake is no sample of probeLag
	r.announceStream(now)
}

// TakeBatch passes each submission of the next message on s to addSubmission. It
// returns whether the message asks for a load report, and the pause to make after it.
func (r *Router) TakeBatch(s *Stream, addSubmission func(*Attempt), now time.Time) (queriesLoad bool, pause time.Duration) {
	queriesLoad, s.isQueryDue = s.isQueryDue, false
	maxCount := bulwarkv1.MaxSubmissionCount
	if !s.hasSubmitted {
		maxCount = 1
	}
	for count, size := 0, 0; len(s.queue) > 0 && s.heldUntil.IsZero(); s.queue = s.queue[1:] {
		if count == maxCount || size > maxBatchSize {
			s.sender.Wake()
			return queriesLoad, 0
		}
		if a := s.byTag[s.queue[0]]; a != nil {
			addSubmission(a)
			s.sentAt = now
			count, size, s.hasSubmitted = count+1, size+a.call.size, true
		}
	}
	if s.unanswered.length >= busyCallCount {
		pause = batchInterval
	}
	return queriesLoad, pause
}

// ReceiveMessage takes a message on s with its load report, which may be nil, before ReceiveAnswer takes each of its answers.
func (r *Router) ReceiveMessage(s *Stream, loadReport *bulwarkv1.LoadReport, now time.Time) {
	e := s.endpoint
	if e.stream != s {
		return
	}
	r.recordResponse(e, now)
	if loadReport != nil {
		r.recordReport(e, loadReport, now)
		r.finishProbe(e, now)
	}
}

// ReceiveAnswer returns the attempt that an entry or a refusal with tag answers, or nil if there is none.
func (r *Router) ReceiveAnswer(s *Stream, tag uint64, now time.Time) *Attempt {
	s.endpoint.waitingSince = now
	a := s.removeAttempt(tag)
	if a != nil {
		a.isAnswered = true
	}
	return a
}

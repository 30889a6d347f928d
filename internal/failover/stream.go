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

	// isReady is set by the member's first message. Submissions do not wait for it.
	isReady bool
	// hasSubmitted is set by the first submission. That goes alone, because a member
	// reads little from a connection until it has shown a valid signature.
	hasSubmitted bool
	// unanswered holds the attempts that this stream has not answered, and byTag indexes them.
	unanswered attemptList
	byTag      map[uint64]*Attempt
	// queue holds the tags that wait for the sender. Those of calls that have ended are skipped.
	queue []uint64
	// unansweredSince is the time of the last answer if others were then due, or else of the first submission after it, or zero.
	unansweredSince time.Time
	capacity
}

func (s *Stream) enqueue(a *Attempt) {
	// The queue of a member that does not read stays in proportion to the calls in progress.
	if len(s.queue) > 2*s.unanswered.length {
		s.queue = slices.DeleteFunc(s.queue, func(tag uint64) bool { return s.byTag[tag] == nil })
	}
	s.queue = append(s.queue, a.call.tag)
	if s.byTag[a.call.tag] == nil { // a member that has lost a submission gets the same attempt again
		s.byTag[a.call.tag] = a
		s.unanswered.add(a)
	}
	s.sender.Wake()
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
	e.stream = &Stream{endpoint: e, byTag: map[uint64]*Attempt{}}
	e.stream.sender = e.connection.OpenStream(e.stream)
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
	if r.selector.preferred == e {
		r.selector.preferred = nil
	}
	if errors.Is(err, ErrIdle) {
		return
	}
	e.retryAt = now.Add(r.drawBackoff(minHedgeDelay, e.failureCount))
	e.failureCount++
	r.pool.hasFailure = true
	r.MarkWarm()
	r.driver.AnnounceStream()
}

// MarkReady takes the member's first message on s, before ReceiveMessage does.
func (r *Router) MarkReady(s *Stream) {
	if s.endpoint.stream != s {
		return
	}
	s.isReady, s.endpoint.failureCount = true, 0
	r.driver.AnnounceStream()
}

// TakeBatch passes each submission of the next message on s to addSubmission. It
// returns whether the message asks for the member's capacity, and the pause to make after it.
func (r *Router) TakeBatch(s *Stream, addSubmission func(*Call), now time.Time) (queriesCapacity bool, pause time.Duration) {
	queriesCapacity, s.isQueryDue = s.isQueryDue, false
	maxCount := bulwarkv1.MaxSubmissionCount
	if !s.hasSubmitted {
		maxCount = 1
	}
	for count, size := 0, 0; len(s.queue) > 0; s.queue = s.queue[1:] {
		if count == maxCount || size > maxBatchSize {
			s.sender.Wake()
			return queriesCapacity, 0
		}
		if a := s.byTag[s.queue[0]]; a != nil {
			addSubmission(a.call)
			count, size, s.hasSubmitted = count+1, size+a.call.size, true
			if s.unansweredSince.IsZero() {
				s.unansweredSince = now
			}
		}
	}
	if s.unanswered.length >= busyCallCount {
		pause = batchInterval
	}
	return queriesCapacity, pause
}

// ReceiveMessage takes a message on s, before ReceiveAnswer takes each of its answers.
func (r *Router) ReceiveMessage(s *Stream, hasSpareCapacity bool, now time.Time) {
	r.recordCallResponse(s.endpoint, now)
	if hasSpareCapacity {
		s.spareAt = now
	}
}

// ReceiveAnswer returns the attempt that an entry or a refusal with tag answers, or nil if there is none.
func (r *Router) ReceiveAnswer(s *Stream, tag uint64, now time.Time) *Attempt {
	a := s.removeAttempt(tag)
	if a != nil {
		a.isAnswered = true
		r.recordSilence(s.endpoint.getSilence(now), now)
	}
	s.unansweredSince = time.Time{}
	if s.unanswered.length > 0 {
		s.unansweredSince = now
	}
	return a
}

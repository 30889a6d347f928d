package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/wait"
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
	errIdle           = errors.New("stream is idle")
	errReplaced       = errors.New("the membership has changed")
	errConnectTimeout = fmt.Errorf("no answer within %s", connectTimeout)
)

type submitStream = connect.BidiStreamForClientSimple[bulwarkv1.SubmitStreamRequest, bulwarkv1.SubmitStreamResponse]

// stream is one SubmitStream call. Its goroutines end when it is closed.
type stream struct {
	endpoint *endpoint
	cancel   context.CancelFunc
	// queued wakes the sender.
	queued wait.Signal

	// isReady is set by the member's first message. Submissions do not wait for it.
	isReady bool
	// hasSubmitted is set by the first submission. That goes alone, because a member
	// reads little from a connection until it has shown a valid signature.
	hasSubmitted bool
	// unanswered holds the attempts that this stream has not answered, by tag.
	unanswered map[uint64]*attempt
	// queue holds the tags that wait for the sender. Those of calls that have ended are skipped.
	queue []uint64
	// unansweredSince is the time of the last answer if others were then due, or else of the first submission after it, or zero.
	unansweredSince time.Time
	capacity
}

func (s *stream) enqueue(a *attempt) {
	// The queue of a member that does not read stays in proportion to the calls in progress.
	if len(s.queue) > 2*len(s.unanswered) {
		s.queue = slices.DeleteFunc(s.queue, func(tag uint64) bool { return s.unanswered[tag] == nil })
	}
	s.queue = append(s.queue, a.call.tag)
	s.unanswered[a.call.tag] = a
	s.queued.Notify()
}

// openStream does nothing if e has a stream, or has just failed.
func (c *Client) openStream(e *endpoint, now time.Time) {
	if e.stream != nil || now.Before(e.retryAt) || c.lifetime.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(c.lifetime)
	s := &stream{endpoint: e, cancel: cancel, queued: wait.NewSignal(), unanswered: map[uint64]*attempt{}}
	e.stream = s
	c.streams.Go(func() {
		err := convertError(c.runStream(ctx, s))
		if errors.Is(err, auth.ErrKeyMismatch) {
			_, _ = c.fetchCouncil(ctx, e) // a failure leaves err to report
		}
		c.failStream(s, err)
	})
}

func (c *Client) failStream(s *stream, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeStream(s, err)
}

// closeStream ends s and hands err to its calls, which then go to other members.
func (c *Client) closeStream(s *stream, err error) {
	e := s.endpoint
	if e.stream != s {
		return
	}
	s.cancel()
	e.stream, s.isReady, s.queue = nil, false, nil
	for _, a := range s.unanswered {
		a.deliver(answer{err: err})
	}
	clear(s.unanswered)
	if c.router.preferred == e {
		c.router.preferred = nil
	}
	if errors.Is(err, errIdle) {
		return
	}
	e.retryAt = time.Now().Add(computeBackoff(minHedgeDelay, e.failureCount))
	e.failureCount++
	c.pool.lastError = wrapMemberError(e.member.ID, err)
	c.pool.markWarm()
	c.announceStream()
}

// runStream receives until the stream fails.
func (c *Client) runStream(ctx context.Context, s *stream) error {
	timeout := time.AfterFunc(connectTimeout, func() { c.failStream(s, s.endpoint.dialer.explainTimeout(errConnectTimeout)) })
	defer timeout.Stop()
	rpc, err := s.endpoint.getService().SubmitStream(ctx)
	if err != nil {
		return err
	}
	defer func() { _, _ = rpc.CloseRequest(), rpc.CloseResponse() }() // the stream has already failed
	// On io.EOF, Receive has the cause.
	if err := rpc.Send(&bulwarkv1.SubmitStreamRequest{MembershipSequence: c.Council().Membership().Sequence()}); err == nil {
		c.streams.Go(func() { c.runSender(ctx, s, rpc) })
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	for isFirst := true; ; isFirst = false {
		message, err := rpc.Receive()
		if err != nil {
			return err
		}
		header, err := c.readCouncil(message.GetTransitions(), message.GetCertifiedHeader())
		if err != nil {
			return err
		}
		if isFirst {
			timeout.Stop()
			c.clock.observeHeader(header)
			c.markReady(s)
		}
		if err := c.deliverAnswers(s, header, message); err != nil {
			return err
		}
	}
}

func (c *Client) markReady(s *stream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.endpoint.stream != s {
		return
	}
	s.isReady, s.endpoint.failureCount = true, 0
	c.announceStream()
}

// announceStream wakes the calls that wait for a member.
func (c *Client) announceStream() {
	close(c.streamChanged)
	c.streamChanged = make(chan struct{})
}

// runSender sends what is queued, at once unless the stream is busy.
func (c *Client) runSender(ctx context.Context, s *stream, rpc *submitStream) {
	defer func() { _ = rpc.CloseRequest() }() // unblocks the transport's read of the request body
	for {
		select {
		case <-s.queued:
		case <-ctx.Done():
			return
		}
		batch, queriesCapacity, pause := c.takeBatch(s)
		// The receiver reports the cause of a failed send.
		if (len(batch) > 0 || queriesCapacity) && rpc.Send(&bulwarkv1.SubmitStreamRequest{Submissions: batch, QueriesCapacity: queriesCapacity}) != nil {
			return
		}
		time.Sleep(pause)
	}
}

// takeBatch returns the next message's fields, and the pause to make after it.
func (c *Client) takeBatch(s *stream) (batch []*bulwarkv1.Submission, queriesCapacity bool, pause time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queriesCapacity, s.isQueryDue = s.isQueryDue, false
	maxCount := bulwarkv1.MaxSubmissionCount
	if !s.hasSubmitted {
		maxCount = 1
	}
	for size := 0; len(s.queue) > 0; s.queue = s.queue[1:] {
		if len(batch) == maxCount || size > maxBatchSize {
			s.queued.Notify()
			return batch, queriesCapacity, 0
		}
		if a := s.unanswered[s.queue[0]]; a != nil {
			batch = append(batch, &bulwarkv1.Submission{Tag: a.call.tag, Request: a.call.encoded})
			a.call.unrefusedCount++
			size, s.hasSubmitted = size+len(a.call.encoded), true
			if s.unansweredSince.IsZero() {
				s.unansweredSince = time.Now()
			}
		}
	}
	if len(s.unanswered) >= busyCallCount {
		pause = batchInterval
	}
	return batch, queriesCapacity, pause
}

// deliverAnswers passes each answer to its call, which verifies it.
func (c *Client) deliverAnswers(s *stream, header *certificate.CertifiedHeader, message *bulwarkv1.SubmitStreamResponse) error {
	if header == nil && len(message.GetEntries()) > 0 {
		return errors.New("entries came without a certified header")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.recordCallResponse(s.endpoint, now)
	if message.GetHasSpareCapacity() {
		s.spareAt = now
	}
	deliver := func(tag uint64, answer answer) {
		if a := s.unanswered[tag]; a != nil {
			delete(s.unanswered, tag)
			a.deliver(answer)
			c.recordSilence(s.endpoint.getSilence(now), now)
		}
		if s.unansweredSince = (time.Time{}); len(s.unanswered) > 0 {
			s.unansweredSince = now
		}
	}
	for _, entry := range message.GetEntries() {
		deliver(entry.GetTag(), answer{stream: s, header: header, entry: entry})
	}
	for _, refusal := range message.GetRefusals() {
		if a := s.unanswered[refusal.GetTag()]; a != nil && refusal.GetRefusal().GetReason() != bulwarkv1.Reason_REASON_TIMEOUT {
			a.call.unrefusedCount--
		}
		deliver(refusal.GetTag(), answer{err: newRefusalError(refusal.GetRefusal())})
	}
	return nil
}

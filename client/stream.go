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
	"github.com/bulwark-council/bulwark/internal/failover"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

var errConnectTimeout = fmt.Errorf("no answer within %s", connectTimeout)

type submitStream = connect.BidiStreamForClientSimple[bulwarkv1.SubmitStreamRequest, bulwarkv1.SubmitStreamResponse]

// stream is one SubmitStream call, and a failover.Sender. Its goroutines end when it is closed.
type stream struct {
	route    *failover.Stream
	endpoint *endpoint
	cancel   context.CancelFunc
	// queued wakes the sender.
	queued wait.Signal
	// repeatedCalls has, by tag, the calls of which this stream has refused one copy and holds
	// another. The router passes on only the first answer. It is guarded by Client.mutex.
	repeatedCalls map[uint64]*call
}

func (e *endpoint) OpenStream(route *failover.Stream) failover.Sender {
	c := e.client
	ctx, cancel := context.WithCancel(c.lifetime)
	s := &stream{route: route, endpoint: e, cancel: cancel, queued: wait.NewSignal(), repeatedCalls: map[uint64]*call{}}
	c.streams.Go(func() {
		err := convertError(c.runStream(ctx, s))
		if errors.Is(err, auth.ErrKeyMismatch) {
			_, _ = c.fetchCouncil(ctx, e) // a failure leaves err to report
		}
		c.failStream(s, err)
	})
	return s
}

func (s *stream) Wake() { s.queued.Notify() }

func (s *stream) Close(cause error) {
	s.cancel()
	if !errors.Is(cause, failover.ErrIdle) {
		s.endpoint.client.lastStreamError = wrapMemberError(s.endpoint.member.ID, cause)
	}
}

func (c *Client) failStream(s *stream, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.router.CloseStream(s.route, err, time.Now())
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
			c.observeHeader(header)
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
	c.router.MarkReady(s.route, time.Now())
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
		batch, queriesLoad, pause := c.takeBatch(s)
		// The receiver reports the cause of a failed send.
		if (len(batch) > 0 || queriesLoad) && rpc.Send(&bulwarkv1.SubmitStreamRequest{Submissions: batch, QueriesLoad: queriesLoad}) != nil {
			return
		}
		time.Sleep(pause)
	}
}

// takeBatch returns the next message's fields, and the pause to make after it.
func (c *Client) takeBatch(s *stream) (batch []*bulwarkv1.Submission, queriesLoad bool, pause time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	queriesLoad, pause = c.router.TakeBatch(s.route, func(a *failover.Attempt) {
		call := getCall(a.GetCall())
		batch = append(batch, &bulwarkv1.Submission{Tag: call.route.GetTag(), Request: call.encoded})
		call.unrefusedStreams = append(call.unrefusedStreams, s)
		call.stages.sentAt, call.stages.answeredAt = now, time.Time{}
		call.stages.submissionCount++
	}, now)
	return batch, queriesLoad, pause
}

// deliverAnswers passes each answer to its call, which verifies it.
func (c *Client) deliverAnswers(s *stream, header *certificate.CertifiedHeader, message *bulwarkv1.SubmitStreamResponse) error {
	if header == nil && len(message.GetEntries()) > 0 {
		return errors.New("entries came without a certified header")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.router.ReceiveMessage(s.route, message.GetLoadReport(), now)
	for _, entry := range message.GetEntries() {
		if a := c.router.ReceiveAnswer(s.route, entry.GetTag(), now); a != nil {
			call := getCall(a.GetCall())
			call.stages.answeredAt = now
			call.deliver(answer{attempt: a, stream: s, header: header, entry: entry})
		}
	}
	for _, refusal := range message.GetRefusals() {
		a := c.router.ReceiveAnswer(s.route, refusal.GetTag(), now)
		if a == nil {
			if call, isRepeated := s.repeatedCalls[refusal.GetTag()]; isRepeated {
				s.recordRefusedCopy(call, refusal.GetRefusal())
				call.Wake()
			}
			continue
		}
		call := getCall(a.GetCall())
		call.stages.refusalCount++
		s.recordRefusedCopy(call, refusal.GetRefusal())
		call.deliver(answer{attempt: a, err: newRefusalError(refusal.GetRefusal())})
	}
	return nil
}

// recordRefusedCopy needs the mutex. A member that has timed out may still hold its copy.
func (s *stream) recordRefusedCopy(call *call, refusal *bulwarkv1.Refusal) {
	if index := slices.Index(call.unrefusedStreams, s); index >= 0 && refusal.GetReason() != bulwarkv1.Reason_REASON_TIMEOUT {
		call.unrefusedStreams = slices.Delete(call.unrefusedStreams, index, index+1)
	}
	if slices.Contains(call.unrefusedStreams, s) {
		s.repeatedCalls[call.route.GetTag()] = call
	} else {
		delete(s.repeatedCalls, call.route.GetTag())
	}
}

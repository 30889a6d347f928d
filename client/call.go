package client

import (
	"context"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/failover"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// call is one submission or read on its way to a result. It is a failover.Caller.
type call struct {
	route failover.Call
	// wakeup signals that answers is not empty, or that the window has admitted the call.
	wakeup wait.Signal

	// A submission has request and encoded. A read has startRead, which must not block.
	request   *certificate.Request
	encoded   []byte
	startRead func(*failover.Attempt)
	// frameRead is nil unless the read uses query frames.
	frameRead *frameRead

	// unrefusedStreams has an element for each copy of a submission that was written to a stream and not refused.
	unrefusedStreams []*stream
	stages           stageTimes
	answers          []answer
	hint             error
	// agreedValues is the result, if the answer to a query frame has ended the call.
	agreedValues []any
	// quorumClaimants have made a claim that needs a quorum. It is set only with Options.Members.
	quorumClaimants []certificate.MemberID
}

// answer ends an attempt. It has an error, an unverified entry with its header, or a read's value.
type answer struct {
	attempt *failover.Attempt
	err     error
	stream  *stream
	header  *certificate.CertifiedHeader
	entry   *bulwarkv1.ProvenEntry
	value   any
	claim   claim
}

func getCall(route *failover.Call) *call {
	found, _ := route.GetCaller().(*call) // the router has no other callers
	return found
}

func (c *call) Wake() { c.wakeup.Notify() }

func (c *call) StartRead(a *failover.Attempt) { c.startRead(a) }

func (c *call) FailAttempt(a *failover.Attempt, err error) { c.deliver(answer{attempt: a, err: err}) }

func (c *call) deliver(result answer) {
	c.answers = append(c.answers, result)
	c.wakeup.Notify()
}

// runCall returns the first value that proves itself, or the values or the
// refusal on which f + 1 members agree.
func (c *Client) runCall(ctx context.Context, call *call) ([]any, error) {
	if ctx.Err() != nil {
		return nil, c.newUnknownOutcome(call, context.Cause(ctx))
	}
	c.startCall(call)
	for {
		select {
		case <-call.wakeup:
			if call.frameRead != nil {
				c.sendQueryFrames(call)
			}
			if values, err := c.handleAnswers(call); values != nil || err != nil {
				return values, err
			}
		case <-ctx.Done():
			return nil, c.newUnknownOutcome(call, context.Cause(ctx))
		case <-c.lifetime.Done():
			return nil, c.newUnknownOutcome(call, errClosed)
		}
	}
}

func (c *Client) startCall(call *call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call.stages.routedAt = time.Now()
	c.router.StartCall(&call.route, call.stages.routedAt)
}

func (c *Client) newUnknownOutcome(call *call, cause error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	unknown := &UnknownOutcomeError{Cause: cause, Hint: call.hint}
	if call.request != nil {
		unknown.ID = call.request.ID
	}
	if unknown.Hint == nil && !call.route.HasReachedMember() {
		unknown.Hint = c.lastStreamError
	}
	return unknown
}

// finishCall releases what the call holds.
func (c *Client) finishCall(call *call) {
	c.window.Release(&call.route, time.Now())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range call.unrefusedStreams {
		delete(s.repeatedCalls, call.route.GetTag())
	}
	if call.frameRead != nil {
		c.abandonQueryFrames(call.frameRead)
	}
	c.router.FinishCall(&call.route, time.Now())
}

package client

import (
	"context"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// maxRetryDelay bounds the backoff of a call that found no stream or no budget.
	maxRetryDelay = time.Second
	// maxAttemptHistory bounds call.attempts for a call that waits very long.
	maxAttemptHistory = 2 * certificate.MaxMemberCount
)

// call is one signed request on its way to a certificate.
type call struct {
	tag     uint64
	request *certificate.Request
	encoded []byte
	// answered signals that answers is not empty.
	answered wait.Signal

	answers  []answer
	attempts []attempt
	// refusals holds the lasting refusal of each member that gave one.
	refusals map[certificate.MemberID]*RefusalError
	// hedgeCount counts the rounds of attempts after the first.
	hedgeCount int
	// hedgedEarlyAt is when hedgeBehindStall made the first of them.
	hedgedEarlyAt time.Time
	// backoffCount counts the consecutive rounds in which nothing could be sent.
	backoffCount int
	wasShed      bool
	// window is the one in which the call holds a slot, or nil.
	window *window
	// wasOvertaken reports that a later call had succeeded when the first hedge was sent.
	wasOvertaken bool
	// probe is the stream that got a copy of the first attempt, or nil.
	probe         *stream
	priorWinCount int
	hint          error
}

type attempt struct {
	stream *stream
	sentAt time.Time
}

// answer is an unverified entry with its header, or an error.
type answer struct {
	stream *stream
	header *certificate.CertifiedHeader
	entry  *bulwarkv1.ProvenEntry
	err    error
}

func (c *call) deliver(a answer) {
	c.answers = append(c.answers, a)
	c.answered.Notify()
}

func (c *call) hasUsed(s *stream) bool {
	return slices.ContainsFunc(c.attempts, func(a attempt) bool { return a.stream == s })
}

func (c *call) isUsable(e *endpoint) bool {
	return e.isReady() && e.stream.pending[c.tag] == nil && len(e.stream.queue) < maxQueueLength && c.refusals[e.member.ID] == nil
}

func (c *call) isUnused(e *endpoint) bool { return c.isUsable(e) && !c.hasUsed(e.stream) }

func (c *call) countPending() (count int) {
	for _, attempt := range c.attempts {
		if attempt.stream.pending[c.tag] != nil {
			count++
		}
	}
	return count
}

// SubmitSigned submits a signed request and returns its verified entry: the
// decision, or a pending entry. It is safe to repeat at any later time.
func (c *Client) SubmitSigned(ctx context.Context, request *certificate.Request) (*Result, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	call := &call{tag: c.lastTag.Add(1), request: request, encoded: request.Encode(), answered: wait.NewSignal()}
	if _, err := call.acquireSlot(ctx, &c.window); err != nil {
		return nil, &UnknownOutcomeError{request.ID, err, errBacklog}
	}
	defer c.finishCall(call)
	delay, streamReady := c.dispatchAttempts(call, true)
	timer := time.NewTimer(delay)
	defer timer.Stop()
	for c.lifetime.Err() == nil {
		isFree := false
		select {
		case <-call.answered:
			result, next, err := c.handleAnswers(call)
			if result != nil || err != nil {
				return result, err
			}
			if next == resendAfterBackoff {
				backoff, err := c.waitForRetrySlot(ctx, call)
				if err != nil {
					return nil, c.newUnknownOutcome(call, err)
				}
				timer.Reset(backoff)
			}
			if next <= resendAfterBackoff {
				continue
			}
			isFree = next == resendFree
		case <-timer.C:
		case <-streamReady:
			isFree = true
		case <-ctx.Done():
			return nil, c.newUnknownOutcome(call, context.Cause(ctx))
		}
		delay, streamReady = c.dispatchAttempts(call, isFree)
		timer.Reset(delay)
	}
	return nil, c.newUnknownOutcome(call, errClosed)
}

// waitForRetrySlot returns the rest of a shed call's backoff. Only calls with a slot
// poll the budget, so the cost of waiting does not grow with the backlog.
func (c *Client) waitForRetrySlot(ctx context.Context, call *call) (time.Duration, error) {
	waitTime, err := call.acquireSlot(ctx, &c.retryWindow)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return computeBackoff(poolCheckInterval, maxRetryDelay, call.hedgeCount) - waitTime, err
}

func (c *Client) newUnknownOutcome(call *call, cause error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hint := call.hint
	if hint == nil && len(call.attempts) == 0 {
		hint = c.pool.lastError
	}
	return &UnknownOutcomeError{call.request.ID, cause, hint}
}

func (c *Client) finishCall(call *call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, attempt := range call.attempts {
		delete(attempt.stream.pending, call.tag)
	}
	call.releaseSlot()
}

// acquireSlot moves a call that is not urgent into w, and returns how long that took.
func (c *call) acquireSlot(ctx context.Context, w *window) (time.Duration, error) {
	if c.request.Urgent || c.window == w {
		return 0, nil
	}
	c.releaseSlot()
	startedAt := time.Now()
	if err := w.acquire(ctx); err != nil {
		return 0, err
	}
	c.window = w
	return time.Since(startedAt), nil
}

func (c *call) releaseSlot() {
	if c.window != nil {
		c.window.release()
		c.window = nil
	}
}

// dispatchAttempts makes the call's next round of attempts. A round that replaces a
// lost attempt is free, and others draw on a budget. It returns the time until
// the next round, and a channel if that round should also start with a new stream.
func (c *Client) dispatchAttempts(call *call, isFree bool) (time.Duration, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, r := time.Now(), &c.router
	c.maintainPool(now)
	isFirst, count := len(call.attempts) == 0, 1
	isFree = isFree || isFirst
	if !isFree && !call.wasShed {
		defer c.hedgeBehindStall(now)
		if delay := call.hedgedEarlyAt.Add(r.getHedgeDelay()).Sub(now); delay > 0 && call.countPending() > 1 {
			return delay, nil
		}
		if delay := call.attempts[0].sentAt.Add(r.getHedgeDelay()).Sub(now); delay > 0 && call.hedgeCount == 0 && call.hint == nil {
			return delay, nil // only the check for a stall was due
		}
	}
	switch {
	case len(call.refusals) > 1:
		// The request is probably bad: collect the rest of the f + 1 refusals at once.
		count = max(1, c.countRequiredAgreement()-len(call.refusals)-call.countPending())
	case !isFree && !call.wasShed:
		// Doubling gets past ten faulty members in four rounds.
		count = 1 << min(call.hedgeCount, 3)
	}
	sentCount, missingCount := 0, 0
	for ; sentCount < count; sentCount++ {
		s := c.chooseStream(call, now)
		if s == nil || call.hasUsed(s) && !isFree {
			missingCount = count - sentCount
		}
		if s == nil || !isFree && !r.admitHedge(call, s, now) {
			break
		}
		if len(call.attempts) == maxAttemptHistory {
			call.attempts = slices.DeleteFunc(call.attempts, func(a attempt) bool { return a.stream.pending[call.tag] == nil })
		}
		s.enqueue(call, now)
	}
	c.growPool(now, missingCount, len(call.refusals) > 0)

	var streamReady chan struct{}
	if sentCount < count && isFree || call.countPending() == 0 && !call.wasShed {
		streamReady = c.streamReady
	}
	switch {
	case sentCount == 0:
		call.backoffCount++
		return computeBackoff(poolCheckInterval, maxRetryDelay, call.backoffCount), streamReady
	case isFirst:
		r.hedgeBudget.recordCall(now, refillPerCall)
		r.overloadBudget.recordCall(now, refillPerCall)
		c.probeIfDue(call, now)
		if r.isBusy() {
			return min(r.latency+stallCheckMargin, r.getHedgeDelay()), streamReady
		}
	default:
		if call.hedgeCount == 0 && !isFree {
			call.wasOvertaken = r.newestSuccessSentAt.Sub(call.attempts[0].sentAt) > hedgeMargin
		}
		call.hedgeCount, call.backoffCount = call.hedgeCount+1, 0
	}
	if call.wasShed {
		return computeBackoff(2*r.getHedgeDelay(), 2*maxRetryDelay, call.hedgeCount), streamReady
	}
	return r.getHedgeDelay() << min(call.hedgeCount/3, 4), streamReady
}

// isPrimaryStalled does not count a busy client's calls that others forwarded as answers.
func (r *routerState) isPrimaryStalled(now time.Time) bool {
	stallTime := max(minStallTime, r.latency/3)
	return r.primary.isStalled(now, stallTime) || r.isBusy() && !r.isOverloaded(now) && now.Sub(r.confirmedAt) > stallTime
}

// hedgeBehindStall runs when a call is late. If the primary has stopped answering,
// its newer calls would each be late too, so they do not wait for their own timers.
// They are spread over the other members, so the first to succeed names one that forwards.
func (c *Client) hedgeBehindStall(now time.Time) {
	r := &c.router
	if r.primary == nil || !r.isPrimaryStalled(now) || now.Sub(r.hedgedEarlyAt) < earlyHedgeInterval {
		return
	}
	r.hedgedEarlyAt = now
	for _, call := range r.primary.pending {
		// Half of the budget stays with the calls that have to get past several members.
		if r.hedgeBudget.spent > r.hedgeBudget.getCapacity()/2 {
			return
		}
		if len(call.attempts) > 1 {
			continue
		}
		copyCount := 1
		if r.isBusy() && now.Sub(call.attempts[0].sentAt) < r.latency {
			copyCount = 2 // the call can still be on time, unless its one copy goes to a faulty member
		}
		for range copyCount {
			s := c.chooseLeastLoadedStream(call, now)
			if s == nil || !r.hedgeBudget.spend(now, 1) {
				break
			}
			s.enqueue(call, now)
			call.hedgeCount, call.hedgedEarlyAt = 1, now
		}
	}
}

// admitHedge reports whether call may make an extra attempt on s.
func (r *routerState) admitHedge(call *call, s *stream, now time.Time) bool {
	// After a change of primary, a call that the last one failed moves for free.
	if s == r.primary && !call.hasUsed(s) && now.Sub(s.overloadedAt) > overloadMemory && call.hedgeCount == 0 && call.backoffCount == 0 &&
		(call.countPending() == 0 || call.attempts[0].stream.isStalled(now, r.getHedgeDelay())) {
		return true
	}
	if call.wasShed {
		return r.overloadBudget.spend(now, 1)
	}
	// The budget protects a slow council, and one that answers much later calls is not slow.
	isOvertaken := r.newestSuccessSentAt.Sub(call.attempts[len(call.attempts)-1].sentAt) > overtakeMargin
	return isOvertaken || r.hedgeBudget.spend(now, 1)
}

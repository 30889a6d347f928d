package client

import (
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pinning"
)

// claim identifies the part of an answer that no certificate proves. A query
// ends when f + 1 members make the same claim.
type claim string

const (
	// claimNothing marks an answer that proves itself, and ends the query.
	claimNothing claim = ""
	// claimAnswered marks answers that need not be equal: of f + 1, one is honest.
	claimAnswered claim = "answered"
)

type queryPlan struct {
	// needsAgreement starts with f + 1 members instead of one.
	needsAgreement bool
	// hedgeDelay replaces the default for a method that is expected to block.
	hedgeDelay time.Duration
}

type queryAnswer[T any] struct {
	endpoint *endpoint
	value    T
	claim    claim
	err      error
}

// query is the state of one unary read across members.
type query[T any] struct {
	client  *Client
	ask     func(context.Context, *endpoint) (T, claim, error)
	answers chan queryAnswer[T]
	// running holds the start time of each call in progress.
	running map[*endpoint]time.Time
	// finished holds each member's answer, until it is asked again.
	finished map[certificate.MemberID]queryAnswer[T]
	hint     error
}

// runQuery calls ask on members, best first and with hedging. It returns the
// first self-proving value, or the values or the refusal on which f + 1 agree.
func runQuery[T any](ctx context.Context, c *Client, plan queryPlan, ask func(context.Context, *endpoint) (T, claim, error)) ([]T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	q := &query[T]{c, ask, make(chan queryAnswer[T]), map[*endpoint]time.Time{}, map[certificate.MemberID]queryAnswer[T]{}, nil}
	hedgeDelay := max(plan.hedgeDelay, maxHedgeDelay)
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	hedgeCount, retryCount, agreedCount := 0, 0, 0
	for {
		c.mutex.Lock()
		required := c.countRequiredAgreement()
		c.mutex.Unlock()
		// Each hedge round doubles the surplus of members that are asked.
		count := 1 << min(hedgeCount, 8)
		if plan.needsAgreement || agreedCount > 0 {
			count += required - agreedCount - 1
		}
		if q.startCalls(ctx, count-len(q.running)); len(q.running) == 0 {
			timer.Reset(computeBackoff(minReconnectDelay, maxRetryDelay, retryCount))
		}
		select {
		case answer := <-q.answers:
			values, refusal := q.recordAnswer(answer)
			agreedCount = max(agreedCount, min(len(values), required-1))
			if len(values) >= required || answer.err == nil && answer.claim == claimNothing {
				q.penalizeSlowMembers(hedgeDelay)
				if refusal != nil {
					return nil, refusal
				}
				return values, nil
			}
		case <-timer.C:
			if len(q.running) == 0 || len(q.running)+len(q.finished) >= c.countEndpoints() {
				// Every member has been asked without agreement, so start over.
				clear(q.finished)
				retryCount, agreedCount = retryCount+1, 0
			}
			hedgeCount++
			timer.Reset(hedgeDelay << min(retryCount, 3))
		case <-ctx.Done():
			return nil, &UnknownOutcomeError{Cause: context.Cause(ctx), Hint: q.hint}
		case <-c.lifetime.Done():
			return nil, &UnknownOutcomeError{Cause: errClosed}
		}
	}
}

func (c *Client) countEndpoints() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.endpoints)
}

// startCalls asks up to count more members.
func (q *query[T]) startCalls(ctx context.Context, count int) {
	q.client.mutex.Lock()
	defer q.client.mutex.Unlock()
	for ; count > 0; count-- {
		e := q.client.findBestEndpoint(func(e *endpoint) bool {
			_, isRunning := q.running[e]
			return !isRunning && q.finished[e.member.ID].endpoint != e
		})
		if e == nil {
			return
		}
		q.running[e] = time.Now()
		go func() {
			value, claim, err := q.ask(ctx, e)
			if errors.Is(err, pinning.ErrKeyMismatch) {
				_, _ = q.client.fetchCouncil(ctx, e) // a failure leaves err to report
			}
			select {
			case q.answers <- queryAnswer[T]{e, value, claim, convertError(err)}:
			case <-ctx.Done():
			}
		}()
	}
}

// recordAnswer stores an answer, and returns the values of the members that agree with it.
func (q *query[T]) recordAnswer(answer queryAnswer[T]) (values []T, refusal *RefusalError) {
	delete(q.running, answer.endpoint)
	if answer.err != nil {
		q.hint = wrapMemberError(answer.endpoint.member.ID, answer.err)
		answer.claim = claimNothing
		if refusal, _ = findLastingRefusal(answer.err); refusal != nil {
			answer.claim = claim(refusal.Reason.String())
		}
	}
	q.finished[answer.endpoint.member.ID] = answer
	switch {
	case answer.claim != claimNothing:
	case answer.err == nil:
		return []T{answer.value}, nil
	default:
		q.client.mutex.Lock()
		answer.endpoint.faultCount++
		q.client.mutex.Unlock()
		return nil, nil
	}
	for _, other := range q.finished {
		if other.claim == answer.claim && (other.err == nil) == (answer.err == nil) {
			values = append(values, other.value)
		}
	}
	return values, refusal
}

// penalizeSlowMembers lowers the rank of the members that made the query hedge.
func (q *query[T]) penalizeSlowMembers(hedgeDelay time.Duration) {
	q.client.mutex.Lock()
	defer q.client.mutex.Unlock()
	for e, startedAt := range q.running {
		if time.Since(startedAt) >= hedgeDelay {
			e.faultCount++
		}
	}
}

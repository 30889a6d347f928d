package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"time"

	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/failover"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// claim identifies the part of an answer that no certificate proves.
type claim = failover.Claim

const (
	claimNothing = failover.ClaimNothing
	claimAbsence = failover.ClaimAbsence
	// claimAnswered marks answers that need not be equal: of f + 1, one is honest.
	claimAnswered claim = "answered"
)

// queryPlan has the fields of failover.ReadPlan, and its own.
type queryPlan struct {
	needsAgreement, expectsAbsence bool
	hedgeDelay                     time.Duration
	// needsConfirmation makes runConfirmedQuery return no result of a council that seems halted.
	needsConfirmation bool
	// frameQuery, unless nil, is the result of encodeQueryFrame. Its answers replace those of ask, which must agree with makeCurrentClaim.
	frameQuery []byte
}

// runQuery calls ask on members, best first and with hedging. It returns the
// first self-proving value, or the values or the refusal on which f + 1 agree.
func runQuery[T any](ctx context.Context, c *Client, plan queryPlan, ask func(context.Context, *endpoint) (T, claim, error)) ([]T, error) {
	ctx, cancel := context.WithCancel(context.WithValue(ctx, pageCounterKey{}, new(pageCounter)))
	defer cancel()
	if plan.needsAgreement {
		c.prepareAgreement()
	}
	call := &call{wakeup: wait.NewSignal()}
	call.route = failover.NewRead(call, failover.ReadPlan{NeedsAgreement: plan.needsAgreement, ExpectsAbsence: plan.expectsAbsence, HedgeDelay: plan.hedgeDelay}, time.Now())
	call.startRead = func(a *failover.Attempt) {
		e := getEndpoint(a.GetEndpoint())
		go func() {
			value, claim, err := ask(ctx, e)
			if errors.Is(err, auth.ErrKeyMismatch) {
				_, _ = c.fetchCouncil(ctx, e) // a failure leaves err to report
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.router.FinishRead(a, err == nil, time.Now())
			if ctx.Err() == nil {
				call.deliver(answer{attempt: a, value: value, claim: claim, err: convertError(err)})
			}
		}()
	}
	if plan.frameQuery != nil {
		call.useQueryFrames(plan.frameQuery)
	}
	defer c.finishCall(call)
	results, err := c.runCall(ctx, call)
	var values []T
	for _, result := range results {
		value, _ := result.(T)
		values = append(values, value)
	}
	return values, err
}

// entryHashKey is the context key of the hash.Hash over the entries of one member's answer.
type entryHashKey struct{}

// runCorroboratedQuery is runQuery for a membership whose keys may have leaked. A certificate
// then proves nothing, so f + 1 members must also return the same entries at the same indexes.
func runCorroboratedQuery[T any](ctx context.Context, c *Client, plan queryPlan, ask func(context.Context, *endpoint) (T, claim, error)) ([]T, error) {
	plan.needsAgreement = true
	return runQuery(ctx, c, plan, func(ctx context.Context, e *endpoint) (T, claim, error) {
		entryHash := sha256.New()
		value, uncertified, err := ask(context.WithValue(ctx, entryHashKey{}, entryHash), e)
		return value, claim(entryHash.Sum(nil)) + uncertified, err
	})
}

// addEntryToClaim does nothing unless ctx is from runCorroboratedQuery.
func addEntryToClaim(ctx context.Context, index uint64, entry []byte) {
	if entryHash, ok := ctx.Value(entryHashKey{}).(hash.Hash); ok {
		fmt.Fprintf(entryHash, "%d %d %s", index, len(entry), entry)
	}
}

package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// claim identifies the part of an answer that no certificate proves. A query
// ends when f + 1 members make the same claim, or a quorum if it needsQuorum.
type claim string

const (
	// claimNothing marks an answer that proves itself, and ends the query.
	claimNothing claim = ""
	// claimAnswered marks answers that need not be equal: of f + 1, one is honest.
	claimAnswered claim = "answered"
	// claimAbsence marks answers that imply that the log lacks an entry, such as "not found", "pending" and "unused".
	// They need not be equal, and need a quorum. That shares an honest member with the signers of every
	// certificate, and an honest member first commits the blocks that it has voted for.
	claimAbsence claim = "\x00absence"
)

// needsQuorum also recognizes claimAbsence after the prefix of runCorroboratedQuery.
func (c claim) needsQuorum() bool { return strings.HasSuffix(string(c), string(claimAbsence)) }

type queryPlan struct {
	// needsAgreement starts with f + 1 members instead of one.
	needsAgreement bool
	// needsConfirmation makes runConfirmedQuery return no result of a council that seems halted.
	needsConfirmation bool
	// expectsAbsence makes needsAgreement start with a quorum, which saves a round trip if the answers make claimAbsence.
	expectsAbsence bool
	// hedgeDelay replaces the default for a method that is expected to block.
	hedgeDelay time.Duration
}

// runQuery calls ask on members, best first and with hedging. It returns the
// first self-proving value, or the values or the refusal on which f + 1 agree.
func runQuery[T any](ctx context.Context, c *Client, plan queryPlan, ask func(context.Context, *endpoint) (T, claim, error)) ([]T, error) {
	ctx, cancel := context.WithCancel(context.WithValue(ctx, pageCounterKey{}, new(pageCounter)))
	defer cancel()
	if plan.needsAgreement {
		c.prepareAgreement()
	}
	call := &call{plan: plan, startedAt: time.Now(), wakeup: wait.NewSignal()}
	call.startRead = func(a *attempt) {
		a.endpoint.addRead(a)
		go func() {
			value, claim, err := ask(ctx, a.endpoint)
			if errors.Is(err, auth.ErrKeyMismatch) {
				_, _ = c.fetchCouncil(ctx, a.endpoint) // a failure leaves err to report
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if delete(a.endpoint.reads, a); err == nil {
				a.endpoint.readAt = time.Now()
				c.recordCallResponse(a.endpoint, a.endpoint.readAt)
			}
			if ctx.Err() == nil {
				a.deliver(answer{value: value, claim: claim, err: convertError(err)})
			}
		}()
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

package audit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// readSize selects the delay after which a read is also sent to the next member.
type readSize int

const (
	smallRead readSize = iota
	bulkRead
	// optionalRead is a bulkRead without whose result the caller is only slower. Once more than f members
	// have answered that they lack the data, it waits for the last f for one more delay, and only once for each.
	optionalRead
)

var initialHedgeDelays = [...]time.Duration{smallRead: time.Second, bulkRead: 10 * time.Second, optionalRead: 10 * time.Second}

// maxHedgeFactor bounds how far a slow link, or a member that imitates one, raises a delay.
const maxHedgeFactor = 8

var errAbandoned = errors.New("it has not answered after the other members")

type readAttempt[T any] struct {
	index  int
	result T
	err    error
}

// readHedged returns the first result of read, or one error for each of members. It starts the
// next member after a failure or a delay. A member that is overtaken counts as failed.
func readHedged[T any](ctx context.Context, r *Reader, size readSize, members []logSource, read func(context.Context, logSource) (T, error)) (T, []error) {
	return readHedgedOrAbandon(ctx, r, size, members, read, func() (time.Duration, bool) { return 0, size == optionalRead })
}

// abandonmentRule reports whether a read is now an optionalRead, and by how much its wait for the last members exceeds the delay.
type abandonmentRule func() (extraDelay time.Duration, isOptional bool)

// readHedgedOrAbandon is readHedged for a read that can become optional.
func readHedgedOrAbandon[T any](ctx context.Context, r *Reader, size readSize, members []logSource,
	read func(context.Context, logSource) (T, error), checkOptional abandonmentRule,
) (result T, failures []error) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts, hasEnded := make(chan readAttempt[T], len(members)), make([]bool, len(members))
	for startedCount := 0; len(failures) < len(members); {
		var hedge <-chan time.Time
		if index := startedCount; index < len(members) {
			group.Go(func() {
				result, err := read(ctx, members[index])
				attempts <- readAttempt[T]{index, result, err}
			})
			// The attempts in flight may share one slow link.
			startedCount, hedge = index+1, time.After(r.getHedgeDelay(size)*time.Duration(index+1-len(failures)))
		}
		var abandonment <-chan time.Time
		if extraDelay, isOptional := checkOptional(); isOptional && startedCount == len(members) {
			abandonment = r.startAbandonmentTimer(members, hasEnded, failures, extraDelay)
		}
		select {
		case <-hedge:
		case <-abandonment:
			for index, member := range members {
				if !hasEnded[index] {
					r.abandonedNames.Store(member.String(), true)
					r.countFailure(member.String())
					failures = append(failures, labelError(member.String(), errAbandoned))
				}
			}
		case attempt := <-attempts:
			hasEnded[attempt.index] = true
			if attempt.err == nil {
				for index, member := range members[:attempt.index] {
					if !hasEnded[index] {
						r.countFailure(member.String())
					}
				}
				if attempt.index < startedCount-1 {
					r.raiseHedgeDelay(size)
				}
				return attempt.result, nil
			}
			name := members[attempt.index].String()
			if failures = append(failures, labelError(name, attempt.err)); ctx.Err() != nil {
				return result, failures
			}
			if !errors.Is(attempt.err, segment.ErrUnavailable) {
				r.countFailure(name)
			}
		}
	}
	return result, failures
}

// startAbandonmentTimer returns the channel that ends an optionalRead, or nil while the members that have not ended must be awaited.
func (r *Reader) startAbandonmentTimer(members []logSource, hasEnded []bool, failures []error, extraDelay time.Duration) <-chan time.Time {
	faultLimit := r.config.Council().Membership().FaultLimit()
	answers := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !logstore.IsMissing(err) })
	if len(answers) <= faultLimit || len(members)-len(failures) > faultLimit {
		return nil
	}
	for index, member := range members {
		if _, wasAbandoned := r.abandonedNames.Load(member.String()); !hasEnded[index] && !wasAbandoned {
			return time.After(r.getHedgeDelay(optionalRead) + extraDelay)
		}
	}
	return time.After(0)
}

func (r *Reader) getHedgeDelay(size readSize) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hedgeDelays[size]
}

// raiseHedgeDelay follows a copy of a read that did not help.
func (r *Reader) raiseHedgeDelay(size readSize) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hedgeDelays[size] = min(2*r.hedgeDelays[size], maxHedgeFactor*initialHedgeDelays[size])
}

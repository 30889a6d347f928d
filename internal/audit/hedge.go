package audit

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// readSize selects the delay after which a read is also sent to the next member.
type readSize int

const (
	smallRead readSize = iota
	bulkRead
)

var initialHedgeDelays = [...]time.Duration{smallRead: time.Second, bulkRead: 10 * time.Second}

// maxHedgeFactor bounds how far a slow link, or a member that imitates one, raises a delay.
const maxHedgeFactor = 8

type readAttempt[T any] struct {
	index  int
	result T
	err    error
}

// readHedged returns the first result of read, or one error for each of members. It starts the
// next member after a failure or a delay. A member that is overtaken counts as failed.
func readHedged[T any](ctx context.Context, r *Reader, size readSize, members []logSource, read func(context.Context, logSource) (T, error)) (result T, failures []error) {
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
		select {
		case <-hedge:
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

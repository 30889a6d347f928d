package api

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/internal/roundrobin"
)

// owner is the unit of fairness: a principal, or else a remote address.
type owner struct {
	principal string
	address   netip.Addr
}

// fairSemaphore serves the owners that wait in round-robin order, so an owner
// waits for one turn of each other owner, however many waiters those have.
type fairSemaphore struct {
	mutex     sync.Mutex
	freeCount int
	waiters   roundrobin.Queue[owner, []*fairWaiter]
}

type fairWaiter struct {
	usage   int
	granted chan struct{}
}

func newFairSemaphore(capacity int) *fairSemaphore {
	return &fairSemaphore{freeCount: capacity}
}

func (s *fairSemaphore) tryAcquire() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeCount == 0 {
		return false
	}
	s.freeCount--
	return true
}

// acquire waits for a turn of key. Among its waiters the lowest usage goes first, and then the oldest.
func (s *fairSemaphore) acquire(ctx context.Context, key owner, usage int) error {
	s.mutex.Lock()
	if s.freeCount > 0 {
		s.freeCount--
		s.mutex.Unlock()
		return nil
	}
	waiter := &fairWaiter{usage, make(chan struct{})}
	backlog := s.waiters.FindOrAdd(key)
	*backlog = append(*backlog, waiter)
	s.mutex.Unlock()

	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.removeLocked(key, waiter) {
		s.releaseLocked() // granted in the meantime
	}
	return ctx.Err()
}

func (s *fairSemaphore) removeLocked(key owner, waiter *fairWaiter) bool {
	backlog := s.waiters.Find(key)
	if backlog == nil {
		return false
	}
	index := slices.Index(*backlog, waiter)
	if index < 0 {
		return false
	}
	if *backlog = slices.Delete(*backlog, index, index+1); len(*backlog) == 0 {
		s.waiters.Remove(key)
	}
	return true
}

func (s *fairSemaphore) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseLocked()
}

func (s *fairSemaphore) releaseLocked() {
	key, backlog := s.waiters.Front()
	if backlog == nil {
		s.freeCount++
		return
	}
	s.waiters.EndTurn(key)
	next := slices.MinFunc(*backlog, func(a, b *fairWaiter) int { return cmp.Compare(a.usage, b.usage) })
	s.removeLocked(key, next)
	close(next.granted)
}

// fairBudget is a rate limit that its owners share equally.
type fairBudget struct {
	limiter *rate.Limiter
	turn    *fairSemaphore
}

func newFairBudget(costPerSecond, burst int) *fairBudget {
	return &fairBudget{rate.NewLimiter(rate.Limit(costPerSecond), burst), newFairSemaphore(1)}
}

// draw waits until key has been given cost, which is at most turnCost.
func (b *fairBudget) draw(ctx context.Context, key owner, usage, cost int) error {
	if err := b.turn.acquire(ctx, key, usage); err != nil {
		return err
	}
	defer b.turn.release()
	return b.limiter.WaitN(ctx, cost)
}

// tryDraw takes cost if it is available and no owner waits.
func (b *fairBudget) tryDraw(cost int) bool {
	if !b.turn.tryAcquire() {
		return false
	}
	defer b.turn.release()
	return b.limiter.AllowN(time.Now(), cost)
}

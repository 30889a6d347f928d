package listener

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/internal/admission"
)

// owner is the unit of fairness: a principal, or else a remote address.
type owner struct {
	principal string
	address   netip.Addr
}

// fairSemaphore is an admission.FairQueue for goroutines.
type fairSemaphore struct {
	mutex sync.Mutex
	queue admission.FairQueue[owner]
}

func newFairSemaphore(capacity int) *fairSemaphore {
	return &fairSemaphore{queue: admission.FairQueue[owner]{FreeCount: capacity}}
}

func (s *fairSemaphore) tryAcquire() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.TryAcquire()
}

// acquire waits for a turn of key. Among its waiters the lowest usage goes first, and then the oldest.
func (s *fairSemaphore) acquire(ctx context.Context, key owner, usage int) error {
	s.mutex.Lock()
	if s.queue.TryAcquire() {
		s.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	turn := &admission.Turn{Usage: usage, Grant: func() { close(granted) }}
	s.queue.Enqueue(key, turn)
	s.mutex.Unlock()

	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.queue.Remove(key, turn) {
		s.queue.Release() // granted in the meantime
	}
	return ctx.Err()
}

func (s *fairSemaphore) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue.Release()
}

// fairBudget is a rate limit that its owners share equally.
type fairBudget struct {
	limiter *rate.Limiter
	turn    *fairSemaphore
}

func newFairBudget(costPerSecond, burst int) *fairBudget {
	return &fairBudget{rate.NewLimiter(rate.Limit(costPerSecond), burst), newFairSemaphore(1)}
}

// draw waits until key has been given cost, which is at most admission.TurnCost.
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

// Semaphore has as many slots as its capacity.
type Semaphore chan struct{}

// TryAcquire takes a slot if one is free.
func (s Semaphore) TryAcquire() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

// Release frees a slot.
func (s Semaphore) Release() { <-s }

package admission

import (
	"cmp"
	"slices"

	"github.com/bulwark-council/bulwark/internal/roundrobin"
)

// Turn is one wait in a FairQueue.
type Turn struct {
	// Usage orders the waits of one owner: the lowest goes first, and then the oldest.
	Usage int
	// Grant is called by the Release that ends the wait.
	Grant func()
}

// FairQueue is a semaphore that serves the owners that wait in round-robin order, so
// an owner waits for one turn of each other owner, however many waits those have.
type FairQueue[Owner comparable] struct {
	// FreeCount is the number of slots that nobody holds.
	FreeCount int
	waiting   roundrobin.Queue[Owner, []*Turn]
}

// TryAcquire takes a slot if one is free.
func (q *FairQueue[Owner]) TryAcquire() bool {
	if q.FreeCount == 0 {
		return false
	}
	q.FreeCount--
	return true
}

// Enqueue adds a wait of owner, after TryAcquire has failed.
func (q *FairQueue[Owner]) Enqueue(owner Owner, turn *Turn) {
	backlog := q.waiting.FindOrAdd(owner)
	*backlog = append(*backlog, turn)
}

// Remove withdraws turn, and reports false if it has been granted.
func (q *FairQueue[Owner]) Remove(owner Owner, turn *Turn) bool {
	backlog := q.waiting.Find(owner)
	if backlog == nil {
		return false
	}
	index := slices.Index(*backlog, turn)
	if index < 0 {
		return false
	}
	*backlog = slices.Delete(*backlog, index, index+1)
	if len(*backlog) == 0 {
		q.waiting.Remove(owner)
	}
	return true
}

// Release frees a slot, or grants it to the next wait.
func (q *FairQueue[Owner]) Release() {
	owner, backlog := q.waiting.Front()
	if backlog == nil {
		q.FreeCount++
		return
	}
	q.waiting.EndTurn(owner)
	next := slices.MinFunc(*backlog, func(a, b *Turn) int { return cmp.Compare(a.Usage, b.Usage) })
	q.Remove(owner, next)
	next.Grant()
}

package admission

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// WaitTimeout bounds the wait for a commit, and for the decision of a pending request.
	WaitTimeout = 25 * time.Second
	// SweepInterval separates the calls of Table.Expire.
	SweepInterval = time.Second
	// The mempool bounds the keys, so only copies (see Waiter.isCopy) are limited. Anyone can
	// exhaust maxCopyCount and maxKeyWaiterCount, so every call may hold reservedCopyCount
	// copies of distinct keys regardless. The driver bounds the calls.
	maxCopyCount      = 1 << 16
	maxKeyWaiterCount = 32
	reservedCopyCount = 16
	// shedTime is the time for which a principal with a backlog in the mempool is
	// refused before its signatures are verified.
	shedTime = 200 * time.Millisecond
)

// Call is what a Table knows about one call or stream. The zero value is that of a new one.
type Call struct {
	// copyCount counts its waiters with isCopy.
	copyCount int
}

// Ticket is the driver's record of one submission or read.
type Ticket interface {
	GetCall() *Call
	// IsAbandoned reports that the call has ended.
	IsAbandoned() bool
	GetReceiveTime() time.Time
}

// Waiter is a ticket that waits for the replica.
type Waiter[T Ticket] struct {
	Ticket  T
	Payment Payment
	// IsWatcher marks a read that waits for a decision, and has submitted nothing.
	IsWatcher bool
	// isCopy marks a watcher, or a submission whose key already waited for an open call.
	isCopy bool
	// isOriginal marks the first submission of a key. It outlives its call, so that
	// a retry is recognized and a refusal is refunded.
	isOriginal bool
}

func (w Waiter[T]) isSubmission() bool { return !w.IsWatcher }

func (w Waiter[T]) isOpenSubmission() bool { return !w.IsWatcher && !w.Ticket.IsAbandoned() }

func (w Waiter[T]) isRemovable() bool { return !w.isOriginal && w.Ticket.IsAbandoned() }

// Table holds the waiters, and the times of the last commit and refusal. It is not safe for concurrent use.
type Table[T Ticket] struct {
	byKey map[certificate.RequestKey][]Waiter[T]
	// copyCount counts the waiters with isCopy.
	copyCount int
	// shedUntil is indexed by principal.
	shedUntil map[string]time.Time
	loadHistory
}

// NewTable returns an empty table.
func NewTable[T Ticket]() *Table[T] {
	return &Table[T]{byKey: map[certificate.RequestKey][]Waiter[T]{}, shedUntil: map[string]time.Time{}}
}

// Add registers w for the request with key, unless it is a copy over the limits.
func (t *Table[T]) Add(key certificate.RequestKey, w Waiter[T]) bool {
	t.remove(key, Waiter[T].isRemovable)
	waiters, call := t.byKey[key], w.Ticket.GetCall()
	w.isOriginal = !w.IsWatcher && !slices.ContainsFunc(waiters, Waiter[T].isSubmission)
	w.isCopy = w.IsWatcher || slices.ContainsFunc(waiters, Waiter[T].isOpenSubmission)
	if w.isCopy {
		isFull := t.copyCount >= maxCopyCount || len(waiters) >= maxKeyWaiterCount
		if isFull && (call.copyCount >= reservedCopyCount ||
			slices.ContainsFunc(waiters, func(other Waiter[T]) bool { return other.Ticket.GetCall() == call })) {
			return false
		}
		t.copyCount++
		call.copyCount++
	}
	t.byKey[key] = append(waiters, w)
	return true
}

// HasSubmission reports whether a submission with key waits.
func (t *Table[T]) HasSubmission(key certificate.RequestKey) bool {
	return slices.ContainsFunc(t.byKey[key], Waiter[T].isSubmission)
}

// remove removes the waiters for key for which finish returns true.
func (t *Table[T]) remove(key certificate.RequestKey, finish func(Waiter[T]) bool) {
	waiters, found := t.byKey[key]
	if !found {
		return
	}
	remaining := slices.DeleteFunc(waiters, func(w Waiter[T]) bool {
		isFinished := finish(w)
		if isFinished && w.isCopy {
			t.copyCount--
			w.Ticket.GetCall().copyCount--
		}
		return isFinished
	})
	if len(remaining) == 0 {
		delete(t.byKey, key)
	} else {
		t.byKey[key] = remaining
	}
}

// Resolve records a commit, and passes each waiter for one of its entries to answer.
func (t *Table[T]) Resolve(ordered []state.Ordered, now time.Time, answer func(w Waiter[T], index uint64)) {
	t.committedAt = now
	for i := 0; i < len(ordered) && len(t.byKey) > 0; i++ {
		t.remove(ordered[i].Key, func(w Waiter[T]) bool {
			answer(w, ordered[i].Index)
			return true
		})
	}
}

// Refuse takes the replica's refusal of input with err, and passes the ticket of each of its submissions to answer.
func (t *Table[T]) Refuse(input *state.Input, err error, now time.Time, answer func(T)) {
	if errors.Is(err, mempool.ErrBacklog) {
		t.shedUntil[input.Principal()] = now.Add(shedTime)
	} else if errors.Is(err, mempool.ErrOverloaded) {
		t.refusedAt = now
	}
	t.remove(input.Key(), func(w Waiter[T]) bool {
		w.Payment.refund(now)
		if w.isSubmission() {
			answer(w.Ticket)
		}
		return w.isSubmission()
	})
}

// IsShed reports whether the mempool has just refused principal for its backlog.
func (t *Table[T]) IsShed(principal string, now time.Time) bool {
	return now.Before(t.shedUntil[principal])
}

// Expire ends the waits that are abandoned or have timed out, and returns the tickets of the latter, oldest first.
func (t *Table[T]) Expire(now time.Time) (expired []T) {
	// The order of the result must not be that of the map.
	type dueKey struct {
		key        certificate.RequestKey
		receivedAt time.Time
	}
	var dueKeys []dueKey
	for key, waiters := range t.byKey {
		isDue := slices.ContainsFunc(waiters, func(w Waiter[T]) bool {
			return w.isRemovable() || now.Sub(w.Ticket.GetReceiveTime()) > WaitTimeout
		})
		if isDue {
			dueKeys = append(dueKeys, dueKey{key, waiters[0].Ticket.GetReceiveTime()})
		}
	}
	slices.SortFunc(dueKeys, func(a, b dueKey) int {
		return cmp.Or(a.receivedAt.Compare(b.receivedAt), bytes.Compare(a.key[:], b.key[:]))
	})
	for _, due := range dueKeys {
		t.remove(due.key, func(w Waiter[T]) bool {
			isLate := now.Sub(w.Ticket.GetReceiveTime()) > WaitTimeout
			if isLate {
				expired = append(expired, w.Ticket)
			}
			return isLate || w.isRemovable()
		})
	}
	maps.DeleteFunc(t.shedUntil, func(_ string, until time.Time) bool { return now.After(until) })
	return expired
}

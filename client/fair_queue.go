package client

import (
	"container/list"

	"github.com/bulwark-council/bulwark/internal/roundrobin"
)

// fairQueue serves principals round-robin, and each principal's calls in its order.
type fairQueue struct {
	backlogs roundrobin.Queue[string, list.List]
}

// push adds call before or after its principal's others, unless it is in a queue.
func (q *fairQueue) push(call *call, isFirst bool) {
	if call.queueElement != nil {
		return
	}
	calls := q.backlogs.FindOrAdd(call.principal)
	if call.queueElement = calls.PushBack(call); isFirst {
		calls.MoveToFront(call.queueElement)
	}
}

// remove takes call out of q, if it is in a queue.
func (q *fairQueue) remove(call *call) {
	if call.queueElement == nil {
		return
	}
	calls := q.backlogs.Find(call.principal)
	calls.Remove(call.queueElement)
	if call.queueElement = nil; calls.Len() == 0 {
		q.backlogs.Remove(call.principal)
	}
}

// popEnd returns the first or the last call of the next principal, or nil.
func (q *fairQueue) popEnd(isFirst bool) *call {
	for principal, calls := range q.backlogs.All() {
		element := calls.Back()
		if isFirst {
			element = calls.Front()
		}
		next, _ := element.Value.(*call)
		q.backlogs.EndTurn(principal)
		q.remove(next)
		return next
	}
	return nil
}

// pop returns the next call that is its principal's first and that isEligible accepts, or nil.
func (q *fairQueue) pop(isEligible func(next *call, backlogLength int) bool) *call {
	for principal, calls := range q.backlogs.All() {
		if next, _ := calls.Front().Value.(*call); isEligible(next, calls.Len()) {
			q.backlogs.EndTurn(principal)
			q.remove(next)
			return next
		}
	}
	return nil
}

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

// pop returns the next call of a principal with at most maxBacklog calls, or nil.
func (q *fairQueue) pop(maxBacklog int) *call {
	for principal, calls := range q.backlogs.All() {
		if calls.Len() <= maxBacklog {
			next, _ := calls.Front().Value.(*call)
			q.backlogs.EndTurn(principal)
			q.remove(next)
			return next
		}
	}
	return nil
}

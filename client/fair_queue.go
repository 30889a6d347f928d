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

// pop finds the next principal whose first call isEligible accepts, and returns the one of its calls that
// selectCall chooses, or nil. A nil isEligible accepts all.
func (q *fairQueue) pop(isEligible func(next *call, backlogLength int) bool, selectCall func(*list.List) *call) *call {
	for principal, calls := range q.backlogs.All() {
		if isEligible == nil || isEligible(getFirstCall(calls), calls.Len()) {
			next := selectCall(calls)
			q.backlogs.EndTurn(principal)
			q.remove(next)
			return next
		}
	}
	return nil
}

func getCall(element *list.Element) *call {
	value, _ := element.Value.(*call)
	return value
}

func getFirstCall(calls *list.List) *call { return getCall(calls.Front()) }

func getLastCall(calls *list.List) *call { return getCall(calls.Back()) }

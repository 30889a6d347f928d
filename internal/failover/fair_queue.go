package failover

import (
	"container/list"

	"github.com/bulwark-council/bulwark/internal/roundrobin"
)

// fairQueue serves principals round-robin, and each principal's calls in its order.
type fairQueue struct {
	backlogs roundrobin.Queue[string, list.List]
}

// push adds call before or after its principal's others, unless it is in a queue.
func (q *fairQueue) push(call *Call, isFirst bool) {
	if call.queueElement != nil {
		return
	}
	calls := q.backlogs.FindOrAdd(call.principal)
	call.queueElement = calls.PushBack(call)
	if isFirst {
		calls.MoveToFront(call.queueElement)
	}
}

// remove takes call out of q, if it is in a queue.
func (q *fairQueue) remove(call *Call) {
	if call.queueElement == nil {
		return
	}
	calls := q.backlogs.Find(call.principal)
	calls.Remove(call.queueElement)
	call.queueElement = nil
	if calls.Len() == 0 {
		q.backlogs.Remove(call.principal)
	}
}

// pop finds the next principal whose first call isEligible accepts, and returns the one of its calls that
// selectCall chooses, or nil. A nil isEligible accepts all.
func (q *fairQueue) pop(isEligible func(next *Call, backlogLength int) bool, selectCall func(*list.List) *Call) *Call {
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

func getCall(element *list.Element) *Call {
	value, _ := element.Value.(*Call)
	return value
}

func getFirstCall(calls *list.List) *Call { return getCall(calls.Front()) }

func getLastCall(calls *list.List) *Call { return getCall(calls.Back()) }

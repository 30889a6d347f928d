package failover

import (
	"container/list"

	"github.com/bulwark-council/bulwark/internal/roundrobin"
)

// fairQueue serves principals round-robin, and each principal's calls in its order.
type fairQueue struct {
	backlogs roundrobin.Queue[string, list.List]
}

// push adds call after its principal's others, unless it is in a queue.
func (q *fairQueue) push(call *Call) {
	if call.queueElement != nil {
		return
	}
	call.queueElement = q.backlogs.FindOrAdd(call.principal).PushBack(call)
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

// pop returns the call that selectCall chooses from those of the next principal, or nil.
func (q *fairQueue) pop(selectCall func(*list.List) *Call) *Call {
	principal, calls := q.backlogs.Front()
	if calls == nil {
		return nil
	}
	next := selectCall(calls)
	q.backlogs.EndTurn(principal)
	q.remove(next)
	return next
}

func getCall(element *list.Element) *Call {
	value, _ := element.Value.(*Call)
	return value
}

func getFirstCall(calls *list.List) *Call { return getCall(calls.Front()) }

func getLastCall(calls *list.List) *Call { return getCall(calls.Back()) }

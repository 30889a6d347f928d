package client

import "container/list"

// fairQueue serves principals round-robin, and each principal's calls in its order.
type fairQueue struct {
	// order holds a *backlog for each entry of backlogs.
	order    list.List
	backlogs map[string]*list.Element
}

// backlog is the calls of one principal.
type backlog struct {
	principal string
	calls     list.List
}

// push adds call before or after its principal's others, unless it is in a queue.
func (q *fairQueue) push(call *call, isFirst bool) {
	if call.queueElement != nil {
		return
	}
	if q.backlogs[call.principal] == nil {
		if q.backlogs == nil {
			q.backlogs = map[string]*list.Element{}
		}
		q.backlogs[call.principal] = q.order.PushBack(&backlog{principal: call.principal})
	}
	b, _ := q.backlogs[call.principal].Value.(*backlog)
	if call.queueElement = b.calls.PushBack(call); isFirst {
		b.calls.MoveToFront(call.queueElement)
	}
}

// remove takes call out of q, if it is in a queue.
func (q *fairQueue) remove(call *call) {
	if call.queueElement == nil {
		return
	}
	element := q.backlogs[call.principal]
	b, _ := element.Value.(*backlog)
	b.calls.Remove(call.queueElement)
	if call.queueElement = nil; b.calls.Len() == 0 {
		q.order.Remove(element)
		delete(q.backlogs, b.principal)
	}
}

// pop returns the next call of a principal with at most maxBacklog calls, or nil.
func (q *fairQueue) pop(maxBacklog int) *call {
	for element := q.order.Front(); element != nil; element = element.Next() {
		if b, _ := element.Value.(*backlog); b.calls.Len() <= maxBacklog {
			next, _ := b.calls.Front().Value.(*call)
			q.order.MoveToBack(element)
			q.remove(next)
			return next
		}
	}
	return nil
}

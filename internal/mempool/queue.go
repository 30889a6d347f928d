package mempool

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// Priority is a class of the leader's queue. A block takes from each class in order.
type Priority uint8

// The classes, most urgent first.
const (
	// PriorityTimed is for inputs on which members time the leader. Serving them
	// first keeps overload from looking like censorship.
	PriorityTimed Priority = iota
	// PriorityReserved is for evidence, rejoins, governance and urgent requests.
	PriorityReserved
	PriorityNormal
	priorityCount
)

const (
	// maxQueuedBytesPerOrigin bounds each class for each forwarding member, so
	// that one member's flood displaces nothing of another's.
	maxQueuedBytesPerOrigin = maxPendingBytes + 1<<20
	// queuedInputOverhead approximates the memory of an input beyond its bytes.
	queuedInputOverhead = 768

	// MaxTurnLength bounds a principal's turn, which is one input and 1/turnDivisor of
	// its backlog. A burst that members admitted then drains in a few rotations.
	MaxTurnLength = 16
	turnDivisor   = 4
)

func estimateMemory(input *state.Input) int { return len(input.Bytes()) + queuedInputOverhead }

type queuedInput struct {
	input    *state.Input
	origin   certificate.MemberID
	priority Priority
}

// principalQueue holds one principal's inputs of one class, oldest first.
type principalQueue struct {
	name   string
	inputs []queuedInput
	// takenCount counts the inputs that the call of Take numbered takeNumber removed.
	takenCount int
	takeNumber uint64
}

// fairQueue serves principals round-robin.
type fairQueue struct {
	byPrincipal map[string]*principalQueue
	rotation    []*principalQueue
	originBytes [certificate.MaxMemberCount]int
}

// Queue holds the inputs that a leader has yet to propose.
type Queue struct {
	classes [priorityCount]fairQueue
	// priorities has the highest class of each queued input. A promoted input
	// leaves a stale copy in its former class, which Take discards.
	priorities map[certificate.RequestKey]Priority
	// proposed holds the inputs of uncommitted blocks. Their retries must not be
	// queued, or they would use up a block's limits without becoming entries.
	proposed   map[certificate.RequestKey]bool
	takeNumber uint64
}

// NewQueue returns an empty queue.
func NewQueue() *Queue {
	queue := &Queue{priorities: make(map[certificate.RequestKey]Priority), proposed: make(map[certificate.RequestKey]bool)}
	for i := range queue.classes {
		queue.classes[i].byPrincipal = make(map[string]*principalQueue)
	}
	return queue
}

// Len returns the number of queued inputs.
func (q *Queue) Len() int { return len(q.priorities) }

// Has reports whether the input is proposed, or queued with at least the given priority.
func (q *Queue) Has(key certificate.RequestKey, priority Priority) bool {
	queued, found := q.priorities[key]
	return found && queued <= priority || q.proposed[key]
}

// MarkProposed removes an input that an uncommitted block holds, and keeps it out.
func (q *Queue) MarkProposed(key certificate.RequestKey) {
	delete(q.priorities, key)
	q.proposed[key] = true
}

// MarkCommitted forgets an input that is in the log.
func (q *Queue) MarkCommitted(key certificate.RequestKey) {
	delete(q.priorities, key)
	delete(q.proposed, key)
}

// ForgetProposed admits proposed inputs again, when their blocks may be abandoned.
func (q *Queue) ForgetProposed() { clear(q.proposed) }

// Add queues or promotes an input that origin forwarded. It drops the input if
// origin's share is full; origin forwards it again later.
func (q *Queue) Add(input *state.Input, origin certificate.MemberID, priority Priority) {
	class := &q.classes[priority]
	if q.Has(input.Key(), priority) || class.originBytes[origin]+estimateMemory(input) > maxQueuedBytesPerOrigin {
		return
	}
	q.priorities[input.Key()] = priority
	class.originBytes[origin] += estimateMemory(input)
	principal := class.byPrincipal[input.Principal()]
	if principal == nil {
		principal = &principalQueue{name: input.Principal()}
		class.byPrincipal[principal.name], class.rotation = principal, append(class.rotation, principal)
	}
	principal.inputs = append(principal.inputs, queuedInput{input, origin, priority})
}

// Limits bounds the inputs of one block.
type Limits struct {
	Count int
	// Bytes may be exceeded by the last input.
	Bytes int
	// PrincipalCount applies to each principal in each class. It is raised to the
	// number of principals that wait in that class, so it follows a broad load.
	PrincipalCount int
}

// selection is the result of Take so far.
type selection struct {
	inputs    []*state.Input
	bytes     int
	isLimited bool
}

func (s *selection) hasRoom(limits Limits) bool {
	return len(s.inputs) < limits.Count && s.bytes < limits.Bytes
}

// Take removes the inputs of the next block, and reports whether PrincipalCount
// held any back. The normal class is offered at least half of the block, so that
// members can tell from the block how many turns it had.
func (q *Queue) Take(limits Limits) (inputs []*state.Input, isLimited bool) {
	q.takeNumber++
	var taken selection
	half := Limits{(limits.Count + 1) / 2, (limits.Bytes + 1) / 2, limits.PrincipalCount}
	q.serveClass(PriorityTimed, half, &taken)
	q.serveClass(PriorityReserved, half, &taken)
	for _, priority := range [...]Priority{PriorityNormal, PriorityTimed, PriorityReserved} {
		q.serveClass(priority, limits, &taken)
	}
	return taken.inputs, taken.isLimited
}

// serveClass gives turns until the block is full or every principal is at its limit.
func (q *Queue) serveClass(priority Priority, limits Limits, taken *selection) {
	class := &q.classes[priority]
	principalLimit := max(limits.PrincipalCount, len(class.rotation))
	for skippedCount := 0; skippedCount < len(class.rotation) && taken.hasRoom(limits); {
		principal := class.rotation[0]
		class.rotation[0], class.rotation = nil, class.rotation[1:]
		if principal.takeNumber != q.takeNumber {
			principal.takeNumber, principal.takenCount = q.takeNumber, 0
		}
		turnEnd := min(principal.takenCount+min(1+len(principal.inputs)/turnDivisor, MaxTurnLength), principalLimit)
		if principal.takenCount < turnEnd {
			skippedCount = 0
		} else {
			skippedCount, taken.isLimited = skippedCount+1, true
		}
		for principal.takenCount < turnEnd && len(principal.inputs) > 0 && taken.hasRoom(limits) {
			if input := q.popInput(class, principal); input != nil {
				taken.inputs, taken.bytes = append(taken.inputs, input), taken.bytes+len(input.Bytes())
				principal.takenCount++
			}
		}
		if len(principal.inputs) == 0 {
			delete(class.byPrincipal, principal.name)
		} else {
			class.rotation = append(class.rotation, principal)
		}
	}
}

// popInput removes a principal's oldest input, and returns nil if that is a stale copy.
func (q *Queue) popInput(class *fairQueue, principal *principalQueue) *state.Input {
	queued := principal.inputs[0]
	principal.inputs[0], principal.inputs = queuedInput{}, principal.inputs[1:]
	class.originBytes[queued.origin] -= estimateMemory(queued.input)
	if priority, found := q.priorities[queued.input.Key()]; !found || priority != queued.priority {
		return nil
	}
	delete(q.priorities, queued.input.Key())
	return queued.input
}

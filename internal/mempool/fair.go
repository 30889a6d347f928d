package mempool

import (
	"container/heap"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// entry is one peer's copy of an input.
type entry struct {
	input  *state.Input
	id     certificate.RequestID
	cost   int
	origin certificate.MemberID
	mode   wire.ForwardMode
	// receivedAt is on the clock admission.committingTime.
	receivedAt time.Duration
}

// getID returns the ID of a request, or zero for a member's message.
func getID(input *state.Input) (id certificate.RequestID) {
	if request := input.Request(); request != nil {
		id = request.ID
	}
	return id
}

// flow holds the entries of one author, as a heap with the lowest ID first.
type flow struct {
	author  string
	entries []entry
	// cost is that of the entries, and debt the number of turns that the last one taken still uses.
	cost, debt int
}

func (f *flow) Len() int           { return len(f.entries) }
func (f *flow) Swap(i, j int)      { f.entries[i], f.entries[j] = f.entries[j], f.entries[i] }
func (f *flow) Less(i, j int) bool { return isEarlier(f.entries[i].id, f.entries[j].id) }

// Push does nothing: the caller appends the entry first, which saves its conversion to an interface.
func (*flow) Push(any) {}

func (f *flow) Pop() any {
	last := len(f.entries) - 1
	f.entries[last], f.entries = entry{}, f.entries[:last]
	return nil
}

// fairQueue serves authors round-robin, one unit of cost in a turn, and each author's entries in the order of their IDs.
type fairQueue struct {
	flows       map[string]*flow
	rotation    []*flow
	originCosts [certificate.MaxMemberCount]int
}

// hasRoom bounds what one peer has in the queue, so that its flood displaces nothing of another's. An
// honest member admits no more of one priority.
func (q *fairQueue) hasRoom(origin certificate.MemberID) bool {
	return q.originCosts[origin] < 2*maxLocalCost
}

func (q *fairQueue) push(added entry) {
	author := added.input.Author()
	added.id = getID(added.input)
	q.originCosts[added.origin] += added.cost
	found := q.flows[author]
	if found == nil {
		if q.flows == nil {
			q.flows = make(map[string]*flow)
		}
		found = &flow{author: author}
		q.flows[author], q.rotation = found, append(q.rotation, found)
	}
	found.entries, found.cost = append(found.entries, added), found.cost+added.cost
	heap.Push(found, nil)
}

// action is what to do with the first entry of the author whose turn it is.
type action uint8

const (
	// takeEntry removes the entry and ends the turn, and dropEntry removes it within the turn.
	takeEntry action = iota
	dropEntry
	// skipAuthor ends the author's turns in this call of serve, and stopServing those of all.
	skipAuthor
	stopServing
)

// serve gives turns until decide has emptied or skipped every author, or stops it. Skipped authors keep their places at the front.
func (q *fairQueue) serve(decide func(author string, first *entry) action) {
	var skipped []*flow
	defer func() { q.rotation = slices.Insert(q.rotation, 0, skipped...) }()
	for len(q.rotation) > 0 {
		current := q.rotation[0]
		first := &current.entries[0]
		if current.debt > 0 {
			current.debt, q.rotation = current.debt-1, append(q.rotation[1:], current)
			continue
		}
		chosen := decide(current.author, first)
		if chosen == stopServing {
			return
		}
		if chosen == takeEntry {
			current.debt = first.cost - 1
		}
		if chosen != skipAuthor {
			q.originCosts[first.origin] -= first.cost
			current.cost -= first.cost
			heap.Pop(current)
		}
		if chosen == dropEntry && current.Len() > 0 {
			continue
		}
		switch q.rotation[0], q.rotation = nil, q.rotation[1:]; {
		case chosen == skipAuthor:
			skipped = append(skipped, current)
		case current.Len() > 0:
			q.rotation = append(q.rotation, current)
		default:
			delete(q.flows, current.author)
		}
	}
}

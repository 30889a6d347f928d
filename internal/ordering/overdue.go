package ordering

import (
	"bytes"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// overdueForwardBurst is how far ahead of their intervals a member's forwards may arrive.
const overdueForwardBurst = 2 * time.Second

// overdueQueue has the inputs on which the members time this one as their leader (package deadline). It outlasts a view, since a
// member may enter the next one first. The leader neither parses nor verifies them, so it does not matter what its own state allows.
type overdueQueue struct {
	// forwards and budgets are indexed by member ID. count is the number of forwards that are not nil.
	forwards [certificate.MaxMemberCount]*wire.OverdueForward
	budgets  [certificate.MaxMemberCount]budget
	count    int
	// These members have had the last turn of each kind.
	lastCheapID, lastCostlyID int
}

func (q *overdueQueue) add(now time.Duration, from certificate.MemberID, forward *wire.OverdueForward) {
	isTooLarge := !forward.IsCostly && len(forward.Input) > state.MaxCheapOverdueSize
	if isTooLarge || !q.budgets[from].trySpend(now, forward.GetInterval(), overdueForwardBurst) {
		return
	}
	if q.forwards[from] == nil {
		q.count++
	}
	q.forwards[from] = forward
}

// take removes and returns the input for the cut at height, or nil.
func (q *overdueQueue) take(height uint64) []byte {
	if height%state.CostlyOverdueInterval == 0 {
		if input := q.takeNext(&q.lastCostlyID, true); input != nil {
			return input
		}
	}
	return q.takeNext(&q.lastCheapID, false)
}

// takeNext gives the turn to the next member after lastID that has an input of the given kind.
func (q *overdueQueue) takeNext(lastID *int, isCostly bool) []byte {
	for offset := 1; offset <= len(q.forwards) && q.count > 0; offset++ {
		id := (*lastID + offset) % len(q.forwards)
		if next := q.forwards[id]; next != nil && next.IsCostly == isCostly {
			*lastID = id
			q.removeCopies(next)
			return next.Input
		}
	}
	return nil
}

// removeCopies keeps a copy with another IsCostly, since a Byzantine member could call a costly input cheap.
func (q *overdueQueue) removeCopies(taken *wire.OverdueForward) {
	for id, forward := range q.forwards {
		if forward != nil && forward.IsCostly == taken.IsCostly && bytes.Equal(forward.Input, taken.Input) {
			q.forwards[id] = nil
			q.count--
		}
	}
}

package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/bulwark-council/bulwark/certificate"
)

// Cheaper inputs would always go before one above baseCharge, so some blocks start with such an input, whatever its cost.
// That turn goes to the principal that has gone longest without starting a block, so each other principal is ahead at most once.
const (
	// largeTurnInterval is the number of heights between two of those blocks.
	largeTurnInterval = 4
	// Members' inputs have no principal. They go first in one turn of each memberTurnInterval, which no overdue input can take.
	memberTurnInterval = 4 * largeTurnInterval
	// leadingRequestCount covers the input of a turn, and the overdue one before it.
	leadingRequestCount = 2
	// minTurnHistoryLength covers the blocks in which floodCount principals have their turns, if overdue and members' inputs take all that they can.
	minTurnHistoryLength = leadingRequestCount * (floodCount + 1) * memberTurnInterval
)

// turnHistory has the principals of the leading requests of the latest blocks. No snapshot holds it, so each snapshot empties it.
// It thus follows from the log alone, whether a member has built, executed or replayed the blocks. It is immutable.
type turnHistory struct {
	// current replaces previous at minTurnHistoryLength records.
	current, previous *turnRecord
	currentLength     int
}

type turnRecord struct {
	principal string
	older     *turnRecord
}

// recordTurn follows each request that the block logs. It converts principal only if it keeps it.
func recordTurn[Name string | []byte](e *executor, principal Name) {
	e.requestCount++
	if e.requestCount > leadingRequestCount {
		return
	}
	history := &e.turnHistory
	if history.currentLength == minTurnHistoryLength {
		*history = turnHistory{previous: history.current}
	}
	history.current, history.currentLength = &turnRecord{string(principal), history.current}, history.currentLength+1
}

// getAges returns the number of newer records for each principal that has one.
func (h *turnHistory) getAges() map[string]int {
	ages, age := make(map[string]int), 0
	for _, record := range []*turnRecord{h.current, h.previous} {
		for ; record != nil; record, age = record.older, age+1 {
			if _, isKnown := ages[record.principal]; !isKnown {
				ages[record.principal] = age
			}
		}
	}
	return ages
}

// orderLargeInput gives the turn at height to one of the queues whose first input exceeds baseCharge. A hash decides between equal ages.
func (b *selectionBuilder) orderLargeInput(queues []*principalQueue, height uint64) {
	var ages map[string]int
	var winner *principalQueue
	var winnerAge int
	var winnerTicket certificate.Hash
	for _, queue := range queues {
		if !b.meterNext(queue) || queue.nextCharge <= baseCharge || queue.nextIndex > 0 {
			continue
		}
		if ages == nil {
			ages = b.base.turnHistory.getAges()
		}
		age, isKnown := ages[queue.name]
		switch {
		case queue.name == "" && height%memberTurnInterval == memberTurnInterval-largeTurnInterval:
			age = math.MaxInt
		case queue.name == "":
			age = -1
		case !isKnown:
			age = math.MaxInt - 1
		}
		ticket := sha256.Sum256(append(binary.BigEndian.AppendUint64([]byte{byte(queue.source)}, height), queue.name...))
		if winner == nil || age > winnerAge || age == winnerAge && bytes.Compare(ticket[:], winnerTicket[:]) < 0 {
			winner, winnerAge, winnerTicket = queue, age, ticket
		}
	}
	if winner != nil {
		b.orderNext(winner)
	}
}

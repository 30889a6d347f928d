package mempool

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// makeInput returns request number sequence of a principal. It is not signed,
// since this package verifies nothing.
func makeInput(principal string, sequence int) *state.Input {
	request := certificate.Request{
		Kind: certificate.RequestAction, ID: certificate.MakeRequestID(time.UnixMilli(int64(sequence)), [10]byte{}),
		Principal: principal, Action: "floodgate.open", Resource: "floodgate/north/0001",
	}
	input, err := state.NewRequestInput(request.Encode())
	if err != nil {
		panic(err)
	}
	return input
}

// admitUntilShed returns how many new requests of principal are admitted.
func admitUntilShed(t *testing.T, pending *Pending, principal string, isReserved bool, budget int) int {
	t.Helper()
	for count := 0; ; count++ {
		if _, err := pending.Admit(makeInput(principal, pending.Len()), isReserved, budget, 0); errors.Is(err, ErrOverloaded) {
			return count
		} else if err != nil || count > MaxPendingCount {
			t.Fatalf("Admit returned %v after %d requests of %s", err, count, principal)
		}
	}
}

func takeInputs(queue *Queue, limits Limits) []*state.Input {
	inputs, _ := queue.Take(limits)
	return inputs
}

func TestFloodingPrincipalLeavesRoomForOthers(t *testing.T) {
	pending := NewPending()
	for i, principal := range []string{"flooder", "second", "third"} {
		if count, expected := admitUntilShed(t, pending, principal, false, MaxPendingCount), MaxPendingCount>>(i+1); count != expected {
			t.Errorf("%s has %d requests, expected %d", principal, count, expected)
		}
	}
}

func TestFloodDoesNotFillAShrunkenBudget(t *testing.T) {
	pending := NewPending()
	admitUntilShed(t, pending, "flooder", false, 1000)
	for principal, expected := range map[string]int{"flooder": 0, "engineer": 100} {
		if count := admitUntilShed(t, pending, principal, false, 200); count != expected {
			t.Errorf("%d requests of %s were admitted, expected %d", count, principal, expected)
		}
	}
}

func TestFullPoolAdmitsReservedRequests(t *testing.T) {
	pending := NewPending()
	for principal := 0; admitUntilShed(t, pending, fmt.Sprint("eng-", principal), false, MaxPendingCount) > 0; principal++ {
		if pending.Len() > MaxPendingCount {
			t.Fatalf("the pool holds %d requests, the limit is %d", pending.Len(), MaxPendingCount)
		}
	}
	if count := admitUntilShed(t, pending, "responder", true, 1); count != maxPrincipalReservedCount {
		t.Fatalf("%d reserved requests were admitted, expected %d", count, maxPrincipalReservedCount)
	}
}

func TestBacklogDrainsInLongerTurns(t *testing.T) {
	queue, single := NewQueue(), makeInput("engineer", 0)
	for sequence := range 200 {
		queue.Add(makeInput("flooder", sequence), 1, PriorityNormal)
	}
	queue.Add(single, 1, PriorityNormal)
	if index := slices.Index(takeInputs(queue, Limits{100, 1 << 20, 100}), single); index != MaxTurnLength {
		t.Fatalf("the second principal's input has index %d, expected %d", index, MaxTurnLength)
	}
}

func TestPrincipalLimitFollowsABroadLoad(t *testing.T) {
	queue := NewQueue()
	for sequence := range 50 {
		queue.Add(makeInput("busiest", sequence), 1, PriorityNormal)
		queue.Add(makeInput(fmt.Sprint("eng-", sequence), 0), 1, PriorityNormal)
	}
	if inputs, isLimited := queue.Take(Limits{1000, 1 << 20, 3}); len(inputs) != 100 || isLimited {
		t.Fatalf("took %d inputs with isLimited %t, expected all 100", len(inputs), isLimited)
	}
}

func TestNormalClassGetsHalfOfABlock(t *testing.T) {
	queue := NewQueue()
	for sequence := range 20 {
		queue.Add(makeInput("responder", sequence), 1, PriorityReserved)
	}
	for sequence := range 7 {
		queue.Add(makeInput("engineer", sequence), 1, PriorityNormal)
	}
	for _, expected := range []int{5, 2, 0} {
		inputs := takeInputs(queue, Limits{10, 1 << 20, 100})
		if normal := slices.DeleteFunc(inputs, func(input *state.Input) bool { return input.Principal() != "engineer" }); len(normal) != expected {
			t.Fatalf("a block has %d normal inputs, expected %d", len(normal), expected)
		}
	}
	if queue.Len() != 0 {
		t.Fatalf("%d inputs are left, expected reserved inputs to fill the rest of each block", queue.Len())
	}
}

func TestQueueLimitsEachPrincipalInABlock(t *testing.T) {
	queue := NewQueue()
	for sequence := range 10 {
		queue.Add(makeInput("flooder", sequence), 1, PriorityNormal)
	}
	queue.Add(makeInput("engineer", 0), 1, PriorityNormal)
	if taken, isLimited := queue.Take(Limits{100, 1 << 20, 3}); len(taken) != 4 || queue.Len() != 7 || !isLimited {
		t.Fatalf("took %d and left %d, expected 4 and 7", len(taken), queue.Len())
	}
}

func TestTimedInputsAreBoundedPerOrigin(t *testing.T) {
	pending := NewPending()
	for sequence := range 2 * MaxTimedCountPerOrigin {
		pending.StartTiming(makeInput("flooder", sequence), 1, 0)
	}
	if pending.Len() != MaxTimedCountPerOrigin || pending.StartTiming(makeInput("engineer", 0), 2, 0) == nil {
		t.Fatalf("one origin holds %d inputs, expected %d and room for another origin", pending.Len(), MaxTimedCountPerOrigin)
	}
}

func TestPendingAccountingReturnsToZero(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pending := NewPending()
		for range rapid.IntRange(1, 60).Draw(t, "operation count") {
			input := makeInput(rapid.SampledFrom([]string{"a", "b"}).Draw(t, "principal"), rapid.IntRange(0, 5).Draw(t, "sequence"))
			switch rapid.IntRange(0, 2).Draw(t, "operation") {
			case 0:
				_, _ = pending.Admit(input, rapid.Bool().Draw(t, "isReserved"), MaxPendingCount, 0)
			case 1:
				pending.StartTiming(input, certificate.MemberID(rapid.IntRange(0, 2).Draw(t, "origin")), 0)
			default:
				pending.Remove(input.Key())
			}
		}
		for _, item := range slices.Concat(slices.Collect(pending.Local), slices.Collect(pending.Timed)) {
			pending.Remove(item.Input.Key())
		}
		if pending.Len() != 0 || pending.total != (usage{}) || len(pending.principals) != 0 || slices.Max(pending.timedCounts[:]) != 0 {
			t.Fatalf("an empty pool has %d items, usage %+v and %d principals", pending.Len(), pending.total, len(pending.principals))
		}
	})
}

func TestQueueServesClassesInOrderAndPrincipalsInTurn(t *testing.T) {
	queue := NewQueue()
	flood := []*state.Input{makeInput("flooder", 0), makeInput("flooder", 1), makeInput("flooder", 2)}
	single, urgent := makeInput("engineer", 0), makeInput("responder", 0)
	for _, input := range append(flood, single, single) {
		queue.Add(input, 1, PriorityNormal)
	}
	queue.Add(urgent, 2, PriorityReserved)
	queue.Add(flood[2], 3, PriorityTimed)

	taken := slices.Concat(takeInputs(queue, Limits{3, 1 << 20, 100}), takeInputs(queue, Limits{100, 1, 100}), takeInputs(queue, Limits{100, 1 << 20, 100}))
	if expected := []*state.Input{flood[2], urgent, flood[0], single, flood[1]}; !slices.Equal(taken, expected) || queue.Len() != 0 {
		t.Fatalf("took %v and left %d, expected %v and none", taken, queue.Len(), expected)
	}
}

func TestQueueBoundsEachOrigin(t *testing.T) {
	queue := NewQueue()
	const limit = maxQueuedBytesPerOrigin / queuedInputOverhead
	for sequence := range 2 * limit {
		queue.Add(makeInput("flooder", sequence), 1, PriorityNormal)
	}
	other := makeInput("engineer", 0)
	queue.Add(other, 2, PriorityNormal)
	if queue.Len() > limit || !slices.Contains(takeInputs(queue, Limits{MaxTurnLength + 1, 1 << 20, 100}), other) {
		t.Fatalf("the queue holds %d inputs, expected at most %d with the other origin's in the second turn", queue.Len(), limit)
	}
}

func TestProposedInputIsNotQueuedAgain(t *testing.T) {
	queue, input := NewQueue(), makeInput("a", 0)
	queue.MarkProposed(input.Key())
	queue.Add(input, 1, PriorityTimed)
	if queue.Len() != 0 {
		t.Fatal("the retry of a proposed input was queued")
	}
	queue.ForgetProposed()
	queue.Add(input, 1, PriorityNormal)
	if queue.Len() != 1 {
		t.Fatal("the input of an abandoned block was not queued")
	}
	queue.MarkCommitted(input.Key())
	if taken := takeInputs(queue, Limits{10, 1 << 20, 10}); len(taken) != 0 {
		t.Errorf("took %d committed inputs, expected 0", len(taken))
	}
}

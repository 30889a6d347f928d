package state

import (
	"container/heap"
	"errors"
)

// BuiltBlock is the result of BuildSelection.
type BuiltBlock struct {
	Layer   *Layer
	Entries [][]byte
	// HasBacklog reports candidates or review expiries that a later block can order, and IsFull that this one reached MaxBlockCost or MaxBlockSize.
	HasBacklog, IsFull bool
	// UnloggedCost is the work that Layer.Cost omits: that of the selection, and of the inputs that the state has refused.
	UnloggedCost int
}

// selectionBuilder is the state of one call of BuildSelection.
type selectionBuilder struct {
	*executor
	// executed has the inputs that have had their turn.
	executed               []*Input
	baseTotal, excessTotal int
	// droppedCharge is that of the inputs that were too costly to order.
	droppedCharge int
	isBlockFull   bool
}

// BuildSelection executes the block of a selection whose Required is empty. An error means that the draft is invalid, or that the
// state has reached a rules version that this program lacks.
func (m *Machine) BuildSelection(selection *Selection) (*BuiltBlock, error) {
	inputs := make([]*Input, 0, 1+len(selection.turns))
	if selection.overdue != nil {
		inputs = append(inputs, selection.overdue)
	}
	queues := selection.queues
	for _, queue := range queues {
		inputs = append(inputs, queue.selected...)
	}
	e, err := m.startBlock(selection.parent, selection.draft.Block, inputs)
	if err != nil {
		return nil, err
	}
	e.isMetered = true
	if e.IsLoading() {
		if err := e.addInheritedPart(selection.draft.InheritedPart); err != nil {
			return nil, err
		}
	}
	e.addSystemEntries()
	b := &selectionBuilder{executor: e, executed: make([]*Input, 0, len(inputs))}
	hasLargeInput := b.orderOverdue(selection.overdue, selection.draft.Height)
	if selection.draft.Height%largeTurnInterval == 0 && !hasLargeInput {
		b.orderLargeInput(queues, selection.draft.Height)
	}
	b.orderBaseCharges(selection.turns)
	hasBacklog := b.orderExcess(queues, selection.timedCharge)
	m.reportExecution(b.executed)
	e.addRecheckedDecisions()
	_, _, hasDueExpiry := e.pending.findExpired(e.time)
	layer, isFull := e.finishBlock(), b.isBlockFull || b.baseTotal+b.excessTotal >= MaxBlockCost
	return &BuiltBlock{
		Layer: layer, Entries: e.entries, HasBacklog: hasBacklog || selection.isTruncated || hasDueExpiry, IsFull: isFull,
		UnloggedCost: max(b.baseTotal+b.excessTotal+b.droppedCharge-layer.Cost(), 0) + (selection.work.RunCount+selection.work.CheckCount)/checksPerUnit,
	}, e.unknownRulesErr
}

// meterNext sets the charge of the queue's next input, and reports false if it has none. An input that is too costly to order is dropped.
func (b *selectionBuilder) meterNext(queue *principalQueue) bool {
	for queue.nextCharge == 0 && queue.nextIndex < len(queue.selected) {
		input := queue.selected[queue.nextIndex]
		metering, err := b.meterEstimate(input)
		if err == nil {
			queue.nextCharge = max(metering.cost, 1)
			break
		}
		queue.nextIndex++
		queue.orderedCharge += baseCharge // the estimate was work too
		b.droppedCharge += baseCharge
		if queue.orderedCharge > MaxActionCost {
			queue.selected = queue.selected[:queue.nextIndex]
		}
	}
	return queue.nextCharge > 0
}

// orderNext orders the queue's metered input, unless the block is full. An input that the state refuses leaves no trace, but is charged.
func (b *selectionBuilder) orderNext(queue *principalQueue) {
	input := queue.selected[queue.nextIndex]
	b.isBlockFull = b.baseTotal+b.excessTotal+queue.nextCharge > MaxBlockCost
	if !b.isBlockFull && b.checkDenialIsSafe(input) == nil {
		b.isBlockFull = errors.Is(b.orderInput(input), ErrBlockFull)
	}
	if b.isBlockFull {
		return
	}
	b.executed = append(b.executed, input)
	excess := queue.getNextExcess()
	b.baseTotal += queue.nextCharge - excess
	b.excessTotal += excess
	queue.orderedCharge += queue.nextCharge
	queue.nextIndex, queue.nextCharge = queue.nextIndex+1, 0
}

func (q *principalQueue) getNextExcess() int {
	return max(q.orderedCharge+q.nextCharge, baseCharge) - max(q.orderedCharge, baseCharge)
}

// orderBaseCharges gives each principal its inputs up to baseCharge, in the order of Select.
func (b *selectionBuilder) orderBaseCharges(turns []*principalQueue) {
	for _, queue := range turns {
		if b.isBlockFull {
			return
		}
		if queue.orderedCharge < baseCharge && b.meterNext(queue) && queue.getNextExcess() == 0 {
			b.orderNext(queue)
		}
	}
}

// rankNext prepares queue for a turn of orderExcess, and reports false if it has no input left.
func (b *selectionBuilder) rankNext(queue *principalQueue) bool {
	if !b.meterNext(queue) {
		return false
	}
	queue.head, queue.rank = queue.selected[queue.nextIndex], queue.orderedCharge+queue.nextCharge/2
	return true
}

// orderExcess always continues with the principal whose charge is lowest halfway through its next input. So neither a costly
// first input nor a busy principal's further ones keep the other out. It reports whether an input remains.
func (b *selectionBuilder) orderExcess(queues queueHeap, timedCharge int) (hasBacklog bool) {
	if b.isBlockFull {
		return true
	}
	remaining, backlogBase := queues[:0], 0
	for _, queue := range queues {
		queue.isReserved = false // Select left that of its last head
		if b.rankNext(queue) {
			remaining, backlogBase = append(remaining, queue), backlogBase+min(queue.orderedCharge, baseCharge)
		}
	}
	heap.Init(&remaining)
	// Any one action fits, unless the block has an excess already.
	room, isFirst := getExcessLimit(b.baseTotal, len(remaining), backlogBase, timedCharge), b.excessTotal == 0
	room -= b.excessTotal
	for len(remaining) > 0 {
		queue := remaining[0]
		// Only a principal's first change set is checked outside the consensus goroutine.
		isUnprepared := queue.nextIndex > 0 && queue.nextCharge > maxInlineCost && mayHoldChangeSet(queue.head.request.Kind)
		isSkipped := isUnprepared || queue.nextCharge > room && (!isFirst || queue.nextCharge > MaxActionCost)
		if !isSkipped {
			room, isFirst = room-queue.nextCharge, false
			b.orderNext(queue)
		}
		hasBacklog = hasBacklog || isSkipped
		switch {
		case b.isBlockFull:
			return true
		case isSkipped || !b.rankNext(queue):
			heap.Pop(&remaining)
		default:
			heap.Fix(&remaining, 0)
		}
	}
	return hasBacklog
}

package state

import (
	"bytes"
	"cmp"
	"container/heap"
	"math"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Every member derives a block from its parent and its cut, in two steps. Select, in this file, takes
// inputs from the principals in turn, by their minimum costs. BuildSelection then orders those that fit by their real costs.
// No rule here decides whether a block is valid, so the log and its replay do not depend on them. Members
// that differ in one cannot agree on a block, so a change needs a new version of package wire.
const (
	// baseCharge is what each principal gets in a block before any gets more.
	baseCharge = 16
	// floodCount principals with a backlog get little more than that, so they fill only a small block, which delays the others little.
	floodCount = 10
	// maxTimedCharge bounds what MinPrincipalRate gives each of them in one block, so that ten cannot fill it.
	maxTimedCharge = 4 * baseCharge
	// The sources of a block share sharedRunCount runs equally, and each has at least minSourceRunCount.
	sharedRunCount    = 3 * MaxBlockCost
	minSourceRunCount = MaxBlockCost / 4
	// A block skips at most maxSkipCount of a source's requests that stay unorderable, and as many of its members' inputs. After that,
	// such an input ends its run. An honest origin stops listing those after one commit, and another could have every block check thousands.
	maxSkipCount = MaxBlockCost / 4
	// checksPerUnit is the number of a Select's steps that take at most UnitDuration.
	checksPerUnit = 100
)

// MinPrincipalRate is the units a second that a principal gets beside floods, even if Byzantine
// members make the blocks slow. The busiest principal of an incident has about 340.
const MinPrincipalRate = 375

// getTimedCharge returns the charge of MinPrincipalRate for the time between a block and its parent, rounded up.
func getTimedCharge(parentTime, blockTime certificate.Timestamp) int {
	return int(min(math.Ceil(blockTime.Time().Sub(parentTime.Time()).Seconds()*MinPrincipalRate), maxTimedCharge))
}

// getExcessLimit returns what backlogCount principals, whose part of baseTotal is backlogBase, may add to a block. In all they
// get baseCharge each and half of what the others have, and at least what ten floods do. In a large block that half rises towards
// the whole, since the busiest principals and the costly requests are nearly half of an honest load. They also get at least timedCharge each.
func getExcessLimit(baseTotal, backlogCount, backlogBase, timedCharge int) int {
	otherTotal := baseTotal - backlogBase
	limit := backlogCount*baseCharge + max(otherTotal/2, otherTotal-floodCount*baseCharge/2, baseCharge)
	return max(limit, (floodCount+1)*baseCharge, backlogCount*timedCharge) - backlogBase
}

// Source is the candidates for which one member answers. A forgery drops the rest of them from the block.
type Source []*Candidates

// Draft is what a cut says about a block.
type Draft struct {
	Height                           uint64
	Block                            BlockContext
	Sources                          []Source
	DefersRejoins, DefersRedemptions bool
	InheritedPart                    []byte
	// Overdue is nil, or has the one input that the block takes first.
	Overdue *Candidates
}

// Selection is the inputs that a block may hold.
type Selection struct {
	// Required must pass Machine.Verify before Select gives the final result. Next is what the next block will probably need.
	Required, Next Verification
	// These report an input that the Draft keeps out.
	HasDeferredRejoin, HasDeferredRedemption bool
	// ForgedSources has the index of each source that is dropped for an invalid signature.
	ForgedSources []int

	draft  *Draft
	parent *Layer
	// overdue is that of the draft if the state allows it, or nil.
	overdue *Input
	// queues has each principal with a selected input.
	queues []*principalQueue
	// turns has one element for each input. A turn stands for the next of its queue's selected inputs.
	turns []*principalQueue
	// isTruncated reports candidates beyond the limits.
	isTruncated, isFull bool
	timedCharge         int
	work                SelectionWork
}

// IsFull reports that the candidates fill the block. What floods get only for the time since the parent does not count.
func (s *Selection) IsFull() bool { return s.isFull }

// SelectionWork counts the steps of one Select: the runs of its sources, and its checks of a candidate.
type SelectionWork struct{ RunCount, CheckCount int }

// cursor is the position of one Select in a run.
type cursor struct {
	run            *run
	offset, source int
	// ordinal orders the cursors whose next inputs compare as equal.
	ordinal int
	// isKeyChecked reports that the run's key may sign.
	isKeyChecked bool
}

// cursorHeap has the cursor with the principal's next input first. Each is at a candidate, unless its source is dropped. So the
// order in which a Select skips inputs, and reaches maxSkipCount, does not depend on the obsolete ones that a run still holds.
type cursorHeap []cursor

func (c *cursor) getInput() *Input { return c.run.inputs[c.offset] }

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(any)     { panic("state: cursorHeap only shrinks") }

func (h *cursorHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// Less prefers the copy of a request with the shortest proof, since any origin can pad one, and the principal is charged for it.
func (h cursorHeap) Less(i, j int) bool {
	a, b := h[i].getInput(), h[j].getInput()
	return cmp.Or(compareInputs(a, b), len(a.proof)-len(b.proof), h[i].ordinal-h[j].ordinal) < 0
}

// restore follows a move of the first cursor.
func (h *cursorHeap) restore() {
	if first := &(*h)[0]; first.offset < len(first.run.inputs) {
		heap.Fix(h, 0)
		return
	}
	heap.Pop(h)
}

// principalQueue is the candidates of one principal, or the members' inputs of one source.
type principalQueue struct {
	name    string
	source  int
	cursors cursorHeap
	// head is the next candidate, which is at the first cursor.
	head *Input
	// rank is 0 for the first input, and otherwise the charge with head.
	rank, charge int
	isReserved   bool

	selected []*Input
	// firstSelected backs selected while that has one input, as it does for most principals.
	firstSelected [1]*Input
	// BuildSelection sets these. nextCharge is that of selected[nextIndex], or 0 if it is not known.
	nextIndex, nextCharge, orderedCharge int
}

// queueHeap has the queue with the next turn first. The order is total, so it does not depend on the order of insertion.
type queueHeap []*principalQueue

func (h queueHeap) Len() int      { return len(h) }
func (h queueHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *queueHeap) Push(any)     { panic("state: queueHeap only shrinks") }

func (h *queueHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

func (h queueHeap) Less(i, j int) bool {
	a, b := h[i], h[j]
	switch {
	case a.rank != b.rank:
		return a.rank < b.rank
	case a.isReserved != b.isReserved:
		return a.isReserved
	case a.head.request.ID != b.head.request.ID:
		return bytes.Compare(a.head.request.ID[:], b.head.request.ID[:]) < 0
	}
	return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.source, b.source)) < 0
}

// skipCount counts what a Select has skipped of one source, other than ordered, expired and deferred inputs. Members differ in how
// many ordered and expired ones they still hold, so only the others can limit a selection.
type skipCount struct{ requestCount, memberInputCount int }

// selector is the state of one call of Select.
type selector struct {
	*Selection
	machine         *Machine
	committed, base *Directory
	// These are indexed by source. isLimited reports runs that openCursors has left out.
	isDropped, isLimited []bool
	skipCounts           []skipCount
	isSelected           map[certificate.RequestKey]bool
	// baseTotal and excessTotal are the parts of the principals' charges up to baseCharge and above it.
	baseTotal, excessTotal int
	// hasUnordered reports that a check of the current batch has met an input that is not ordered.
	hasUnordered bool
	// groupIndexes maps a source to its group in Required or Next.
	groupIndexes map[int]int
}

// Select chooses the inputs of draft's block on top of parent, or of the committed state if parent is nil.
// It assumes that unverified inputs are authentic, and lists them. Once that list is empty, the
// result depends only on parent and draft.
func (m *Machine) Select(parent *Layer, draft *Draft) *Selection {
	s := &selector{
		Selection: &Selection{draft: draft, parent: parent}, machine: m, committed: m.Directory(), base: m.Directory(),
		isDropped: make([]bool, len(draft.Sources)), isLimited: make([]bool, len(draft.Sources)), skipCounts: make([]skipCount, len(draft.Sources)),
		groupIndexes: map[int]int{},
	}
	if parent != nil {
		s.base = parent.directory
	}
	s.timedCharge = getTimedCharge(s.base.time, draft.Block.Time)
	queues := s.collectQueues()
	s.takeTurns(&queues, 1, s.addToBlock)
	s.isTruncated = len(queues) > 0
	s.isFull = s.baseTotal+min(s.excessTotal, s.getExcessLimit(len(queues), 0)) >= MaxBlockCost
	for source, isLimited := range s.isLimited {
		s.isTruncated = s.isTruncated || isLimited && !s.isDropped[source]
	}
	s.selectOverdue()
	clear(s.groupIndexes)
	s.takeTurns(&queues, 2, func(queue *principalQueue) bool {
		s.requestVerification(&s.Next, queue)
		return true
	})
	if m.observeSelection != nil {
		m.observeSelection(s.work)
	}
	return s.Selection
}

func (s *selector) collectQueues() queueHeap {
	cursors := make([]cursor, 0, s.estimateRunCount())
	for sourceIndex := range s.draft.Sources {
		cursors = s.openCursors(cursors, sourceIndex)
	}
	// One allocation serves all the queues, and each starts with its cursor in place.
	newQueues, queues := make([]principalQueue, len(cursors)), make(queueHeap, 0, len(cursors))
	byPrincipal, bySource := make(map[string]*principalQueue, len(cursors)), map[int]*principalQueue{}
	for i, position := range cursors {
		name := position.getInput().Principal()
		queue := byPrincipal[name]
		if name == "" {
			queue = bySource[position.source]
		}
		if queue != nil {
			position.ordinal = len(queue.cursors)
			queue.cursors = append(queue.cursors, position)
			continue
		}
		queue = &newQueues[len(queues)]
		queue.name, queue.cursors, queue.selected = name, cursors[i:i+1:i+1], queue.firstSelected[:0]
		queues = append(queues, queue)
		if name == "" {
			queue.source, bySource[position.source] = position.source, queue
		} else {
			byPrincipal[name] = queue
		}
	}
	inputCount := min(len(cursors)+len(cursors)/4, MaxBlockCost)
	s.queues, s.turns = make([]*principalQueue, 0, len(queues)), make([]*principalQueue, 0, inputCount)
	s.isSelected = make(map[certificate.RequestKey]bool, inputCount)
	for _, queue := range queues {
		heap.Init(&queue.cursors)
		s.findHead(queue)
	}
	heap.Init(&queues)
	return queues
}

// estimateRunCount counts the runs that no earlier Select has found ordered, up to what a block can take.
func (s *selector) estimateRunCount() (runCount int) {
	for _, source := range s.draft.Sources {
		for _, candidates := range source {
			if candidates.orderedUpTo == nil {
				runCount += len(candidates.runs)
			}
		}
	}
	return min(runCount, MaxBlockCost)
}

// openCursors appends to cursors the first runs of a source that have a candidate. The number of runs with a candidate or a counted skip is limited, since a source
// that stays in the cuts could otherwise make every block look at thousands of names that it has invented. Runs with priority have a limit of their own.
func (s *selector) openCursors(cursors []cursor, sourceIndex int) []cursor {
	previousCount := len(cursors)
	limit := max(minSourceRunCount, sharedRunCount/len(s.draft.Sources))
	var ordinaryCount, priorityCount int
	for index, candidates := range s.draft.Sources[sourceIndex] {
		if slices.Contains(s.draft.Sources[sourceIndex][:index], candidates) { // two cursors must not share a run, since either may shorten it
			continue
		}
		if candidates.isOrderedUpTo(s.parent) {
			continue
		}
		candidates.dropEmptyRuns()
		s.hasUnordered = false
		s.work.RunCount += len(candidates.runs)
		for i := range candidates.runs {
			position, count := cursor{run: &candidates.runs[i], source: sourceIndex}, &ordinaryCount
			if position.run.hasPriority {
				count = &priorityCount
			}
			if *count == limit {
				s.isLimited[sourceIndex], s.hasUnordered = true, true
				continue
			}
			previousSkips := s.skipCounts[sourceIndex]
			hasCandidate := s.findCandidate(&position)
			if hasCandidate {
				cursors = append(cursors, position)
			}
			if hasCandidate || s.skipCounts[sourceIndex] != previousSkips {
				*count++
			}
		}
		if !s.hasUnordered {
			candidates.orderedUpTo = s.parent
		}
	}
	// Without a candidate the next block would get no further, so the other runs are no backlog.
	s.isLimited[sourceIndex] = s.isLimited[sourceIndex] && len(cursors) > previousCount
	return cursors
}

// findCandidate moves position to its next candidate, and reports false if it has none.
func (s *selector) findCandidate(position *cursor) bool {
	for position.offset < len(position.run.inputs) {
		if !s.skipUnorderable(position) {
			return true
		}
	}
	return false
}

// isOrderedUpTo reports that an earlier Select found every input ordered, in a block that is committed or on the chain to layer.
// A manifest lists a batch until its origin sees the commit, so this saves most of a selection's lookups.
func (c *Candidates) isOrderedUpTo(layer *Layer) bool {
	if c.orderedUpTo != nil && c.orderedUpTo.isCommitted {
		c.runs, c.orderedUpTo = nil, nil
	}
	for ; layer != nil && c.orderedUpTo != nil; layer = layer.parent {
		if layer == c.orderedUpTo {
			return true
		}
	}
	return false
}

func (c *Candidates) dropEmptyRuns() {
	remaining := c.runs[:0]
	for _, held := range c.runs {
		if len(held.inputs) > 0 {
			remaining = append(remaining, held)
		}
	}
	clear(c.runs[len(remaining):])
	c.runs = remaining
}

// takeTurns passes one head after another to take, until the charges reach those of blockCount blocks. take reports whether it used the turn.
func (s *selector) takeTurns(queues *queueHeap, blockCount int, take func(*principalQueue) bool) {
	for len(*queues) > 0 && s.baseTotal < blockCount*MaxBlockCost && s.excessTotal < blockCount*s.getExcessLimit(len(*queues), s.timedCharge) {
		queue := (*queues)[0]
		position := &queue.cursors[0]
		if !s.isDropped[position.source] && !s.isSelected[queue.head.key] && take(queue) {
			s.isSelected[queue.head.key] = true
			s.chargeHead(queue)
		}
		position.offset++
		if !s.isDropped[position.source] {
			s.findCandidate(position)
		}
		queue.cursors.restore()
		if s.findHead(queue) {
			heap.Fix(queues, 0)
		} else {
			heap.Pop(queues)
		}
	}
}

// getExcessLimit takes the number of queues that have a candidate left. They have all had baseCharge once the excess begins.
func (s *selector) getExcessLimit(queueCount, timedCharge int) int {
	return getExcessLimit(s.baseTotal, queueCount, queueCount*baseCharge, timedCharge)
}

// chargeHead leaves a principal's first input out of the excess, so that large ones cannot end the first round.
func (s *selector) chargeHead(queue *principalQueue) {
	before := queue.charge
	queue.charge += queue.head.GetMinCost()
	s.baseTotal += min(queue.charge, baseCharge) - min(before, baseCharge)
	if before > 0 {
		s.excessTotal += max(queue.charge, baseCharge) - max(before, baseCharge)
	}
}

func (s *selector) addToBlock(queue *principalQueue) bool {
	input := queue.head
	if !s.requestVerification(&s.Required, queue) && (s.isDroppingSource(input, queue.cursors[0].source) || s.isTooCostlyProposal(queue)) {
		s.isDropped[queue.cursors[0].source] = true
		return false
	}
	if len(queue.selected) == 0 {
		s.queues = append(s.queues, queue)
		if queue.isReserved && mayHoldChangeSet(input.request.Kind) && !input.isPrepared.Load() {
			s.Required.ChangeSets = append(s.Required.ChangeSets, input)
		}
	}
	queue.selected, s.turns = append(queue.selected, input), append(s.turns, queue)
	return true
}

// isDroppingSource reports an input that no honest origin lists. An approval can become stale in a batch, but checkCandidate skips that input.
func (s *selector) isDroppingSource(input *Input, source int) bool {
	err := s.base.authenticateInput(input)
	if isInvalidSignature(err) {
		s.ForgedSources = append(s.ForgedSources, source)
	}
	return err != nil
}

// isTooCostlyProposal reports a first input whose change set the state refuses, which no honest origin lists either. It would otherwise
// keep its principal's turn until it expires. Verify has parsed the change set of a prepared input, and the others are in Required.
func (s *selector) isTooCostlyProposal(queue *principalQueue) bool {
	input := queue.head
	return len(queue.selected) == 0 && queue.isReserved && input.request.Kind == certificate.RequestGovernance && input.isPrepared.Load() &&
		s.base.checkContentCost(input) != nil
}

func mayHoldChangeSet(kind certificate.RequestKind) bool {
	return kind == certificate.RequestGovernance || kind == certificate.RequestReview
}

// requestVerification adds the head of queue to work, unless it is checked, and reports whether it did.
func (s *selector) requestVerification(work *Verification, queue *principalQueue) bool {
	if queue.head.isChecked.Load() {
		return false
	}
	source := queue.cursors[0].source
	index, found := s.groupIndexes[source]
	if !found {
		index = len(work.Groups)
		s.groupIndexes[source], work.Groups = index, append(work.Groups, nil)
	}
	work.Groups[index] = append(work.Groups[index], queue.head)
	return true
}

// findHead sets the queue's head and rank, and reports false if it has no candidate left.
func (s *selector) findHead(queue *principalQueue) bool {
	for len(queue.cursors) > 0 {
		position := &queue.cursors[0]
		if s.isDropped[position.source] {
			heap.Pop(&queue.cursors)
			continue
		}
		queue.head = s.base.dropUnneededProof(position.getInput())
		queue.isReserved = queue.head.Request() == nil || s.base.isReserved(queue.head)
		if queue.charge > 0 {
			queue.rank = queue.charge + queue.head.GetMinCost()
		}
		return true
	}
	return false
}

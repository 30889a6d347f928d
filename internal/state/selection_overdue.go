package state

// A cut can hold one overdue input, which its block takes before any other. That adds at most baseCharge to what Byzantine
// members can put in a block, since a costlier one takes the turn of orderLargeInput, and only every second one.

// CostlyOverdueInterval is the number of heights between two blocks that take an overdue input of any cost.
const CostlyOverdueInterval = 2 * largeTurnInterval

// MaxCheapOverdueSize bounds the encoding of an input that is not costly, in bytes.
const MaxCheapOverdueSize = baseCharge*unitSize + 5

// IsCostlyOverdue reports whether an overdue input of cost must wait for a multiple of CostlyOverdueInterval.
func IsCostlyOverdue(cost int) bool { return cost > baseCharge }

// findOverdue returns the input in candidates, which may be nil, as a block on d would order it. It returns nil if there is none.
func (d *Directory) findOverdue(candidates *Candidates) *Input {
	if candidates == nil || len(candidates.runs) == 0 {
		return nil
	}
	return d.dropUnneededProof(candidates.runs[0].inputs[0])
}

// CheckOverdue returns the input in candidates and its cost, if a block that directly follows the committed state would order it
// as Draft.Overdue. It otherwise returns nil. It reads no clock, and is safe for concurrent use.
func (m *Machine) CheckOverdue(candidates *Candidates) (input *Input, cost int) {
	directory := m.Directory()
	input = directory.findOverdue(candidates)
	if input == nil || m.Screen(input, directory.time) != nil { // most inputs are committed by now, and need no verification
		return nil, 0
	}
	if _, err := m.Check(input, directory.time); err != nil {
		return nil, 0
	}
	return input, m.GetCost(input)
}

// selectOverdue follows the selection of the other inputs. It does not affect them, so a leader gains nothing from an overdue copy that is left out.
func (s *selector) selectOverdue() {
	input := s.base.findOverdue(s.draft.Overdue)
	if input == nil {
		return
	}
	if status, _ := s.checkCandidate(input); status != candidateOrderable || input.Request() != nil && s.base.CheckSigningKey(input.Request()) != nil {
		return
	}
	if !input.isChecked.Load() {
		s.Required.Groups = append(s.Required.Groups, []*Input{input})
	}
	// Only the final round authenticates, so that a forgery is not verified in each.
	if !s.Required.IsEmpty() || s.base.authenticateInput(input) != nil {
		return
	}
	// Another block leaves out a costly change set, so it must not wait for its check.
	takesAnyCost := s.draft.Height%CostlyOverdueInterval == 0
	if takesAnyCost && mayHoldChangeSet(input.request.Kind) && s.base.isReserved(input) && !input.isPrepared.Load() {
		s.Required.ChangeSets = append(s.Required.ChangeSets, input)
	}
	s.overdue = input
}

// orderOverdue starts the block at height with input, which may be nil. It reports whether that has taken the turn of a large input.
func (b *selectionBuilder) orderOverdue(input *Input, height uint64) (isCostly bool) {
	if input == nil {
		return false
	}
	queue := &principalQueue{selected: []*Input{input}}
	if !b.meterNext(queue) {
		return false
	}
	isCostly = IsCostlyOverdue(queue.nextCharge)
	if isCostly && height%CostlyOverdueInterval != 0 {
		return false
	}
	b.orderNext(queue)
	return isCostly
}

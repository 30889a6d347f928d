package state

// typicalPrincipalCount is the number of principals in a block of an incident.
const typicalPrincipalCount = 48

// Forecast guesses which new inputs the next block takes, so that their signatures can be verified before Select asks for them.
// A wrong guess only costs time. Verifying all of a flood's batches at once would delay every block behind them.
type Forecast struct {
	// HasBacklog reports that older candidates will probably use up the excess.
	HasBacklog bool

	charges                map[string]int
	baseTotal, excessTotal int
	// newCounts has the number of new inputs of each principal, if HasBacklog.
	newCounts map[string]int
}

// CountNewInputs takes all the new inputs, before the first call of HasRoom. A principal with more
// than one turn of them is probably in the backlog, and the block then takes its older inputs instead.
func (f *Forecast) CountNewInputs(groups [][]*Input) {
	if !f.HasBacklog {
		return
	}
	f.newCounts = make(map[string]int, typicalPrincipalCount)
	for _, group := range groups {
		for _, input := range group {
			f.newCounts[input.Principal()]++
		}
	}
}

// HasRoom reports whether the block probably takes input, after those of Add.
func (f *Forecast) HasRoom(input *Input) bool {
	if f.baseTotal+f.excessTotal >= MaxBlockCost || f.newCounts[input.Principal()] > baseCharge {
		return false
	}
	return f.charges[input.Principal()] < baseCharge || !f.HasBacklog && f.excessTotal < getExcessLimit(f.baseTotal, 1, baseCharge, 0)
}

// Add counts an input for which HasRoom holds.
func (f *Forecast) Add(input *Input) {
	if f.charges == nil {
		f.charges = make(map[string]int, typicalPrincipalCount)
	}
	charge, before := input.GetMinCost(), f.charges[input.Principal()]
	base := max(min(charge, baseCharge-before), 0)
	f.charges[input.Principal()], f.baseTotal, f.excessTotal = before+charge, f.baseTotal+base, f.excessTotal+charge-base
}

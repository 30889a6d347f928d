package state

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// One forgery has the signatures of its chunk verified singly. The chunks of a group double
// from minChunkSize to maxChunkSize, so a forger first supplies about as many valid ones.
const (
	minChunkSize = 8
	maxChunkSize = 64
)

// Candidates is the parsed inputs of one batch, or those that one member has in a cut. After
// ParseCandidates it belongs to the goroutine that calls Machine.Select.
type Candidates struct {
	// IsMalformed reports an input that does not parse or has a padded proof, which no honest member sends. The others are then dropped too.
	IsMalformed bool
	// runs lose the inputs at their start that no descendant of the committed state can order.
	runs []run
	// orderedUpTo is nil, or a block that orders all the inputs, together with its ancestors.
	orderedUpTo *Layer
}

// run is the inputs of one key of one principal, or those of members, in the order of compareInputs.
type run struct {
	inputs []*Input
	// hasPriority reports that the run had an input that may use reserved capacity. That needs no state.
	hasPriority bool
}

// compareInputs orders the inputs of one principal: urgent ones first, and then by ID, which starts with a time.
func compareInputs(a, b *Input) int {
	if a.request.Urgent != b.request.Urgent {
		if a.request.Urgent {
			return -1
		}
		return 1
	}
	return bytes.Compare(a.request.ID[:], b.request.ID[:])
}

func mayBeReserved(input *Input) bool {
	return input.request.Kind != certificate.RequestAction || input.request.Urgent
}

func compareSigners(a, b *Input) int {
	return cmp.Or(cmp.Compare(a.request.Principal, b.request.Principal), cmp.Compare(a.request.KeyID, b.request.KeyID))
}

// ParseCandidates parses encodedInputs, and also returns them as a list. The result depends on no state.
func ParseCandidates(encodedInputs [][]byte) (*Candidates, []*Input) {
	inputs := make([]*Input, len(encodedInputs))
	for i, encoded := range encodedInputs {
		input, err := ParseInput(encoded)
		if err != nil || input.hasPaddedProof() {
			return &Candidates{IsMalformed: true}, nil
		}
		inputs[i] = input
	}
	slices.SortStableFunc(inputs, func(a, b *Input) int { return cmp.Or(compareSigners(a, b), compareInputs(a, b)) })
	candidates := &Candidates{runs: make([]run, 0, len(inputs))}
	for start, end := 0, 1; start < len(inputs); end++ {
		if end == len(inputs) || compareSigners(inputs[start], inputs[end]) != 0 {
			candidates.runs = append(candidates.runs, run{inputs[start:end], slices.ContainsFunc(inputs[start:end], mayBeReserved)})
			start = end
		}
	}
	return candidates, inputs
}

// Verification is the work that Machine.Verify does for BuildSelection, outside the consensus goroutine.
type Verification struct {
	// Groups holds inputs by their source. Verify leaves out the rest of a group after a forgery.
	Groups [][]*Input
	// ChangeSets are the inputs whose change sets to check.
	ChangeSets []*Input
	// PartCount, unless it is 0, is the number of Verifications that share the limit on estimates.
	PartCount int

	// Verify sets the remaining fields. ForgedGroups has the index of each group with an invalid signature.
	ForgedGroups []int
	// Evidence is what members' authentic inputs hold.
	Evidence []*certificate.Evidence
	// Cost is that of the inputs that Verify has worked on, and ChangeSetCost that of ChangeSets.
	Cost, ChangeSetCost int
}

// IsEmpty reports that there is no work.
func (v *Verification) IsEmpty() bool { return len(v.Groups)+len(v.ChangeSets) == 0 }

// Verify checks signatures, computes costs and evaluates ordinary actions against the committed state. It only
// fills caches, so no block depends on whether or when it ran. It is safe for concurrent use.
func (m *Machine) Verify(work *Verification) {
	directory := m.Directory()
	groups, inputs := make([][]*Input, len(work.Groups)), slices.Concat(work.Groups...)[:0]
	for i, group := range work.Groups {
		start := len(inputs)
		for _, input := range group {
			if !m.needsNoVerification(input) {
				inputs = append(inputs, input)
			}
		}
		groups[i] = inputs[start:]
	}
	directory.authenticateAll(inputs)
	for i, group := range groups {
		for size := minChunkSize; len(group) > 0; size = min(2*size, maxChunkSize) {
			chunk := group[:min(size, len(group))]
			if !directory.verifyChunk(chunk, work) {
				work.ForgedGroups = append(work.ForgedGroups, i)
				break
			}
			group = group[len(chunk):]
		}
	}
	for _, input := range work.ChangeSets {
		directory.runPrecheck(input)
		input.isPrepared.Store(true)
	}
	work.ChangeSetCost = directory.sumPrecheckedCosts(work.ChangeSets)
}

// needsNoVerification reports an input that is checked or committed already, as most copies are.
func (m *Machine) needsNoVerification(input *Input) bool {
	if input.isChecked.Load() || input.Request() == nil {
		return input.isChecked.Load()
	}
	m.windowMutex.RLock()
	defer m.windowMutex.RUnlock()
	_, isOrdered := m.window.findIndex(input.key, input.request.ID.Time())
	return isOrdered
}

// verifyChunk reports false if an input has an invalid signature. It leaves the estimates
// beyond two blocks to the builder, which makes only those of the inputs that it reaches.
func (d *Directory) verifyChunk(inputs []*Input, work *Verification) (isValid bool) {
	isValid = true
	for _, input := range inputs {
		if !input.isAuthentic.Load() {
			isValid = !slices.ContainsFunc(d.authenticateBatch(inputs), isInvalidSignature)
			break
		}
	}
	for _, input := range inputs {
		cost := input.GetMinCost()
		if input.isAuthentic.Load() && work.Cost*max(work.PartCount, 1) < 2*MaxBlockCost {
			metering, _ := d.meterEstimate(input) // the builder handles the error
			cost = metering.cost
			d.preevaluate(input)
		}
		if input.isAuthentic.Load() && input.Request() == nil && input.evidence != nil {
			work.Evidence = append(work.Evidence, input.evidence)
		}
		work.Cost += cost
		input.isChecked.Store(true)
	}
	return isValid
}

// isInvalidSignature is IsForged without the one cause that a lagging member's state can explain.
func isInvalidSignature(err error) bool { return IsForged(err) && !errors.Is(err, ErrUnknownMemberKey) }

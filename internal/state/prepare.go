package state

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// maxInlineCost is the cost up to which a member checks a change set while it builds the block.
	maxInlineCost = 64
	// notOrderedYet is the index of a governance request that is not in the log: no change is newer.
	notOrderedYet = math.MaxUint64
)

// precheck is the result of tryChangeSet, computed outside the consensus goroutine.
// It holds for every state with the same registry and members: a row of
// Directory.changed is written only together with the registry, and outlives
// every pending governance request that is older than it.
type precheck struct {
	registry   *registry
	members    *memberState
	encoded    []byte
	proposedAt uint64

	result *changeResult
	err    error
}

// tryChangeSet checks a change set, proposed at the index proposedAt, against d.
func (d *Directory) tryChangeSet(encoded []byte, proposedAt uint64) (*changeResult, error) {
	changes, err := parseNewChangeSet(encoded, d.Rules())
	if err := cmp.Or(err, d.checkPreconditions(changes, proposedAt), d.registry.checkChangeNames(changes)); err != nil {
		return nil, err
	}
	result, err := d.tryChanges(changes)
	if err == nil {
		err = result.registry.checkEnrolledKeys(changes)
	}
	if err == nil && result.setsPolicy && d.Rules() >= certificate.Rules4 {
		err = result.registry.policy.CheckInstallable()
	}
	if err == nil && d.Rules() >= certificate.Rules6 {
		err = checkOverrides(d.registry, result.registry, changes)
	}
	return result, err
}

// runPrecheck checks the change set that an authentic input proposes or reviews,
// if it has one, against d. That includes compiling its policy.
func (d *Directory) runPrecheck(input *Input) {
	if !input.isAuthentic.Load() {
		return
	}
	if summary := d.findChangeSummary(input); summary == nil || checkChangeWork(summary.work) != nil {
		return
	}
	checked := &precheck{registry: d.registry, members: d.members, proposedAt: notOrderedYet}
	if request := &input.request; request.Kind == certificate.RequestReview {
		pending, _ := d.FindPending(request.Target.Principal, request.Target.ID) // it has a summary
		checked.encoded, checked.proposedAt = pending.Changes, pending.Index
	} else {
		checked.encoded, _ = d.assembleChanges(request) // it has a summary
	}
	checked.result, checked.err = d.tryChangeSet(checked.encoded, checked.proposedAt)
	if checked.err == nil && input.request.Kind == certificate.RequestReview {
		checked.result.largeSubjects = d.listLargeSubjects(checked.result)
	}
	input.precheck.Store(checked)
}

// tryChangeSetOnce is tryChangeSet, and uses the precheck of the current input if that still holds.
func (e *executor) tryChangeSetOnce(encoded []byte, proposedAt uint64) (*changeResult, error) {
	if proposedAt >= e.logSize {
		proposedAt = notOrderedYet
	}
	checked := e.precheck
	if checked == nil || checked.registry != e.registry || checked.members != e.members || checked.proposedAt != proposedAt || !bytes.Equal(checked.encoded, encoded) {
		return e.tryChangeSet(encoded, proposedAt)
	}
	if checked.result != nil && !checked.result.registry.isCurrentAt(e.getPeriodClock()) { // a period in the change set has started or expired since
		return e.tryChangeSet(encoded, proposedAt)
	}
	if checked.err != nil {
		return nil, checked.err
	}
	result := *checked.result
	result.logSize = e.logSize
	return &result, nil
}

// MayHoldChangeSet reports whether Preverify can take long for entries, however few they are. Only an administrator's requests have a precheck.
func (m *Machine) MayHoldChangeSet(entries [][]byte) bool {
	directory := m.Directory()
	return slices.ContainsFunc(entries, func(entry []byte) bool {
		summary, err := certificate.PeekEntry(entry)
		if err != nil || !mayHoldChangeSet(summary.RequestKind) {
			return false
		}
		principal, found := directory.FindPrincipal(string(summary.Principal))
		return found && principal.HasRole(certificate.RoleAdministrator)
	})
}

// ChangeSetCost returns the cost of the inputs whose change sets Preverify checked.
func (b *Body) ChangeSetCost() int { return b.changeSetCost }

func (d *Directory) sumPrecheckedCosts(inputs []*Input) (cost int) {
	for _, input := range inputs {
		if input.precheck.Load() != nil {
			cost += d.computeCost(input)
		}
	}
	return cost
}

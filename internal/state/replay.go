package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// ApplyBlock commits a certified block without verifying signatures, and evaluates
// the policy only for the effects of a fleet approval. A block that the state already reflects only refills
// the deduplication window after Restore. An *EntryError means that the log or
// the state is corrupt, and the Machine must be discarded.
func (m *Machine) ApplyBlock(block *certificate.Block) error {
	m.windowMutex.Lock()
	defer m.windowMutex.Unlock()
	committed := m.Directory()
	if block.Time <= committed.time && block.LogSize <= committed.logSize {
		return m.refillWindow(block)
	}
	if m.windowEnd < committed.logSize {
		return fmt.Errorf("block %d skips the entries %d to %d of the deduplication window", block.Height, m.windowEnd, committed.logSize-1)
	}
	blockContext := getBlockContext(block)
	if err := committed.checkChild(blockContext); err != nil {
		return err
	}
	m.window.expire(block.Time)
	e := newExecutor(committed, blockContext, nil)
	e.trustsDigests = m.trustsDigests
	if err := e.replayInheritedPart(block.Entries); err != nil {
		return err
	}
	e.takeDueRechecks() // their decisions are among the entries
	window := &m.window
	if m.skipsDeduplication {
		window = nil
	}
	for _, entry := range block.Entries {
		if err := e.replayEntry(entry, window); err != nil {
			return &EntryError{e.logSize, err}
		}
	}
	e.layer.seals = block.Sealed
	layer := e.finishBlock()
	if e.unknownRulesErr != nil {
		return e.unknownRulesErr
	}
	m.publishLayer(layer)
	return nil
}

func (m *Machine) refillWindow(block *certificate.Block) error {
	firstIndex := block.FirstIndex()
	if firstIndex > m.windowEnd {
		return fmt.Errorf("block %d starts at index %d, expected the deduplication window from index %d", block.Height, firstIndex, m.windowEnd)
	}
	for ; m.windowEnd < block.LogSize; m.windowEnd++ {
		summary, err := certificate.PeekEntry(block.Entries[m.windowEnd-firstIndex])
		if err != nil {
			return &EntryError{m.windowEnd, err}
		}
		if summary.Kind == certificate.EntryRequest {
			m.window.add(summary.Key(), summary.ID.Time(), m.windowEnd)
		}
	}
	return nil
}

func (e *executor) replayEntry(encoded []byte, window *window) error {
	summary, err := certificate.PeekEntry(encoded)
	if err != nil {
		return err
	}
	if summary.Time != e.time {
		return fmt.Errorf("the entry has the time %d, expected its block's time %d", summary.Time, e.time)
	}
	if summary.Kind == certificate.EntryRequest {
		if err := summary.ID.CheckTime(e.time); err != nil {
			return err
		}
		if window != nil && !window.add(summary.Key(), summary.ID.Time(), e.logSize) {
			return fmt.Errorf("request %s of %s is ordered twice", summary.ID, summary.Principal)
		}
		e.markRequest(summary.ID.Time())
		recordTurn(e, summary.Principal)
	}
	// Most entries change nothing but the window, and need no parsing.
	isInert := summary.Kind == certificate.EntryRequest && summary.RequestKind == certificate.RequestAction &&
		summary.Outcome != certificate.OutcomePending && !summary.HasEffects && !summary.BreakGlass && !summary.IsFleet()
	if !isInert && !e.replaySingleUse(&summary) && !e.replayResult(&summary) {
		if err := e.parseAndApply(encoded, summary.Request); err != nil {
			return err
		}
	}
	e.countEntry(encoded, summary.Kind)
	return nil
}

func (e *executor) parseAndApply(encoded, request []byte) error {
	entry, err := certificate.ParseEntry(encoded)
	if err != nil {
		return err
	}
	if !entry.Kind.HasRequest() {
		return e.applyMemberEntry(entry)
	}
	input, err := NewRequestInput(request)
	if err != nil {
		return err
	}
	return e.applyDecision(entry.Kind, input, &entry.Decision)
}

// Reexecute checks every signature and decision in consecutive blocks that
// follow d, and the seal and next membership in their headers. It leaves the
// check that no ID repeats an earlier block's to ApplyBlock. An auditor can
// therefore apply a run of blocks, and re-execute it on any core against the
// Directory that preceded it. A wrong entry gives an *EntryError.
func (d *Directory) Reexecute(blocks ...*certificate.Block) error {
	const batchSize = 512 // larger batches verify no faster
	bodies := make([]*Body, len(blocks))
	var inputs []*Input
	for i, block := range blocks {
		bodies[i] = ParseBody(block.Entries)
		inputs = append(inputs, bodies[i].inputs...)
	}
	for batch := range slices.Chunk(inputs, batchSize) {
		d.authenticateBatch(d.authenticateAll(batch)) // recompute repeats the checks that fail
	}
	base := d
	for i, block := range blocks {
		layer, err := base.reexecuteBlock(block, bodies[i])
		if err != nil {
			return err
		}
		base = layer.directory
	}
	return nil
}

func (d *Directory) reexecuteBlock(block *certificate.Block, body *Body) (*Layer, error) {
	blockContext := getBlockContext(block)
	if err := d.checkChild(blockContext); err != nil {
		return nil, err
	}
	e := newExecutor(d, blockContext, body.inputs)
	e.findOrdered = func(certificate.RequestKey, certificate.Timestamp) (uint64, bool) { return 0, false }
	layer, err := e.recomputeBlock(body)
	if err != nil {
		return nil, d.explainUnknownRules(err)
	}
	if next := layer.directory.Membership().Hash(); layer.seals != block.Sealed || next != block.NextMembershipHash {
		return nil, fmt.Errorf("block %d has sealed=%t and next membership %s, expected %t and %s", block.Height, block.Sealed, block.NextMembershipHash, layer.seals, next)
	}
	return layer, nil
}

// applyMemberEntry applies an entry that holds no request.
func (e *executor) applyMemberEntry(entry *certificate.Entry) error {
	switch entry.Kind {
	case certificate.EntryEvidence:
		e.applyEvidence(entry.Evidence)
	case certificate.EntryRejoin:
		e.members, e.layer.seals, e.layer.hasRejoin = e.members.withRejoin(entry.Rejoin, e.time), true, true
	case certificate.EntryReadiness:
		e.members = e.members.withReady(append(slices.Clip(e.members.ready), entry.Readiness.Signer)...)
	case certificate.EntryStatement:
		return e.applyStatement(entry.Statement)
	case certificate.EntryProof:
		return e.applyProofEntry(entry.Payload)
	case certificate.EntryInheritance:
		return e.checkInheritanceEntry()
	case certificate.EntrySnapshot:
		return e.applySnapshotDigest(entry.Snapshot)
	default:
		return fmt.Errorf("a %s entry cannot follow the genesis", entry.Kind)
	}
	return nil
}

func (e *executor) applyEvidence(evidence *certificate.Evidence) {
	e.members = e.members.withConviction(Conviction{Index: e.logSize, Time: e.time, Evidence: *evidence})
}

// applyDecision applies the entry at e.logSize, which has the given kind, request and decision.
func (e *executor) applyDecision(kind certificate.EntryKind, input *Input, decision *certificate.Decision) error {
	request := &input.request
	var pending *Pending
	if kind == certificate.EntryDecision {
		if pending = e.removePending(request); pending == nil {
			return errors.New("the decided request is not pending")
		}
	} else if request.Kind == certificate.RequestGovernance {
		e.chargeGovernance(request)
	}
	switch decision.Outcome {
	case certificate.OutcomeApproved:
		if pending != nil {
			e.recordUnnamedApprovers(pending, decision)
		}
		if decision.Acknowledgment != nil {
			if err := e.recordBreakGlassUse(input, decision.Acknowledgment); err != nil {
				return err
			}
		}
		if request.IsFleet() {
			return e.applyFleetApproval(input, decision)
		}
		e.applyEffects(request.Principal, decision.Effects)
	case certificate.OutcomePending:
		return e.applyPending(input, decision)
	case certificate.OutcomeAccepted:
		if pending != nil {
			return e.applyAcceptedProposal(pending)
		}
		return e.applyAccepted(input, decision)
	}
	return nil
}

func (e *executor) applyAccepted(input *Input, decision *certificate.Decision) error {
	switch request := &input.request; request.Kind {
	case certificate.RequestReview:
		return e.applyReview(request)
	case certificate.RequestRedeem, certificate.RequestRevoke:
		return e.applyUse(input)
	case certificate.RequestResult:
		return e.applyResult(request, decision.Attempts)
	case certificate.RequestAcknowledge:
		return e.applyAcknowledgment(request)
	case certificate.RequestUpload:
		e.applyUpload(request)
	case certificate.RequestGovernance:
		changes, err := e.takeChanges(request)
		if err != nil {
			return err
		}
		return e.applyChanges(changes)
	case certificate.RequestEvidence:
		e.applyEvidence(input.evidence)
	}
	return nil
}

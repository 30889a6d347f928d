package ordering

import (
	"errors"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// builderState is the result of the last block that this member has built in the view.
type builderState struct {
	height                                   uint64
	hasBacklog, isFull                       bool
	hasDeferredRejoin, hasDeferredRedemption bool
}

// parsedCut is the progress of a cut towards its candidates.
type parsedCut struct {
	// isStarted reports that the member has had all the batches, and that manifests is set.
	isStarted bool
	manifests []*heldManifest
	// isFinished reports that the cut's own job has set inline. Other jobs may still be parsing batches.
	isFinished bool
	inline     []state.Source
	overdue    *state.Candidates
}

// buildBlocks builds each block whose inputs are verified, and starts the jobs for the next ones.
func (o *Orderer) buildBlocks() {
	for held := range o.iterateCuts {
		if held.message.Height > o.core.Tip().Height && !held.parsed.isStarted && (o.jobs.parseCount == maxKindJobCount || !o.startParsing(held)) {
			break
		}
	}
	for o.failure == nil && o.jobs.verifyCount == 0 && o.view.cuts.highestHeight > o.core.Tip().Height {
		head, isUsable := o.core.FindHead()
		held := o.view.cuts.held[head.Height+1]
		if !isUsable || held == nil || !held.isParsed() || !o.buildBlock(head, held) {
			return
		}
	}
}

// IsBuilding reports that the member has what it needs to build the block at height, which is soon, so that fetching it would be no faster.
func (o *Orderer) IsBuilding(height uint64) bool {
	cuts, builtHeight := &o.view.cuts, max(o.view.builder.height, o.core.Tip().Height)
	if height <= builtHeight || o.core.CertifiedHeight() > builtHeight+CutWindow || cuts.fault != "" {
		return false
	}
	next := cuts.held[builtHeight+1]
	return next != nil && next.parsed.isStarted && o.jobs.parseCount+o.jobs.verifyCount > 0
}

func (c *heldCut) isParsed() bool {
	return c.parsed.isFinished && !slices.ContainsFunc(c.parsed.manifests, func(manifest *heldManifest) bool {
		return slices.ContainsFunc(manifest.batches, func(batch *heldBatch) bool { return batch.candidates == nil })
	})
}

// startParsing reports false if the cut is invalid, or the member lacks a batch. The job also verifies the new inputs that the block will
// probably take. After a full block older ones come first, so only those that a selection reaches are verified.
func (o *Orderer) startParsing(held *heldCut) bool {
	if o.hasUnknownOrigin(held.message) {
		return false
	}
	var manifests []*heldManifest
	for _, entry := range held.message.Entries {
		if entry.IsEmpty() {
			continue
		}
		manifest := o.findNamedManifest(entry)
		if manifest == nil || !manifest.isComplete() {
			return held.message.Height <= o.core.CertifiedHeight() // its block is fetched instead
		}
		manifests = append(manifests, manifest)
	}
	held.parsed = parsedCut{isStarted: true, manifests: manifests}
	job := &Job{cut: held, seenKeys: &o.view.seenKeys, forecast: state.Forecast{HasBacklog: o.view.builder.hasBacklog}}
	if overdue := held.message.Overdue; len(overdue) > 0 {
		job.groups = append(job.groups, jobGroup{inputs: wire.Inputs{overdue}, isEager: true, isOverdue: true})
	}
	for _, group := range held.message.Inline {
		job.groups = append(job.groups, jobGroup{origin: group.Origin, inputs: group.Inputs, isEager: true})
	}
	for _, manifest := range manifests {
		for _, batch := range manifest.batches {
			if batch.isParsing {
				continue
			}
			batch.isParsing = true
			job.groups = append(job.groups, jobGroup{origin: manifest.entry.Origin, inputs: batch.message.Inputs, batch: batch, isEager: !o.view.builder.isFull})
		}
	}
	held.parsed.isFinished = len(job.groups) == 0
	if !held.parsed.isFinished {
		o.startJob(job)
	}
	return true
}

// finishParsing penalizes the origin of a forgery.
func (o *Orderer) finishParsing(job *Job) {
	for _, group := range job.groups {
		if group.isOverdue { // its sender has judged it by another state
			job.cut.parsed.overdue = group.candidates
			continue
		}
		if group.batch != nil {
			group.batch.candidates = group.candidates
		} else {
			job.cut.parsed.inline = append(job.cut.parsed.inline, state.Source{group.candidates})
		}
		isForged := group.candidates.IsMalformed || group.isEager && slices.Contains(job.work.ForgedGroups, group.workIndex)
		if isForged {
			o.penalizeForger(group.origin, group.batch == nil)
		}
	}
	job.cut.parsed.isFinished = true
}

// penalizeForger acts on a forgery among the inputs of origin. Only the leader knows who has sent an inline one.
func (o *Orderer) penalizeForger(origin certificate.MemberID, isInline bool) {
	if origin != o.config.Self && (!isInline || o.isLeader()) {
		o.host.Penalize(origin, "forged input")
		o.closeInlinePath(origin)
	}
}

// penalizeDroppedSources finds the forgers whose inputs no job has verified ahead. Every block that names their batches drops
// them again, so each is penalized once.
func (o *Orderer) penalizeDroppedSources(held *heldCut, selection *state.Selection) {
	inline := held.message.Inline
	for _, source := range selection.ForgedSources {
		var origin certificate.MemberID
		if source < len(inline) {
			origin = inline[source].Origin
		} else {
			origin = held.parsed.manifests[source-len(inline)].entry.Origin
		}
		if !o.view.laneByID[origin].hasForged {
			o.penalizeForger(origin, source < len(inline))
		}
	}
}

func (c *heldCut) makeDraft(head consensus.Head) *state.Draft {
	cut := c.message
	draft := &state.Draft{
		Height: cut.Height, Block: head.GetChildContext(cut.Time), Sources: slices.Clone(c.parsed.inline), Overdue: c.parsed.overdue,
		DefersRejoins: cut.DefersRejoins, DefersRedemptions: cut.DefersRedemptions, InheritedPart: cut.InheritedPart,
	}
	for _, manifest := range c.parsed.manifests {
		source := make(state.Source, len(manifest.batches))
		for i, batch := range manifest.batches {
			source[i] = batch.candidates
		}
		draft.Sources = append(draft.Sources, source)
	}
	return draft
}

// buildBlock reports false if the block waits for a verification, or cannot be built.
func (o *Orderer) buildBlock(head consensus.Head, held *heldCut) bool {
	selection := o.config.Machine.Select(head.Layer, held.makeDraft(head))
	if !selection.Required.IsEmpty() {
		o.startVerification(selection.Required)
		return false
	}
	o.penalizeDroppedSources(held, selection)
	o.startVerification(selection.Next) // it runs while this block is executed
	built, err := o.config.Machine.BuildSelection(selection)
	if _, isUnknown := errors.AsType[*certificate.UnknownRulesError](err); isUnknown {
		o.failure = err
		return false
	}
	if err != nil {
		held.parsed.isFinished = false
		o.reportFault("leader made an invalid cut: "+err.Error(), held.message)
		return false
	}
	o.core.AddBlock(head, held.message.Time, held.arrival, built.Layer, built.Entries)
	o.core.AddExecutedCost(built.UnloggedCost)
	o.config.Pool.MarkBuilt(built.Layer.Ordered(), held.message.Height)
	o.config.Pool.AddBlock(built.Layer, held.message.Height)
	if built.HasBacklog {
		o.busyUntil = o.now + busyDuration
	}
	o.observeProgress(held.message.Height, selection.IsFull(), built.HasBacklog)
	o.view.builder = builderState{
		height: held.message.Height, hasBacklog: built.HasBacklog, isFull: built.IsFull,
		hasDeferredRejoin: selection.HasDeferredRejoin, hasDeferredRedemption: selection.HasDeferredRedemption,
	}
	o.observeBuilt()
	return true
}

package sim

import (
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// signCut returns cut with the signature of byzantine.
func (a *adversary) signCut(byzantine *node, cut wire.Cut) *wire.Cut {
	cut.Signature = a.signBytes(byzantine, cut.Epoch, new(cut.GetStatement(cut.Hash())).SigningBytes(a.sim.council.ID()))
	return &cut
}

// rewriteOwnCut returns a copy of message that edit has changed, if it is a cut of a view that from leads. Otherwise it returns nil.
func (a *adversary) rewriteOwnCut(from *node, message wire.Message, edit func(*wire.Cut)) *wire.Cut {
	original, isCut := message.(*wire.Cut)
	if !isCut || from.process.replica.Status().Leader != from.id {
		return nil
	}
	forged := *original
	edit(&forged)
	a.supportedViews[original.ViewID] = from
	return a.signCut(from, forged)
}

// supportVote adds the Byzantine members' votes to the first honest one for a block, in a view with forged cuts.
// Their replicas have built another block, and the adversary learns its hash only from that vote.
func (a *adversary) supportVote(voter *node, vote certificate.Statement) {
	leader := a.supportedViews[wire.ViewID{Epoch: vote.Epoch, View: vote.View}]
	if leader != nil && vote.Kind == certificate.KindPrepare && len(a.sim.checker.honestSignatures[vote]) == 1 {
		a.supportBlock(leader, vote, filter(a.sim.nodes, func(target *node) bool { return a.isInFirstHalf[target.index] == a.isInFirstHalf[voter.index] }))
	}
}

// forkCut gives the block another time, and none of the inline inputs.
func forkCut(cut *wire.Cut) { cut.Time, cut.Inline = cut.Time+1, nil }

// splitCuts gives each half its own chain, with the Byzantine members' votes for it.
func (a *adversary) splitCuts(from *node, message wire.Message, targets []*node) bool {
	fork := a.rewriteOwnCut(from, message, forkCut)
	if fork != nil {
		a.sendByHalf(from, message, fork, targets)
	}
	return fork != nil
}

// splitOwnCuts is splitCuts without the Byzantine members' votes for the fork, so that no evidence exists.
func (a *adversary) splitOwnCuts(from *node, message wire.Message, targets []*node) bool {
	isSplit := a.splitCuts(from, message, targets)
	clear(a.supportedViews)
	return isSplit
}

// invalidCutEdits each break one rule for a cut, or name something that no block may hold.
var invalidCutEdits = []func(a *adversary, leader *node, cut *wire.Cut){
	func(a *adversary, _ *node, cut *wire.Cut) {
		cut.Time = choose(a.sim, 0, cut.Time.Add(-time.Hour), cut.Time.Add(24*time.Hour), math.MaxInt64, math.MinInt64)
	},
	func(a *adversary, _ *node, cut *wire.Cut) { // a manifest that nobody holds
		cut.Entries = []wire.Entry{{Origin: certificate.MemberID(a.sim.random.IntN(256)), Sequence: a.sim.random.Uint64(), Hash: a.sim.drawHash()}}
	},
	func(_ *adversary, leader *node, cut *wire.Cut) {
		cut.Inline = []wire.InlineGroup{{Origin: leader.id, Inputs: wire.Inputs{[]byte("malformed")}}}
	},
	func(_ *adversary, _ *node, cut *wire.Cut) { cut.InheritedPart = []byte("no part is due") },
	func(a *adversary, _ *node, cut *wire.Cut) { // a forgery, and a request that may be ordered already
		cut.Inline = nil
		for i, input := range []*state.Input{a.makeForgedInput(), a.chooseOldInput()} {
			cut.Inline = append(cut.Inline, wire.InlineGroup{Origin: certificate.MemberID(i), Inputs: wire.Inputs{input.Bytes()}})
		}
	},
}

// sendInvalidCuts applies one of invalidCutEdits.
func (a *adversary) sendInvalidCuts(from *node, message wire.Message, targets []*node) bool {
	forged := a.rewriteOwnCut(from, message, func(cut *wire.Cut) { choose(a.sim, invalidCutEdits...)(a, from, cut) })
	if forged != nil {
		a.sim.send(from, forged, targets...)
	}
	return forged != nil
}

// scatterCuts sends random members the real cut, a fork, or one with an invalid signature.
func (a *adversary) scatterCuts(from *node, message wire.Message, _ []*node) bool {
	original, isCut := message.(*wire.Cut)
	if !isCut {
		return false
	}
	unsigned := *original
	unsigned.Time++
	variants := []*wire.Cut{original, original, &unsigned}
	if fork := a.rewriteOwnCut(from, message, forkCut); fork != nil {
		variants = append(variants, fork)
	}
	for _, target := range a.sim.nodes {
		if a.sim.drawChance(0.7) {
			a.sim.send(from, choose(a.sim, variants...), target)
		}
	}
	return true
}

func (*adversary) withholdCuts(_ *node, message wire.Message, _ []*node) bool {
	_, isCut := message.(*wire.Cut)
	return isCut
}

// censorRequests makes a leader commit a chain of empty blocks.
func (a *adversary) censorRequests(from *node, message wire.Message, targets []*node) bool {
	empty := a.rewriteOwnCut(from, message, func(cut *wire.Cut) { cut.Entries, cut.Inline = nil, nil })
	if empty != nil {
		a.sim.send(from, empty, targets...)
	}
	return empty != nil
}

// splitManifests gives the second half another manifest under the same sequence.
func (a *adversary) splitManifests(from *node, message wire.Message, targets []*node) bool {
	original, isManifest := message.(*wire.Manifest)
	if !isManifest || original.Origin != from.id {
		return false
	}
	forged, batch := *original, wire.NewBatch(original.ViewID, from.id, wire.Inputs{a.chooseOldInput().Bytes()})
	forged.Batches = []wire.BatchID{batch.GetID()}
	a.sendByHalf(from, original, &forged, targets)
	a.sim.send(from, batch, a.listSecondHalf(targets)...)
	return true
}

// alterBatches sends the second half batches that no manifest lists.
func (a *adversary) alterBatches(from *node, message wire.Message, targets []*node) bool {
	original, isBatch := message.(*wire.Batch)
	if isBatch {
		a.sendByHalf(from, original, wire.NewBatch(original.ViewID, original.Origin, wire.Inputs{a.makeForgedInput().Bytes()}), targets)
	}
	return isBatch
}

// forgeAcks sends acknowledgements with invalid signatures.
func (a *adversary) forgeAcks(from *node, message wire.Message, targets []*node) bool {
	original, isAck := message.(*wire.Ack)
	if isAck {
		a.sim.send(from, &wire.Ack{ManifestHash: original.ManifestHash}, targets...)
	}
	return isAck
}

// sendInvalidManifestQC alters the latest QC of any origin.
func (a *adversary) sendInvalidManifestQC(byzantine *node) {
	known := filter(a.ordering.qcs[:], func(qc *wire.ManifestQC) bool { return qc != nil })
	if len(known) == 0 {
		return
	}
	qc := *choose(a.sim, known...)
	qc.Sequence += choose[uint64](a.sim, 1, 1, math.MaxUint32)
	qc.Batches = append(slices.Clip(getLast(qc.Batches, 1)), wire.BatchID{Hash: a.sim.drawHash(), Size: 1})
	own := wire.MemberSignature{Signer: byzantine.id, Signature: a.signOrdering(byzantine, qc.Epoch, qc.Hash())}
	qc.Signatures = choose(a.sim, qc.Signatures, []wire.MemberSignature{own}, slices.Repeat([]wire.MemberSignature{own}, len(qc.Signatures)))
	a.sendToSome(byzantine, &qc)
}

// sendPartialManifest gives some members a manifest with a malformed or a forged input, and perhaps with a batch that does not exist.
func (a *adversary) sendPartialManifest(byzantine *node) {
	view := a.ordering.view
	view.View += choose[uint64](a.sim, 0, 0, 0, 1)
	batch := wire.NewBatch(view, byzantine.id, wire.Inputs{choose(a.sim, []byte("malformed"), a.makeForgedInput().Bytes())})
	manifest := &wire.Manifest{ViewID: view, Origin: byzantine.id, Sequence: a.ordering.sequences[byzantine.id] + 1, Batches: []wire.BatchID{batch.GetID()}}
	if a.sim.drawChance(0.3) {
		manifest.Batches = append(manifest.Batches, wire.BatchID{Hash: a.sim.drawHash(), Size: wire.MaxBatchSize})
	}
	a.sendToSome(byzantine, manifest)
	a.sendToSome(byzantine, batch)
}

// sendFetchRequests asks for every cut, and for the latest manifest and batches of one origin.
func (a *adversary) sendFetchRequests(byzantine *node) {
	height := a.sim.checker.getTip().Height
	a.sendToSome(byzantine, &wire.CutRequest{ViewID: a.ordering.view, AboveHeight: choose(a.sim, 0, height, math.MaxUint64), DemandedHeight: choose(a.sim, 0, height+4, math.MaxUint64)})
	if qc := a.ordering.qcs[choose(a.sim, a.sim.nodes...).id]; qc != nil {
		a.sendToSome(byzantine, &wire.ManifestRequest{Entry: qc.GetEntry()})
		for _, id := range qc.Batches {
			a.sendToSome(byzantine, &wire.BatchRequest{Origin: qc.Origin, ID: id})
		}
	}
}

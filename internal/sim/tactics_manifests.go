package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The variants of the action invent. Without one the manifests are empty, and their sequences descend from the highest.
const (
	// variantReflected sends each manifest only to its supposed origin, which may pass it on.
	variantReflected = "reflected"
	// variantForgedBatch is variantReflected with a forgery in a batch, for which the peers may penalize that origin.
	variantForgedBatch = "forged_batch"
	variantLargest     = "largest"
)

// inventManifests has a Byzantine leader name, in each cut of an even height, a manifest that no member of To has made.
// Unless Count is 0, it stops after that many such cuts of a view.
func (r *livenessRun) inventManifests(t *Tactic, from *node, message wire.Message, targets []*node) bool {
	cut, isCut := message.(*wire.Cut)
	if !isCut || cut.Height%2 == 1 || !r.isApplicable(t, from) || from != r.getLeader() {
		return false
	}
	first := &r.attacker.firstInventedCut
	if first.ViewID != cut.ViewID {
		*first = *cut
	}
	if cut.Height < first.Height || t.Count > 0 && cut.Height >= first.Height+2*uint64(t.Count) {
		return false
	}
	origins, messages := r.selectMembers(t.To, r.honest), make(map[*node][]wire.Message)
	forged := r.adversary.rewriteOwnCut(from, message, func(cut *wire.Cut) {
		for _, origin := range origins {
			manifest := &wire.Manifest{ViewID: cut.ViewID, Origin: origin.id, Sequence: math.MaxUint64 - cut.Height}
			messages[origin] = []wire.Message{manifest}
			for _, inputs := range r.makeInventedBatches(t, cut.Height) {
				batch := wire.NewBatch(cut.ViewID, origin.id, inputs)
				manifest.Batches, messages[origin] = append(manifest.Batches, batch.GetID()), append(messages[origin], batch)
			}
			cut.Entries = mergeEntry(cut.Entries, manifest.GetEntry())
		}
	})
	if forged == nil {
		return false
	}
	clear(r.adversary.supportedViews)
	r.count(CounterForgedCut)
	r.sendRewritten(from, forged, targets)
	for _, origin := range origins {
		recipients := r.listReadyTargets(&Tactic{}, from)
		if t.Variant == variantReflected || t.Variant == variantForgedBatch {
			recipients = []*node{origin}
		}
		for _, invented := range messages[origin] {
			r.send(from, invented, recipients...)
		}
	}
	return true
}

func (r *livenessRun) makeInventedBatches(t *Tactic, height uint64) (batches []wire.Inputs) {
	switch t.Variant {
	case variantForgedBatch:
		return []wire.Inputs{{r.makeHostileInput(&Tactic{Variant: variantForged}, 0).Bytes()}}
	case variantLargest:
		for index := range wire.MaxManifestSize / wire.MaxBatchSize {
			inputs := make(wire.Inputs, wire.MaxBatchSize) // an empty input counts as a unit
			inputs[0] = fmt.Append(nil, height, index)
			batches = append(batches, inputs)
		}
	}
	return batches
}

// misleadOrigin gives the first member of To with inline inputs in a cut that cut, and every other member one without those inputs.
func (r *livenessRun) misleadOrigin(t *Tactic, from *node, message wire.Message, _ []*node) bool {
	cut, isCut := message.(*wire.Cut)
	if !isCut || !r.isApplicable(t, from) {
		return false
	}
	index := slices.IndexFunc(cut.Inline, func(group wire.InlineGroup) bool {
		return r.isHonestID(group.Origin) && r.isInSet(t.To, r.findNode(group.Origin))
	})
	if index < 0 {
		return false
	}
	fork := r.adversary.rewriteOwnCut(from, message, func(cut *wire.Cut) { cut.Inline = slices.Delete(slices.Clone(cut.Inline), index, index+1) })
	if fork == nil {
		return false
	}
	origin := r.findNode(cut.Inline[index].Origin)
	r.adversary.isInFirstHalf = makeNodeSet([]*node{origin})
	r.count(CounterForgedCut)
	r.adversary.sendByHalf(from, cut, fork, r.nodes)
	return true
}

// variantNonMembers has the action scatter_forgeries use every origin that a cut can name.
const variantNonMembers = "non_members"

// scatterForgeries replaces the inline inputs of each cut with forged copies of one request, each in a group of its own.
func (r *livenessRun) scatterForgeries(t *Tactic, from *node, message wire.Message, targets []*node) bool {
	if _, isCut := message.(*wire.Cut); !isCut || !r.isApplicable(t, from) {
		return false
	}
	groupCount := len(r.nodes)
	if t.Variant == variantNonMembers {
		groupCount = wire.MaxInlineSize
	}
	forged := r.adversary.rewriteOwnCut(from, message, func(cut *wire.Cut) {
		inputs := wire.Inputs{r.makeHostileInput(&Tactic{Variant: variantForged}, 0).Bytes()}
		cut.Inline = nil
		for origin := range groupCount {
			cut.Inline = append(cut.Inline, wire.InlineGroup{Origin: certificate.MemberID(origin), Inputs: inputs})
		}
	})
	if forged == nil {
		return false
	}
	clear(r.adversary.supportedViews)
	r.count(CounterForgedCut)
	r.sendRewritten(from, forged, targets)
	return true
}

// provocations are the variants of the action provoke. Each returns a small message of sender that calls for many requests.
var provocations = map[string]func(r *livenessRun, sender *node, view wire.ViewID) wire.Message{
	"reminders": func(r *livenessRun, _ *node, view wire.ViewID) wire.Message {
		request := &wire.CutRequest{ViewID: view, AboveHeight: math.MaxUint64}
		for _, origin := range r.nodes[:len(r.byzantine)] { // a leader asks for at most f QCs
			request.Timed = append(request.Timed, wire.Entry{Origin: origin.id, Sequence: math.MaxUint64})
		}
		return request
	},
	"manifests": func(_ *livenessRun, sender *node, view wire.ViewID) wire.Message {
		manifest := &wire.Manifest{ViewID: view, Origin: sender.id, Sequence: math.MaxUint64}
		for index := range byte(wire.MaxBatchCount) {
			manifest.Batches = append(manifest.Batches, wire.BatchID{Hash: certificate.Hash{index}, Size: 1})
		}
		return manifest
	},
}

func (r *livenessRun) provokeRequests(t *Tactic, senders []*node) {
	for _, sender := range senders {
		message := provocations[cmp.Or(t.Variant, "reminders")](r, sender, sender.process.getViewID())
		r.count(CounterRewrittenMessage)
		r.floodMessage(t, []*node{sender}, message, min(max(t.Count, 1), maxCopyCount))
	}
}

// The variants of the action list_unorderable. Without one the inputs are requests of the colluding principals with IDs in the future.
const (
	variantInventedNames = "invented_names"
	variantFutureRejoins = "future_rejoins"
)

// listUnorderable gives each sender, once in a view, a certified manifest of the largest size that no block can shorten.
func (r *livenessRun) listUnorderable(t *Tactic, senders []*node) {
	senders = filter(senders, func(sender *node) bool {
		lane := r.adversary.lanes[sender.index]
		return lane == nil || lane.view != sender.process.getViewID()
	})
	if len(senders) == 0 {
		return
	}
	inputs := make([]*state.Input, wire.MaxManifestSize)
	for index := range inputs {
		request := r.makeRequest(r.clients.colluders[index%colluderCount], r.getTrueTime().Add(time.Hour), requestShape{})
		if t.Variant == variantInventedNames {
			request.Principal = fmt.Sprint("invented-", index)
		}
		inputs[index] = makeInput(request)
		if t.Variant == variantFutureRejoins {
			inputs[index] = state.NewRejoinInput(certificate.SignedStatement{Statement: certificate.Statement{Kind: certificate.KindRejoin, Epoch: uint64(1000 + index)}})
		}
	}
	for _, sender := range senders {
		r.adversary.sendInputs(sender, routeBatch, inputs, r.nodes...)
	}
}

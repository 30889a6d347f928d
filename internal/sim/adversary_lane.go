package sim

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// inputRoute is a way in which a Byzantine member sends inputs. It is the Mode of a tactic.
type inputRoute int

const (
	// routeInline forwards them to the targets.
	routeInline inputRoute = iota
	// routeBatch sends their batches to every member, and the manifest's QC to the targets.
	routeBatch
	// routeSelectiveBatch is routeBatch with only as many honest holders as a QC needs.
	routeSelectiveBatch
)

const (
	// A forged lane repeats its manifest every laneResendInterval, and abandons it after laneTimeout.
	laneResendInterval = 20 * time.Millisecond
	laneTimeout        = 400 * time.Millisecond
	maxLaneQueueSize   = wire.MaxManifestSize
)

// forgedLane replaces the manifests of a Byzantine member's replica for the rest of one view. It
// sends each manifest as soon as the previous one has a QC, and checks nothing about its inputs.
type forgedLane struct {
	origin *node
	view   wire.ViewID
	route  inputRoute
	// targets get the QCs.
	targets []*node
	queue   []*state.Input
	batches []*wire.Batch
	// pending is the manifest that has no QC yet, or nil.
	pending *wire.ManifestQC
	hash    certificate.Hash
}

// observedOrdering is what the adversary has seen of the latest view's batches, manifests and cuts.
type observedOrdering struct {
	view    wire.ViewID
	batches map[wire.BatchID]*wire.Batch
	// These hold the highest of each origin.
	manifests [MaxMemberCount + 1]*wire.Manifest
	qcs       [MaxMemberCount + 1]*wire.ManifestQC
	sequences [MaxMemberCount + 1]uint64
}

// viewMessage is a message that belongs to one view.
type viewMessage interface{ GetViewID() wire.ViewID }

func compareViews(a, b wire.ViewID) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.View, b.View))
}

func (o *observedOrdering) observeMessage(from *node, message wire.Message) {
	scoped, hasView := message.(viewMessage)
	if !hasView {
		return
	}
	view := scoped.GetViewID()
	if compareViews(view, o.view) > 0 && from.process != nil && from.process.getViewID() == view {
		*o = observedOrdering{view: view, batches: make(map[wire.BatchID]*wire.Batch), sequences: o.sequences}
	}
	switch message := message.(type) {
	case *wire.Manifest:
		if message.Origin == from.id && message.Sequence >= o.sequences[from.id] {
			o.sequences[from.id], o.manifests[from.id] = message.Sequence, message
		}
	case *wire.Batch:
		if message.ViewID == o.view && o.batches != nil {
			o.batches[message.GetID()] = message
		}
	case *wire.ManifestQC:
		if message.Origin == from.id && message.ViewID == o.view && (o.qcs[from.id] == nil || o.qcs[from.id].Sequence < message.Sequence) {
			o.qcs[from.id] = message
		}
	}
}

// listInputs returns the inputs that message brings to a leader: those of a Forward, an overdue one, or those of the known batches of a ManifestQC.
func (o *observedOrdering) listInputs(message wire.Message) []*state.Input {
	switch message := message.(type) {
	case *wire.Forward:
		return parseInputs(message.Inputs)
	case *wire.OverdueOffer:
		return parseInputs(wire.Inputs{message.Input})
	case *wire.OverdueForward:
		return parseInputs(wire.Inputs{message.Input})
	case *wire.ManifestQC:
		var inputs []*state.Input
		for _, id := range message.Batches {
			if batch := o.batches[id]; batch != nil {
				inputs = append(inputs, parseInputs(batch.Inputs)...)
			}
		}
		return inputs
	}
	return nil
}

// parseInputs leaves out malformed inputs.
func parseInputs(encodedInputs wire.Inputs) (inputs []*state.Input) {
	for _, encoded := range encodedInputs {
		if input, err := state.ParseInput(encoded); err == nil {
			inputs = append(inputs, input)
		}
	}
	return inputs
}

// takeInputs encodes the longest prefix of inputs that fits in maxSize units, and returns the rest.
func takeInputs(inputs []*state.Input, maxSize int) (taken wire.Inputs, rest []*state.Input) {
	for size := 0; len(inputs) > 0; inputs = inputs[1:] {
		size += wire.GetUnitCount(len(inputs[0].Bytes()))
		if size > maxSize {
			break
		}
		taken = append(taken, inputs[0].Bytes())
	}
	return taken, inputs
}

// makeForwards divides inputs among messages of the largest size.
func makeForwards(inputs []*state.Input) (forwards []*wire.Forward) {
	for len(inputs) > 0 {
		var taken wire.Inputs
		taken, inputs = takeInputs(inputs, wire.MaxInlineSize)
		if len(taken) == 0 {
			inputs = inputs[1:]
			continue
		}
		forwards = append(forwards, &wire.Forward{Inputs: taken})
	}
	return forwards
}

// findKey returns the key with which byzantine signs in epoch.
func (a *adversary) findKey(byzantine *node, epoch uint64) ed25519.PrivateKey {
	if member, isMember := a.findMembership(epoch).Find(byzantine.id); isMember {
		return a.sim.privateKeys[member.SigningKey]
	}
	return byzantine.keys[0]
}

// signOrdering returns byzantine's signature of a manifest.
func (a *adversary) signOrdering(byzantine *node, epoch uint64, hash certificate.Hash) certificate.Signature {
	return a.signBytes(byzantine, epoch, wire.GetOrderingBytes(a.sim.council.ID(), hash))
}

func (a *adversary) signBytes(byzantine *node, epoch uint64, message []byte) certificate.Signature {
	if a.sim.trustsSignatures {
		return placeholderSignature
	}
	return certificate.Signature(ed25519.Sign(a.findKey(byzantine, epoch), message))
}

// sendInputs sends inputs from a Byzantine member by route.
func (a *adversary) sendInputs(origin *node, route inputRoute, inputs []*state.Input, targets ...*node) {
	if origin.process == nil {
		return
	}
	if route == routeInline {
		for _, forward := range makeForwards(inputs) {
			a.sim.send(origin, forward, targets...)
		}
		return
	}
	lane := a.lanes[origin.index]
	if view := origin.process.getViewID(); lane == nil || lane.view != view {
		lane = &forgedLane{origin: origin, view: view}
		a.lanes[origin.index] = lane
	}
	lane.route, lane.targets, lane.queue = route, targets, getLast(append(lane.queue, inputs...), maxLaneQueueSize)
	a.sendNextManifest(lane)
}

// sendNextManifest lists the queued inputs, and as many of the earlier batches as fit.
func (a *adversary) sendNextManifest(lane *forgedLane) {
	if lane.pending != nil || len(lane.queue) == 0 || a.lanes[lane.origin.index] != lane {
		return
	}
	origin, addedCount := lane.origin, 0
	for ; len(lane.queue) > 0 && addedCount < wire.MaxManifestSize/wire.MaxBatchSize; addedCount++ {
		var inputs wire.Inputs
		inputs, lane.queue = takeInputs(lane.queue, wire.MaxBatchSize)
		lane.batches = append(lane.batches, wire.NewBatch(lane.view, origin.id, inputs))
	}
	manifest := wire.Manifest{ViewID: lane.view, Origin: origin.id, Sequence: a.ordering.sequences[origin.id] + 1}
	for _, batch := range lane.batches {
		manifest.Batches = append(manifest.Batches, batch.GetID())
	}
	for len(manifest.Batches) > wire.MaxBatchCount || manifest.GetSize() > wire.MaxManifestSize {
		manifest.Batches, lane.batches = manifest.Batches[1:], lane.batches[1:]
	}
	pending := &wire.ManifestQC{Manifest: manifest}
	lane.pending, lane.hash = pending, manifest.Hash()
	for _, byzantine := range a.sim.listByzantineNodes(a.findMembership(lane.view.Epoch)) {
		pending.Signatures = append(pending.Signatures, wire.MemberSignature{Signer: byzantine.id, Signature: a.signOrdering(byzantine, lane.view.Epoch, lane.hash)})
	}
	holders := a.chooseHolders(lane)
	a.sim.send(origin, &manifest, holders...)
	for _, batch := range getLast(lane.batches, addedCount) {
		a.sim.send(origin, batch, holders...)
	}
	a.resendManifest(lane, pending, holders, a.sim.now+laneTimeout)
}

// chooseHolders leaves out the leader and the members just after it, if the route is selective.
func (a *adversary) chooseHolders(lane *forgedLane) []*node {
	s := a.sim
	if lane.route != routeSelectiveBatch {
		return s.nodes
	}
	membership := a.findMembership(lane.view.Epoch)
	byzantine := s.listByzantineNodes(membership)
	return append(byzantine, getLast(filter(s.listNodes(membership), (*node).isHonest), computeQuorumSize(membership)-len(byzantine))...)
}

// resendManifest asks again those that have not acknowledged pending, since members limit the rate of an origin.
func (a *adversary) resendManifest(lane *forgedLane, pending *wire.ManifestQC, holders []*node, deadline time.Duration) {
	a.sim.scheduleAfter(laneResendInterval, func() {
		switch {
		case lane.pending != pending || a.lanes[lane.origin.index] != lane:
		case a.sim.now > deadline:
			lane.pending, lane.batches = nil, nil
			a.sendNextManifest(lane)
		default:
			a.sim.send(lane.origin, &pending.Manifest, filter(holders, func(holder *node) bool { return !hasSigner(pending, holder.id) })...)
			a.resendManifest(lane, pending, holders, deadline)
		}
	})
}

func hasSigner(qc *wire.ManifestQC, id certificate.MemberID) bool {
	return slices.ContainsFunc(qc.Signatures, func(signed wire.MemberSignature) bool { return signed.Signer == id })
}

// receiveForLane takes a message for the forged lane of receiver, and reports whether it was one.
func (a *adversary) receiveForLane(receiver, from *node, message wire.Message) bool {
	lane := a.lanes[receiver.index]
	if lane == nil {
		return false
	}
	switch message := message.(type) {
	case *wire.Ack:
		if lane.pending != nil && message.ManifestHash == lane.hash {
			a.addAck(lane, wire.MemberSignature{Signer: from.id, Signature: message.Signature})
			return true
		}
	case *wire.BatchRequest:
		index := slices.IndexFunc(lane.batches, func(batch *wire.Batch) bool { return batch.GetID() == message.ID })
		if index >= 0 && slices.Contains(a.chooseHolders(lane), from) {
			a.sim.send(receiver, lane.batches[index], from)
		}
		return index >= 0
	}
	return false
}

func (a *adversary) addAck(lane *forgedLane, signed wire.MemberSignature) {
	qc := lane.pending
	if hasSigner(qc, signed.Signer) {
		return
	}
	qc.Signatures = append(qc.Signatures, signed)
	if len(qc.Signatures) < computeQuorumSize(a.findMembership(lane.view.Epoch)) {
		return
	}
	slices.SortFunc(qc.Signatures, func(a, b wire.MemberSignature) int { return cmp.Compare(a.Signer, b.Signer) })
	a.sim.count(CounterForgedManifest)
	a.sim.send(lane.origin, qc, lane.targets...)
	lane.pending = nil
	a.sendNextManifest(lane)
}

// isReplacedByLane reports a manifest or a batch of a replica whose lane the adversary has taken over.
func (a *adversary) isReplacedByLane(from *node, message wire.Message) bool {
	lane := a.lanes[from.index]
	if lane == nil {
		return false
	}
	switch message := message.(type) {
	case *wire.Manifest:
		return message.Origin == from.id && message.ViewID == lane.view
	case *wire.ManifestQC:
		return message.Origin == from.id && message.ViewID == lane.view
	case *wire.Batch:
		return message.Origin == from.id && message.ViewID == lane.view
	}
	return false
}

func (p *process) getViewID() wire.ViewID {
	status := p.replica.Status()
	return wire.ViewID{Epoch: status.Epoch, View: status.View}
}

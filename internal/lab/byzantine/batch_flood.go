package byzantine

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// batchFloodInterval separates two manifests, each with one new batch.
	batchFloodInterval = 100 * time.Millisecond
	// maxListedBatchCount is the full batches that a manifest can list.
	maxListedBatchCount = wire.MaxManifestSize / wire.MaxBatchSize
)

// forgedLane takes the place of the member's own manifests during a batch_flood.
type forgedLane struct {
	mutex sync.Mutex
	// sequence is the highest that the member has used.
	sequence uint64
	// pending is the last manifest with its acknowledgements, until it has a QC.
	pending *wire.ManifestQC
	hash    certificate.Hash
}

// filterOwnManifest records the sequence of the replica's manifest, and withholds it during a batch_flood.
func (b *Behavior) filterOwnManifest(manifest *wire.Manifest) bool {
	b.lane.mutex.Lock()
	defer b.lane.mutex.Unlock()
	b.lane.sequence = max(b.lane.sequence, manifest.Sequence)
	return b.findFault(faults.BatchFlood) == nil
}

func (b *Behavior) runBatchFlood(ctx context.Context) {
	var manifest wire.Manifest
	for wait.Sleep(ctx, batchFloodInterval) == nil {
		fault, template := b.findFault(faults.BatchFlood), b.lastRequest.Load()
		if fault == nil || template == nil {
			continue
		}
		status := b.network.Status()
		view := wire.ViewID{Epoch: status.Epoch, View: status.View}
		if manifest.ViewID != view {
			manifest = wire.Manifest{ViewID: view, Origin: b.self}
		}
		batch := wire.NewBatch(view, b.self, forgeRequests(*template, int(fault.Rate*batchFloodInterval.Seconds())))
		keptBatches := manifest.Batches[max(len(manifest.Batches)+1-maxListedBatchCount, 0):]
		manifest.Batches = append(slices.Clone(keptBatches), batch.GetID())
		b.sendToAll(b.startManifest(manifest))
		b.sendToAll(batch)
	}
}

// forgeRequests returns up to count copies of template under new IDs, for which its well-formed signature is invalid.
func forgeRequests(template certificate.Request, count int) (inputs wire.Inputs) {
	for range min(max(count, 1), wire.MaxBatchSize/wire.GetUnitCount(len(template.Encode()))) {
		var random [10]byte
		rand.Read(random[:])
		template.ID = certificate.MakeRequestID(time.Now(), random)
		inputs = append(inputs, template.Encode())
	}
	return inputs
}

// startManifest gives manifest the next sequence, and collects acknowledgements for it from now on.
func (b *Behavior) startManifest(manifest wire.Manifest) *wire.Manifest {
	b.lane.mutex.Lock()
	defer b.lane.mutex.Unlock()
	b.lane.sequence++
	manifest.Sequence = b.lane.sequence
	b.lane.hash = manifest.Hash()
	b.lane.pending = &wire.ManifestQC{Manifest: manifest, Signatures: []wire.MemberSignature{{Signer: b.self, Signature: b.signOrdering(b.lane.hash)}}}
	return &manifest
}

// collectAck sends the QC of the forged manifest once ack completes it.
func (b *Behavior) collectAck(from certificate.MemberID, ack *wire.Ack) {
	b.lane.mutex.Lock()
	defer b.lane.mutex.Unlock()
	qc := b.lane.pending
	if qc == nil || ack.ManifestHash != b.lane.hash {
		return
	}
	index, isKnown := slices.BinarySearchFunc(qc.Signatures, from, func(signed wire.MemberSignature, id certificate.MemberID) int { return cmp.Compare(signed.Signer, id) })
	if isKnown {
		return
	}
	qc.Signatures = slices.Insert(qc.Signatures, index, wire.MemberSignature{Signer: from, Signature: ack.Signature})
	if len(qc.Signatures) == b.council.Membership().QuorumSize() {
		b.lane.pending = nil
		b.sendToAll(qc)
	}
}

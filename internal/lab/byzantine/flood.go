package byzantine

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/transport"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	floodTick = 10 * time.Millisecond
	// floodBytesPerSecond is what one flooder sends in all: a 1 Gbit/s link.
	floodBytesPerSecond = 125e6
	farFuture           = 1 << 40
)

// templates holds the latest real messages that the member has sent or received. Floods repeat or alter them.
type templates struct {
	lastCut        atomic.Pointer[wire.Cut]
	lastVote       atomic.Pointer[certificate.SignedStatement]
	lastManifestQC atomic.Pointer[wire.ManifestQC]
	// lastInputs and lastRequest are from the latest cut with inline inputs.
	lastInputs  atomic.Pointer[wire.Inputs]
	lastRequest atomic.Pointer[certificate.Request]
}

// recordTemplate ignores the messages of other flooders, which are far ahead.
func (b *Behavior) recordTemplate(message wire.Message) {
	switch message := message.(type) {
	case *wire.Cut:
		if last := b.lastCut.Load(); message.View >= farFuture || last != nil && last.ViewID == message.ViewID && last.Height >= message.Height {
			return
		}
		b.lastCut.Store(message)
		if len(message.Inline) > 0 && len(message.Inline[0].Inputs) > 0 {
			b.lastInputs.Store(&message.Inline[0].Inputs)
			if request, err := certificate.ParseRequest(message.Inline[0].Inputs[0]); err == nil {
				b.lastRequest.Store(request)
			}
		}
	case *wire.Votes:
		if len(message.Votes) > 0 && message.Votes[0].Signer == b.self {
			b.lastVote.Store(new(message.Votes[0]))
		}
	case *wire.ManifestQC:
		if last := b.lastCut.Load(); last != nil && last.ViewID == message.ViewID && len(message.Batches) > 0 {
			b.lastManifestQC.Store(message)
		}
	}
}

// floodTemplate is one reading of templates.
type floodTemplate struct {
	cut    *wire.Cut
	vote   certificate.SignedStatement
	inputs wire.Inputs
	// qc lists a batch, and is forged if the member has seen none.
	qc *wire.ManifestQC
}

// floodKinds each build a message. A flooder keeps to one kind for a second, because a mixture would be
// throttled for its worst part. Flooders with different IDs use different kinds at a time.
var floodKinds = []func(*Behavior, *floodTemplate) wire.Message{
	(*Behavior).buildFutureCut,
	(*Behavior).buildFutureVotes,
	(*Behavior).buildForgedVotes,
	(*Behavior).buildForgedQC,
	func(_ *Behavior, latest *floodTemplate) wire.Message { return latest.cut },
	func(_ *Behavior, latest *floodTemplate) wire.Message { return &wire.Forward{Inputs: latest.inputs} },
	(*Behavior).buildUnlistedBatch,
	func(_ *Behavior, latest *floodTemplate) wire.Message {
		return &wire.BlockRequest{Hash: latest.vote.Hash}
	},
	func(_ *Behavior, latest *floodTemplate) wire.Message {
		return &wire.RecoveryRequest{Nonce: latest.vote.Hash, Epoch: latest.vote.Epoch}
	},
	func(_ *Behavior, latest *floodTemplate) wire.Message {
		return &wire.Heartbeat{
			State: wire.StateVoting, Epoch: latest.vote.Epoch, View: latest.vote.View, TargetView: farFuture,
			CommittedHeight: farFuture, CutHeight: farFuture, ProcessingDelay: time.Hour,
		}
	},
	(*Behavior).buildForgedManifestQC,
	func(_ *Behavior, latest *floodTemplate) wire.Message {
		return &wire.CutRequest{ViewID: latest.cut.ViewID, DemandedHeight: farFuture}
	},
	func(_ *Behavior, latest *floodTemplate) wire.Message {
		return &wire.BatchRequest{Origin: latest.qc.Origin, ID: latest.qc.Batches[0]}
	},
	func(b *Behavior, latest *floodTemplate) wire.Message {
		return &wire.Manifest{ViewID: latest.cut.ViewID, Origin: b.self, Sequence: uint64(time.Now().UnixMicro())}
	},
}

// loadTemplate returns nil until the member has seen a cut and sent a vote.
func (b *Behavior) loadTemplate() *floodTemplate {
	cut, vote := b.lastCut.Load(), b.lastVote.Load()
	if cut == nil || vote == nil {
		return nil
	}
	latest := &floodTemplate{cut: cut, vote: *vote, qc: b.lastManifestQC.Load()}
	if inputs := b.lastInputs.Load(); inputs != nil {
		latest.inputs = *inputs
	}
	if latest.qc == nil {
		latest.qc = &wire.ManifestQC{Manifest: wire.Manifest{Origin: b.self, Batches: []wire.BatchID{{Size: 1}}}}
	}
	return latest
}

func (b *Behavior) runFlood(ctx context.Context) {
	var byteCredit float64
	for ctx.Err() == nil {
		fault, latest := b.findFault(faults.Flood), b.loadTemplate()
		if fault == nil || latest == nil {
			_ = wait.Sleep(ctx, 10*floodTick)
			continue
		}
		frame := wire.Encode(floodKinds[(int(b.self)+time.Now().Second())%len(floodKinds)](b, latest))
		roundSize := float64(len(frame) * len(b.peers))
		byteCredit = min(byteCredit, roundSize) + floodBytesPerSecond*floodTick.Seconds()
		for range int(math.Ceil(fault.Rate * floodTick.Seconds())) {
			if byteCredit < roundSize {
				break
			}
			byteCredit -= roundSize
			for _, peer := range b.peers {
				b.network.SendFrame(peer, transport.Requests, frame)
			}
		}
		_ = wait.Sleep(ctx, floodTick)
	}
}

func (b *Behavior) buildFutureCut(latest *floodTemplate) wire.Message {
	cut := *latest.cut
	cut.View, cut.Height, cut.InheritedPart = cut.View+farFuture, cut.Height+farFuture, make([]byte, 1<<20)
	return &cut
}

// buildUnlistedBatch returns a full batch that no manifest lists. Its receiver hashes it to learn that.
func (b *Behavior) buildUnlistedBatch(latest *floodTemplate) wire.Message {
	return wire.NewBatch(latest.cut.ViewID, b.self, slices.Repeat([][]byte{make([]byte, wire.UnitSize)}, wire.MaxBatchSize))
}

// buildForgedManifestQC claims a new manifest of an origin, with well-formed signatures.
func (b *Behavior) buildForgedManifestQC(latest *floodTemplate) wire.Message {
	qc := &wire.ManifestQC{Manifest: latest.qc.Manifest}
	qc.ViewID, qc.Sequence = latest.cut.ViewID, qc.Sequence+farFuture
	for _, peer := range b.peers {
		qc.Signatures = append(qc.Signatures, wire.MemberSignature{Signer: peer, Signature: latest.vote.Signature})
	}
	return qc
}

func (b *Behavior) buildFutureVotes(latest *floodTemplate) wire.Message {
	votes := slices.Repeat([]certificate.SignedStatement{latest.vote}, wire.MaxStatementCount)
	for i := range votes {
		votes[i].Signer = b.self
		votes[i].View += uint64(i % 32)
		votes[i].Height += uint64(1 + i*i)
	}
	return &wire.Votes{Votes: votes}
}

// buildForgedVotes names every member as the signer of its own signature,
// which is well-formed and so costs a full verification.
func (b *Behavior) buildForgedVotes(latest *floodTemplate) wire.Message {
	var votes []certificate.SignedStatement
	for _, kind := range []certificate.StatementKind{certificate.KindPrepare, certificate.KindCommit} {
		for _, peer := range b.peers {
			vote := latest.vote
			vote.Kind, vote.Signer = kind, peer
			votes = append(votes, vote)
		}
	}
	return &wire.Votes{Votes: votes}
}

func (b *Behavior) buildForgedQC(latest *floodTemplate) wire.Message {
	qc := certificate.QC{
		Statement: latest.vote.Statement, Signers: b.peers,
		Signatures: slices.Repeat([]certificate.Signature{latest.vote.Signature}, len(b.peers)),
	}
	qc.Kind = certificate.KindCommit
	qc.Height++
	return &wire.QC{QC: qc}
}

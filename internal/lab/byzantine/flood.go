package byzantine

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/transport"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	floodTick = 10 * time.Millisecond
	// floodBytesPerSecond is what one flooder sends in all: a 1 Gbit/s link.
	floodBytesPerSecond = 125e6
	farFuture           = 1 << 40
	replayedInputCount  = 16
)

// floodKinds build a message from the latest real proposal. A flooder keeps to
// one kind for a second, because a mixture would be throttled for its worst
// part. Flooders with different IDs use different kinds at a time.
var floodKinds = []func(*Behavior, *wire.Proposal) wire.Message{
	(*Behavior).buildFutureProposal,
	(*Behavior).buildFutureVotes,
	(*Behavior).buildForgedVotes,
	(*Behavior).buildForgedQC,
	func(_ *Behavior, latest *wire.Proposal) wire.Message { return latest },
	func(_ *Behavior, latest *wire.Proposal) wire.Message {
		return buildReplay(latest, wire.ForwardToLeader)
	},
	func(_ *Behavior, latest *wire.Proposal) wire.Message {
		return buildReplay(latest, wire.ForwardTimedBroadcast)
	},
	func(_ *Behavior, latest *wire.Proposal) wire.Message {
		return &wire.BlockRequest{Hash: latest.Block.Parent}
	},
	func(_ *Behavior, latest *wire.Proposal) wire.Message {
		return &wire.RecoveryRequest{Nonce: latest.Vote.Hash, Epoch: latest.Vote.Epoch}
	},
	func(_ *Behavior, latest *wire.Proposal) wire.Message {
		return &wire.Heartbeat{
			State: wire.StateVoting, Epoch: latest.Vote.Epoch, View: latest.Vote.View, TargetView: farFuture,
			CommittedHeight: farFuture, ProcessingDelay: time.Hour,
		}
	},
}

func (b *Behavior) runFlood(ctx context.Context) {
	var byteCredit float64
	for ctx.Err() == nil {
		fault, latest := b.findFault(faults.Flood), b.lastProposal.Load()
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

func (b *Behavior) buildFutureProposal(latest *wire.Proposal) wire.Message {
	block := &certificate.Block{Header: latest.Block.Header, Entries: slices.Repeat([][]byte{make([]byte, 32<<10)}, 32)}
	block.Height += farFuture
	vote := latest.Vote
	vote.Signer, vote.View, vote.Height, vote.Hash = b.self, vote.View+farFuture, block.Height, block.Hash()
	return &wire.Proposal{Vote: vote, Block: block}
}

func (b *Behavior) buildFutureVotes(latest *wire.Proposal) wire.Message {
	votes := slices.Repeat([]certificate.SignedStatement{latest.Vote}, wire.MaxStatementCount)
	for i := range votes {
		votes[i].Signer = b.self
		votes[i].View += uint64(i % 32)
		votes[i].Height += uint64(1 + i*i)
	}
	return &wire.Votes{Votes: votes}
}

// buildForgedVotes names every member as the signer of the leader's signature,
// which is well-formed and so costs a full verification.
func (b *Behavior) buildForgedVotes(latest *wire.Proposal) wire.Message {
	var votes []certificate.SignedStatement
	for _, kind := range []certificate.StatementKind{certificate.KindPrepare, certificate.KindCommit} {
		for _, peer := range b.peers {
			vote := latest.Vote
			vote.Kind, vote.Signer = kind, peer
			votes = append(votes, vote)
		}
	}
	return &wire.Votes{Votes: votes}
}

func (b *Behavior) buildForgedQC(latest *wire.Proposal) wire.Message {
	qc := certificate.QC{
		Statement: latest.Vote.Statement, Signers: b.peers,
		Signatures: slices.Repeat([]certificate.Signature{latest.Vote.Signature}, len(b.peers)),
	}
	qc.Kind = certificate.KindCommit
	qc.Height++
	return &wire.QC{QC: qc}
}

// buildReplay forwards validly signed requests that are already ordered.
func buildReplay(latest *wire.Proposal, mode wire.ForwardMode) wire.Message {
	forward := &mempool.Forward{Mode: mode}
	for _, entry := range latest.Block.Entries[:min(len(latest.Block.Entries), replayedInputCount)] {
		if summary, err := certificate.PeekEntry(entry); err == nil && summary.Kind.HasRequest() {
			if input, err := state.NewRequestInput(summary.Request); err == nil {
				forward.Inputs = append(forward.Inputs, input)
			}
		}
	}
	return forward
}

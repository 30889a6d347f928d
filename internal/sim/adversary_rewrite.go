package sim

import (
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// rewrites are the changes to what a Byzantine member's replica sends. The two that aim at
// a fork are listed twice, to be drawn more often.
var rewrites = []rewrite{
	(*adversary).splitCuts, (*adversary).splitCuts,
	(*adversary).splitNewViews, (*adversary).splitNewViews,
	(*adversary).splitVotes,
	(*adversary).hideLock,
	(*adversary).ignoreLock,
	(*adversary).sendInvalidCuts,
	(*adversary).alterBlocks,
	(*adversary).scatterCuts,
	(*adversary).splitManifests,
	(*adversary).alterBatches,
	(*adversary).forgeAcks,
	(*adversary).withholdCuts,
	(*adversary).withholdQCs,
	(*adversary).withholdVotes,
	(*adversary).forgeQCs,
	(*adversary).withholdFromHalf,
	(*adversary).delayMessages,
	(*adversary).censorRequests,
	(*adversary).falsifyHeartbeats,
	(*adversary).falsifyRecoveryReplies,
}

func (a *adversary) listSecondHalf(targets []*node) []*node {
	return filter(targets, func(target *node) bool { return !a.isInFirstHalf[target.index] })
}

// splitNewViews gives each half its own new view, and later the other one too.
func (a *adversary) splitNewViews(from *node, message wire.Message, targets []*node) bool {
	original, isNewView := message.(*wire.NewView)
	if !isNewView {
		return false
	}
	s, statement := a.sim, &original.Statement.Statement
	forged := a.forgeNewView(from, statement)
	a.sendByHalf(from, original, forged, targets)
	a.sendLater(s.drawLogDuration(time.Millisecond, time.Second), from, choose(s, original, forged), s.nodes)

	base := s.checker.blocks[forged.Statement.Hash]
	view := wire.ViewID{Epoch: statement.Epoch, View: statement.View}
	a.supportedViews[view] = from
	s.send(from, a.signCut(from, wire.Cut{ViewID: view, Height: base.Height + 1, Time: s.getTrueTime()}), a.listSecondHalf(targets)...)
	a.supportBlock(from, forged.Statement.Statement, targets)
	return true
}

// splitVotes bypasses the relays, and sends the second half votes for blocks that do not exist.
func (a *adversary) splitVotes(from *node, message wire.Message, _ []*node) bool {
	original, isVotes := message.(*wire.Votes)
	if isVotes {
		forged := new(wire.Votes)
		for _, vote := range original.Votes {
			vote.Hash[0] ^= 1
			forged.Votes = append(forged.Votes, a.sign(from, vote.Statement))
		}
		a.sendByHalf(from, original, forged, a.sim.nodes)
	}
	return isVotes
}

// hideLock reports no lock in a view change, or a high one without its QC.
func (a *adversary) hideLock(from *node, message wire.Message, targets []*node) bool {
	original, isViewChange := message.(*wire.ViewChange)
	if isViewChange {
		statement := certificate.Statement{Kind: certificate.KindViewChange, Epoch: original.Statement.Epoch, View: original.Statement.View}
		statement.LockView, statement.Height = choose(a.sim, 0, statement.View-1), choose[uint64](a.sim, 0, 0, math.MaxUint32)
		a.sim.send(from, &wire.ViewChange{Statement: a.sign(from, statement), Lock: choose(a.sim, nil, original.Lock)}, targets...)
	}
	return isViewChange
}

// ignoreLock keeps the real view changes of a new view, but starts it from the epoch's seal.
func (a *adversary) ignoreLock(from *node, message wire.Message, targets []*node) bool {
	original, isNewView := message.(*wire.NewView)
	if !isNewView || original.HighestLock == nil {
		return false
	}
	statement := original.Statement.Statement
	seal := a.sim.checker.findSeal(statement.Epoch)
	statement.Height, statement.Hash = seal.Height, seal.hash
	a.sim.send(from, &wire.NewView{Statement: a.sign(from, statement), ViewChanges: original.ViewChanges}, targets...)
	return true
}

// alterBlocks pairs a real header with other entries.
func (a *adversary) alterBlocks(from *node, message wire.Message, targets []*node) bool {
	original, isBlocks := message.(*wire.Blocks)
	if !isBlocks || len(original.Blocks) == 0 {
		return false
	}
	blocks, index := slices.Clone(original.Blocks), a.sim.random.IntN(len(original.Blocks))
	blocks[index] = &certificate.Block{Header: blocks[index].Header, Entries: append(slices.Clip(blocks[index].Entries), []byte("fake"))}
	a.sim.send(from, &wire.Blocks{Blocks: blocks}, targets...)
	return true
}

// withholdQCs makes the Byzantine member a relay that passes nothing on.
func (*adversary) withholdQCs(_ *node, message wire.Message, _ []*node) bool {
	_, isQC := message.(*wire.QC)
	return isQC
}

// withholdVotes makes the Byzantine member vote for nothing, while it still relays.
func (*adversary) withholdVotes(_ *node, message wire.Message, _ []*node) bool {
	_, isVotes := message.(*wire.Votes)
	return isVotes
}

// forgeQCs passes QCs on with invalid signatures.
func (a *adversary) forgeQCs(from *node, message wire.Message, targets []*node) bool {
	original, isQC := message.(*wire.QC)
	if isQC {
		forged := &wire.QC{QC: original.QC}
		forged.Signatures = make([]certificate.Signature, len(forged.Signers))
		a.sim.send(from, forged, targets...)
	}
	return isQC
}

// withholdFromHalf sends the second half nothing but heartbeats.
func (a *adversary) withholdFromHalf(from *node, message wire.Message, targets []*node) bool {
	_, isHeartbeat := message.(*wire.Heartbeat)
	if !isHeartbeat {
		a.sim.send(from, message, filter(targets, func(target *node) bool { return target.isByzantine || a.isInFirstHalf[target.index] })...)
	}
	return !isHeartbeat
}

func (a *adversary) delayMessages(from *node, message wire.Message, targets []*node) bool {
	_, isHeartbeat := message.(*wire.Heartbeat)
	if !isHeartbeat {
		a.sendLater(a.sim.drawLogDuration(10*time.Millisecond, time.Second), from, message, targets)
	}
	return !isHeartbeat
}

// falsifyHeartbeats complains without cause, and claims false positions and delays.
func (a *adversary) falsifyHeartbeats(from *node, message wire.Message, targets []*node) bool {
	original, isHeartbeat := message.(*wire.Heartbeat)
	if !isHeartbeat {
		return false
	}
	s, forged := a.sim, *original
	forged.TargetView = choose(s, forged.View+1, forged.View+s.random.Uint64N(40), math.MaxUint64)
	forged.ProcessingDelay = choose(s, 0, time.Hour)
	forged.Fence = choose(s, 0, forged.CommittedHeight+consensus.VoteWindow, math.MaxUint64-1, math.MaxUint64)
	if s.drawChance(0.3) {
		forged.View, forged.Epoch = choose(s, 0, forged.View+1, math.MaxUint64), choose(s, forged.Epoch, forged.Epoch+1, 0)
		forged.CommittedHeight, forged.PreparedHeight = choose[uint64](s, 0, math.MaxUint64), choose[uint64](s, 0, math.MaxUint64)
		forged.CutHeight, forged.NextCutHash = choose[uint64](s, 0, math.MaxUint64), s.drawHash()
		forged.SentAt = choose(s, forged.SentAt, math.MaxInt64)
		forged.Route = choose(s, wire.Route{}, wire.Route{HasRelay: true, Relay: choose(s, s.nodes...).id})
	}
	s.send(from, &forged, targets...)
	return true
}

// falsifyRecoveryReplies hides a rollback, or claims one that did not happen and reports a position that is too high, or none.
func (a *adversary) falsifyRecoveryReplies(from *node, message wire.Message, targets []*node) bool {
	original, isReply := message.(*wire.RecoveryReply)
	if isReply {
		forged := hideStatements(original)
		forged.Position = choose(a.sim, nil, &wire.SignerPosition{Epoch: math.MaxUint64, View: math.MaxUint64, LockHeight: math.MaxUint64 - a.sim.random.Uint64N(64)})
		for _, statement := range original.Statements {
			statement.Height += 1000
			forged.Statements = append(forged.Statements, statement)
		}
		a.sim.send(from, choose(a.sim, forged, hideStatements(original)), targets...)
	}
	return isReply
}

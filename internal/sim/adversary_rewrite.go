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
	(*adversary).splitProposals, (*adversary).splitProposals,
	(*adversary).splitNewViews, (*adversary).splitNewViews,
	(*adversary).splitVotes,
	(*adversary).hideLock,
	(*adversary).ignoreLock,
	(*adversary).proposeInvalidBlocks,
	(*adversary).alterBlocks,
	(*adversary).misrouteProposals,
	(*adversary).withholdProposals,
	(*adversary).withholdQCs,
	(*adversary).withholdBundles,
	(*adversary).forgeBundles,
	(*adversary).withholdFromHalf,
	(*adversary).delayMessages,
	(*adversary).censorRequests,
	(*adversary).falsifyHeartbeats,
	(*adversary).falsifyRecoveryReplies,
}

func (a *adversary) listSecondHalf(targets []*node) []*node {
	return filter(targets, func(target *node) bool { return !a.isInFirstHalf[target.index] })
}

// extendFork returns a proposal that continues the second chain of original's view.
func (a *adversary) extendFork(from *node, original *wire.Proposal) *wire.Proposal {
	key := certificate.Rank{Epoch: original.Vote.Epoch, View: original.Vote.View}
	parent := a.forkHeads[key]
	if parent == nil || parent.Height+4 < original.Block.Height || parent.Height > original.Block.Height+4 {
		parent = a.sim.checker.blocks[original.Block.Parent]
	}
	var proposal *wire.Proposal
	proposal, a.forkHeads[key] = a.forgeProposal(from, key.View, parent, max(parent.Time, original.Block.Time)+1)
	return proposal
}

// splitProposals gives each half its own chain, with the Byzantine members' votes for it.
func (a *adversary) splitProposals(from *node, message wire.Message, targets []*node) bool {
	original, isProposal := message.(*wire.Proposal)
	if isProposal {
		fork := a.extendFork(from, original)
		a.sendByHalf(from, original, fork, targets)
		a.supportBlock(from, fork.Vote.Statement, a.listSecondHalf(targets))
	}
	return isProposal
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
	proposal, head := a.forgeProposal(from, statement.View, base, max(base.Time+1, s.getTrueTime()))
	a.forkHeads[certificate.Rank{Epoch: statement.Epoch, View: statement.View}] = head
	s.send(from, proposal, a.listSecondHalf(targets)...)
	a.supportBlock(from, forged.Statement.Statement, targets)
	a.supportBlock(from, proposal.Vote.Statement, a.listSecondHalf(targets))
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

// proposeInvalidBlocks proposes a time far from every clock, or a request that is already ordered.
func (a *adversary) proposeInvalidBlocks(from *node, message wire.Message, targets []*node) bool {
	original, isProposal := message.(*wire.Proposal)
	if !isProposal {
		return false
	}
	s, parent := a.sim, a.sim.checker.blocks[original.Block.Parent]
	blockTime := choose(s, parent.Time, parent.Time.Add(-time.Hour), parent.Time.Add(24*time.Hour), math.MaxInt64)
	var entries [][]byte
	if len(parent.Entries) > 0 && s.drawChance(0.7) {
		if entry, err := certificate.ParseEntry(parent.Entries[0]); err == nil && entry.Kind == certificate.EntryRequest {
			blockTime, entry.Time = original.Block.Time, original.Block.Time
			entries = append(entries, entry.Encode())
		}
	}
	proposal, block := a.forgeProposal(from, original.Vote.View, parent, blockTime, entries...)
	block.isInvalid = true
	s.send(from, proposal, targets...)
	a.supportBlock(from, proposal.Vote.Statement, targets)
	return true
}

func alterEntries(block *certificate.Block) *certificate.Block {
	return &certificate.Block{Header: block.Header, Entries: append(slices.Clip(block.Entries), []byte("fake"))}
}

// alterBlocks pairs real headers with other entries.
func (a *adversary) alterBlocks(from *node, message wire.Message, targets []*node) bool {
	switch original := message.(type) {
	case *wire.Proposal:
		a.sendByHalf(from, original, &wire.Proposal{Vote: original.Vote, Block: alterEntries(original.Block)}, targets)
	case *wire.Blocks:
		blocks, index := slices.Clone(original.Blocks), a.sim.random.IntN(len(original.Blocks))
		blocks[index] = alterEntries(blocks[index])
		a.sim.send(from, &wire.Blocks{Blocks: blocks}, targets...)
	default:
		return false
	}
	return true
}

// misrouteProposals asks honest relays to forward the real block, a fork or other
// entries, and sends it to random members whether or not they are listed as relayed.
func (a *adversary) misrouteProposals(from *node, message wire.Message, _ []*node) bool {
	original, isProposal := message.(*wire.Proposal)
	if !isProposal {
		return false
	}
	s, variants := a.sim, []*wire.Proposal{original, original, {Vote: original.Vote, Block: alterEntries(original.Block)}}
	if original.Vote.Signer == from.id {
		variants = append(variants, a.extendFork(from, original))
	}
	for _, target := range s.nodes {
		proposal := *choose(s, variants...)
		proposal.Relayed = nil
		for _, member := range s.getMembership().Members() {
			if s.drawChance(0.8) {
				proposal.Relayed = append(proposal.Relayed, member.ID)
			}
		}
		if s.drawChance(0.7) {
			s.send(from, &proposal, target)
		}
	}
	return true
}

func (*adversary) withholdProposals(_ *node, message wire.Message, _ []*node) bool {
	_, isProposal := message.(*wire.Proposal)
	return isProposal
}

// withholdQCs makes the Byzantine member a relay that passes nothing on.
func (*adversary) withholdQCs(_ *node, message wire.Message, _ []*node) bool {
	_, isQC := message.(*wire.QC)
	return isQC
}

// withholdBundles makes the Byzantine member a relay that keeps its site's votes from the other sites.
func (*adversary) withholdBundles(_ *node, message wire.Message, _ []*node) bool {
	_, isBundle := message.(*wire.Bundle)
	return isBundle
}

// forgeBundles forwards a site's votes with invalid signatures.
func (a *adversary) forgeBundles(from *node, message wire.Message, targets []*node) bool {
	original, isBundle := message.(*wire.Bundle)
	if isBundle {
		forged := &wire.Bundle{QC: original.QC}
		forged.Signatures = make([]certificate.Signature, len(forged.Signers))
		a.sim.send(from, forged, targets...)
	}
	return isBundle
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

// censorRequests makes a leader commit a chain of empty blocks in place of its own.
func (a *adversary) censorRequests(from *node, message wire.Message, targets []*node) bool {
	original, isProposal := message.(*wire.Proposal)
	if isProposal {
		fork := a.extendFork(from, original)
		a.sim.send(from, fork, a.sim.nodes...)
		a.supportBlock(from, fork.Vote.Statement, targets)
	}
	return isProposal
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

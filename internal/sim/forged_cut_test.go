package sim

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// forgedCut is a cut of a Byzantine leader, with the block that honest members build from it and their prepare vote.
type forgedCut struct {
	cut   *wire.Cut
	vote  certificate.Statement
	block *knownBlock
	// layer is nil for a cut of forgeEmptyCut.
	layer *state.Layer
}

func (s *simulation) makeForgedCut(leader *node, cut wire.Cut, parent *knownBlock, entries [][]byte, isSealed bool) *forgedCut {
	frontier := parent.frontier
	frontier.AppendEntries(entries)
	block := s.checker.addBlock(&certificate.Block{Entries: entries, Header: certificate.Header{
		CouncilID: parent.CouncilID, MembershipHash: parent.NextMembershipHash, NextMembershipHash: parent.NextMembershipHash,
		Epoch: cut.Epoch, Height: cut.Height, Parent: parent.hash, Proposer: leader.id, Time: max(cut.Time, parent.Time+1),
		LogSize: frontier.Size(), Root: frontier.Root(), Sealed: isSealed,
	}})
	return &forgedCut{
		cut: s.adversary.signCut(leader, cut), block: block,
		vote: certificate.Statement{Kind: certificate.KindPrepare, Epoch: cut.Epoch, View: cut.View, Height: cut.Height, Hash: block.hash},
	}
}

func makeChildCut(view uint64, parent *knownBlock, cutTime certificate.Timestamp) wire.Cut {
	return wire.Cut{ViewID: wire.ViewID{Epoch: parent.ChildEpoch(), View: view}, Height: parent.Height + 1, Time: cutTime}
}

// forgeEmptyCut returns leader's cut without inputs for a child of parent.
func (s *simulation) forgeEmptyCut(leader *node, view uint64, parent *knownBlock, cutTime certificate.Timestamp) *forgedCut {
	return s.makeForgedCut(leader, makeChildCut(view, parent, cutTime), parent, nil, false)
}

// forgeInlineCut returns leader's cut with inputs for a child of parent. It builds the block on the committed state of reference.
func (s *simulation) forgeInlineCut(leader, reference *node, view uint64, parent *knownBlock, parentLayer *state.Layer, inputs ...*state.Input) *forgedCut {
	cut, machine := makeChildCut(view, parent, max(s.getTrueTime(), parent.Time+1)), reference.process.machine
	draft := &state.Draft{Height: cut.Height, Block: state.BlockContext{Epoch: cut.Epoch, Time: cut.Time, FirstIndex: parent.LogSize}}
	if encoded, _ := takeInputs(inputs, wire.MaxInlineSize); len(encoded) > 0 {
		candidates, _ := state.ParseCandidates(encoded)
		cut.Inline, draft.Sources = []wire.InlineGroup{{Origin: leader.id, Inputs: encoded}}, []state.Source{{candidates}}
	}
	selection := machine.Select(parentLayer, draft)
	for ; !selection.Required.IsEmpty(); selection = machine.Select(parentLayer, draft) {
		machine.Verify(&selection.Required)
	}
	built := must(machine.BuildSelection(selection))
	forged := s.makeForgedCut(leader, cut, parent, built.Entries, built.Layer.Seals())
	forged.layer = built.Layer
	return forged
}

func (s *simulation) countVotes(forged *forgedCut) int {
	return len(s.checker.honestSignatures[forged.vote])
}

// isInputForLeader matches the messages from which a leader learns of inputs.
func isInputForLeader(from, to *node, message wire.Message) bool {
	return isMessageOfType[*wire.Forward](from, to, message) || isMessageOfType[*wire.ManifestQC](from, to, message) || isOverdueInput(from, to, message)
}

func isOverdueInput(from, to *node, message wire.Message) bool {
	return isMessageOfType[*wire.OverdueOffer](from, to, message) || isMessageOfType[*wire.OverdueForward](from, to, message)
}

// isInputOfOrigin matches the messages without which an origin's inputs are not ordered.
func isInputOfOrigin(from, to *node, message wire.Message) bool {
	return isMessageOfType[*wire.Forward](from, to, message) || isMessageOfType[*wire.Manifest](from, to, message)
}

// censorAtByzantineMembers keeps every input from the Byzantine members.
func (s scenario) censorAtByzantineMembers() {
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return to.isByzantine && isInputForLeader(from, to, message)
	})
}

// takeOverLeader silences the Byzantine members' replicas, and waits until their last cut is committed.
func (s scenario) takeOverLeader(settleTime time.Duration) {
	s.adversary.rewrites = []rewrite{sendOnlyHeartbeats}
	s.runFor(settleTime)
}

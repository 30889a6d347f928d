package sim

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// useNationalWAN installs the round trips of examples/national-wan.json. Member i is at site i mod 5.
func (s scenario) useNationalWAN() {
	roundTripsMs := [maxSiteCount][maxSiteCount]time.Duration{
		{0, 8, 14, 22, 32}, {8, 0, 12, 18, 36}, {14, 12, 0, 16, 26}, {22, 18, 16, 0, 40}, {32, 36, 26, 40, 0},
	}
	for a := range maxSiteCount {
		for b := range maxSiteCount {
			s.network.siteDelays[a][b] = max(roundTripsMs[a][b]*time.Millisecond/2, 250*time.Microsecond)
		}
	}
	s.runFor(3 * time.Second)
}

// sendOnlyHeartbeats is a rewrite that withholds every message except heartbeats without a complaint.
func sendOnlyHeartbeats(a *adversary, from *node, message wire.Message, targets []*node) bool {
	if original, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat {
		forged := *original
		forged.State, forged.View, forged.TargetView = wire.StateVoting, 0, 0
		a.sim.send(from, &forged, targets...)
	}
	return true
}

// buildProposal returns leader's valid proposal of a child of parent, using the committed state of reference.
func (s scenario) buildProposal(leader, reference *node, view uint64, parent *knownBlock, parentLayer *state.Layer, inputs ...*state.Input) (*wire.Proposal, *knownBlock, *state.Layer) {
	blockTime := max(s.getTrueTime(), parent.Time+1)
	layer, entries := reference.process.machine.Build(parentLayer, state.BlockContext{Epoch: parent.ChildEpoch(), Time: blockTime, FirstIndex: parent.LogSize}, inputs)
	frontier := parent.frontier
	frontier.AppendEntries(entries)
	block := &certificate.Block{Entries: entries, Header: certificate.Header{
		CouncilID: parent.CouncilID, MembershipHash: parent.NextMembershipHash, NextMembershipHash: parent.NextMembershipHash,
		Epoch: parent.ChildEpoch(), Height: parent.Height + 1, Parent: parent.hash, Proposer: leader.id, Time: blockTime,
		LogSize: frontier.Size(), Root: frontier.Root(), Sealed: layer.Seals(),
	}}
	vote := s.adversary.sign(leader, certificate.Statement{Kind: certificate.KindPrepare, Epoch: block.Epoch, View: view, Height: block.Height, Hash: block.Hash()})
	return &wire.Proposal{Vote: vote, Block: block}, s.checker.addBlock(block), layer
}

// sendViewChange reports lock to the leader of view in sender's view change.
func (s scenario) sendViewChange(sender, leader *node, view uint64, lock *certificate.QC) {
	statement := certificate.Statement{Kind: certificate.KindViewChange, Epoch: lock.Epoch, View: view, LockView: lock.View, Height: lock.Height, Hash: lock.Hash}
	s.send(sender, &wire.ViewChange{Statement: s.adversary.sign(sender, statement), Lock: lock}, leader)
}

package consensus

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A signer's votes that disagree with a proposal are gossiped at a limited rate,
// or f Byzantine members could make every member rebroadcast every vote.
const (
	gossipInterval = 250 * time.Millisecond
	gossipBurst    = 32
)

// evidenceState holds proofs of equivocation until the log records them.
type evidenceState struct {
	proofs [certificate.MaxMemberCount]*state.Input
	gossip []certificate.SignedStatement
}

func (r *Replica) isAccused(id certificate.MemberID) bool {
	return r.evidence.proofs[id] != nil || r.getPeer(id).isConvicted
}

// ReportEvidence gets verified evidence that was found outside consensus logged.
func (r *Replica) ReportEvidence(now clock.Reading, evidence *certificate.Evidence) {
	r.setTime(now)
	r.evidence.proofs[evidence.Member()] = state.NewEvidenceInput(evidence)
}

// accuseIfConflicting keeps the proof if two verified statements of one member conflict.
func (r *Replica) accuseIfConflicting(first, second *certificate.SignedStatement) {
	member, isMember := r.epoch.membership.Find(first.Signer)
	if isMember && !r.isAccused(member.ID) && certificate.Conflicts(&first.Statement, &second.Statement) {
		r.logger.Warn("found evidence of equivocation", "accused", member.ID, "kind", first.Kind.String(), "view", first.View, "height", first.Height)
		r.evidence.proofs[member.ID] = state.NewEvidenceInput(&certificate.Evidence{Key: member.SigningKey, First: *first, Second: *second})
	}
}

// inspectRound looks again at a round's votes after its block became known.
func (r *Replica) inspectRound(round *round) {
	for _, statements := range round.statements {
		for _, held := range statements {
			if held != nil {
				r.gossipIfDisagreeing(round, held)
			}
		}
	}
}

// inspectStatement looks for the other half of an equivocation that held may
// be part of, here and through gossip.
func (r *Replica) inspectStatement(round *round, held *heldStatement) {
	if r.isAccused(held.Signer) {
		return
	}
	r.gossipIfDisagreeing(round, held)
	// A view change conflicts with an earlier commit vote that its lock hides.
	switch held.Kind {
	case certificate.KindCommit:
		for view := max(held.View+1, r.view.number-1); view <= r.view.number; view++ {
			r.compareWithRound(certificate.Rank{Epoch: held.Epoch, View: view}, firstPhase, held)
		}
	case certificate.KindViewChange:
		var highest certificate.Rank
		for key, other := range r.rounds {
			commit := other.statements[secondPhase][r.epoch.positions[held.Signer]]
			if commit != nil && key.Compare(highest) > 0 && certificate.Conflicts(&commit.Statement, &held.Statement) {
				highest = key
			}
		}
		r.compareWithRound(highest, secondPhase, held)
	default:
	}
}

func (r *Replica) compareWithRound(key certificate.Rank, phase int, held *heldStatement) {
	round := r.rounds[key]
	if round == nil {
		return
	}
	other := round.statements[phase][r.epoch.positions[held.Signer]]
	if other != nil && certificate.Conflicts(&other.Statement, &held.Statement) && r.verifyHeld(other) && r.verifyHeld(held) {
		r.accuseIfConflicting(&other.SignedStatement, &held.SignedStatement)
	}
}

// gossipIfDisagreeing shares a vote for another block than the round's. A Byzantine member
// sends each half of the council a different vote, so only gossip brings the two
// together. The proposal goes too, in case it is the leader that equivocated.
func (r *Replica) gossipIfDisagreeing(round *round, held *heldStatement) {
	var expected *certificate.Statement
	if qc := round.findQC(); qc != nil {
		expected = &qc.Statement
	} else if round.proposal != nil {
		expected = &round.proposal.Statement
	}
	if expected == nil || held.Hash == expected.Hash || held.isGossiped || held.Signer == r.self || r.isAccused(held.Signer) {
		return
	}
	held.isGossiped = true
	if !r.getPeer(held.Signer).gossip.allow(r.now, gossipInterval, gossipBurst) || !r.verifyHeld(held) {
		return
	}
	r.queueGossip(&held.SignedStatement)
	if round.proposal == nil || r.epoch.positions[round.proposal.Signer] < 0 {
		return
	}
	if proposal := round.statements[firstPhase][r.epoch.positions[round.proposal.Signer]]; proposal != nil && !proposal.isGossiped {
		proposal.isGossiped = true
		r.queueGossip(round.proposal)
	}
}

func (r *Replica) queueGossip(statement *certificate.SignedStatement) {
	if len(r.evidence.gossip) < wire.MaxStatementCount {
		r.evidence.gossip = append(r.evidence.gossip, *statement)
	}
}

func (r *Replica) flushGossip() {
	if len(r.evidence.gossip) > 0 {
		r.host.Broadcast(&wire.Gossip{Statements: r.evidence.gossip})
		r.evidence.gossip = nil
	}
}

// submitEvidence forwards each proof until it is logged or proves unusable.
func (r *Replica) submitEvidence() {
	for id, proof := range &r.evidence.proofs {
		if proof != nil && r.admit(proof) != nil {
			r.evidence.proofs[id] = nil
		}
	}
}

func (r *Replica) refreshConvictions() {
	for _, member := range r.machine.Membership().Members() {
		r.getPeer(member.ID).isConvicted = r.machine.IsConvicted(member.SigningKey)
	}
}

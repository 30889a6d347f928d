package consensus

import (
	"maps"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A round has two phases: prepare and commit at a block height, or view change
// and new view at height 0.
const (
	firstPhase = iota
	secondPhase
	phaseCount
)

// heldStatement is one member's statement for one slot. Votes are verified
// lazily, in one batch when they make a quorum.
type heldStatement struct {
	certificate.SignedStatement
	source     certificate.MemberID
	isVerified bool
}

// round holds the statements for one (epoch, view, height).
type round struct {
	key certificate.Rank
	// statements is indexed by phase and by position in the membership.
	statements [phaseCount][]*heldStatement
	qcs        [phaseCount]*certificate.QC
	// proposal is the verified prepare vote of the view's leader, or nil.
	proposal *certificate.SignedStatement
	// quorumHashes are the hashes whose votes await formQCs.
	quorumHashes [phaseCount]*certificate.Hash
}

func (r *round) findQC() *certificate.QC {
	if r.qcs[firstPhase] != nil {
		return r.qcs[firstPhase]
	}
	return r.qcs[secondPhase]
}

func phaseOf(kind certificate.StatementKind) int {
	if kind == certificate.KindPrepare || kind == certificate.KindViewChange {
		return firstPhase
	}
	return secondPhase
}

func isVote(kind certificate.StatementKind) bool {
	return kind == certificate.KindPrepare || kind == certificate.KindCommit
}

func roundKeyOf(statement *certificate.Statement) certificate.Rank {
	key := statement.Rank()
	if !isVote(statement.Kind) {
		key.Height = 0
	}
	return key
}

func (r *Replica) getRound(key certificate.Rank) *round {
	found := r.rounds[key]
	if found == nil {
		memberCount := len(r.epoch.membership.Members())
		slots := make([]*heldStatement, phaseCount*memberCount)
		found = &round{key: key, statements: [phaseCount][]*heldStatement{slots[:memberCount], slots[memberCount:]}}
		r.rounds[key] = found
	}
	return found
}

func (r *Replica) findRoundInView(height uint64) *round {
	return r.rounds[certificate.Rank{Epoch: r.epoch.number, View: r.view.number, Height: height}]
}

// isRetained reports whether statements for a view of this epoch are kept. The
// view of the last commit is, because this member may have left it alone.
func (r *Replica) isRetained(view uint64) bool {
	return view == r.view.number || view+1 == r.view.number || r.epoch.commitQC != nil && view == r.epoch.commitQC.View
}

// admitRound returns the round of a peer's statement, or nil if the statement
// is malformed or outside the windows.
func (r *Replica) admitRound(statement *certificate.SignedStatement) *round {
	if statement.Kind > certificate.KindNewView || r.epoch.positions[statement.Signer] < 0 ||
		isVote(statement.Kind) && statement.Height == 0 {
		return nil
	}
	key := roundKeyOf(&statement.Statement)
	if found := r.rounds[key]; found != nil {
		return found
	}
	committed := r.tree.root.block.Height
	isInWindow := key.Height == 0 || key.Height <= committed+receiveWindow && key.Height+historyWindow > committed
	if key.Epoch != r.epoch.number || !r.isRetained(key.View) || !isInWindow {
		return nil
	}
	return r.getRound(key)
}

// pruneRounds forgets rounds that can yield no QC.
func (r *Replica) pruneRounds() {
	committed := r.tree.root.block.Height
	maps.DeleteFunc(r.rounds, func(key certificate.Rank, _ *round) bool {
		if key.Height == 0 || key.Height > committed {
			return key.Epoch != r.epoch.number || !r.isRetained(key.View)
		}
		return key.Height+historyWindow <= committed || key.Epoch == r.epoch.number && key.View+voteWindow < r.view.number
	})
}

func (r *Replica) receiveStatements(sender *peer, statements []certificate.SignedStatement) {
	for i := range statements {
		statement := &statements[i]
		if r.now < sender.ignoredUntil {
			return
		}
		sender.recordOwnStatement(statement)
		if r.isEarly(&statement.Statement) {
			sender.deferMessage(&wire.Votes{Votes: []certificate.SignedStatement{*statement}})
		} else if round := r.admitRound(statement); round != nil {
			r.addStatement(round, sender, statement, sender.id == r.self)
		}
	}
}

// addStatement puts a statement in its slot. An invalid signature never displaces
// or blocks a good one, and the first of two good ones stays.
func (r *Replica) addStatement(round *round, sender *peer, statement *certificate.SignedStatement, isVerified bool) {
	position := r.epoch.positions[statement.Signer]
	if position < 0 {
		return
	}
	if isVerified && !isVote(statement.Kind) { // verified votes are observed with their proposal or QC
		r.evidence.ObserveVerified(r.now, statement)
	}
	slot := &round.statements[phaseOf(statement.Kind)][position]
	held := *slot
	if held != nil && (held.SignedStatement == *statement || held.isVerified && held.Statement == statement.Statement) {
		held.isVerified = held.isVerified || isVerified
		r.checkProposal(round, held)
		return
	}
	arrived := &heldStatement{SignedStatement: *statement, source: sender.id, isVerified: isVerified}
	if held != nil && (r.verifyHeld(held) || !r.verifyHeld(arrived)) {
		return
	}
	if statement.Signer != sender.id && !r.verifyHeld(arrived) {
		return // or a Byzantine member could fill the slots of other members with invalid signatures
	}
	*slot = arrived
	r.checkProposal(round, arrived)
	r.checkQuorum(round, arrived)
}

// checkProposal records held as the round's proposal if it is one.
func (r *Replica) checkProposal(round *round, held *heldStatement) {
	if round.proposal == nil && held.isVerified && held.Kind == certificate.KindPrepare &&
		held.Epoch == r.epoch.number && held.Signer == r.epoch.leaderOf(held.View) {
		round.proposal = &held.SignedStatement
		if held.View == r.view.number {
			r.view.highestProposal = max(r.view.highestProposal, held.Height)
		}
		r.evidence.ObserveProposal(r.now, round.proposal)
	}
}

// verifyHeld verifies a statement once, and penalizes the sender of an invalid one.
func (r *Replica) verifyHeld(held *heldStatement) bool {
	if !held.isVerified {
		held.isVerified = r.verifyStatements(r.getPeer(held.source), held.SignedStatement)
	}
	return held.isVerified
}

// verifyStatements checks members' signatures, and penalizes sender if one is bad.
func (r *Replica) verifyStatements(sender *peer, statements ...certificate.SignedStatement) bool {
	checks := make([]certificate.SignatureCheck, len(statements))
	for i := range statements {
		member, found := r.epoch.membership.Find(statements[i].Signer)
		if !found {
			r.penalize(sender, "statement of a non-member")
			return false
		}
		checks[i] = statements[i].SignatureCheck(r.councilID, member.SigningKey)
	}
	for _, isValid := range r.verify(checks) {
		if !isValid {
			r.penalize(sender, "invalid signature")
			return false
		}
	}
	return true
}

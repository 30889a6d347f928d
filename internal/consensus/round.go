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
	// built is the block that this member made from the cut, or nil.
	built *builtBlock
	// quorumHashes are the hashes whose votes await formQC.
	quorumHashes [phaseCount]*certificate.Hash
}

type builtBlock struct {
	hash     certificate.Hash
	isTimely bool
}

func (r *round) findQC() *certificate.QC {
	if r.qcs[firstPhase] != nil {
		return r.qcs[firstPhase]
	}
	return r.qcs[secondPhase]
}

func getPhase(kind certificate.StatementKind) int {
	if kind == certificate.KindPrepare || kind == certificate.KindViewChange {
		return firstPhase
	}
	return secondPhase
}

func isVote(kind certificate.StatementKind) bool {
	return kind == certificate.KindPrepare || kind == certificate.KindCommit
}

func getRoundKey(statement *certificate.Statement) certificate.Rank {
	key := statement.Rank()
	if !isVote(statement.Kind) {
		key.Height = 0
	}
	return key
}

func (c *Core) getRound(key certificate.Rank) *round {
	found := c.rounds[key]
	if found == nil {
		memberCount := len(c.epoch.membership.Members())
		slots := make([]*heldStatement, phaseCount*memberCount)
		found = &round{key: key, statements: [phaseCount][]*heldStatement{slots[:memberCount], slots[memberCount:]}}
		c.rounds[key] = found
	}
	return found
}

func (c *Core) findRoundInView(height uint64) *round {
	return c.rounds[certificate.Rank{Epoch: c.epoch.number, View: c.view.number, Height: height}]
}

// isRetained reports whether statements for a view of this epoch are kept. The
// view of the last commit is, because this member may have left it alone.
func (c *Core) isRetained(view uint64) bool {
	return view == c.view.number || view+1 == c.view.number || c.epoch.commitQC != nil && view == c.epoch.commitQC.View
}

// admitRound returns the round of a peer's statement, or nil if the statement
// is malformed or outside the windows.
func (c *Core) admitRound(statement *certificate.SignedStatement) *round {
	if statement.Kind > certificate.KindNewView || c.epoch.positions[statement.Signer] < 0 ||
		isVote(statement.Kind) && statement.Height == 0 {
		return nil
	}
	key := getRoundKey(&statement.Statement)
	if found := c.rounds[key]; found != nil {
		return found
	}
	committed := c.tree.root.block.Height
	isInWindow := key.Height == 0 || key.Height <= committed+receiveWindow && key.Height+HistoryWindow > committed
	if key.Epoch != c.epoch.number || !c.isRetained(key.View) || !isInWindow {
		return nil
	}
	return c.getRound(key)
}

// pruneRounds forgets rounds that can yield no QC.
func (c *Core) pruneRounds() {
	committed := c.tree.root.block.Height
	maps.DeleteFunc(c.rounds, func(key certificate.Rank, _ *round) bool {
		if key.Height == 0 || key.Height > committed {
			return key.Epoch != c.epoch.number || !c.isRetained(key.View)
		}
		return key.Height+HistoryWindow <= committed || key.Epoch == c.epoch.number && key.View+VoteWindow < c.view.number
	})
}

func (c *Core) receiveStatements(sender *peer, statements []certificate.SignedStatement) {
	for i := range statements {
		statement := &statements[i]
		if c.isIgnoring(sender) {
			return
		}
		sender.recordOwnStatement(statement)
		if c.isEarly(&statement.Statement) {
			sender.deferMessage(&wire.Votes{Votes: []certificate.SignedStatement{*statement}})
		} else if round := c.admitRound(statement); round != nil {
			c.addStatement(round, sender, statement, sender.id == c.self)
		}
	}
}

// addStatement puts a statement in its slot. An invalid signature never displaces
// or blocks a good one, and the first of two good ones stays.
func (c *Core) addStatement(round *round, sender *peer, statement *certificate.SignedStatement, isVerified bool) {
	position := c.epoch.positions[statement.Signer]
	if position < 0 {
		return
	}
	if isVerified && !isVote(statement.Kind) { // verified votes are observed with their QC
		c.evidence.ObserveVerified(c.getNow(), statement)
	}
	slot := &round.statements[getPhase(statement.Kind)][position]
	held := *slot
	if held != nil && (held.SignedStatement == *statement || held.isVerified && held.Statement == statement.Statement) {
		held.isVerified = held.isVerified || isVerified
		return
	}
	arrived := &heldStatement{SignedStatement: *statement, source: sender.id, isVerified: isVerified}
	if held != nil && (c.verifyHeld(held) || !c.verifyHeld(arrived)) {
		return
	}
	if statement.Signer != sender.id && !c.verifyHeld(arrived) {
		return // or a Byzantine member could fill the slots of other members with invalid signatures
	}
	*slot = arrived
	c.checkQuorum(round, arrived)
}

// verifyHeld verifies a statement once, and penalizes the sender of an invalid one.
func (c *Core) verifyHeld(held *heldStatement) bool {
	if !held.isVerified {
		held.isVerified = c.verifyStatements(c.getPeer(held.source), held.SignedStatement)
	}
	return held.isVerified
}

// verifyStatements checks members' signatures, and penalizes sender if one is bad.
func (c *Core) verifyStatements(sender *peer, statements ...certificate.SignedStatement) bool {
	checks := make([]certificate.SignatureCheck, len(statements))
	for i := range statements {
		member, found := c.epoch.membership.Find(statements[i].Signer)
		if !found {
			c.penalize(sender, "statement of a non-member")
			return false
		}
		checks[i] = statements[i].SignatureCheck(c.councilID, member.SigningKey)
	}
	for _, isValid := range c.verify(checks) {
		if !isValid {
			c.penalize(sender, "invalid signature")
			return false
		}
	}
	return true
}

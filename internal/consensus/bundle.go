package consensus

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// bundleWindow is how far below its committed height a relay still forwards votes.
const bundleWindow = VoteWindow / 2

// ClaimVote reports whether the Core holds vote, which it has just received, for the current
// view and has not been asked about it before. So a relay forwards at most one vote for each slot.
func (c *Core) ClaimVote(vote *certificate.SignedStatement) bool {
	committed, round := c.tree.root.block.Height, c.findRoundInView(vote.Height)
	position := c.epoch.positions[vote.Signer]
	if c.isSuspended || round == nil || position < 0 || !isVote(vote.Kind) || vote.Height+bundleWindow <= committed || vote.Height > committed+VoteWindow {
		return false
	}
	held := round.statements[getPhase(vote.Kind)][position]
	if held == nil || held.isClaimed || held.SignedStatement != *vote {
		return false
	}
	held.isClaimed = true
	return true
}

// MakeBundle verifies the claimed votes of signers for statement, and returns the valid ones, or nil.
func (c *Core) MakeBundle(statement *certificate.Statement, signers []certificate.MemberID) *wire.Bundle {
	round := c.rounds[statement.Rank()]
	if round == nil || statement.Epoch != c.epoch.number {
		return nil
	}
	slots := round.statements[getPhase(statement.Kind)]
	var votes, unverified []*heldStatement
	for _, id := range slices.Sorted(slices.Values(signers)) {
		if held := slots[c.epoch.positions[id]]; held != nil && held.Statement == *statement {
			if votes = append(votes, held); !held.isVerified {
				unverified = append(unverified, held)
			}
		}
	}
	c.verifyVotes(slots, unverified)
	if votes = slices.DeleteFunc(votes, func(vote *heldStatement) bool { return !vote.isVerified }); len(votes) == 0 {
		return nil
	}
	return &wire.Bundle{QC: joinVotes(votes)}
}

// receiveBundle verifies as many of a relay's votes as the member needs. No unverified
// vote of another signer enters a slot, so a forged one displaces nothing.
func (c *Core) receiveBundle(sender *peer, bundle *wire.Bundle) {
	if c.isEarly(&bundle.Statement) {
		sender.deferMessage(bundle)
		return
	}
	if !isVote(bundle.Kind) || bundle.Epoch != c.epoch.number {
		return
	}
	first := bundle.Vote(0)
	round := c.admitRound(&first)
	if round == nil {
		return
	}
	slots := round.statements[getPhase(bundle.Kind)]
	neededCount := c.countNeededVotes(round, &bundle.Statement)
	var votes []certificate.SignedStatement
	for i, id := range bundle.Signers {
		if position := c.epoch.positions[id]; len(votes) < neededCount && position >= 0 && (slots[position] == nil || !slots[position].isVerified) {
			votes = append(votes, bundle.Vote(i))
		}
	}
	if len(votes) == 0 || !c.verifyStatements(sender, votes...) {
		return
	}
	now := c.getNow()
	for i := range votes {
		c.getPeer(votes[i].Signer).recordOwnStatement(&votes[i])
		c.evidence.ObserveBundledVote(now, &votes[i])
		c.addStatement(round, sender, &votes[i], true)
	}
}

// countNeededVotes returns how many more verified votes for statement the member has a use for.
func (c *Core) countNeededVotes(round *round, statement *certificate.Statement) int {
	phase := getPhase(statement.Kind)
	if !c.isQCNeeded(phase, round.key) {
		return 0
	}
	count := c.epoch.membership.QuorumSize()
	for _, held := range round.statements[phase] {
		if held != nil && held.isVerified && held.Hash == statement.Hash {
			count--
		}
	}
	return count
}

// isForBuiltBlock reports whether a vote is for the block that this member has built for its round.
func (c *Core) isForBuiltBlock(vote *certificate.Statement) bool {
	round := c.rounds[vote.Rank()]
	return isVote(vote.Kind) && round != nil && round.built != nil && round.built.hash == vote.Hash
}

package signer

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// BlockID names a block.
type BlockID struct {
	Height uint64
	Hash   certificate.Hash
}

// State is everything that the voting rules depend on. The values that it
// points to are immutable.
type State struct {
	// Observer forbids every consensus signature until Rejoin.
	Observer bool
	// RollbackKeys made the signatures that an observer's WAL lacks. It is empty if the WAL itself was lost.
	RollbackKeys []certificate.PublicKey
	Epoch        uint64
	View         uint64
	// SignatureCount counts the consensus signatures made in Epoch.
	SignatureCount uint64
	// Seal is the block that sealed the previous epoch.
	Seal BlockID
	// FirstNonces has the nonce of the first process of each peer that a founder has answered. It is nil after epoch 1,
	// and in any WAL that Initialize of this release did not create. Copies of a State share it, so a change replaces it.
	FirstNonces map[certificate.MemberID]certificate.Hash

	// Prepare and Commit are the last votes in Epoch, or nil.
	Prepare, Commit *certificate.SignedStatement
	// Lock is the prepare QC behind Commit.
	Lock *certificate.QC
	// ViewChange is the one signed on entering View, and NewView the one accepted
	// in View. Both are nil in view 0.
	ViewChange *wire.ViewChange
	NewView    *wire.NewView
}

// Base returns the block from which View starts, if it is known.
func (s *State) Base() (BlockID, bool) {
	if s.NewView != nil {
		return BlockID{s.NewView.Statement.Height, s.NewView.Statement.Hash}, true
	}
	return s.Seal, s.View == 0
}

// LastPrepared returns the block of the last prepare vote in View, if any.
func (s *State) LastPrepared() (BlockID, bool) {
	if s.Prepare == nil || s.Prepare.View != s.View {
		return BlockID{}, false
	}
	return BlockID{s.Prepare.Height, s.Prepare.Hash}, true
}

// Head returns the block whose child is the next in sequence to vote for: the
// last one voted for in View, or else a base that needs no vote.
func (s *State) Head() (BlockID, bool) {
	if last, voted := s.LastPrepared(); voted {
		return last, true
	}
	base, known := s.Base()
	return base, known && base == s.Seal
}

// Covers reports whether s accounts for a statement that this member signed. If
// it does not, the disk has lost a signature.
func (s *State) Covers(statement *certificate.Statement) bool {
	if statement.Kind > certificate.KindWatermark { // these are never stored, in any epoch
		return true
	}
	if statement.Kind == certificate.KindPrepare && statement.Epoch == 0 { // a cut, which is never stored either
		return true
	}
	if statement.Epoch != s.Epoch {
		return statement.Epoch < s.Epoch
	}
	isAtOrBelow := func(vote *certificate.SignedStatement) bool {
		return vote != nil && (statement.Rank().Compare(vote.Rank()) < 0 || *statement == vote.Statement)
	}
	switch statement.Kind {
	case certificate.KindPrepare:
		return isAtOrBelow(s.Prepare)
	case certificate.KindCommit:
		return isAtOrBelow(s.Commit)
	case certificate.KindViewChange:
		return statement.View <= s.View
	case certificate.KindNewView:
		return statement.View < s.View || statement.View == s.View && s.NewView != nil
	case certificate.KindWatermark:
		return statement.Height <= s.SignatureCount
	default:
		return true
	}
}

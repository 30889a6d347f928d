// Package signer holds a member's signing keys. It checks the voting rules,
// records each consensus signature in the WAL, and releases the signature only
// after that record is durable.
//
// Invariants, within one epoch:
//
//  1. The view never decreases, and nothing is signed for an older view.
//  2. Prepare votes of one view have strictly increasing heights. Each is for
//     the view's base (as the first vote), for a child of the previous vote, or
//     for a child of a block with a QC of this view at or above that vote.
//  3. Commit votes have strictly increasing rank, so the lock is the highest QC.
//  4. A view change reports the lock, and at most one is signed per view.
//  5. At most one new view is accepted per view.
//  6. An observer signs no consensus message.
//  7. The cuts of one process have strictly increasing rank.
//
// The caller verifies the QCs and new views that it passes in. A Signer belongs
// to one goroutine, except for GetVotedHeight, Batch.Write and the methods of Keyring.
package signer

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// ErrRuleViolation means that a signature would break a voting rule.
var ErrRuleViolation = errors.New("signature refused by the voting rules")

// Signer is the only source of a member's consensus signatures.
type Signer struct {
	keyring *Keyring
	key     certificate.PublicKey
	log     batchLog

	current  State // including what is not yet durable
	released State
	// votedHeight belongs to released.
	votedHeight atomic.Uint64
	next        Batch
	inFlight    *Batch
	// lastCut is the rank of the last cut that this process has signed.
	lastCut certificate.Rank
	// Hints are stored so that a restart loses little, but no rule depends on them.
	commitQC       *certificate.QC
	peerWatermarks []certificate.SignedStatement
	watermark      *certificate.SignedStatement
}

// Current returns the state including signatures that are not yet released.
// The caller must not modify it, and must not send anything in it.
func (s *Signer) Current() *State { return &s.current }

// Released returns the durable state, whose messages may be sent again.
func (s *Signer) Released() *State { return &s.released }

// GetVotedHeight returns the height of the higher of the last released prepare and commit votes, or 0.
// It is safe for concurrent use, and covers a vote before any peer can have it.
func (s *Signer) GetVotedHeight() uint64 { return s.votedHeight.Load() }

func (s *Signer) setReleased(state State) {
	s.released = state
	var height uint64
	for _, vote := range [...]*certificate.SignedStatement{state.Prepare, state.Commit} {
		if vote != nil {
			height = max(height, vote.Height)
		}
	}
	s.votedHeight.Store(height)
}

// SelectKey chooses the key to sign with, and reports whether the keyring has it.
func (s *Signer) SelectKey(key certificate.PublicKey) bool {
	s.key = key
	return s.keyring.Has(key)
}

// BecomeObserver records that the WAL lacks a signature of key, and stops all consensus signatures until Rejoin
// or DismissRollback. Those that await an fsync are never released, since they may conflict with forgotten ones.
func (s *Signer) BecomeObserver(key certificate.PublicKey) {
	if s.current.Observer && (len(s.current.RollbackKeys) == 0 || slices.Contains(s.current.RollbackKeys, key)) {
		return
	}
	s.current.Observer, s.current.RollbackKeys = true, append(slices.Clip(s.current.RollbackKeys), key)
	s.next.addRecord(encodeRollbackKeysRecord(s.current.RollbackKeys))
	s.next.isDirty, s.next.messages, s.next.votes = true, nil, nil
	if s.inFlight != nil {
		s.inFlight.messages, s.inFlight.votes = nil, nil
	}
}

// DismissRollback ends observer status if it rests only on signatures of retired keys, which anyone
// may have made, and reports whether it did. The seals that retired the keys must be durable.
func (s *Signer) DismissRollback(isRetired func(certificate.PublicKey) bool) bool {
	keys := s.current.RollbackKeys
	if len(keys) == 0 || slices.ContainsFunc(keys, func(key certificate.PublicKey) bool { return !isRetired(key) }) {
		return false
	}
	s.current.Observer, s.current.RollbackKeys, s.next.isDirty = false, nil, true
	return true
}

// EnterEpoch moves to view 0 of a later epoch. The sealing QC must be durable.
func (s *Signer) EnterEpoch(epoch uint64, seal BlockID) error {
	if s.current.Observer {
		return ErrRuleViolation
	}
	return s.Rejoin(epoch, seal)
}

// Rejoin ends observer status. epoch must follow one that was sealed with this
// process's rejoin nonce, so that the member cannot have signed in it.
func (s *Signer) Rejoin(epoch uint64, seal BlockID) error {
	if epoch <= s.current.Epoch {
		return ErrRuleViolation
	}
	next := State{Epoch: epoch, Seal: seal}
	if epoch == 1 {
		next.FirstNonces = s.current.FirstNonces
	}
	s.current = next
	s.next.isDirty = true
	return nil
}

// SignViewChange enters a later view, which ends voting in the current one.
func (s *Signer) SignViewChange(view uint64) error {
	if view <= s.current.View {
		return ErrRuleViolation
	}
	statement := certificate.Statement{Kind: certificate.KindViewChange, View: view}
	lock := s.current.Lock
	if lock != nil {
		statement.LockView, statement.Height, statement.Hash = lock.View, lock.Height, lock.Hash
	}
	signed, err := s.signConsensus(statement)
	if err != nil {
		return err
	}
	message := &wire.ViewChange{Statement: *signed, Lock: lock}
	s.current.View, s.current.ViewChange, s.current.NewView = view, message, nil
	s.next.addRecord(encodeViewChangeRecord(message))
	s.next.messages = append(s.next.messages, message)
	return nil
}

// SignNewView starts the current view as its leader, from a quorum of view
// changes and the highest lock among them.
func (s *Signer) SignNewView(viewChanges []certificate.SignedStatement, highestLock *certificate.QC) error {
	if _, hasBase := s.current.Base(); hasBase {
		return ErrRuleViolation
	}
	base := s.current.Seal
	if highestLock != nil {
		base = BlockID{highestLock.Height, highestLock.Hash}
	}
	signed, err := s.signConsensus(certificate.Statement{
		Kind: certificate.KindNewView, View: s.current.View, Height: base.Height, Hash: base.Hash,
	})
	if err != nil {
		return err
	}
	message := &wire.NewView{Statement: *signed, ViewChanges: viewChanges, HighestLock: highestLock}
	s.next.messages = append(s.next.messages, message)
	return s.AcceptNewView(message)
}

// AcceptNewView fixes the base of the current view.
func (s *Signer) AcceptNewView(message *wire.NewView) error {
	_, hasBase := s.current.Base()
	if hasBase || message.Statement.Epoch != s.current.Epoch || message.Statement.View != s.current.View {
		return ErrRuleViolation
	}
	s.current.NewView = message
	s.next.addRecord(encodeNewViewRecord(message))
	return nil
}

// CanPrepare reports whether the rules allow a prepare vote for header.
// parentQC is a QC of the current view for its parent, or nil.
func (s *Signer) CanPrepare(header *certificate.Header, parentQC *certificate.QC) bool {
	current := &s.current
	last, voted := current.LastPrepared()
	if header.Epoch != current.Epoch || header.Height <= last.Height {
		return false
	}
	parent := BlockID{header.Height - 1, header.Parent}
	if head, known := current.Head(); known && parent == head {
		return true
	}
	if base, known := current.Base(); known && !voted && base == (BlockID{header.Height, header.Hash()}) {
		return true
	}
	return parentQC != nil && parentQC.Epoch == current.Epoch && parentQC.View == current.View &&
		parent == BlockID{parentQC.Height, parentQC.Hash}
}

// SignPrepare votes for a block that StoreBlock has recorded.
func (s *Signer) SignPrepare(block *certificate.Block, parentQC *certificate.QC) error {
	if !s.CanPrepare(&block.Header, parentQC) {
		return ErrRuleViolation
	}
	vote, err := s.signConsensus(certificate.Statement{
		Kind: certificate.KindPrepare, View: s.current.View, Height: block.Height, Hash: block.Hash(),
	})
	if err != nil {
		return err
	}
	s.current.Prepare = vote
	s.next.addRecord(encodePrepareRecord(vote))
	s.next.votes = append(s.next.votes, *vote)
	return nil
}

// CanCommit reports whether the rules allow a commit vote on prepareQC.
func (s *Signer) CanCommit(prepareQC *certificate.QC) bool {
	current := &s.current
	return prepareQC.Kind == certificate.KindPrepare && prepareQC.Epoch == current.Epoch && prepareQC.View == current.View &&
		(current.Lock == nil || prepareQC.Rank().Compare(current.Lock.Rank()) > 0)
}

// SignCommit locks on prepareQC and votes to commit its block. StoreBlock must
// have recorded that block and its uncommitted ancestors.
func (s *Signer) SignCommit(prepareQC *certificate.QC) error {
	if !s.CanCommit(prepareQC) {
		return ErrRuleViolation
	}
	statement := prepareQC.Statement
	statement.Kind = certificate.KindCommit
	vote, err := s.signConsensus(statement)
	if err != nil {
		return err
	}
	s.current.Commit, s.current.Lock = vote, prepareQC
	s.next.addRecord(encodeCommitRecord(vote, prepareQC))
	s.next.votes = append(s.next.votes, *vote)
	return nil
}

func (s *Signer) signConsensus(statement certificate.Statement) (*certificate.SignedStatement, error) {
	if s.current.Observer {
		return nil, ErrRuleViolation
	}
	statement.Epoch = s.current.Epoch
	signed, err := s.keyring.sign(s.key, statement)
	if err == nil {
		s.current.SignatureCount++
	}
	return signed, err
}

// SignWatermark returns the count of released signatures, signed together with
// the nonce of this process. It returns nil if there is nothing to report.
func (s *Signer) SignWatermark(nonce certificate.Hash) *certificate.SignedStatement {
	statement := certificate.Statement{
		Kind: certificate.KindWatermark, Epoch: s.released.Epoch, Height: s.released.SignatureCount, Hash: nonce,
	}
	if statement.Height > 0 && (s.watermark == nil || s.watermark.Statement != statement) {
		s.watermark, _ = s.keyring.sign(s.key, statement) // without the key there is no watermark
	}
	return s.watermark
}

// SignRejoin asks to seal epoch. It is not a consensus message and is not stored.
func (s *Signer) SignRejoin(epoch uint64, nonce certificate.Hash) (*certificate.SignedStatement, error) {
	return s.keyring.sign(s.key, certificate.Statement{Kind: certificate.KindRejoin, Epoch: epoch, Hash: nonce})
}

// SignCut reports false if the keyring lacks the selected key, or if the signature could conflict with another. No WAL has a cut,
// so the caller must know that no earlier process has led its view, for which GetPosition must show that this process has run.
func (s *Signer) SignCut(cut *wire.Cut) (certificate.Signature, bool) {
	rank := certificate.Rank{Epoch: cut.Epoch, View: cut.View, Height: cut.Height}
	if s.current.Observer || s.released.GetPosition().IsFirstProcess || rank.Compare(s.lastCut) <= 0 || !cut.HasDistinctStatement() {
		return certificate.Signature{}, false
	}
	signed, err := s.keyring.sign(s.key, cut.GetStatement(cut.Hash()))
	if err != nil {
		return certificate.Signature{}, false
	}
	s.lastCut = rank
	return signed.Signature, true
}

// SignOrdering signs the hash of a manifest, and reports false if the keyring lacks the selected key.
func (s *Signer) SignOrdering(hash certificate.Hash) (certificate.Signature, bool) {
	return s.keyring.SignOrdering(s.key, hash)
}

// FindOwnKey returns the key of this member that signed statement, if one did. The key may be retired.
func (s *Signer) FindOwnKey(statement *certificate.SignedStatement, verify certificate.VerifyFunc) (certificate.PublicKey, bool) {
	return s.keyring.findSigningKey(statement, verify)
}

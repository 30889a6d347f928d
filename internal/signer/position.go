package signer

import (
	"maps"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// ReportPosition returns the position for a reply to the process of peer that has the given nonce. It is nil for an observer.
//
// In epoch 1 a founder answers a peer only once it has durably recorded one process of that peer as the first. Until then
// isReady is false, and the caller must repeat the call after the next Release.
func (s *Signer) ReportPosition(peer certificate.MemberID, nonce certificate.Hash) (position *wire.SignerPosition, isReady bool) {
	current := &s.current
	if current.Observer {
		return nil, true
	}
	firstNonce, isRecorded := s.released.FirstNonces[peer]
	if s.released.FirstNonces != nil && !isRecorded {
		s.recordFirstNonce(peer, nonce)
		return nil, false
	}
	position = new(current.GetPosition())
	position.IsFirstProcess = isRecorded && firstNonce == nonce
	return position, true
}

// GetPosition returns the position that s shows to its own member. IsFirstProcess means that no process has written to a founder's WAL.
func (s *State) GetPosition() wire.SignerPosition {
	position := wire.SignerPosition{Epoch: s.Epoch, View: s.View, LockHeight: s.Seal.Height, IsFirstProcess: s.Epoch == 0 && len(s.FirstNonces) == 0}
	if s.Lock != nil {
		position.LockHeight = s.Lock.Height
	}
	return position
}

func (s *Signer) recordFirstNonce(peer certificate.MemberID, nonce certificate.Hash) {
	_, isRecorded := s.current.FirstNonces[peer]
	if isRecorded || s.current.FirstNonces == nil {
		return // a batch that is not yet released has recorded it, or has ended epoch 1
	}
	s.current.FirstNonces = maps.Clone(s.current.FirstNonces)
	s.current.FirstNonces[peer] = nonce
	s.next.addRecord(encodeFirstNoncesRecord(s.current.FirstNonces))
}

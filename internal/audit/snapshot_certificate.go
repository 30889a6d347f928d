package audit

import (
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// findCertifiedSnapshot returns the newest snapshot from logSize on that has a valid certificate beside it, and for which isGood is true.
// A copy of the archive has one while the digest entry is in no sealed segment. For a nil source, or without one, it returns nil.
func (s *Source) findCertifiedSnapshot(logSize uint64, isGood func(*verifiedSnapshot) bool) *verifiedSnapshot {
	if s == nil {
		return nil
	}
	version := s.current.Load()
	_, later := version.getSnapshots().Split(logSize)
	for _, kept := range slices.Backward(later) {
		if snapshot, err := version.readCertifiedSnapshot(s.path, kept); err == nil && isGood(snapshot) {
			return snapshot
		}
	}
	return nil
}

// readCertifiedSnapshot accepts no certificate of retired keys, which could declare any entry expired.
func (v *sourceVersion) readCertifiedSnapshot(directory string, kept logstore.KeptSnapshot) (*verifiedSnapshot, error) {
	encoded, err := codec.ReadFile(filepath.Join(directory, logstore.SnapshotsDirectory, kept.CertificateName()), segment.MaxFrameSize)
	if err != nil {
		return nil, err
	}
	proof, err := certificate.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	if err := proof.VerifyInclusion(); err != nil {
		return nil, err
	}
	if err := v.council.AuthenticateHeader(&proof.CertifiedHeader); err != nil {
		return nil, err
	}
	data, err := v.readSnapshot(directory, kept)
	if err != nil {
		return nil, err
	}
	snapshot, err := newVerifiedSnapshot(proof.Entry, proof.Index, data)
	if err == nil {
		snapshot.proof = encoded
	}
	return snapshot, err
}

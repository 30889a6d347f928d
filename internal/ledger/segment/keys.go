package segment

import (
	"encoding/binary"

	"github.com/bulwark-council/bulwark/certificate"
)

// A citation is an accepted review, cancellation, redemption or revocation. An
// index holds a second key record for it, under the request that it cites.
// Denied ones are left out, so nobody can lengthen another request's history.

// keyRecord maps a fingerprint to an entry's offset in its frame or segment.
type keyRecord struct{ fingerprint, offset uint32 }

// citationMarker is in every sealed index that has the records of its
// citations. A segment that the first release sealed has neither.
var citationMarker = keyRecord{fingerprint: noFingerprint}

// ComputeCitationFingerprint uses other bits than ComputeFingerprint, so that
// Lookup does not load the frames of a request's citations.
func ComputeCitationFingerprint(key certificate.RequestKey) uint32 {
	return max(binary.BigEndian.Uint32(key[4:]), noFingerprint+1)
}

// GetCitedKey returns the key of the request that an accepted entry cites.
func GetCitedKey(summary *certificate.EntrySummary) (key certificate.RequestKey, isCitation bool) {
	if summary.Outcome != certificate.OutcomeAccepted {
		return key, false
	}
	return summary.TargetKey()
}

// FindCitationOffsets returns the offsets of the citations with fingerprint.
func FindCitationOffsets(citations []keyRecord, fingerprint uint32) (offsets []uint64) {
	for _, citation := range citations {
		if citation.fingerprint == fingerprint {
			offsets = append(offsets, uint64(citation.offset))
		}
	}
	return offsets
}

// FindCitations implements Index.
func (m *MemoryIndex) FindCitations(fingerprint uint32) (offsets []uint64, isIndexed bool, err error) {
	return FindCitationOffsets(m.citations, fingerprint), true, nil
}

// FindCitations implements Index.
func (s *SealedIndex) FindCitations(fingerprint uint32) (offsets []uint64, isIndexed bool, err error) {
	if markers, err := s.FindFingerprint(citationMarker.fingerprint); err != nil || len(markers) == 0 {
		return nil, false, err
	}
	offsets, err = s.FindFingerprint(fingerprint)
	return offsets, true, err
}

// noFingerprint marks an entry that has no request key.
const noFingerprint = 0

// ComputeFingerprint returns 32 bits of key, never noFingerprint.
func ComputeFingerprint(key certificate.RequestKey) uint32 {
	return max(binary.BigEndian.Uint32(key[:]), noFingerprint+1)
}

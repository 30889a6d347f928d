package logstore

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

// computeCitationFingerprint uses other bits than computeFingerprint, so that
// Lookup does not load the frames of a request's citations.
func computeCitationFingerprint(key certificate.RequestKey) uint32 {
	return max(binary.BigEndian.Uint32(key[4:]), noFingerprint+1)
}

func getCitedKey(summary *certificate.EntrySummary) (key certificate.RequestKey, isCitation bool) {
	if summary.Outcome != certificate.OutcomeAccepted {
		return key, false
	}
	return summary.TargetKey()
}

func findCitationOffsets(citations []keyRecord, fingerprint uint32) (offsets []uint64) {
	for _, citation := range citations {
		if citation.fingerprint == fingerprint {
			offsets = append(offsets, uint64(citation.offset))
		}
	}
	return offsets
}

func (m *memoryIndex) findCitations(fingerprint uint32) (offsets []uint64, isIndexed bool, err error) {
	return findCitationOffsets(m.citations, fingerprint), true, nil
}

func (s *sealedIndex) findCitations(fingerprint uint32) (offsets []uint64, isIndexed bool, err error) {
	if markers, err := s.findFingerprint(citationMarker.fingerprint); err != nil || len(markers) == 0 {
		return nil, false, err
	}
	offsets, err = s.findFingerprint(fingerprint)
	return offsets, true, err
}

// FindCitations returns the increasing indexes, from startIndex on, of the
// accepted reviews, cancellation, redemptions and revocation of the request
// with key. It searches one segment's index or one frame, and returns where the
// search ended. The error is ErrOutOfRange if the log has no entry at startIndex.
func (r Reader) FindCitations(key certificate.RequestKey, startIndex uint64) (indexes []uint64, end Position, err error) {
	reader := r.newCursor()
	defer reader.close()
	candidates, end, err := reader.findCitationCandidates(newIndexTarget(startIndex), computeCitationFingerprint(key))
	if err != nil {
		return nil, end, err
	}
	for _, index := range candidates {
		if index < startIndex || len(indexes) > 0 && index == indexes[len(indexes)-1] {
			continue
		}
		frame, err := reader.loadFrame(newIndexTarget(index))
		if err != nil {
			return nil, end, err
		}
		if summary, err := certificate.PeekEntry(frame.Entries[index-frame.FirstIndex()]); err == nil {
			if cited, isCitation := getCitedKey(&summary); isCitation && cited == key {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes, end, nil
}

func (c *cursor) findCitationCandidates(block target, fingerprint uint32) (indexes []uint64, end Position, err error) {
	frame := c.store.view.Load().findFrame(block)
	if frame == nil {
		if err := c.seek(block); err != nil {
			return nil, end, err
		}
		offsets, isIndexed, err := c.segment.index.findCitations(fingerprint)
		if err != nil || isIndexed {
			return addToAll(offsets, c.segment.Start.LogSize), c.segment.End, c.reportDamage(err)
		}
		location, err := c.locateFrame(block)
		if err != nil {
			return nil, end, err
		}
		// A scan bypasses the cache.
		if frame, _, err = c.readParsed(location); err != nil {
			return nil, end, err
		}
		frame.updateKeys()
	}
	return addToAll(findCitationOffsets(frame.citations, fingerprint), frame.FirstIndex()), frame.End(), nil
}

func addToAll(offsets []uint64, firstIndex uint64) []uint64 {
	for i := range offsets {
		offsets[i] += firstIndex
	}
	return offsets
}

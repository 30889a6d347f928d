package logstore

import (
	"errors"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// Lookup returns the indexes of the entries for a request: none, one, or a
// pending entry and then its decision. idTime is the time in the request's ID.
// It limits the search to the segments within certificate.RequestWindow of it,
// and for a pending request to those up to its decision.
func (r Reader) Lookup(key certificate.RequestKey, idTime certificate.Timestamp) ([]uint64, error) {
	reader := r.newCursor()
	defer reader.close()
	var indexes []uint64
	fingerprint, lastTime := segment.ComputeFingerprint(key), idTime.Add(certificate.RequestWindow)
	for next := segment.NewTimeTarget(idTime.Add(-certificate.RequestWindow)); ; {
		candidates, end, err := reader.findCandidates(next, fingerprint)
		if errors.Is(err, ErrOutOfRange) {
			return indexes, nil
		}
		if err != nil {
			return nil, err
		}
		for _, index := range candidates {
			// A segment's candidates may repeat those of a frame that was in memory.
			if len(indexes) > 0 && index <= indexes[len(indexes)-1] {
				continue
			}
			frame, err := reader.loadFrame(segment.NewIndexTarget(index))
			if err != nil {
				return nil, err
			}
			summary, err := certificate.PeekEntry(frame.Entries[index-frame.FirstIndex()])
			if err != nil || summary.Key() != key {
				continue
			}
			if indexes = append(indexes, index); summary.Outcome != certificate.OutcomePending {
				return indexes, nil
			}
		}
		if len(indexes) == 0 && end.Time > lastTime {
			return nil, nil
		}
		next = segment.NewHeightTarget(end.BlockCount)
	}
}

// FindRecentDecision returns the last index of Lookup if that is a decision in a frame in memory. It
// saves reading and verifying the frame of the pending entry, which is as old as the request's reviews took.
func (s *Store) FindRecentDecision(key certificate.RequestKey) (index uint64, isFound bool) {
	current, fingerprint := s.view.Load(), segment.ComputeFingerprint(key)
	for _, frame := range append(slices.Clip(current.closed), current.open) {
		for _, offset := range segment.FindOffsets(frame.Fingerprints, fingerprint) {
			summary, err := certificate.PeekEntry(frame.Entries[offset])
			if err == nil && summary.Key() == key && summary.Outcome != certificate.OutcomePending {
				return frame.FirstIndex() + offset, true
			}
		}
	}
	return 0, false
}

// findCandidates searches the frame in memory or the segment that holds block.
// It returns the indexes that have the fingerprint, and where the search ended.
func (c *cursor) findCandidates(block segment.Target, fingerprint uint32) (indexes []uint64, end segment.Position, err error) {
	current := c.store.view.Load()
	if !block.IsBefore(current.open.End()) {
		return nil, end, ErrOutOfRange
	}
	var firstIndex uint64
	if frame := current.findFrame(block); frame != nil {
		indexes, firstIndex, end = segment.FindOffsets(frame.Fingerprints, fingerprint), frame.FirstIndex(), frame.End()
	} else {
		if err := c.seek(block); err != nil {
			return nil, end, err
		}
		indexes, err = c.segment.Index.FindFingerprint(fingerprint)
		firstIndex, end, err = c.segment.Start.LogSize, c.segment.End, c.reportDamage(err)
	}
	return addToAll(indexes, firstIndex), end, err
}

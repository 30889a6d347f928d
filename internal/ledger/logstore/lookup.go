package logstore

import (
	"encoding/binary"
	"errors"

	"github.com/bulwark-council/bulwark/certificate"
)

// noFingerprint marks an entry that has no request key.
const noFingerprint = 0

// computeFingerprint returns 32 bits of key, never noFingerprint.
func computeFingerprint(key certificate.RequestKey) uint32 {
	return max(binary.BigEndian.Uint32(key[:]), noFingerprint+1)
}

// Lookup returns the indexes of the entries for a request: none, one, or a
// pending entry and then its decision. idTime is the time in the request's ID.
// It limits the search to the segments within certificate.RequestWindow of it,
// and for a pending request to those up to its decision.
func (r Reader) Lookup(key certificate.RequestKey, idTime certificate.Timestamp) ([]uint64, error) {
	reader := r.newCursor()
	defer reader.close()
	var indexes []uint64
	fingerprint, lastTime := computeFingerprint(key), idTime.Add(certificate.RequestWindow)
	for next := newTimeTarget(idTime.Add(-certificate.RequestWindow)); ; {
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
			frame, err := reader.loadFrame(newIndexTarget(index))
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
		next = newHeightTarget(end.BlockCount)
	}
}

// findCandidates searches the frame in memory or the segment that holds block.
// It returns the indexes that have the fingerprint, and where the search ended.
func (c *cursor) findCandidates(block target, fingerprint uint32) (indexes []uint64, end Position, err error) {
	current := c.store.view.Load()
	if !block.isBefore(current.open.End()) {
		return nil, end, ErrOutOfRange
	}
	var firstIndex uint64
	if frame := current.findFrame(block); frame != nil {
		indexes, firstIndex, end = findOffsets(frame.fingerprints, fingerprint), frame.FirstIndex(), frame.End()
	} else {
		if err := c.seek(block); err != nil {
			return nil, end, err
		}
		indexes, err = c.segment.index.findFingerprint(fingerprint)
		firstIndex, end, err = c.segment.Start.LogSize, c.segment.End, c.reportDamage(err)
	}
	return addToAll(indexes, firstIndex), end, err
}

package logstore

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// FindCitations returns the increasing indexes, from startIndex on, of the
// accepted reviews, cancellation, redemptions and revocation of the request
// with key. It searches one segment's index or one frame, and returns where the
// search ended. The error is ErrOutOfRange if the log has no entry at startIndex.
func (r Reader) FindCitations(key certificate.RequestKey, startIndex uint64) (indexes []uint64, end segment.Position, err error) {
	reader := r.newCursor()
	defer reader.close()
	candidates, end, err := reader.findCitationCandidates(segment.NewIndexTarget(startIndex), segment.ComputeCitationFingerprint(key))
	if err != nil {
		return nil, end, err
	}
	for _, index := range candidates {
		if index < startIndex || len(indexes) > 0 && index == indexes[len(indexes)-1] {
			continue
		}
		frame, err := reader.loadFrame(segment.NewIndexTarget(index))
		if err != nil {
			return nil, end, err
		}
		if summary, err := certificate.PeekEntry(frame.Entries[index-frame.FirstIndex()]); err == nil {
			if cited, isCitation := segment.GetCitedKey(&summary); isCitation && cited == key {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes, end, nil
}

func (c *cursor) findCitationCandidates(block segment.Target, fingerprint uint32) (indexes []uint64, end segment.Position, err error) {
	frame := c.store.view.Load().findFrame(block)
	if frame == nil {
		if err := c.seek(block); err != nil {
			return nil, end, err
		}
		offsets, isIndexed, err := c.segment.Index.FindCitations(fingerprint)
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
		frame.UpdateKeys()
	}
	return addToAll(segment.FindCitationOffsets(frame.Citations, fingerprint), frame.FirstIndex()), frame.End(), nil
}

func addToAll(offsets []uint64, firstIndex uint64) []uint64 {
	for i := range offsets {
		offsets[i] += firstIndex
	}
	return offsets
}

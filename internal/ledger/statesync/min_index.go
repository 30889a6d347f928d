package statesync

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"
)

// adoptPeersMinIndex ends the backfill and the repair of entries that the peers have deleted before a hold, a notice or a raised
// retention. The state does not say where they stopped. It deletes no file, and changes nothing unless such a gap exists.
func (c *Client) adoptPeersMinIndex(ctx context.Context) error {
	store := c.ledger.Store
	if _, hasGap := store.FindFirstGapIndex(); !hasGap || !c.ledger.HasState() {
		return nil
	}
	if retention := c.ledger.Machine.Directory().GetRetention(); retention.DeletionLimit == retention.ExpiryTime {
		return nil // the base gives the minimum index
	}
	membership := c.ledger.Council().Membership()
	minIndex := selectMinIndex(fetchMinIndexes(ctx, c.listBackgroundPeers(membership)), membership.FaultLimit())
	if gapIndex, found := store.FindFirstGapIndex(); !found || gapIndex >= minIndex || minIndex >= store.Tip().Header.LogSize {
		return nil
	}
	c.config.Logger.Info("the peers have deleted entries that this member lacks", "first_retained_index", minIndex)
	return c.ledger.RaiseMinIndex(minIndex)
}

// fetchMinIndexes omits the peers that give no valid answer.
func fetchMinIndexes(ctx context.Context, peers []*peer) (minIndexes []uint64) {
	var (
		group sync.WaitGroup
		mutex sync.Mutex
	)
	for _, source := range peers {
		group.Go(func() {
			defer source.closeStream()
			if value, err := source.fetchValue(ctx, request{kind: requestMinIndex}); err == nil && len(value) == 8 {
				mutex.Lock()
				defer mutex.Unlock()
				minIndexes = append(minIndexes, binary.BigEndian.Uint64(value))
			}
		})
	}
	group.Wait()
	return minIndexes
}

// selectMinIndex returns an index up to which an honest peer has deleted, or 0. With 2 * faultLimit + 1
// claims it is the lowest from which an honest peer has the log, so faulty ones can move it neither way.
func selectMinIndex(claims []uint64, faultLimit int) uint64 {
	if len(claims) <= faultLimit {
		return 0
	}
	slices.Sort(claims)
	return claims[min(faultLimit, len(claims)-faultLimit-1)]
}

// writeMinIndex gives no answer while a segment is missing, so that members that join together do not keep each other at index 0.
func (s *Server) writeMinIndex(output io.Writer) error {
	store := s.ledger.Store
	if _, hasGap := store.FindFirstMissingIndex(); hasGap {
		return errUnavailable
	}
	minIndex := store.GetMinIndex()
	if store.HasSegmentBefore(minIndex) { // a hold may still stop that deletion
		minIndex = store.GetStart().LogSize
	}
	return writeChunk(output, chunkData, binary.BigEndian.AppendUint64(nil, minIndex))
}

package statesync

import (
	"context"
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

// restoreBelowLostSegment restores an older segment of a gap whose last segment the peers have lost, and reports
// whether it did. No hash links that segment to the stored log, so a QC of the latest membership must certify it.
func (c *Client) restoreBelowLostSegment(ctx context.Context, peers *peerSet, gap logstore.Gap) bool {
	return peers.tryPeers(ctx, func(source *peer) error {
		height, err := findLastSegment(ctx, source, gap)
		if err != nil {
			return err
		}
		verifier, err := c.fetchRuns(ctx, source, new(RetiredChain), height, height, func(ledger.Run) {})
		if err != nil {
			return err
		}
		return c.ledger.Store.RestoreBefore(ctx, verifier.first, source, c.ledger.VerifyLinkedQC)
	}) == nil
}

// findLastSegment returns the first height of the last segment that source has in gap, if that is not the gap's first.
func findLastSegment(ctx context.Context, source *peer, gap logstore.Gap) (firstHeight uint64, err error) {
	for low, high := gap.FirstHeight, gap.LastHeight+1; low < high; {
		middle := low + (high-low)/2
		switch height, err := source.FindSegment(ctx, middle); {
		case errors.Is(err, errUnavailable):
			high = middle
		case err != nil:
			return 0, err
		default:
			low, firstHeight = middle+1, height
		}
	}
	if firstHeight <= gap.FirstHeight || firstHeight > gap.LastHeight {
		return 0, fmt.Errorf("no segment starts within heights (%d, %d]: %w", gap.FirstHeight, gap.LastHeight, errUnavailable)
	}
	return firstHeight, nil
}

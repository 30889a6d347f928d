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
		successor, err := c.fetchLastSegmentStart(ctx, source, gap)
		if err != nil {
			return err
		}
		return c.ledger.Store.RestoreBefore(ctx, successor, source, c.ledger.VerifyLinkedQC)
	}) == nil
}

// fetchLastSegmentStart returns the last certified frame that source has at the start of a segment in gap.
func (c *Client) fetchLastSegmentStart(ctx context.Context, source *peer, gap logstore.Gap) (*logstore.Frame, error) {
	// The limit keeps a faulty source from naming every height in turn.
	const maxSegmentCount = 4
	for range maxSegmentCount {
		height, err := findLastSegment(ctx, source, gap)
		if err != nil {
			return nil, err
		}
		verifier, err := c.fetchRuns(ctx, source, new(RetiredChain), height, height, func(ledger.Run) {})
		if err == nil {
			return verifier.first, nil
		} else if !errors.Is(err, errUnavailable) {
			return nil, err
		}
		gap.LastHeight = height - 1
	}
	return nil, errUnavailable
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

package statesync

import (
	"context"
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// restoreBelowLostSegment restores an older segment of a gap whose last segment the peers have lost, and reports
// whether it did. No hash links that segment to the stored log, so its search root or the latest membership must certify it,
// the members must confirm it, or a membership change must descend from it.
func (c *Client) restoreBelowLostSegment(ctx context.Context, peers *peerSet, gap logstore.Gap) bool {
	return peers.tryPeers(ctx, func(source *peer) error {
		if c.restoreCertifiedSegment(ctx, source, gap, 0) == nil {
			return nil
		}
		successor, err := c.fetchLastSegmentStart(ctx, peers, source, gap)
		if err != nil {
			return err
		}
		return c.ledger.Store.RestoreBefore(ctx, successor, source, c.ledger.VerifyLinkedQC)
	}) == nil
}

// fetchLastSegmentStart returns the last authentic frame that source has at the start of a segment in gap.
func (c *Client) fetchLastSegmentStart(ctx context.Context, peers *peerSet, source *peer, gap logstore.Gap) (*segment.Frame, error) {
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
		} else if errors.Is(err, certificate.ErrSupersededMembership) {
			if frame, err := c.fetchConfirmedFrame(ctx, peers, source, height); err == nil {
				return frame, nil
			}
			return c.fetchSegmentStartBelowSeal(ctx, source, gap, height)
		} else if !errors.Is(err, errUnavailable) {
			return nil, err
		}
		gap.LastHeight = height - 1
	}
	return nil, errUnavailable
}

// fetchSegmentStartBelowSeal returns the first frame of the segment that holds the last membership change up to maxHeight.
// The council pins that change, so its hashes authenticate the frame even if only source has it.
func (c *Client) fetchSegmentStartBelowSeal(ctx context.Context, source *peer, gap logstore.Gap, maxHeight uint64) (*segment.Frame, error) {
	var chain RetiredChain
	chain.StartAt(c.ledger.Council(), maxHeight)
	if chain.seal.Height <= gap.FirstHeight {
		return nil, fmt.Errorf("too few members serve height %d of a retired membership, and the gap has no earlier membership change: %w", maxHeight, errUnavailable)
	}
	height, err := source.FindSegment(ctx, chain.seal.Height)
	if err != nil {
		return nil, err
	}
	if height <= gap.FirstHeight || height > chain.seal.Height {
		return nil, fmt.Errorf("no segment starts within heights (%d, %d]: %w", gap.FirstHeight, chain.seal.Height, errUnavailable)
	}
	frame, err := fetchConsistentFrame(ctx, source, height)
	if err != nil {
		return nil, err
	}
	if c.ledger.Options().Store.Layout.StartsSegment(frame.GetBlockEnd(0), segment.PositionAfter(&chain.seal)) {
		return nil, fmt.Errorf("height %d is not in the segment of height %d", height, chain.seal.Height)
	}
	for chain.next.Height >= height {
		length := min(c.computeRangeLength(new(certificate.Header), &chain.next), chain.next.Height+1-height)
		if err := chain.Extend(ctx, source, chain.next.Height+1-length); err != nil {
			return nil, err
		}
	}
	if !chain.hasFrame(frame) {
		return nil, fmt.Errorf("the frame at height %d is no ancestor of the membership change at height %d", height, chain.seal.Height)
	}
	return frame, nil
}

// fetchConfirmedFrame returns source's frame at height if more than f members serve the same one. A QC
// of retired keys proves nothing, but one of those members is honest, and has the frame in its log.
func (c *Client) fetchConfirmedFrame(ctx context.Context, peers *peerSet, source *peer, height uint64) (*segment.Frame, error) {
	frame, err := fetchConsistentFrame(ctx, source, height)
	if err != nil {
		return nil, err
	}
	memberCount, faultLimit := 1, c.ledger.Council().Membership().FaultLimit()
	if source.isRemoved() {
		memberCount = 0
	}
	for _, record := range peers.leaseAll() {
		var err error
		if memberCount <= faultLimit {
			var other *segment.Frame
			if other, err = fetchConsistentFrame(ctx, &record.peer, height); err == nil && other.Last == frame.Last {
				memberCount++
			}
		}
		peers.releaseLease(ctx, record, err)
	}
	if memberCount <= faultLimit {
		return nil, fmt.Errorf("%d members serve the frame at height %d of a retired membership, and %d must", memberCount, height, faultLimit+1)
	}
	return frame, nil
}

// fetchConsistentFrame returns the frame that starts at height, with hashes that lead from its parent to its last header.
func fetchConsistentFrame(ctx context.Context, source *peer, height uint64) (*segment.Frame, error) {
	for data, err := range source.ReadFrames(ctx, height, height) {
		if err != nil {
			return nil, err
		}
		frame, err := segment.ParseFrame(data)
		if err != nil {
			return nil, err
		}
		if frame.FirstHeight() != height {
			break
		}
		return frame, frame.VerifyChain()
	}
	return nil, fmt.Errorf("member %d sent no frame that starts at height %d", source.id, height)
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

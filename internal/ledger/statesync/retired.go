package statesync

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// A RetiredChain authenticates the frames of retired memberships, whose keys
// may have leaked. It follows parent hashes down from the seal of a membership
// change, which the council pins. The zero value authenticates nothing.
type RetiredChain struct {
	seal certificate.Header
	// next is the highest authentic header whose frame has not been read.
	next certificate.Header
	// frameHashes maps the last height of each authentic frame to the hash of that header.
	frameHashes map[uint64]certificate.Hash
}

// StartAt starts the chain at the latest membership change up to maxHeight. It
// keeps the frames that it has authenticated from the same one.
func (c *RetiredChain) StartAt(council *certificate.Council, maxHeight uint64) {
	var seal certificate.Header
	if transition := council.FindLastTransition(maxHeight); transition != nil {
		seal = transition.Header
	}
	if seal != c.seal {
		*c = RetiredChain{seal: seal, next: seal, frameHashes: make(map[uint64]certificate.Hash)}
	}
}

// Extend authenticates the frames down to the one that holds firstHeight, which
// is at least 1. It trusts nothing from source. On error c is unchanged.
func (c *RetiredChain) Extend(ctx context.Context, source logstore.Source, firstHeight uint64) error {
	if firstHeight > c.next.Height {
		return nil
	}
	var (
		frame        segment.Frame
		parent, last certificate.Header
		hashes       = make(map[uint64]certificate.Hash)
	)
	for data, err := range source.ReadFrames(ctx, firstHeight, c.next.Height) {
		if err == nil {
			err = frame.Parse(data)
		}
		if err == nil {
			err = frame.VerifyChain()
		}
		if err != nil {
			return err
		}
		if len(hashes) == 0 && frame.FirstHeight() <= firstHeight && firstHeight <= frame.Last.Height {
			parent, last = frame.Parent, frame.Parent
		}
		if frame.Parent != last || frame.Last.Height == 0 || frame.Last.Height > c.next.Height {
			return fmt.Errorf("frame of heights [%d, %d] does not continue the range [%d, %d]", frame.FirstHeight(), frame.Last.Height, firstHeight, c.next.Height)
		}
		last, hashes[frame.Last.Height] = frame.Last, frame.Last.Hash()
	}
	if last != c.next {
		return fmt.Errorf("frames from height %d end at height %d, expected the ancestor at height %d of the membership change at height %d",
			firstHeight, last.Height, c.next.Height, c.seal.Height)
	}
	maps.Copy(c.frameHashes, hashes)
	c.next = parent
	return nil
}

func (c *RetiredChain) hasFrame(frame *segment.Frame) bool {
	hash, found := c.frameHashes[frame.Last.Height]
	return found && hash == frame.Last.Hash()
}

// authenticateRetired extends c.retired down from the latest membership change
// up to target, until it reaches the tip or a header for which isNeeded is false.
func (c *Client) authenticateRetired(ctx context.Context, peers *peerSet, target *certificate.Header, isNeeded func(*certificate.Header) bool) error {
	tip, chain := c.ledger.Store.Tip().Header, &c.retired
	for chain.StartAt(c.ledger.Council(), target.Height); chain.next.Height > tip.Height && isNeeded(&chain.next); {
		lastHeight := chain.next.Height
		firstHeight := lastHeight + 1 - min(c.computeRangeLength(&tip, &chain.next), lastHeight-tip.Height)
		err := peers.tryPeers(ctx, func(source *peer) error {
			if chain.next.Height < lastHeight {
				return nil // a failed attempt has made progress, which may suffice
			}
			return c.extendWithinSegment(ctx, source, firstHeight)
		})
		if err != nil {
			return fmt.Errorf("heights [%d, %d] of a retired membership: %w", firstHeight, lastHeight, err)
		}
	}
	return nil
}

// extendWithinSegment extends c.retired towards firstHeight, and stops at the start of a segment.
// The source may lack the previous one, and after a deletion every member does.
func (c *Client) extendWithinSegment(ctx context.Context, source *peer, firstHeight uint64) error {
	chain := &c.retired
	last := chain.next
	segmentHeight, err := source.FindSegment(ctx, last.Height)
	if err != nil && !errors.Is(err, errUnavailable) { // the frames of a partial segment are served all the same
		return err
	}
	if segmentHeight <= firstHeight {
		return chain.Extend(ctx, source, firstHeight)
	}
	if err := chain.Extend(ctx, source, segmentHeight); err != nil {
		return err
	}
	// Without this check a faulty source could serve one frame for each request.
	if !c.ledger.Options().Store.Layout.StartsSegment(segment.PositionAfter(&chain.next), segment.PositionAfter(&last)) {
		return fmt.Errorf("height %d does not start the segment of height %d", segmentHeight, last.Height)
	}
	return nil
}

package statesync

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
)

const (
	// sourceCount ranges are downloaded and verified at a time, each from another peer.
	sourceCount = 4
	// rangeFrameCount is the most frames that a range is expected to have. Adjacent ranges share one.
	rangeFrameCount = 24
	// maxBatchSize bounds the decoded bytes of one lease, for ranges that are denser than expected.
	maxBatchSize = 16 << 20

	// stallTimeoutFactor times Config.ResponseTimeout is how long a range that a snapshot can replace goes without a block.
	stallTimeoutFactor = 10

	progressInterval = 5 * time.Second
)

// downloadBlocks passes the blocks after the tip, at least up to target, to apply in
// order, and makes them durable. Its three stages overlap: fetching with
// verification, applying, and compressing to disk.
func (c *Client) downloadBlocks(ctx context.Context, peers *peerSet, target *certificate.Header, apply func(ledger.Run) error) error {
	tip := c.ledger.Store.Tip().Header
	if target.Height <= tip.Height {
		return nil
	}
	if err := c.authenticateRetired(ctx, peers, target, func(*certificate.Header) bool { return true }); err != nil {
		return err
	}
	// This holds once in a catch-up, so the timeouts still grow until they fit a slow network.
	canSkip := c.stalledHeight == 0 && target.Height > tip.Height+nearBlockCount && c.isInLaterSegment(&tip, target)
	group, ctx := errgroup.WithContext(ctx)
	// Each range delivers its batches on a channel of its own, and ranges holds those in order.
	ranges := make(chan chan []ledger.Run, sourceCount-1)
	group.Go(func() error {
		defer close(ranges)
		step := c.computeRangeLength(&tip, target)
		for first := tip.Height + 1; first <= target.Height; first += step {
			batches := make(chan []ledger.Run)
			if err := send(ctx, ranges, batches); err != nil {
				return err
			}
			group.Go(func() error {
				return c.fetchRange(ctx, peers, first, min(first+step-1, target.Height), canSkip, batches)
			})
		}
		return nil
	})
	// The applier runs at most one batch ahead of the disk, which bounds the store's memory.
	syncRequests := make(chan struct{})
	group.Go(func() error {
		for range syncRequests {
			if _, err := c.ledger.Sync(); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		defer close(syncRequests)
		return c.applyRanges(ctx, ranges, target, apply, syncRequests)
	})
	return group.Wait()
}

// computeRangeLength returns the number of blocks in rangeFrameCount frames, on average between tip and target.
func (c *Client) computeRangeLength(tip, target *certificate.Header) uint64 {
	blockCount := float64(target.Height - tip.Height)
	rangeWeight := float64(uint64(rangeFrameCount) << c.ledger.Options().Store.Layout.FrameBits)
	return max(1, uint64(rangeWeight*blockCount/(blockCount+float64(target.LogSize-tip.LogSize))))
}

func (c *Client) applyRanges(ctx context.Context, ranges <-chan chan []ledger.Run, target *certificate.Header, apply func(ledger.Run) error, syncRequests chan<- struct{}) error {
	lastReport := time.Now()
	for batches := range ranges {
		for {
			var batch []ledger.Run
			select {
			case batch = <-batches:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			if batch == nil {
				break
			}
			for _, run := range batch {
				if err := apply(run); err != nil {
					return err
				}
			}
			if err := send(ctx, syncRequests, struct{}{}); err != nil {
				return err
			}
			if time.Since(lastReport) >= progressInterval {
				lastReport = time.Now()
				c.config.Logger.Info("catching up", "log_size", c.ledger.Store.Tip().Header.LogSize, "target_log_size", target.LogSize)
			}
		}
	}
	return nil
}

// fetchRange delivers runs that cover heights first to last, and then closes batches. It holds no lease
// while it waits for the receiver, or an earlier range could be left without a peer.
// With canSkip it fails early if more than f peers fail: each may be waiting for a stalled archive.
func (c *Client) fetchRange(ctx context.Context, peers *peerSet, first, last uint64, canSkip bool, batches chan<- []ledger.Run) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for first <= last {
		var batch []ledger.Run
		hasFailed, deadline := make(map[certificate.MemberID]bool), time.Now().Add(stallTimeoutFactor*c.config.ResponseTimeout)
		err := peers.tryPeers(ctx, func(source *peer) error {
			// What a peer delivered before it failed is kept, and the next one continues.
			_, err := c.fetchRuns(ctx, source, &c.retired, first, last, func(run ledger.Run) {
				batch, first = append(batch, run), run.QC.Height+1
			})
			if err == nil || !canSkip || len(batch) > 0 || source.isRemoved() {
				return err
			}
			hasFailed[source.id] = true
			if len(hasFailed) > c.ledger.Council().Membership().FaultLimit() && time.Now().After(deadline) {
				cancel()
				return fmt.Errorf("%w: %d peers have failed, the last: %w", errNoSource, len(hasFailed), err)
			}
			return err
		})
		if len(batch) == 0 {
			return fmt.Errorf("heights [%d, %d]: %w", first, last, err)
		}
		if err := send(ctx, batches, batch); err != nil {
			return err
		}
	}
	close(batches)
	return nil
}

// fetchRuns passes collect the runs from height first on, until one reaches
// last or they fill a batch. It returns the verifier that produced them.
func (c *Client) fetchRuns(ctx context.Context, source *peer, retired *RetiredChain, first, last uint64, collect func(ledger.Run)) (*FrameVerifier, error) {
	verifier, certifiedHeight := NewFrameVerifier(c.ledger.Council(), retired, first), first-1
	for certifiedHeight < last {
		// The QC that covers last may be in a later frame than last itself.
		start, end := verifier.nextHeight, max(verifier.nextHeight, last)
		for data, err := range source.ReadFrames(ctx, start, end) {
			if err != nil {
				return nil, err
			}
			if verifier.nextHeight > end {
				return nil, fmt.Errorf("member %d sent frames beyond height %d", source.id, end)
			}
			run, err := verifier.Verify(data)
			if err != nil {
				return nil, fmt.Errorf("invalid data from member %d: %w", source.id, err)
			}
			if run.QC != nil && run.QC.Height > certifiedHeight {
				collect(run)
				if certifiedHeight = run.QC.Height; verifier.decodedSize >= maxBatchSize {
					return verifier, nil
				}
			}
		}
		if verifier.nextHeight <= end {
			return nil, fmt.Errorf("the log of member %d ends before height %d", source.id, verifier.nextHeight)
		}
	}
	return verifier, nil
}

func send[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

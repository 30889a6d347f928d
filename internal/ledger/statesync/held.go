package statesync

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	// maxHeldGapCount bounds the held gaps about which one pass asks one source, since most may exist nowhere.
	maxHeldGapCount = 8
	// archivedSnapshotTimeout bounds the time for which a stalled archive delays the search among the peers.
	archivedSnapshotTimeout = 2 * time.Minute
)

var errPostponed = fmt.Errorf("the held segments await a repair or free disk space: %w", segment.ErrUnavailable)

// FetchHeld restores the expired segments that a legal hold, a notice or a raised retention covers, from the archive and from
// every member and removed machine that still has some. Each is verified, so one source is enough, and a false offer only costs
// time. After nil, no source that answered has served more. If a repair or SelectRepairable postpones the work, the error is logstore.IsMissing.
func (c *Client) FetchHeld(ctx context.Context) error {
	if !HasHeldPrefix(c.ledger) {
		return nil
	}
	if !c.ledger.HasState() || len(c.ledger.Store.Gaps()) > 0 {
		return errPostponed
	}
	if archive := c.ledger.Store.Archive(); archive != nil {
		if c.config.Throttle != nil {
			archive = throttledSource{archive, c.config.Throttle}
		}
		restore := func(gap logstore.Gap) error {
			err := c.ledger.RestoreSegment(ctx, gap, archive)
			if (logstore.IsMissing(err) || errors.Is(err, logstore.ErrOutOfRange)) && gap.IsMissing() {
				return c.restoreCertifiedObject(ctx, archive, gap, c.ledger.GetDeletionLimit())
			}
			return err
		}
		if _, err := c.restoreHeldGaps(ctx, restore, nil); err != nil {
			return err
		}
		if err := c.fetchArchivedSnapshots(ctx); err != nil { // the next pass asks again
			c.config.Logger.Debug("cannot fetch the snapshots of the held segments from the archive", "error", err)
		}
	}
	if !HasHeldPrefix(c.ledger) {
		return nil
	}
	for _, source := range c.listReachablePeers(ctx) {
		if err := c.fetchHeldFrom(ctx, source); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// fetchArchivedSnapshots keeps the archive's snapshots that precede the ledger's first, and from which its held segments can be replayed.
func (c *Client) fetchArchivedSnapshots(ctx context.Context) error {
	store := c.ledger.Store
	kept := store.ListSnapshots()
	if c.config.ReadArchivedSnapshot == nil || len(kept) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, archivedSnapshotTimeout)
	defer cancel()
	// The newest come first, so that a failure leaves the rest before the ledger's first.
	for endIndex := kept[0].DigestIndex; ; {
		digestIndex, data, err := c.config.ReadArchivedSnapshot(ctx, store.FindFirstKeptIndex(), endIndex)
		if errors.Is(err, segment.ErrUnavailable) {
			return nil
		}
		if err != nil {
			return err
		}
		entries, err := store.ReadEntries(digestIndex, digestIndex+1)
		if err != nil {
			return err
		}
		snapshot := &ledger.SnapshotFile{DigestIndex: digestIndex, Data: data}
		if _, err := snapshot.Verify(entries[0]); err != nil {
			c.config.Logger.Warn("an archived snapshot is not the one that the log certifies", "digest_index", digestIndex, "error", err)
		} else if err := c.ledger.PutKeptSnapshot(snapshot); err != nil {
			return err
		}
		endIndex = digestIndex
	}
}

// HasHeldPrefix reports whether a source could supply local with a held segment, or with the Merkle nodes by which its start moves back.
func HasHeldPrefix(local *ledger.Ledger) bool {
	limit := local.GetDeletionLimit()
	return local.Store.GetStart().Time > limit || len(local.Store.ListHeldGaps(limit)) > 0
}

// listReachablePeers dials the members and all removed machines concurrently, so that those that are down cost one timeout together.
func (c *Client) listReachablePeers(ctx context.Context) []*peer {
	peers := newPeerSet(&c.config)
	// A verification does not wait for a removed machine that is down, so that one may still have the only copy.
	peers.selectRemovedSourcesSince(0, 0)
	records := peers.leaseMatching(func(*peer) bool { return true })
	reachable := make([]*peer, len(records))
	var group sync.WaitGroup
	for i, record := range records {
		record.backoffExponent = backgroundBackoffExponent
		group.Go(func() {
			defer record.closeStream()
			if _, err := record.FindSegment(ctx, 0); err == nil || errors.Is(err, errUnavailable) {
				reachable[i] = &record.peer
			}
		})
	}
	group.Wait()
	rand.Shuffle(len(reachable), func(i, j int) { reachable[i], reachable[j] = reachable[j], reachable[i] })
	return slices.DeleteFunc(reachable, func(source *peer) bool { return source == nil })
}

func (c *Client) fetchHeldFrom(ctx context.Context, source *peer) error {
	defer source.closeStream()
	restoredCount, err := c.restoreHeldGaps(ctx, func(gap logstore.Gap) error {
		err := c.ledger.RestoreSegment(ctx, gap, source)
		if errors.Is(err, errUnavailable) && gap.IsMissing() {
			return c.restoreCertifiedSegment(ctx, source, gap, c.ledger.GetDeletionLimit())
		}
		return err
	}, source.newEdgeSource(ctx))
	if err != nil || restoredCount == 0 {
		return err
	}
	// Only source may have the snapshots from which those segments can be replayed.
	if _, err := c.fetchSnapshotsFrom(ctx, source); err != nil {
		c.config.Logger.Debug("cannot fetch the snapshots of the held segments", "peer", source.id, "error", err)
	}
	return nil
}

// restoreHeldGaps calls restore until that fails for each held gap, and moves the start back after each segment. fetchEdge may be nil.
func (c *Client) restoreHeldGaps(ctx context.Context, restore func(logstore.Gap) error, fetchEdge logstore.EdgeSource) (restoredCount int, _ error) {
	store, hasFailed := c.ledger.Store, make(map[logstore.Gap]bool)
	for len(hasFailed) < maxHeldGapCount && ctx.Err() == nil {
		limit := c.ledger.GetDeletionLimit()
		if err := store.LowerStart(ctx, limit, fetchEdge); err != nil {
			return restoredCount, err
		}
		gaps := slices.DeleteFunc(store.ListHeldGaps(limit), func(gap logstore.Gap) bool { return hasFailed[gap] })
		if len(gaps) == 0 {
			break
		}
		if c.config.SelectRepairable != nil {
			gaps = c.config.SelectRepairable(gaps)
		}
		if len(gaps) == 0 {
			return restoredCount, errPostponed
		}
		gap := gaps[rand.IntN(len(gaps))]
		if err := restore(gap); err != nil {
			hasFailed[gap] = true
			c.config.Logger.Debug("a source did not serve a held segment", "last_height", gap.LastHeight, "error", err)
			continue
		}
		restoredCount++
		c.config.Logger.Info("restored an expired log segment that must be kept", "last_height", gap.LastHeight)
	}
	return restoredCount, ctx.Err()
}

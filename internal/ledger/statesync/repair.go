package statesync

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

const (
	// archiveTimeout bounds the download of one segment from the archive.
	archiveTimeout = 2 * time.Minute

	// MaxDownloadRate is the bytes a second that a member downloads from all peers
	// together. It restores six hours of peak load in under four minutes, with half a core.
	MaxDownloadRate = 30 << 20
	minBackfillRate = 12 << 20
	// backfillDuration is the time over which a backfill is spread, within those two rates.
	backfillDuration = 200 * time.Second
	// typicalEntrySize is the stored size of an entry of the default load.
	typicalEntrySize = 155
)

// ComputeBackfillRate returns the bytes a second at which to fetch missingCount
// entries. The member votes meanwhile, so a short backfill yields to approvals.
func ComputeBackfillRate(missingCount uint64) int {
	return int(min(max(float64(missingCount)*typicalEntrySize/backfillDuration.Seconds(), minBackfillRate), MaxDownloadRate))
}

// Repair restores the missing and damaged segments of the log from the archive or from peers,
// newest first, and returns when none is left or no peer serves the rest. It
// may run beside consensus and beside CatchUp.
func (c *Client) Repair(ctx context.Context) error {
	peers := newPeerSet(&c.config)
	defer peers.closeStreams()
	for len(c.ledger.Store.Gaps()) > 0 {
		peers.updateMembers()
		if err := c.repairNewestGap(ctx, peers); err != nil {
			return err
		}
	}
	return nil
}

// repairNewestGap restores one segment of the newest gap for which that is possible.
func (c *Client) repairNewestGap(ctx context.Context, peers *peerSet) error {
	var failures []error
	for _, gap := range c.ledger.Store.Gaps() {
		if c.restoreFromArchive(ctx, gap) {
			return nil
		}
		err := peers.tryPeers(ctx, func(source *peer) error { return c.ledger.RestoreSegment(ctx, gap, source) })
		if err == nil {
			c.config.Logger.Info("restored a log segment from a peer", "last_height", gap.LastHeight, "was_damaged", gap.IsDamaged)
			return nil
		}
		failures = append(failures, fmt.Errorf("restore heights [%d, %d]: %w", gap.FirstHeight, gap.LastHeight, err))
	}
	return errors.Join(failures...)
}

// restoreFromArchive spares the peers if the store has an archive that holds the segment.
func (c *Client) restoreFromArchive(ctx context.Context, gap logstore.Gap) bool {
	archive := c.ledger.Store.Archive()
	if archive == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	if err := c.ledger.RestoreSegment(ctx, gap, archive); err != nil {
		c.config.Logger.Debug("the archive did not serve a log segment", "last_height", gap.LastHeight, "error", err)
		return false
	}
	c.config.Logger.Info("restored a log segment from the archive", "last_height", gap.LastHeight, "was_damaged", gap.IsDamaged)
	return true
}

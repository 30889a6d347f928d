package statesync

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

const (
	// archiveTimeout ends the archive's turn in the download of one segment, which the next source resumes.
	archiveTimeout = 2 * time.Minute
	// After a failure that took longer than slowArchiveFailure, peers come before the
	// archive for archiveBackoffFactor times that duration.
	slowArchiveFailure   = time.Second
	archiveBackoffFactor = 20
	archiveProbeTimeout  = 3 * time.Second
	// initialPassLimit bounds the consecutive passes over all sources for one segment.
	initialPassLimit = 16
	// stateGapCount gaps are tried in one round of a catch-up. A damaged one may have every frame that the state needs.
	stateGapCount = 4

	// MaxDownloadRate is the bytes a second that a member downloads from all peers together before
	// it votes. It restores six hours of peak load in under four minutes, with half a core.
	MaxDownloadRate = 30 << 20
	minBackfillRate = 12 << 20
	// MaxBackfillRate is half of a link of 1 Gbit/s, which leaves the other half to the votes.
	MaxBackfillRate = 62_500_000
	// backfillDuration is the time over which a backfill is spread, between minBackfillRate and MaxBackfillRate.
	backfillDuration = 200 * time.Second
	// typicalEntrySize is the stored size of an entry of the default load.
	typicalEntrySize = 155
)

// ComputeBackfillRate returns the bytes a second at which to fetch missingCount
// entries. The member votes meanwhile, so a short backfill yields to approvals.
func ComputeBackfillRate(missingCount uint64) int {
	return int(min(max(float64(missingCount)*typicalEntrySize/backfillDuration.Seconds(), minBackfillRate), MaxBackfillRate))
}

// Repair restores the missing and damaged segments of the log, and the assigned ones that are evicted, from the archive
// or from peers. It returns when none is left, or each of the rest has failed in this call or awaits its next attempt.
// It may run beside consensus and beside CatchUp. The delays and the limits that failures have raised apply to the next call too.
func (c *Client) Repair(ctx context.Context) error {
	if c.repairPeers == nil {
		c.repairPeers = newPeerSet(&c.config)
	}
	peers, queue := c.repairPeers, &c.repairQueue
	defer peers.closeStreams()
	queue.startRound()
	for ctx.Err() == nil {
		gaps := slices.Concat(c.ledger.Store.Gaps(), c.ledger.Store.ListEvictedAssigned())
		queue.updateGaps(gaps)
		if c.config.SelectRepairable != nil {
			gaps = c.config.SelectRepairable(gaps)
		}
		task := queue.selectTask(gaps)
		if task == nil {
			return queue.summarizeFailures(gaps)
		}
		peers.updateMembers()
		peers.expireFailures()
		peers.selectRemovedSources(task.gap.FirstHeight)
		queue.runTask(task, func(gap logstore.Gap) error { return c.repairGap(ctx, peers, gap) })
	}
	return context.Cause(ctx)
}

// repairNewestGap restores one segment for a member without a state, from the first of gaps for which that is possible.
// The state needs every block from some height to the tip, so no older gap can replace the newest few.
func (c *Client) repairNewestGap(ctx context.Context, peers *peerSet, gaps []logstore.Gap) error {
	var failures []error
	for _, gap := range gaps[:min(len(gaps), stateGapCount)] {
		err := c.repairGap(ctx, peers, gap)
		if err == nil || ctx.Err() != nil {
			return err
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// repairGap restores one segment of gap.
func (c *Client) repairGap(ctx context.Context, peers *peerSet, gap logstore.Gap) error {
	refusalCount, err := c.restoreWhileAdvancing(ctx, peers, gap)
	if err == nil {
		return nil
	}
	// A member without a state needs the newest gap, and no older one.
	isLost := refusalCount > c.ledger.Council().Membership().FaultLimit() && c.ledger.HasState()
	if isLost && gap.IsMissing() && c.restoreBelowLostSegment(ctx, peers, gap) {
		c.config.Logger.Warn("no peer served a log segment; restoring the older ones", "last_height", gap.LastHeight)
		return nil
	}
	return fmt.Errorf("restore heights [%d, %d]: %w", gap.FirstHeight, gap.LastHeight, err)
}

// restoreWhileAdvancing repeats restoreFromSources while that advances the restoration, which an attempt at another
// gap would discard. A faulty peer can advance it by one frame in each pass, so the other gaps get their turn
// when a new one appears, and at a pass limit that doubles each time it is reached.
func (c *Client) restoreWhileAdvancing(ctx context.Context, peers *peerSet, gap logstore.Gap) (refusalCount int, err error) {
	store := c.ledger.Store
	gapCount, passLimit := len(store.Gaps()), max(initialPassLimit, peers.passLimits[gap.FirstHeight])
	for range passLimit {
		resumeHeight := store.GetResumeHeight(gap)
		refusalCount, err = c.restoreFromSources(ctx, peers, gap)
		if err == nil || ctx.Err() != nil || store.GetResumeHeight(gap) <= resumeHeight || len(store.Gaps()) > gapCount {
			return refusalCount, err
		}
	}
	peers.passLimits[gap.FirstHeight] = 2 * passLimit
	return refusalCount, err
}

// restoreFromSources makes one pass over the archive and the peers. If that fails, refusalCount peers lacked a frame.
func (c *Client) restoreFromSources(ctx context.Context, peers *peerSet, gap logstore.Gap) (refusalCount int, err error) {
	isArchiveFirst := c.prefersArchive(ctx, peers, gap)
	if isArchiveFirst && c.restoreFromArchive(ctx, peers, gap) {
		return 0, nil
	}
	hasRefused := make(map[certificate.MemberID]bool)
	err = peers.tryPeers(ctx, func(source *peer) error {
		err := c.ledger.RestoreSegment(ctx, gap, source)
		if errors.Is(err, errUnavailable) && !source.isRemoved() {
			hasRefused[source.id] = true
		}
		return err
	})
	if err == nil {
		c.config.Logger.Info("restored a log segment from a peer", "last_height", gap.LastHeight, "was_damaged", gap.IsDamaged)
		return 0, nil
	}
	if !isArchiveFirst && c.restoreFromArchive(ctx, peers, gap) {
		return 0, nil
	}
	return len(hasRefused), err
}

// prefersArchive reports whether the archive comes before the peers. A member without a
// state does not vote, so it waits only archiveProbeTimeout for an archive that is stalled.
func (c *Client) prefersArchive(ctx context.Context, peers *peerSet, gap logstore.Gap) bool {
	archive := c.ledger.Store.Archive()
	if archive == nil || time.Now().Before(peers.archiveRetryTime) {
		return false
	}
	if c.ledger.HasState() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, archiveProbeTimeout)
	defer cancel()
	_, err := archive.FindSegment(ctx, gap.LastHeight)
	if ctx.Err() != nil {
		peers.archiveRetryTime = time.Now().Add(archiveBackoffFactor * archiveProbeTimeout)
	}
	return err == nil
}

// restoreFromArchive spares the peers if the store has an archive that holds the segment.
func (c *Client) restoreFromArchive(ctx context.Context, peers *peerSet, gap logstore.Gap) bool {
	archive := c.ledger.Store.Archive()
	if archive == nil || ctx.Err() != nil {
		return false
	}
	throttle := c.config.ArchiveThrottle
	if gap.IsEvicted {
		throttle = c.config.Throttle
	}
	if throttle != nil {
		archive = throttledSource{archive, throttle}
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	startTime := time.Now()
	if err := c.restoreIndexOrSegment(ctx, gap, archive); err != nil {
		level := slog.LevelDebug
		if duration := time.Since(startTime); duration > slowArchiveFailure {
			level, peers.archiveRetryTime = slog.LevelWarn, time.Now().Add(archiveBackoffFactor*duration)
		}
		c.config.Logger.Log(ctx, level, "the archive did not serve a log segment", "last_height", gap.LastHeight, "error", err)
		return false
	}
	c.config.Logger.Info("restored a log segment from the archive", "last_height", gap.LastHeight, "was_damaged", gap.IsDamaged)
	return true
}

func (c *Client) restoreIndexOrSegment(ctx context.Context, gap logstore.Gap, archive logstore.Source) error {
	// On a slow link only a download that can be resumed ends.
	if c.config.BackfillEvicted != nil && c.ledger.Store.GetResumeHeight(gap) == 0 {
		if isRestored, err := c.config.BackfillEvicted(ctx, gap); isRestored || err != nil {
			return err
		}
	}
	return c.ledger.RestoreSegment(ctx, gap, archive)
}

// throttledSource paces downloads that can last for days while the member votes.
type throttledSource struct {
	logstore.Source
	throttle logstore.Throttle
}

func (s throttledSource) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for data, err := range s.Source.ReadFrames(ctx, firstHeight, lastHeight) {
			if err == nil {
				err = s.throttle(ctx, len(data))
			}
			if !yield(data, err) || err != nil {
				return
			}
		}
	}
}

package replica

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// bulkSyncDelay is how long committed blocks may stay missing before bulk
	// catch-up, which reads peers' log stores instead of their recent blocks.
	bulkSyncDelay = time.Second
	// maxFetchedEpochCount is the most epochs that a member catches up by fetching.
	// Each costs a few round trips, since peers send one seal's QC at a time.
	maxFetchedEpochCount = 2
)

// needsBulkSync reports that a verified commit QC is out of reach of fetching. The execution of blocks that the
// member holds has no timeout, since bulk catch-up would discard its results, unless the peers are outrunning it.
func (r *Replica) needsBulkSync() bool {
	fetcher, committed := &r.fetcher, r.core.Tip().Height
	if r.core.CertifiedHeight() == committed || r.core.HoldsNextCommit() || r.orderer.IsBuilding(r.core.CertifiedHeight()) {
		fetcher.blockedSince = 0
		return r.isOutrun() && r.now >= fetcher.bulkSyncAllowedAt
	}
	if fetcher.blockedSince == 0 || fetcher.blockedHeight != committed {
		fetcher.blockedSince, fetcher.blockedHeight = r.now, committed
	}
	isFarBehind := r.core.CertifiedHeight() > committed+consensus.HistoryWindow ||
		r.peers.IsReportedByHonestPeer(func(heartbeat *wire.Heartbeat) bool { return heartbeat.Epoch > r.core.Epoch()+maxFetchedEpochCount })
	return r.now >= fetcher.bulkSyncAllowedAt && (isFarBehind || r.now-fetcher.blockedSince > bulkSyncDelay)
}

// isOutrun reports that a commit QC and an honest peer's log are beyond the blocks that peers keep for fetching.
// The QC alone does not show that, since all members may be replaying its blocks from their WALs.
func (r *Replica) isOutrun() bool {
	maxHeight := r.core.Tip().Height + consensus.HistoryWindow
	return r.core.CertifiedHeight() > maxHeight &&
		r.peers.IsReportedByHonestPeer(func(heartbeat *wire.Heartbeat) bool { return heartbeat.CommittedHeight > maxHeight })
}

// RequestBulkSync makes the replica call Host.StartBulkSync, unless it is already catching up.
// From then on it accepts no QC until FinishBulkSync.
func (r *Replica) RequestBulkSync(now clock.Reading) {
	r.setTime(now)
	if r.core.IsSuspended() && !r.diskBacklog.hasSuspendedCore {
		return
	}
	r.logger.Info("starting bulk catch-up", "height", r.core.Tip().Height, "target_height", r.core.CertifiedHeight())
	r.diskBacklog.hasSuspendedCore = false
	r.suspendCore()
	r.host.StartBulkSync()
}

// suspendCore stops votes and commits until resumeFromStore.
func (r *Replica) suspendCore() {
	r.fetcher = fetcherState{}
	r.core.Suspend()
	r.pool.RefuseAll(ErrNotReady)
}

// FinishBulkSync returns the log store and the state machine to the replica,
// at the same height, whether or not they have reached the peers'.
func (r *Replica) FinishBulkSync(now clock.Reading) {
	r.setTime(now)
	if r.store.Tip().Header.Height == r.core.Tip().Height {
		// No peer's log store had more, so the blocks may be only in their WALs.
		r.fetcher.bulkSyncAllowedAt = r.now + bulkSyncDelay
	}
	r.resumeFromStore()
	r.logger.Info("finished bulk catch-up", "height", r.core.Tip().Height)
}

// resumeFromStore continues from the tip of the log store, at start-up and after bulk catch-up.
func (r *Replica) resumeFromStore() {
	tip := r.store.Tip()
	seal := tip
	if epoch := tip.Header.ChildEpoch(); !tip.Header.Sealed && epoch != r.core.Epoch() {
		var err error
		if seal, err = r.store.ReadSeal(epoch - 1); err != nil {
			r.failure = fmt.Errorf("read the seal of epoch %d: %w", epoch-1, err)
			return
		}
	}
	r.core.Resume(&tip, r.store.Frontier(), &seal.Header)
	r.handleCoreEvents()
}
